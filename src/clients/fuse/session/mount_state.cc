#include "fuse/session/mount_state.h"

#include <algorithm>
#include <utility>

#include "common/event_counter.h"
#include "fuse/content/size_updater.h"

namespace hlfs {

Failure MountState::refuse_private_node(const Caller& caller, const Node& node) {
  count_event<"fuse.private_open_refused">();
  threads.take_state(caller.thread_id);
  threads.remove_anonymous_lookups(node.file_id);
  refused_calls.remove_refusals(caller.thread_id);
  return make_error(ErrorCode::kUnexpectedFile);
}

Task<Result<Attributes>> MountState::get_parent_attributes(const Caller& caller, FileId directory_id) {
  if (auto confirmed = leased_paths.find_confirmed_directory(caller.thread_id, directory_id))
    co_return std::move(*confirmed);
  Result<Attributes> directory = co_await client.get_directory_attributes(directory_id);
  if (has_error(directory, ErrorCode::kFileDeleted)) co_return make_error(ErrorCode::kNotFound);
  co_return directory;
}

Task<Result<Attributes>> MountState::authorize_directory(const Caller& caller, const Node& directory, int access_mask) {
  HLFS_CO_TRY_ASSIGN(Attributes attributes, co_await get_parent_attributes(caller, directory.file_id));
  HLFS_CO_TRY(check_access(directory.permissions.select_access_checks(caller, attributes), attributes, access_mask));
  co_return attributes;
}

Task<> MountState::store_permissions(const Caller& caller, Node& node, const Attributes& attributes) {
  // The resolution of the path, by a mount of another user than root, can wait for a lock of the caller.
  constexpr Duration kRefreshTimeout = 2s;
  constexpr int kMaximumAttemptCount = 16;
  node.permissions.record_reply(attributes);
  if (!node.permissions.has_changed() || kernel_cache.is_own_thread(caller.thread_id)) co_return;
  node.change_time = std::max<int64_t>(node.change_time, attributes.change_time());
  NodeAddress address{node.id, nodes.get_path(node.id)};
  const EntryName name = node.name;
  const SystemCall call = co_await processes.read_call(caller.thread_id);
  if (call.changes_name() && !is_directory(attributes)) address.path.clear();
  if (attributes.link_count() == 0 && !is_directory(attributes) && !call.changes_name()) {
    // No path leads to an unlinked file, but the caller's descriptor or an alias does.
    address = {.node_id = address.node_id, .reader_thread_ids = {caller.thread_id}};
  }
  if (call.may_create_file() && !is_directory(attributes) && !address.path.empty()) {
    // The lookup of a name that the file has lost would wait for the directory's lock, which O_CREAT holds.
    const auto file = co_await run_with_timeout(client.get_runtime(), kRefreshTimeout, client.lookup(name));
    if (file && (*file ? (*file)->file_id() != attributes.file_id() : is_permanent(file->error().code)))
      address.path.clear();
  }
  for (int count = 0; count < kMaximumAttemptCount; ++count) {
    const auto stored =
        co_await run_with_timeout(client.get_runtime(), kRefreshTimeout, kernel_cache.refresh_permissions(address));
    Node* refreshed = nodes.find_node(address.node_id);
    if (refreshed == nullptr || !stored || !*stored) co_return;
    refreshed->permissions.record_kernel_values(**stored);
    if (!refreshed->permissions.has_changed()) co_return;
  }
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

Task<Result<NodeEntry>> MountState::add_alias_entry(NodeId node_id) {
  Node* node = nodes.find_node(node_id);
  if (node == nullptr || node->is_directory()) co_return make_error(ErrorCode::kNotFound);
  Attributes attributes;
  if (node->content.size_updater != nullptr) {
    attributes = node->content.size_updater->get_file()->get_cached_attributes();
  } else {
    HLFS_CO_TRY_ASSIGN(attributes, co_await client.get_attributes(node->file_id));
    node = nodes.find_node(node_id);
    if (node == nullptr) co_return make_error(ErrorCode::kNotFound);
  }
  if (is_regular_file(attributes)) attributes.set_size(node->content.size_bounds.get_expected_range().minimum);
  link_counts.prepare_hidden_reply(node_id, attributes);
  kernel_cache.invalidate_attributes(node_id);
  ++node->lookup_count;
  co_return NodeEntry{node_id, std::move(attributes)};
}

}  // namespace hlfs
