#include <unistd.h>

#include "fuse/file_system.h"
#include "runtime/synchronization.h"

namespace hlfs {
namespace {

constexpr Duration kResolutionTimeout = 1s;
constexpr std::string_view kUserPrefix = "user.";
constexpr std::string_view kTrustedPrefix = "trusted.";

bool is_empty(const AttributeChanges& changes) {
  return !changes.mode && !changes.user_id && !changes.group_id && !changes.size && !changes.access_time &&
         !changes.modify_time && !changes.sets_access_time_to_now && !changes.sets_modify_time_to_now;
}

}  // namespace

Task<Result<Attributes>> MountedFileSystem::get_attributes(Caller caller, NodeId node_id) {
  const ThreadState thread = threads_.take_state(caller.thread_id);
  const Node& node = nodes_.get_node(node_id);
  if (const Attributes* attributes = find_reusable_lookup(thread, node)) co_return *attributes;
  Result<Attributes> attributes = co_await client_.get_attributes(node.file_id);
  if (attributes && attributes->link_count() == 0 && !is_directory(*attributes)) {
    nodes_.detach_node(node);
    co_await wait_for_resolving_threads(node);
  }
  co_return attributes;
}

void MountedFileSystem::record_resolution(Caller caller, Node& node) {
  std::erase_if(node.resolving_thread_ids, [&](uint32_t thread_id) {
    return thread_id == caller.thread_id || !threads_.is_resolving(thread_id, node.id);
  });
  if (caller.thread_id != 0) node.resolving_thread_ids.push_back(caller.thread_id);
  node.resolved_at = get_time();
}

// Once the kernel has seen a link count of 0, it fails a link with ENOENT without a request, even if the source name
// has only been replaced since its lookup. A system call that sends no further request ends the wait by the timeout.
Task<> MountedFileSystem::wait_for_resolving_threads(const Node& node) {
  const auto is_resolving = [&](uint32_t thread_id) { return threads_.is_resolving(thread_id, node.id); };
  while (get_time() < node.resolved_at + kResolutionTimeout &&
         std::ranges::any_of(node.resolving_thread_ids, is_resolving)) {
    co_await sleep_for(client_.get_runtime(), 1ms);
  }
}

Task<Result<Attributes>> MountedFileSystem::set_attributes(Caller caller, NodeId node_id, AttributeChanges changes,
                                                           bool is_open_for_writing) {
  Node& node = nodes_.get_node(node_id);
  node.lookup_series = {};  // tar changes the times, owner and mode in turn; only one of these waits for the kernel.
  if (is_empty(changes)) co_return co_await client_.get_attributes(node.file_id);
  // Only chown has a side effect that depends on the current attributes if the caller is root.
  if (!caller.is_root() || changes.user_id || changes.group_id) {
    HLFS_CO_TRY_ASSIGN(const Attributes file, co_await get_permission_attributes(node));
    HLFS_CO_TRY(authorize_changes(caller, file, is_open_for_writing, changes));
  }
  co_return co_await client_.set_attributes(node.file_id, changes);
}

Task<Status> MountedFileSystem::check_access(Caller caller, NodeId node_id, int access_mask) {
  if (access_mask == F_OK) co_return {};
  HLFS_CO_TRY_ASSIGN(const Attributes file, co_await get_permission_attributes(nodes_.get_node(node_id)));
  co_return hlfs::check_access(caller, file, access_mask);
}

Task<Result<std::string>> MountedFileSystem::read_symlink(NodeId node_id) {
  HLFS_CO_TRY_ASSIGN(const Attributes file, co_await client_.get_attributes(nodes_.get_node(node_id).file_id));
  co_return file.symlink_target();
}

Task<Result<std::string>> MountedFileSystem::get_xattr(Caller caller, NodeId node_id, std::string name) {
  HLFS_CO_TRY(co_await authorize_xattr(caller, node_id, name, R_OK));
  co_return co_await client_.get_xattr(nodes_.get_node(node_id).file_id, std::move(name));
}

Task<Result<std::string>> MountedFileSystem::list_xattrs(Caller caller, NodeId node_id) {
  HLFS_CO_TRY_ASSIGN(const auto names, co_await client_.list_xattrs(nodes_.get_node(node_id).file_id));
  std::string result;
  for (const std::string& name : names) {
    if (caller.is_root() || name.starts_with(kUserPrefix)) result.append(name).push_back('\0');
  }
  co_return result;
}

Task<Status> MountedFileSystem::set_xattr(Caller caller, NodeId node_id, std::string name, std::string value,
                                          XattrMode mode) {
  HLFS_CO_TRY(co_await authorize_xattr(caller, node_id, name, W_OK));
  co_return co_await client_.set_xattr(nodes_.get_node(node_id).file_id, std::move(name), std::move(value), mode);
}

Task<Status> MountedFileSystem::remove_xattr(Caller caller, NodeId node_id, std::string name) {
  HLFS_CO_TRY(co_await authorize_xattr(caller, node_id, name, W_OK));
  co_return co_await client_.remove_xattr(nodes_.get_node(node_id).file_id, std::move(name));
}

Task<Status> MountedFileSystem::authorize_xattr(const Caller& caller, NodeId node_id, const std::string& name,
                                                int access_mask) {
  if (name.starts_with(kTrustedPrefix)) co_return {};  // The kernel requires CAP_SYS_ADMIN.
  // Access control lists and security labels would be stored without being enforced.
  if (!name.starts_with(kUserPrefix)) co_return make_error(ErrorCode::kNotSupported);
  if (caller.is_root()) co_return {};
  HLFS_CO_TRY_ASSIGN(const Attributes file, co_await get_permission_attributes(nodes_.get_node(node_id)));
  if (access_mask == W_OK && is_directory(file) && is_restricted_by_sticky_bit(caller, file)) {
    co_return make_error(ErrorCode::kNotPermitted);
  }
  co_return hlfs::check_access(caller, file, access_mask);
}

Task<Result<Attributes>> MountedFileSystem::get_permission_attributes(const Node& node) {
  if (node.type == proto::FILE_TYPE_DIRECTORY) return client_.get_directory_attributes(node.file_id);
  return client_.get_attributes(node.file_id);
}

}  // namespace hlfs
