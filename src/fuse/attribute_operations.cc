#include <unistd.h>

#include "common/event_counter.h"
#include "fuse/file_system.h"

namespace hlfs {
namespace {

// Like the clock tick of a local file system: a repeated change within this time may leave the same change_time.
constexpr Duration kChangeTimeGranularity = 10ms;
constexpr std::string_view kUserPrefix = "user.";
constexpr std::string_view kTrustedPrefix = "trusted.";

bool changes_size_or_times(const AttributeChanges& changes) {
  return changes.size || changes.access_time || changes.modify_time || changes.sets_access_time_to_now ||
         changes.sets_modify_time_to_now;
}

bool is_empty(const AttributeChanges& changes) {
  return !changes.mode && !changes.user_id && !changes.group_id && !changes_size_or_times(changes);
}

bool affects_only_change_time(const AttributeChanges& changes, const Attributes& file) {
  return !changes_size_or_times(changes) && changes.mode.value_or(file.mode()) == file.mode() &&
         changes.user_id.value_or(file.user_id()) == file.user_id() &&
         changes.group_id.value_or(file.group_id()) == file.group_id();
}

}  // namespace

Task<Result<Attributes>> MountedFileSystem::get_attributes(Caller caller, NodeId node_id) {
  const Node& node = nodes_.get_node(node_id);
  // The kernel's own permission checks send this request in the middle of a system call, and chdir sends no other.
  if (!caller.is_checked_by_kernel) {
    threads_.take_state(caller.thread_id);
  } else if (node.type == proto::FILE_TYPE_DIRECTORY && caller.thread_id != 0) {
    paths_.observe_possible_chdir(caller.thread_id);
  }
  if (paths_.observe_request(node)) HLFS_CO_TRY(co_await paths_.check_request(caller.thread_id, node));
  Result<Attributes> attributes = co_await client_.get_attributes(node.file_id);
  if (attributes && is_directory(*attributes) && node.parent_id != 0 &&
      attributes->parent_id() != node.name.directory_id) {
    paths_.watch_directory(node_id);
    co_await paths_.wait_for_change(node.file_id);
  }
  // With a stored link count of 0 the kernel fails a link without a request, even if its source was only replaced.
  if (attributes && attributes->link_count() == 0) kernel_cache_.invalidate_attributes(node_id);
  co_return attributes;
}

Task<Result<Attributes>> MountedFileSystem::set_attributes(Caller caller, NodeId node_id, AttributeChanges changes,
                                                           bool is_open_for_writing) {
  Node& node = nodes_.get_node(node_id);
  if (paths_.observe_request(node)) HLFS_CO_TRY(co_await paths_.check_request(caller.thread_id, node));
  node.lookup_series = {};  // tar changes the times, owner and mode in turn; only one of these waits for the kernel.
  entry_timeouts_.observe_change(caller.thread_id);
  if (is_empty(changes)) co_return co_await client_.get_attributes(node.file_id);
  const Instant start_time = get_time();
  // tar, cp -p and rsync set the owner and the mode of a new file even if they are right.
  const bool may_be_redundant =
      start_time < node.changed_at + kChangeTimeGranularity && !changes_size_or_times(changes);
  // Only chown has a side effect that depends on the current attributes if the caller is root.
  if (may_be_redundant || !caller.is_root() || changes.user_id || changes.group_id) {
    Task<Result<Attributes>> task =
        may_be_redundant ? client_.get_attributes(node.file_id) : get_permission_attributes(node);
    HLFS_CO_TRY_ASSIGN(const Attributes file, co_await task);
    HLFS_CO_TRY(authorize_changes(caller, file, is_open_for_writing, changes));
    if (may_be_redundant && affects_only_change_time(changes, file)) {
      count_event<"fuse.redundant_change_skipped">();
      co_return file;
    }
  }
  Result<Attributes> file = co_await client_.set_attributes(node.file_id, changes);
  if (file) node.changed_at = start_time;
  co_return file;
}

Task<Status> MountedFileSystem::check_access(Caller caller, NodeId node_id, int access_mask) {
  Node& node = nodes_.get_node(node_id);
  // chdir sends this request.
  if (access_mask == X_OK && node.type == proto::FILE_TYPE_DIRECTORY) paths_.watch_working_directory(node_id);
  if (paths_.observe_request(node)) HLFS_CO_TRY(co_await paths_.check_request(caller.thread_id, node));
  if (access_mask == F_OK) co_return {};
  HLFS_CO_TRY_ASSIGN(const Attributes file, co_await get_permission_attributes(node));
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
  const Node& node = nodes_.get_node(node_id);
  if (paths_.observe_request(node)) HLFS_CO_TRY(co_await paths_.check_request(caller.thread_id, node));
  if (name.starts_with(kTrustedPrefix)) co_return {};  // The kernel requires CAP_SYS_ADMIN.
  // Access control lists and security labels would be stored without being enforced.
  if (!name.starts_with(kUserPrefix)) co_return make_error(ErrorCode::kNotSupported);
  if (caller.is_root()) co_return {};
  HLFS_CO_TRY_ASSIGN(const Attributes file, co_await get_permission_attributes(node));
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
