#include "fuse/session/file_system.h"

#include "runtime/synchronization.h"

namespace hlfs {
namespace {

// The refresh of an owner can wait for a lock of the kernel.
constexpr Duration kOwnerUpdateTimeout = 1s;

// Sets `is_finished` also if it is canceled.
Task<> follow_change(MountState& mount, FileId file_id, Future<bool> is_finished) {
  const ScopeGuard on_end([is_finished] { is_finished.set_value(true); });
  co_await mount.paths.wait_for_change(file_id);
  co_await run_with_timeout(mount.client.get_runtime(), kOwnerUpdateTimeout, mount.owners.update_owner(file_id));
}

}  // namespace

void MountedFileSystem::set_client_hooks(ClientOptions& options, MountedFileSystem* const& file_system) {
  // Only a GETATTR without a file handle shows them, and the lookup of a stat, which that request reuses.
  options.shows_read_link_counts = false;
  options.shows_changed_link_counts = false;
  options.on_directory_change = [&file_system](FileId directory_id) -> Task<> {
    if (file_system == nullptr) co_return;
    const Future<bool> is_finished;
    file_system->change_waits_.spawn(follow_change(file_system->state_, directory_id, is_finished));
    co_await is_finished.take_value();
  };
  options.on_lease_recall = [&file_system](DirectoryLease lease) -> Task<> {
    if (file_system != nullptr) file_system->state_.paths.handle_recall(get_file_id(lease.attributes));
    co_return;
  };
}

}  // namespace hlfs
