#include "config/config.h"

#include <boost/algorithm/string.hpp>
#include <cstdlib>
#include <set>

#include "config/address_list.h"
#include "config/directory_setting.h"
#include "config/text_file.h"

namespace hlfs {
namespace {

constexpr auto kInvalid = ErrorCode::kInvalidArgument;
constexpr size_t kMaximumKeyLength = 24;  // A longer key may be a part of the credentials, so no message repeats it.

Status parse_setting(const std::string& key, const std::string& text, Config& config) {
  const std::string value = boost::trim_copy(std::string(remove_quotes(text)));
  if (key == "credentials") {
    HLFS_TRY_ASSIGN(config.credentials, decode_credentials(value));
  } else if (key == "address") {
    for (const std::string& field : split_fields(value)) {
      HLFS_TRY_ASSIGN(config.addresses.emplace_back(), parse_address(field));
    }
  } else if (key == "listen") {
    HLFS_TRY_ASSIGN(config.listen_address, parse_address(value));
  } else if (key == "advertise") {
    HLFS_TRY_ASSIGN(config.advertised_address, parse_address(value));
  } else if (key == "metrics") {
    HLFS_TRY_ASSIGN(config.metrics_address, parse_http_address(value));
  } else if (key == "data_directory") {
    HLFS_TRY_ASSIGN(config.data_directory, parse_directory_setting(key, text));
  } else if (key == "blob_directory") {
    HLFS_TRY_ASSIGN(config.blob_directories.emplace_back(), parse_directory_setting(key, text));
  } else {
    return make_error(
        kInvalid,
        "unknown key '{}'; expected credentials, address, listen, advertise, metrics, data_directory or blob_directory",
        key);
  }
  return {};
}

Status parse_line(const std::string& text, std::set<std::string>& seen_keys, Config& config) {
  const size_t separator = text.find('=');
  const std::string key = boost::to_lower_copy(boost::trim_copy(text.substr(0, separator)));
  if (separator == std::string::npos || key.size() > kMaximumKeyLength) {
    return make_error(kInvalid, "expected 'key = value'");
  }
  if (!seen_keys.insert(key).second && key != "address" && key != "blob_directory")
    return make_error(kInvalid, "key '{}' is set twice", key);
  return parse_setting(key, boost::trim_copy(text.substr(separator + 1)), config);
}

}  // namespace

Result<Config> parse_config(std::string_view text, std::string_view source_name) {
  Config config;
  std::set<std::string> seen_keys;
  for (const TextLine& line : split_lines(text)) {
    if (const Status status = parse_line(line.text, seen_keys, config); !status) {
      return make_line_error(source_name, line, status.error());
    }
  }
  if (!seen_keys.contains("credentials")) return make_error(kInvalid, "{} has no key 'credentials'", source_name);
  return config;
}

std::filesystem::path select_config_path(const std::filesystem::path& path) {
  const char* default_path = std::getenv("HLFS_CONFIG");
  return path.empty() && default_path != nullptr ? default_path : path;
}

Result<Config> read_config(const std::filesystem::path& path) {
  const std::string selected_path = select_config_path(path);
  if (selected_path.empty()) return make_error(kInvalid, "no configuration: pass --config FILE or set $HLFS_CONFIG");
  HLFS_TRY_ASSIGN(const std::string text, read_text_file(selected_path));
  HLFS_TRY_ASSIGN(Config config, parse_config(text, selected_path));
  std::error_code ignored;
  config.path = std::filesystem::absolute(selected_path, ignored);
  return config;
}

Result<Config> read_client_config(const std::filesystem::path& path) {
  HLFS_TRY_ASSIGN(Config config, read_config(path));
  if (config.addresses.empty()) {
    return make_error(kInvalid, "the configuration names no server: add a line 'address = HOST:PORT'");
  }
  return config;
}

Status write_config(const std::filesystem::path& path, const Config& config) {
  std::string text = fmt::format("# hlfs {} configuration. Keep it secret: it contains a key.\ncredentials = {}\n",
                                 get_role_name(config.credentials.role), encode_credentials(config.credentials));
  const auto append_setting = [&text](std::string_view key, const std::string& value) {
    if (!value.empty()) text += fmt::format("{} = {}\n", key, value);
  };
  append_setting("listen", config.listen_address);
  append_setting("advertise", config.advertised_address);
  append_setting("metrics", config.metrics_address);
  append_setting("data_directory", config.data_directory);
  for (const std::string& directory : config.blob_directories) append_setting("blob_directory", directory);
  for (const Address& address : config.addresses) append_setting("address", address);
  return write_private_file(path, text);
}

}  // namespace hlfs
