#include "fuse/mount_state.h"

#include <algorithm>
#include <utility>

namespace hlfs {

Task<Status> MountState::admit_request(const Caller& caller, Node& node, NodeId revalidated_id) {
  references.observe_request(caller.thread_id, node);
  return guard.check_request(caller.thread_id, node, revalidated_id);
}

Task<Status> MountState::admit_file_request(const Caller& caller, Node& node) {
  if (node.is_directory()) HLFS_CO_TRY(co_await leased_paths.confirm_path(caller.thread_id, node));
  co_return co_await admit_request(caller, node);
}

Task<Result<Attributes>> MountState::get_parent_attributes(const Caller& caller, FileId directory_id) {
  if (auto confirmed = leased_paths.find_confirmed_directory(caller.thread_id, directory_id))
    co_return std::move(*confirmed);
  Result<Attributes> directory = co_await client.get_directory_attributes(directory_id);
  if (has_error(directory, ErrorCode::kFileDeleted)) co_return make_error(ErrorCode::kNotFound);
  co_return directory;
}

Task<Result<std::optional<Attributes>>> MountState::authorize_directory(const Caller& caller, const Node& directory,
                                                                        int access_mask) {
  // Confirmed attributes are cheaper than the credentials, and those are cheaper than a request.
  if (caller.user_id == 0 && !leased_paths.find_confirmed_directory(caller.thread_id, directory.file_id) &&
      caller.is_superuser()) {
    co_return std::optional<Attributes>();
  }
  HLFS_CO_TRY_ASSIGN(Attributes attributes, co_await get_parent_attributes(caller, directory.file_id));
  HLFS_CO_TRY(check_access(caller, attributes, access_mask));
  co_return std::optional(std::move(attributes));
}

// Without default_permissions, fuse_change_attributes_common hides the sticky bit from the kernel's own checks.
Task<Result<bool>> MountState::is_protected(const Caller& caller, FileId directory_id, uint32_t owner_id,
                                            std::string_view kind) {
  if (caller.is_checked_by_kernel || caller.user_id == owner_id) co_return false;
  const int level = processes.read_protection_level(kind);
  if (level == 0) co_return false;
  HLFS_CO_TRY_ASSIGN(const Attributes directory, co_await get_parent_attributes(caller, directory_id));
  co_return is_protected_by_directory(directory, owner_id, level);
}

NodeEntry MountState::add_entry(const Caller& caller, const Node& parent, const std::string& name,
                                Attributes attributes, NodeVisibility visibility) {
  Node& node = nodes.add_lookup(parent, name, attributes, visibility);
  node.change_time = std::max<int64_t>(node.change_time, attributes.change_time());
  if (node.lookup_count == 1) node.content.size_bounds = SizeBounds(attributes.size());
  sizes.prepare_entry_reply(node, attributes);
  references.observe_request(caller.thread_id, node);
  link_counts.prepare_entry_reply(caller.thread_id, node, attributes);
  eviction.enforce_limit();
  return {node.id, std::move(attributes)};
}

}  // namespace hlfs
