#include "config/config.h"

#include <gmock/gmock.h>

#include <filesystem>

#include "config/address_list.h"
#include "config/cluster_configs.h"
#include "config/text_file.h"
#include "support/assertions.h"

namespace hlfs {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;
using testing::Not;

template <class T>
std::string get_message(const Result<T>& result) {
  return result ? "success" : result.error().message;
}

class ConfigTest : public testing::Test {
 protected:
  ConfigTest() { std::filesystem::create_directories(directory_); }
  ~ConfigTest() override { std::filesystem::remove_all(directory_); }

  Credentials credentials_ = generate_credentials();
  std::string key_ = encode_credentials(credentials_);
  std::filesystem::path directory_ = fmt::format("{}/config-{}", testing::TempDir(), credentials_.cluster_id);
};

TEST_F(ConfigTest, AcceptsByteOrderMarkLineEndingsSpacesAndComments) {
  const std::string text = "\xef\xbb\xbf# keys\r\n\r\n  Credentials=" + key_ +
                           " \r\naddress = a:1, B # two\raddress\t=\t[::1]:9\ndata_directory = \"/srv/a#b c\"";
  ASSERT_OK_AND_ASSIGN(const Config config, parse_config(text, "file"));
  EXPECT_EQ(config.credentials, credentials_);
  EXPECT_THAT(config.addresses, ElementsAre("a:1", "b:7460", "[::1]:9"));
  EXPECT_EQ(config.data_directory, "/srv/a#b c");
}

TEST_F(ConfigTest, DirectoryIsOneAbsolutePath) {
  for (const char* key : {"data_directory", "blob_directory"}) {
    for (const char* value : {"/a, /b",      "/a;/b", "/a /b",   "/a/ /b/", "/a:/b",        "/a\t/b",   "/disk*",
                              "/disk{1,2}",  "[/a]",  "/a,",     "/a \\",   R"("/a" "/b")", "'/a, /b'", "\"/a",
                              "/a ; disk 1", "~/a",   "$ROOT/a", "/srv/%i", "srv/a",        ""}) {
      EXPECT_THAT(get_message(parse_config(fmt::format("credentials = {}\n{} = {}", key_, key, value), "f")),
                  HasSubstr(fmt::format("f, line 2: {} is", key)))
          << value;
    }
  }
}

TEST_F(ConfigTest, QuotedAndExistingDirectoriesKeepTheirNames) {
  std::filesystem::create_directory(directory_ / "a, *");
  const std::string path = directory_ / "a, */blobs";
  const std::string text =
      "credentials = " + key_ +
      "\nblob_directory = '/a b' # disk's\nblob_directory = \"/disk #2\"\nblob_directory = " + path;
  ASSERT_OK_AND_ASSIGN(const Config config, parse_config(text, "f"));
  EXPECT_THAT(config.blob_directories, ElementsAre("/a b", "/disk #2", path));
}

TEST_F(ConfigTest, ErrorsNameTheLineAndNeverTheKey) {
  const std::string start = "credentials = " + key_ + "\r\n\r\n";
  EXPECT_THAT(get_message(parse_config(start + "adress = a", "f")), HasSubstr("f, line 3: unknown key 'adress'"));
  EXPECT_THAT(get_message(parse_config(start + "address = a:0", "f")), HasSubstr("f, line 3: the port"));
  EXPECT_THAT(get_message(parse_config(start + start, "f")), HasSubstr("line 3: key 'credentials' is set twice"));
  EXPECT_THAT(get_message(parse_config(start + "address =\u00a0host", "f")), HasSubstr("no-break space"));
  EXPECT_THAT(get_message(parse_config("address = a", "f")), HasSubstr("has no key 'credentials'"));
  for (const std::string& text : {key_, key_ + "=", "credentials = " + key_ + "x"}) {
    EXPECT_THAT(get_message(parse_config(text, "f")), AllOf(HasSubstr("line 1"), Not(HasSubstr(key_.substr(30)))));
  }
}

TEST_F(ConfigTest, WritesPrivateFilesWithOneRoleEachAndNeverReplacesKeys) {
  ASSERT_OK(create_cluster_configs(directory_, {"a:1", "b:2"}));
  ASSERT_OK_AND_ASSIGN(const Config server, read_config(directory_ / "server.conf"));
  EXPECT_ERROR(create_cluster_configs(directory_, {"c:3"}), ErrorCode::kExists);
  for (const auto& [name, role] : {std::pair("admin.conf", Role::kAdministrator), {"client.conf", Role::kClient}}) {
    ASSERT_OK_AND_ASSIGN(const Config config, read_client_config(directory_ / name));
    EXPECT_EQ(config.credentials, derive_credentials(server.credentials, role));
    EXPECT_THAT(config.addresses, ElementsAre("a:1", "b:2"));
    EXPECT_EQ(std::filesystem::status(directory_ / name).permissions(), std::filesystem::perms{0600});
  }
}

TEST_F(ConfigTest, RefusesUnreadableFiles) {
  EXPECT_ERROR(read_config(directory_ / "missing"), ErrorCode::kNotFound);
  EXPECT_THAT(get_message(read_config(directory_)), HasSubstr("Is a directory"));
  ASSERT_OK(write_private_file(directory_ / "utf16", std::string("a\0b\0", 4)));
  EXPECT_THAT(get_message(read_config(directory_ / "utf16")), HasSubstr("UTF-8"));
}

TEST(AddressListTest, ReadsDomainsAndWeights) {
  ASSERT_OK_AND_ASSIGN(const auto servers,
                       parse_address_list("a\n;;\nb:2\tweight=7 domain=R1\n\"c\",domain=r2\n", "f"));
  EXPECT_THAT(servers, ElementsAre(ServerSpecification{"a:7460"}, ServerSpecification{"b:2", "R1", 7},
                                   ServerSpecification{"c:7460", "r2"}));
}

TEST(AddressListTest, EveryNumberIsDecimal) {
  ASSERT_OK_AND_ASSIGN(const auto servers, parse_address_list("192.168.001.010:0100 weight=010\n010.node", "list"));
  EXPECT_THAT(servers,
              ElementsAre(ServerSpecification{"192.168.001.10:100", "", 10}, ServerSpecification{"010.node:7460"}));
  for (const char* host : {"10.1", "7460", "0xa.0.0.1", "10.0.0.256", "10.0.0.1.7460", "10.0..1"}) {
    EXPECT_THAT(get_message(parse_address(host)), HasSubstr("four decimal numbers")) << host;
  }
  EXPECT_THAT(get_message(parse_address_list("a weight=0x10", "list")), HasSubstr("not a positive integer"));
  EXPECT_THAT(get_message(parse_address_list("a weight=1 weight=2", "list")), HasSubstr("weight is set twice"));
}

TEST(AddressListTest, RefusesAmbiguousLines) {
  for (const char* line : {"a:7460", "b c", "b weight=1.5", "b weight=1,000", "b weight=0", "b weight=-1",
                           "b domain=", "b:65536", "::1", "http://b", ":1"}) {
    EXPECT_THAT(get_message(parse_address_list(std::string("a\n") + line, "f")), HasSubstr("f, line 2: ")) << line;
  }
}

}  // namespace
}  // namespace hlfs
