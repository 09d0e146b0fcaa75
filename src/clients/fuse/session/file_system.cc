#include "fuse/session/file_system.h"

#include "runtime/synchronization.h"

namespace hlfs {
namespace {

// Sets `is_finished` when `task` finishes or is canceled.
Task<> signal_end(Task<> task, Future<bool> is_finished) {
  const ScopeGuard on_end([is_finished] { is_finished.set_value(true); });
  co_await task;
}

}  // namespace

void MountedFileSystem::set_client_hooks(ClientOptions& options, MountedFileSystem* const& file_system) {
  // Only a GETATTR without a file handle shows them, and the lookup of a stat, which that request reuses.
  options.shows_read_link_counts = false;
  options.shows_changed_link_counts = false;
  options.on_directory_change = [&file_system](FileId directory_id) -> Task<> {
    if (file_system == nullptr) co_return;
    const Future<bool> is_finished;
    file_system->change_waits_.spawn(signal_end(file_system->state_.paths.wait_for_change(directory_id), is_finished));
    co_await is_finished.take_value();
  };
  options.on_lease_recall = [&file_system](DirectoryLease lease) -> Task<> {
    if (file_system != nullptr) file_system->state_.paths.handle_recall(get_file_id(lease.attributes));
    co_return;
  };
}

}  // namespace hlfs
