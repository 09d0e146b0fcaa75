#include "fuse/attribute_operations.h"

#include <linux/capability.h>
#include <unistd.h>

#include <algorithm>

#include "common/event_counter.h"
#include "fuse/size_updater.h"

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

Task<Result<Attributes>> AttributeOperations::get_attributes(Caller caller, NodeId node_id) {
  Node& node = mount_.nodes.get_node(node_id);
  if (caller.is_checked_by_kernel) {
    if (auto directory = co_await mount_.leased_paths.find_traversed_directory(caller.thread_id, node.file_id))
      co_return std::move(*directory);
  }
  HLFS_CO_TRY(co_await mount_.admit_file_request(caller, node));
  // The kernel's own permission checks send this request in the middle of a system call, and chdir sends no other.
  if (caller.is_checked_by_kernel && node.is_directory()) mount_.references.mark_node(node, ReferenceLevel::kHeld);
  if (!caller.is_checked_by_kernel || (caller.thread_id == 0 && !node.is_directory())) {
    mount_.threads.take_state(caller.thread_id, node.file_id);
  }
  HLFS_CO_TRY_ASSIGN(Attributes attributes, co_await read_attributes(caller, node));
  if (node.is_directory() && node.id != kRootNodeId && attributes.parent_id() != node.name.directory_id) {
    co_await mount_.paths.wait_for_repairs(node_id);
  }
  co_await mount_.sizes.prepare_stat_reply(caller.thread_id, node, attributes);
  mount_.link_counts.prepare_stat_reply(caller.thread_id, node, attributes);
  co_return attributes;
}

Task<Result<Attributes>> AttributeOperations::read_attributes(const Caller& caller, const Node& node) {
  LeasedPaths& paths = mount_.leased_paths;
  // The kernel protects this reply only against changes since its own request, not since the lookup.
  if (auto file = co_await paths.take_resolved_file(caller.thread_id, node.file_id, /*is_last_request=*/false);
      file && file->change_time() >= node.change_time) {
    co_return std::move(*file);
  }
  if (caller.is_checked_by_kernel && node.is_directory() && !paths.may_read_times(caller.thread_id)) {
    co_return co_await mount_.client.get_directory_attributes(node.file_id);
  }
  co_return co_await mount_.client.get_attributes(node.file_id);
}

Task<Result<Attributes>> AttributeOperations::set_attributes(Caller caller, NodeId node_id, AttributeChanges changes,
                                                             bool is_open_for_writing) {
  Node& node = mount_.nodes.get_node(node_id);
  HLFS_CO_TRY_ASSIGN(Attributes file, co_await change_attributes(caller, node, changes, is_open_for_writing));
  co_await mount_.sizes.prepare_assigning_reply(caller.thread_id, node, file, changes.size.has_value());
  co_return file;
}

Task<Result<Attributes>> AttributeOperations::change_attributes(const Caller& caller, Node& node,
                                                                AttributeChanges changes, bool is_open_for_writing) {
  HLFS_CO_TRY(co_await mount_.admit_file_request(caller, node));
  mount_.threads.take_state(caller.thread_id);
  if (is_empty(changes)) co_return co_await mount_.client.get_attributes(node.file_id);
  const Instant start_time = mount_.get_time();
  // tar, cp -p and rsync set the owner and the mode of a new file even if they are right.
  const bool may_be_redundant =
      start_time < node.changed_at + kChangeTimeGranularity && !changes_size_or_times(changes);
  // For a superuser, only chown has an effect that depends on the current attributes.
  if (may_be_redundant || changes.user_id || changes.group_id || !caller.is_superuser()) {
    Task<Result<Attributes>> task =
        may_be_redundant ? mount_.client.get_attributes(node.file_id) : get_permission_attributes(node);
    HLFS_CO_TRY_ASSIGN(const Attributes file, co_await task);
    HLFS_CO_TRY(authorize_changes(caller, file, is_open_for_writing, changes));
    if (may_be_redundant && affects_only_change_time(changes, file)) {
      count_event<"fuse.redundant_change_skipped">();
      co_return file;
    }
  }
  Result<Attributes> file = co_await mount_.client.set_attributes(node.file_id, changes);
  if (file) node.changed_at = start_time;
  co_return file;
}

Task<Status> AttributeOperations::check_access(Caller caller, NodeId node_id, int access_mask) {
  Node& node = mount_.nodes.get_node(node_id);
  HLFS_CO_TRY(co_await mount_.admit_file_request(caller, node));
  mount_.threads.take_state(caller.thread_id);
  if (access_mask == F_OK) co_return {};
  if (access_mask == X_OK && node.is_directory()) {
    mount_.references.mark_node(node, ReferenceLevel::kWorkingDirectory);
    co_await mount_.paths.wait_for_repairs(node_id);
  }
  HLFS_CO_TRY_ASSIGN(const Attributes file, co_await get_permission_attributes(node));
  if (caller.user_id != 0 && caller.get_credentials().capabilities != 0 && !caller.is_namespace_root() &&
      (co_await mount_.processes.read_call(caller.thread_id)).checks_real_user()) {
    caller.credentials->capabilities = 0;
  }
  co_return hlfs::check_access(caller, file, access_mask);
}

Task<Result<std::string>> AttributeOperations::read_symlink(Caller caller, NodeId node_id) {
  Node& node = mount_.nodes.get_node(node_id);
  HLFS_CO_TRY(co_await mount_.admit_file_request(caller, node));
  const RecentLookups::Lookup lookup = mount_.threads.get_state(caller.thread_id).recent_lookups.get_latest_lookup();
  if (const Node* parent = mount_.nodes.find_node(lookup.parent_id); parent != nullptr && lookup.node_id == node_id) {
    HLFS_CO_TRY_ASSIGN(const bool is_protected,
                       co_await mount_.is_protected(caller, parent->file_id, node.user_id, "symlinks"));
    if (is_protected && co_await follows_trailing_link(caller, lookup.name))
      co_return make_error(ErrorCode::kAccessDenied);
  }
  co_return node.symlink_target;
}

Task<bool> AttributeOperations::follows_trailing_link(const Caller& caller, const std::string& name) {
  const SystemCall call = co_await mount_.processes.read_call(caller.thread_id);
  if (call.is_readlink() || call.is_unreadable()) co_return false;
  const auto paths = co_await mount_.processes.read_paths(caller.thread_id, call);
  co_return !paths || std::ranges::none_of(*paths, [&](const std::string& path) {
    const std::string rooted_path = "/" + path.substr(0, path.find_last_not_of('/') + 1);
    return rooted_path.find("/" + name + "/") != std::string::npos && !rooted_path.ends_with("/" + name);
  });
}

Task<Result<std::string>> AttributeOperations::get_xattr(Caller caller, NodeId node_id, std::string name) {
  HLFS_CO_TRY(co_await authorize_xattr(caller, node_id, name, R_OK));
  co_return co_await mount_.client.get_xattr(mount_.nodes.get_node(node_id).file_id, std::move(name));
}

Task<Result<std::string>> AttributeOperations::list_xattrs(Caller caller, NodeId node_id) {
  Node& node = mount_.nodes.get_node(node_id);
  HLFS_CO_TRY(co_await mount_.admit_file_request(caller, node));
  HLFS_CO_TRY_ASSIGN(const auto names, co_await mount_.client.list_xattrs(node.file_id));
  std::string result;
  for (const std::string& name : names) {
    if (name.starts_with(kUserPrefix) || caller.has_capability(CAP_SYS_ADMIN)) result.append(name).push_back('\0');
  }
  co_return result;
}

Task<Status> AttributeOperations::set_xattr(Caller caller, NodeId node_id, std::string name, std::string value,
                                            XattrMode mode) {
  HLFS_CO_TRY(co_await authorize_xattr(caller, node_id, name, W_OK));
  co_return co_await mount_.client.set_xattr(mount_.nodes.get_node(node_id).file_id, std::move(name), std::move(value),
                                             mode);
}

Task<Status> AttributeOperations::remove_xattr(Caller caller, NodeId node_id, std::string name) {
  if (SizeUpdater* updater = mount_.nodes.get_node(node_id).content.size_updater;
      updater != nullptr && mount_.kernel_cache.is_own_thread(caller.thread_id)) {
    co_await updater->get_inode_lock().serve_own_request();
  }
  HLFS_CO_TRY(co_await authorize_xattr(caller, node_id, name, W_OK));
  co_return co_await mount_.client.remove_xattr(mount_.nodes.get_node(node_id).file_id, std::move(name));
}

Task<Status> AttributeOperations::authorize_xattr(const Caller& caller, NodeId node_id, const std::string& name,
                                                  int access_mask) {
  Node& node = mount_.nodes.get_node(node_id);
  HLFS_CO_TRY(co_await mount_.admit_file_request(caller, node));
  if (name.starts_with(kTrustedPrefix)) co_return {};  // The kernel requires CAP_SYS_ADMIN.
  // Access control lists and security labels would be stored without being enforced.
  if (!name.starts_with(kUserPrefix)) co_return make_error(ErrorCode::kNotSupported);
  if (caller.is_checked_by_kernel || caller.is_superuser()) co_return {};
  HLFS_CO_TRY_ASSIGN(const Attributes file, co_await get_permission_attributes(node));
  if (access_mask == W_OK && is_directory(file) && is_restricted_by_sticky_bit(caller, file) &&
      !caller.may_act_as_owner(file)) {
    co_return make_error(ErrorCode::kNotPermitted);
  }
  co_return hlfs::check_access(caller, file, access_mask);
}

Task<Result<Attributes>> AttributeOperations::get_permission_attributes(const Node& node) {
  if (node.type == proto::FILE_TYPE_DIRECTORY) return mount_.client.get_directory_attributes(node.file_id);
  return mount_.client.get_attributes(node.file_id);
}

}  // namespace hlfs
