#include "fuse/content/open_operations.h"

#include <fcntl.h>
#include <unistd.h>

#include <utility>

#include "common/event_counter.h"
#include "fuse/nodes/node_aliases.h"

namespace hlfs {
namespace {

// Several smaller files fit in the client's ContentCache.
constexpr uint64_t kMinimumRetainedBytes = 32 << 20;
// The lookup needs the lock of the root directory.
constexpr Duration kRetentionTimeout = 250ms;

// The kernel drops the pages of a file with its last entry, although another link may be opened next. OrphanKeeper and
// EntryEviction drop the additional entry like any other. See journal/mount-read-traffic.md.
Task<> retain_pages(MountState& mount, Node& node, const Attributes& file) {
  if (file.link_count() < 2 || file.size() < kMinimumRetainedBytes) co_return;
  const std::string name = NodeAliases::get_retaining_name(node.id);
  if (mount.nodes.find_entry(kRootNodeId, name) != nullptr) co_return;
  mount.nodes.add_entry(node, kRootNodeId, name);
  co_await run_with_timeout(mount.client.get_runtime(), kRetentionTimeout, mount.kernel_cache.retain_inode(node.id));
}

}  // namespace

Task<Result<FileHandle*>> OpenOperations::open_file(Caller caller, NodeId node_id, int flags) {
  Node& node = mount_.nodes.get_node(node_id);
  mount_.observe_request(caller, node);
  // Another thread may have looked up another link since.
  const auto& lookup = mount_.threads.get_recent_lookups(caller.thread_id).get_latest_lookup();
  const NodeId parent_id = lookup.node_id == node_id ? lookup.parent_id : node.parent_id;
  mount_.threads.take_state(caller.thread_id, node.file_id);
  mount_.refused_calls.remove_refusals(caller.thread_id);
  if (node.is_private) co_return mount_.refuse_private_node(caller, node);  // It would have a second page cache.
  const bool expects_read = (flags & O_ACCMODE) != O_WRONLY && (flags & O_TRUNC) == 0;
  if (expects_read) name_lookup_.expect_reads();
  std::unique_ptr<OpenFile> file;
  const auto attributes =
      co_await mount_.leased_paths.take_resolved_file(caller.thread_id, node.file_id, /*is_last_request=*/true);
  ScopeGuard path_reference = mount_.references.register_open_file(node, parent_id, attributes.has_value());
  if (attributes) {
    HLFS_CO_TRY_ASSIGN(file, co_await mount_.client.recall_and_open_file(*attributes));
  } else {
    HLFS_CO_TRY_ASSIGN(file, co_await mount_.client.open_file(node.file_id, expects_read));
  }
  caller = node.permissions.select_access_checks(caller, file->get_cached_attributes());
  HLFS_CO_TRY(co_await open_files_.prepare_existing_file(caller, *file, flags));
  if (expects_read) co_await retain_pages(mount_, node, file->get_cached_attributes());
  FileHandle* handle = co_await open_files_.open_handle(node, std::move(file), flags, caller.thread_id);
  handle->path_reference = std::move(path_reference);
  co_return handle;
}

Task<Result<CreatedFile>> OpenOperations::create_file(Caller caller, NodeId parent_id, std::string name,
                                                      NewFile new_file, int flags) {
  Node& parent = mount_.nodes.get_node(parent_id);
  std::unique_ptr<OpenFile> file;
  new_file.delegation_mode = get_delegation_mode(flags);
  LeasedPaths::CheckedFile checked_file{.call = mount_.leased_paths.get_call(caller.thread_id),
                                        .removal_count = mount_.nodes.get_removal_count()};
  while (!file) {
    const Result<Attributes> created = co_await name_changes_.create_entry(caller, parent, name, new_file);
    if (created) {
      HLFS_CO_TRY_ASSIGN(file, mount_.client.open_file(*created));
      file->require_delegation(new_file.delegation_mode);
      file->adopt_delegation(*created);
      checked_file.attributes = *created;
      break;
    }
    if (!has_error(created, ErrorCode::kExists) || (flags & O_EXCL) != 0) co_return Failure(created.error());

    count_event<"fuse.create_lost_race">();
    const Result<Attributes> existing = co_await mount_.client.lookup({parent.file_id, name});
    if (has_error(existing, ErrorCode::kNotFound)) continue;
    if (!existing) co_return Failure(existing.error());
    HLFS_CO_TRY_ASSIGN(file, co_await open_unchecked_file(caller, parent, *existing, flags));
  }
  NodeEntry entry = mount_.add_entry(caller, parent, name, file->get_cached_attributes());
  Node& node = mount_.nodes.get_node(entry.node_id);
  FileHandle* handle = co_await open_files_.open_handle(node, std::move(file), flags, caller.thread_id);
  handle->path_reference = mount_.references.register_open_file(node, parent_id, /*is_parent_certain=*/true);
  entry.attributes.set_size(node.content.size_bounds.get_expected_range().minimum);
  mount_.leased_paths.expect_permission_check(caller.thread_id, std::move(checked_file));
  co_return CreatedFile{std::move(entry), handle};
}

// The kernel checks no permission of a file that it takes for new. ESTALE makes it resolve the path again.
Task<Result<std::unique_ptr<OpenFile>>> OpenOperations::open_unchecked_file(const Caller& caller, const Node& parent,
                                                                            const Attributes& file, int flags) {
  const Caller unchecked_caller = caller.without_kernel_checks();
  // Only the kernel can follow a symbolic link or open a special file, and only it knows the groups of thread id 0.
  if (!is_regular_file(file) ||
      (caller.thread_id == 0 && !check_access(unchecked_caller, file, get_access_mask(flags)))) {
    co_return make_error(ErrorCode::kUnexpectedFile);
  }
  HLFS_CO_TRY_ASSIGN(const Attributes directory, co_await mount_.get_parent_attributes(caller, parent.file_id));
  if (caller.user_id != file.user_id() &&
      is_protected_by_directory(directory, file.user_id(), mount_.processes.read_protection_level("regular"))) {
    co_return make_error(ErrorCode::kAccessDenied);
  }
  HLFS_CO_TRY_ASSIGN(std::unique_ptr<OpenFile> opened, co_await mount_.client.recall_and_open_file(file));
  HLFS_CO_TRY(co_await open_files_.prepare_existing_file(unchecked_caller, *opened, flags));
  co_return opened;
}

Task<Result<DirectoryStream*>> OpenOperations::open_directory(Caller caller, NodeId node_id) {
  Node& node = mount_.nodes.get_node(node_id);
  mount_.observe_request(caller, node);
  mount_.threads.take_state(caller.thread_id);
  if (node.permissions.has_changed() && !mount_.kernel_cache.is_own_thread(caller.thread_id)) {
    HLFS_CO_TRY(co_await mount_.authorize_directory(caller, node, R_OK));
  }
  mount_.references.observe_open(node_id);
  auto stream = std::make_unique<DirectoryStream>(mount_.client, node.file_id);
  DirectoryStream* result = stream.get();
  streams_[result] = std::move(stream);
  co_return result;
}

void OpenOperations::release_directory(NodeId node_id, DirectoryStream* stream) {
  mount_.references.observe_release(node_id);
  streams_.erase(stream);
}

}  // namespace hlfs
