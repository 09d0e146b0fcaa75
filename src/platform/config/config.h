// admin.conf, client.conf and server.conf: lines of `key = value`. docs/reference/configuration.md lists the keys.
#pragma once

#include <cstdint>
#include <filesystem>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "common/result.h"
#include "network/credentials.h"
#include "runtime/network.h"

namespace hlfs {

struct Config {
  Credentials credentials;
  std::vector<Address> addresses;  // Servers to ask for the cluster map.
  // For servers only; empty if the file has no such key.
  Address listen_address;
  Address advertised_address;
  Address metrics_address;
  std::string data_directory;
  std::vector<std::string> blob_directories;
  std::filesystem::path path;  // The absolute path of the file, if read_config() has read it.
};

// Errors name `source_name` and the line, and never repeat the credentials.
Result<Config> parse_config(std::string_view text, std::string_view source_name);
// Returns `path`, or $HLFS_CONFIG if `path` is empty.
std::filesystem::path select_config_path(const std::filesystem::path& path);
// Reads `path`, or the file that $HLFS_CONFIG names if `path` is empty.
Result<Config> read_config(const std::filesystem::path& path);
// Like read_config(), and fails unless the file has an address.
Result<Config> read_client_config(const std::filesystem::path& path);
// Replaces the file atomically and durably, with mode 0600.
Status write_config(const std::filesystem::path& path, const Config& config);

}  // namespace hlfs
