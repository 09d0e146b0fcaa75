#include "network/credentials.h"

#include "support/assertions.h"

namespace hlfs {
namespace {

TEST(CredentialsTest, EachRoleHasItsOwnKeyAndSurvivesEncoding) {
  const Credentials server = generate_credentials();
  const Credentials administrator = derive_credentials(server, Role::kAdministrator);
  const Credentials client = derive_credentials(server, Role::kClient);
  EXPECT_EQ(derive_credentials(administrator, Role::kClient), client);
  EXPECT_NE(server.role_key, administrator.role_key);
  EXPECT_NE(administrator.role_key, client.role_key);
  EXPECT_NE(server.role_key, generate_credentials().role_key);
  for (const Credentials& credentials : {server, administrator, client}) {
    EXPECT_EQ(decode_credentials(encode_credentials(credentials)), credentials);
  }
}

TEST(CredentialsTest, RejectsMalformedText) {
  const std::string text = encode_credentials(generate_credentials());
  for (size_t size = 0; size < text.size(); ++size) {
    EXPECT_ERROR(decode_credentials(text.substr(0, size)), ErrorCode::kInvalidArgument);
  }
  for (size_t index = 0; index < text.size(); ++index) {
    EXPECT_FALSE(decode_credentials(std::string(text).replace(index, 1, "\xff"))) << "index=" << index;
  }
  EXPECT_ERROR(decode_credentials("hlfs2" + text.substr(5)), ErrorCode::kUnknownVersion);
}

TEST(CredentialsTest, SignatureIsBoundToChallengeAndCluster) {
  const Credentials server = generate_credentials();
  const Signature signature = sign_as_server(server, Key{1});
  EXPECT_TRUE(verify_server_signature(derive_credentials(server, Role::kClient), Key{1}, signature));
  EXPECT_FALSE(verify_server_signature(server, Key{2}, signature));
  EXPECT_FALSE(verify_server_signature(generate_credentials(), Key{1}, signature));
}

}  // namespace
}  // namespace hlfs
