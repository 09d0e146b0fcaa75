#include "config/cluster_configs.h"

namespace hlfs {

Status create_cluster_configs(const std::filesystem::path& directory, const std::vector<Address>& addresses) {
  std::error_code error;
  std::filesystem::create_directories(directory, error);
  if (error) return make_system_error(error.value(), "cannot create " + directory.string());
  for (const char* name : {"server.conf", "admin.conf", "client.conf"}) {
    if (!std::filesystem::exists(directory / name, error)) continue;
    return make_error(ErrorCode::kExists, "{} exists already; its key is not replaced", (directory / name).string());
  }
  return write_cluster_configs(directory, {generate_credentials(), addresses});
}

Status write_cluster_configs(const std::filesystem::path& directory, const Config& server_config) {
  const auto derive_config = [&](Role role) {
    return Config{derive_credentials(server_config.credentials, role), server_config.addresses};
  };
  HLFS_TRY(write_config(directory / "server.conf", server_config));
  HLFS_TRY(write_config(directory / "admin.conf", derive_config(Role::kAdministrator)));
  return write_config(directory / "client.conf", derive_config(Role::kClient));
}

}  // namespace hlfs
