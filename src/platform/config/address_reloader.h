#pragma once

#include <filesystem>
#include <future>
#include <vector>

#include "config/config.h"

namespace hlfs {

// Follows the addresses in a client's configuration file. Not thread-safe.
class AddressReloader {
 public:
  // `config` is a result of read_client_config().
  explicit AddressReloader(Config config) : config_(std::move(config)) {}

  // Returns the addresses as of the last finished read, and starts the next read. Never blocks, because the file may
  // be on a file system that hangs. Ignores a file that is missing, invalid or of another cluster.
  std::vector<Address> poll_addresses();

 private:
  Config config_;
  std::future<Result<Config>> next_config_;
};

}  // namespace hlfs
