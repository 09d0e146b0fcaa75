// The three configuration files of a cluster, in one directory.
#pragma once

#include <filesystem>
#include <vector>

#include "config/config.h"

namespace hlfs {

// Generates the keys of a new cluster and writes its files. Fails with kExists rather than replace a key.
Status create_cluster_configs(const std::filesystem::path& directory, const std::vector<Address>& addresses);
// Writes server.conf, then admin.conf and client.conf with the keys derived from it.
Status write_cluster_configs(const std::filesystem::path& directory, const Config& server_config);

}  // namespace hlfs
