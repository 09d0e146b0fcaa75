#include "fuse/request_guard.h"

#include <algorithm>
#include <optional>

#include "common/event_counter.h"

namespace hlfs {

bool may_leave_start_directory(std::string_view path) {
  if (path.starts_with('/') && !path.starts_with("/proc/") && !path.starts_with("/dev/fd/")) return false;
  return path == ".." || path.starts_with("../") || path.ends_with("/..") ||
         path.find("/../") != std::string_view::npos;
}

Task<Status> RequestGuard::check_request(uint32_t thread_id, const Node& node, NodeId revalidated_id) {
  // A mount that has callers without a thread id sets default_permissions, whose GETATTR precedes every "..".
  if (thread_id == 0) co_return {};
  bool is_refused = false;
  if (threads_.get_state(thread_id).deferred_refusal) is_refused = co_await has_deferred_refusal(thread_id, node);
  if (paths_.has_check_below(node) && co_await has_passed_outdated_parent(thread_id, node)) {
    count_event<"fuse.outdated_parent_refused">();
    is_refused = true;
  }
  if (!is_refused) co_return {};
  co_return co_await refuse_call(thread_id, node, revalidated_id);
}

Task<Status> RequestGuard::refuse_call(uint32_t thread_id, const Node& node, NodeId revalidated_id) {
  if (revalidated_id == 0) {
    threads_.take_state(thread_id);
    co_return make_error(ErrorCode::kUnexpectedFile);
  }
  const SystemCall call = co_await processes_.read_call(thread_id);
  threads_.get_state(thread_id).deferred_refusal = {node.id, revalidated_id, call};
  co_return {};
}

// The refused call may have ended without another request, as open(O_PATH) does.
Task<bool> RequestGuard::has_deferred_refusal(uint32_t thread_id, const Node& node) {
  const SystemCall call = co_await processes_.read_call(thread_id);
  std::optional<DeferredRefusal>& refusal = threads_.get_state(thread_id).deferred_refusal;
  if (!refusal) co_return false;
  if (nodes_.is_within(node.id, refusal->child_id)) co_return true;
  if (refusal->call != call) refusal.reset();
  co_return refusal&& node.id == refusal->parent_id;
}

Task<bool> RequestGuard::has_passed_outdated_parent(uint32_t thread_id, const Node& node) {
  const Instant start_time = runtime_.get_time();
  const NodeId link_directory_id = threads_.get_state(thread_id).parent_link_directory_id;
  const SystemCall call = co_await processes_.read_call(thread_id);
  std::vector<NodeId> directory_ids = co_await find_held_directories(thread_id, call);
  std::erase_if(directory_ids, [&](NodeId id) { return paths_.is_path_confirmed(id, start_time); });
  if (!directory_ids.empty() && !co_await uses_parent(thread_id, call)) directory_ids.clear();
  if (link_directory_id != 0) directory_ids.push_back(link_directory_id);
  bool was_outdated = false;
  for (const NodeId id : directory_ids) {
    co_await paths_.wait_for_repairs(id);
    was_outdated |= paths_.has_outdated_exit(id, node.id, start_time);
  }
  co_return was_outdated;
}

// A path through /proc/PID/fd can start at any descriptor. Listing them is too slow for every recall of a directory
// that was merely looked up.
Task<std::vector<NodeId>> RequestGuard::find_held_directories(uint32_t thread_id, const SystemCall& call) {
  std::vector<NodeReference> references;
  if (call.is_unknown() || paths_.has_check_of_held_directory()) {
    references = co_await processes_.list_thread_references(thread_id);
  } else {
    references = processes_.find_start_directories(thread_id, call);
  }
  std::vector<NodeId> directory_ids;
  for (const NodeReference& reference : references) {
    const Node* node = nodes_.find_node(reference.node_id);
    if (node != nullptr && node->is_directory()) directory_ids.push_back(node->id);
  }
  co_return directory_ids;
}

Task<bool> RequestGuard::uses_parent(uint32_t thread_id, const SystemCall& call) {
  const auto paths = co_await processes_.read_paths(thread_id, call);
  co_return !paths || std::ranges::any_of(*paths, may_leave_start_directory);
}

}  // namespace hlfs
