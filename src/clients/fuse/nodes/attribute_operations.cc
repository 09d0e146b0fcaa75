#include "fuse/nodes/attribute_operations.h"

#include <linux/capability.h>
#include <unistd.h>

#include <algorithm>

#include "client/xattr_names.h"
#include "fuse/content/size_updater.h"

namespace hlfs {
namespace {

constexpr std::string_view kCapabilityName = "security.capability";

bool changes_size_or_times(const AttributeChanges& changes) {
  return changes.size || changes.access_time || changes.modify_time || changes.sets_access_time_to_now ||
         changes.sets_modify_time_to_now;
}

bool is_empty(const AttributeChanges& changes) {
  return !changes.mode && !changes.user_id && !changes.group_id && !changes_size_or_times(changes);
}

bool depends_on_groups(const Caller& caller, const Attributes& file, AttributeChanges changes) {
  const Caller member = caller.with_groups({file.group_id(), changes.group_id.value_or(file.group_id())});
  AttributeChanges member_changes = changes;
  if (!authorize_changes(member, file, /*is_open_for_writing=*/false, member_changes)) return false;
  return !authorize_changes(caller, file, /*is_open_for_writing=*/false, changes) ||
         changes.mode != member_changes.mode;
}

}  // namespace

Task<Result<Attributes>> AttributeOperations::get_attributes(Caller caller, NodeId node_id) {
  Node& node = mount_.nodes.get_node(node_id);
  mount_.observe_request(caller, node);
  // The kernel opens a FIFO or connects to a socket after this request, and a private node reaches no process.
  const bool is_special = node.type == proto::FILE_TYPE_FIFO || node.type == proto::FILE_TYPE_SOCKET;
  if (node.is_private && is_special) co_return mount_.refuse_private_node(caller, node);
  // The state of another thread stays, because a permission check sends this request in the middle of a system call.
  if (caller.thread_id == 0 && !node.is_directory()) mount_.threads.take_state(caller.thread_id, node.file_id);
  // Each path resolution begins with this request, and none is sent between the lookups of a rename's operands.
  ThreadState& thread = mount_.threads.get_state(caller.thread_id);
  thread.rename_lookups.reset();
  // A link requests the attributes of its source only after it has missed its target.
  const bool is_other_call = !node.is_directory() && thread.recent_lookups.get_latest_lookup().node_id == node_id;
  if (thread.link_source && (thread.link_source->has_refused_target || is_other_call)) thread.link_source.reset();
  if (thread.link_source) thread.link_source->precedes_search = true;
  co_await mount_.sizes.prepare_stat(caller.thread_id, node);
  HLFS_CO_TRY_ASSIGN(Attributes attributes, co_await read_attributes(caller, node));
  if (attributes.write_delegations_size() != 0) {
    HLFS_CO_TRY_ASSIGN(attributes, co_await include_foreign_writes(caller, std::move(attributes)));
  }
  co_await mount_.store_permissions(caller, node, attributes);
  mount_.refused_calls.record_permissions(caller, node.name, attributes);
  co_await mount_.sizes.prepare_stat_reply(caller.thread_id, node, attributes);
  mount_.link_counts.prepare_stat_reply(caller.thread_id, node, attributes);
  // `tar --sparse` takes a file without blocks for one hole, and sends no SEEK_DATA that would collect the stores.
  if (const SizeUpdater* updater = node.content.size_updater;
      updater != nullptr && updater->may_have_mapped_stores() && attributes.size() != 0) {
    attributes.set_allocated_bytes(std::max<uint64_t>(attributes.allocated_bytes(), 1));
  }
  co_return attributes;
}

Task<Result<Attributes>> AttributeOperations::read_attributes(const Caller& caller, Node& node) {
  LeasedPaths& paths = mount_.leased_paths;
  if (node.is_directory()) {
    if (!mount_.kernel_cache.is_own_thread(caller.thread_id))
      co_return co_await paths.get_directory_attributes(caller, node);
    // The mount's threads only pass through directories, and must not wait for a repair.
    if (auto lease = mount_.client.find_lease(node.file_id, mount_.get_time())) co_return std::move(lease->attributes);
    co_return co_await mount_.client.get_directory_attributes(node.file_id);
  }
  if (auto file = co_await paths.take_checked_file(caller.thread_id, node.file_id)) co_return std::move(*file);
  // The kernel protects this reply only against changes since its own request, not since the lookup.
  if (auto file = co_await paths.take_resolved_file(caller.thread_id, node.file_id, /*is_last_request=*/false);
      file && file->change_time() >= node.change_time) {
    co_return std::move(*file);
  }
  bool shows_link_count = !mount_.kernel_cache.is_own_thread(caller.thread_id);
  if (shows_link_count) {
    const SystemCall call = co_await mount_.processes.read_call(caller.thread_id);
    shows_link_count = !call.changes_name() && !call.opens_file();
  }
  co_return co_await mount_.client.get_attributes(node.file_id, shows_link_count);
}

// The permission check of a link or a chmod must not wait for another mount, and an open recalls the writes itself.
Task<Result<Attributes>> AttributeOperations::include_foreign_writes(const Caller& caller, Attributes file) {
  if (!mount_.client.has_foreign_writer(file) || mount_.kernel_cache.is_own_thread(caller.thread_id) ||
      !(co_await mount_.processes.read_call(caller.thread_id)).may_read_times()) {
    co_return file;
  }
  co_return co_await mount_.client.recall_buffered_writes(std::move(file));
}

Task<Result<Attributes>> AttributeOperations::set_attributes(Caller caller, NodeId node_id, AttributeChanges changes,
                                                             bool is_open_for_writing) {
  Node& node = mount_.nodes.get_node(node_id);
  const ScopeGuard truncation =
      changes.size ? truncations_.register_truncation(node.file_id, *changes.size) : ScopeGuard();
  HLFS_CO_TRY_ASSIGN(Attributes file, co_await change_attributes(caller, node, changes, is_open_for_writing));
  if (changes.size) HLFS_CO_TRY(co_await truncations_.recall_outdated_pages(file));
  co_await mount_.sizes.prepare_assigning_reply(caller.thread_id, node, file, changes.size.has_value());
  node.permissions.record_assignment(file);
  co_return file;
}

Task<Result<Attributes>> AttributeOperations::change_attributes(const Caller& caller, Node& node,
                                                                AttributeChanges changes, bool is_open_for_writing) {
  mount_.observe_request(caller, node);
  mount_.threads.take_state(caller.thread_id, node.file_id);
  if (node.is_private && changes.size) co_return mount_.refuse_private_node(caller, node);
  if (is_empty(changes)) {
    // Either chown(-1, -1), or file_remove_privs before a write that removes the privileges itself.
    HLFS_CO_TRY_ASSIGN(const Attributes file, co_await get_permission_attributes(node));
    const Result<proto::PrivilegeRemoval> removal = get_removal_for_chown(caller, file);
    if (!removal && (co_await mount_.processes.read_call(caller.thread_id)).changes_attributes()) {
      co_return Failure(removal.error());
    }
    if (caller.may_act_as_owner(file)) changes.privilege_removal = removal.value();
  } else if (changes.user_id || changes.group_id || !caller.is_superuser()) {
    HLFS_CO_TRY_ASSIGN(const Attributes file, co_await get_permission_attributes(node));
    // setattr_prepare uses the stored owner and group, and the other checks are those of inode_permission.
    const bool keeps_kernel_checks =
        caller.thread_id == 0 && (changes.size || node.permissions.has_reported_ownership(file));
    if (caller.thread_id == 0 && !keeps_kernel_checks &&
        depends_on_groups(caller.without_kernel_checks(), file, changes)) {
      // The kernel decides when it, or the program, repeats the call.
      co_await mount_.store_permissions(caller, node, file);
      co_return make_error(ErrorCode::kUnexpectedFile);
    }
    HLFS_CO_TRY(authorize_changes(keeps_kernel_checks ? caller : node.permissions.select_checks(caller, file), file,
                                  is_open_for_writing, changes));
  }
  co_return co_await mount_.client.set_attributes(node.file_id, changes);
}

Task<Result<std::string>> AttributeOperations::read_symlink(Caller caller, NodeId node_id) {
  Node& node = mount_.nodes.get_node(node_id);
  mount_.observe_request(caller, node);
  mount_.leased_paths.follow_symlink(caller.thread_id, node);
  co_return node.symlink_target;
}

Task<Result<std::string>> AttributeOperations::get_xattr(Caller caller, NodeId node_id, std::string name) {
  if (name == kCapabilityName) HLFS_CO_TRY(co_await store_owner_for_chown(caller, mount_.nodes.get_node(node_id)));
  HLFS_CO_TRY(co_await authorize_xattr(caller, node_id, name, R_OK));
  co_return co_await mount_.client.get_xattr(mount_.nodes.get_node(node_id).file_id, std::move(name));
}

// The GETXATTR of cap_inode_need_killpriv is the only request of fchown before setattr_prepare checks the owner.
Task<Status> AttributeOperations::store_owner_for_chown(const Caller& caller, Node& node) {
  if (node.permissions.is_stored_owner(caller.user_id) ||
      !(co_await mount_.processes.read_call(caller.thread_id)).changes_attributes() || caller.is_superuser()) {
    co_return {};
  }
  HLFS_CO_TRY_ASSIGN(const Attributes file, co_await get_permission_attributes(node));
  co_await mount_.store_permissions(caller, node, file);
  co_return {};
}

Task<Result<std::string>> AttributeOperations::list_xattrs(Caller caller, NodeId node_id) {
  Node& node = mount_.nodes.get_node(node_id);
  mount_.observe_request(caller, node);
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
  mount_.observe_request(caller, node);
  if (name.starts_with(kTrustedPrefix)) co_return {};  // The kernel requires CAP_SYS_ADMIN.
  HLFS_CO_TRY(check_xattr_namespace(name));
  if (!node.permissions.has_changed() || caller.is_superuser()) co_return {};
  HLFS_CO_TRY_ASSIGN(const Attributes file, co_await get_permission_attributes(node));
  if (node.permissions.select_access_checks(caller, file).is_checked_by_kernel) co_return {};
  if (access_mask == W_OK && is_directory(file) && is_restricted_by_sticky_bit(caller, file) &&
      !caller.may_act_as_owner(file)) {
    co_return make_error(ErrorCode::kNotPermitted);
  }
  co_return check_access(caller.without_kernel_checks(), file, access_mask);
}

Task<Result<Attributes>> AttributeOperations::get_permission_attributes(const Node& node) {
  if (node.type == proto::FILE_TYPE_DIRECTORY) return mount_.client.get_directory_attributes(node.file_id);
  return mount_.client.get_attributes(node.file_id);
}

}  // namespace hlfs
