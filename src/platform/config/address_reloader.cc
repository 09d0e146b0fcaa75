#include "config/address_reloader.h"

#include "common/thread_start.h"
#include "common/time.h"

namespace hlfs {
namespace {

Result<Config> reread_config(const std::filesystem::path& path) {
  // A second read of a pipe or a terminal would take another reader's input.
  if (std::error_code ignored; !std::filesystem::is_regular_file(path, ignored)) {
    return make_error(ErrorCode::kNotFound);
  }
  return read_client_config(path);
}

}  // namespace

std::vector<Address> AddressReloader::poll_addresses() {
  if (next_config_.valid()) {
    if (next_config_.wait_for(0s) != std::future_status::ready) return config_.addresses;
    const Result<Config> next = next_config_.get();
    if (next && next->credentials.cluster_id == config_.credentials.cluster_id) config_.addresses = next->addresses;
  }
  std::packaged_task read_task([path = config_.path] { return reread_config(path); });
  next_config_ = read_task.get_future();
  try {
    start_detached_thread(std::move(read_task));
  } catch (const std::system_error&) {
    next_config_ = {};  // The next call tries again.
  }
  return config_.addresses;
}

}  // namespace hlfs
