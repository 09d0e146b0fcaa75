#include "fuse/names/path_repair.h"

#include <algorithm>
#include <set>

#include "common/event_counter.h"

namespace hlfs {

Task<RepairResult> PathRepair::move_entry(NodeId node_id) {
  const Node* moved = nodes_.find_node(node_id);
  if (moved == nullptr) co_return RepairResult::kRefused;
  const Result<std::vector<std::string>> path = co_await find_path(moved->file_id);
  if (!path) co_return RepairResult::kRefused;

  const ScopeGuard resolver = co_await resolver_.acquire();
  move_ = {node_id};
  const bool is_resolved = co_await resolve_path(*path);
  const Move move = *std::exchange(move_, {});
  move_finished_.notify_all();
  if (move.is_deferred) co_return RepairResult::kDeferred;
  Node* node = nodes_.find_node(node_id);
  const Node* parent = nodes_.find_node(move.parent_id);
  if (node == nullptr || parent == nullptr) co_return RepairResult::kRefused;
  if (!is_resolved) co_return RepairResult::kBusy;
  // A rename through this mount has moved the entry after the lookup.
  if (node->name != move.former_name) co_return RepairResult::kRefused;

  count_event<"fuse.entry_moved">();
  Node* occupant = nodes_.find_directory(parent->id, move.name, node->file_id);
  const auto give_entry_to = [&](Node& directory) {
    nodes_.move_entry(directory, directory.parent_id, directory.name.name, *parent, move.name);
  };
  give_entry_to(*node);
  references_.observe_move(*node);
  if (occupant != nullptr) {
    // Only one node can have the entry, and getcwd fails in the other.
    if (references_.get_level(*occupant) >= references_.get_level(*node)) give_entry_to(*occupant);
    // Another thread may have looked up the name since the kernel moved the entry.
    co_await resolve_path(*path);
  }
  co_return RepairResult::kMoved;
}

Task<> PathRepair::delete_entry(const Node& node) {
  const NodeId parent_id = node.parent_id;
  const std::string name = node.name.name;
  if (nodes_.find_entry(parent_id, name) != &node) co_return;
  co_await kernel_cache_.delete_entry(parent_id, name, node.id);
  nodes_.remove_entry(parent_id, name);
}

Task<> PathRepair::restore_entry(FileId directory_id) {
  const Result<std::vector<std::string>> path = co_await find_path(directory_id);
  if (!path) co_return;
  const ScopeGuard resolver = co_await resolver_.acquire();
  co_await resolve_path(*path);
}

Node* PathRepair::find_moved_node(const Node& parent, const std::string& name, const Attributes& file) {
  Node* node = move_ ? nodes_.find_node(move_->node_id) : nullptr;
  if (node == nullptr || node->file_id != file.file_id()) return nullptr;
  const Node* occupant = nodes_.find_directory(parent.id, name, node->file_id);
  move_->is_deferred = occupant != nullptr && occupant != node && references_.get_level(*node) < ReferenceLevel::kHeld;
  if (move_->is_deferred) return nullptr;
  if (nodes_.find_entry(parent.id, name) != node) nodes_.remove_entry(parent.id, name);
  move_->parent_id = parent.id;
  move_->name = name;
  move_->former_name = node->name;
  return node;
}

Task<> PathRepair::wait_for_move(FileId directory_id) {
  // After its last lookup, the resolving thread waits for no lock.
  constexpr Duration kMoveTimeout = 1s;
  const Node* node = move_ && move_->parent_id != 0 ? nodes_.find_node(move_->node_id) : nullptr;
  if (node != nullptr && node->file_id == directory_id) {
    co_await wait_with_timeout(client_.get_runtime(), move_finished_, kMoveTimeout);
  }
}

Task<Result<std::vector<std::string>>> PathRepair::find_path(FileId directory_id) {
  std::vector<std::string> path;
  std::set<FileId> visited_ids;  // Names from different times can form a cycle.
  while (directory_id != kRootId) {
    // An outdated lease only makes the resolution of the path fail.
    const std::optional<DirectoryLease> lease = client_.find_lease(directory_id, client_.get_runtime().get_time());
    EntryName name = lease ? lease->name : EntryName();
    if (name.name.empty()) {
      HLFS_CO_TRY_ASSIGN(name, co_await client_.get_directory_name(directory_id));
    }
    if (!visited_ids.insert(directory_id).second) co_return make_error(ErrorCode::kSymlinkLoop);
    directory_id = name.directory_id;
    path.push_back(std::move(name.name));
  }
  std::ranges::reverse(path);
  co_return path;
}

Task<bool> PathRepair::resolve_path(std::vector<std::string> path) {
  is_resolving_ = true;
  const bool is_resolved = co_await kernel_cache_.resolve_path(std::move(path));
  is_resolving_ = false;
  co_return is_resolved;
}

}  // namespace hlfs
