#include "fuse/path_repair.h"

#include <algorithm>

#include "common/event_counter.h"

namespace hlfs {
namespace {

// A cached entry would hide the lookup from the next attempt too.
constexpr Duration kUncachedDuration = 2s;

}  // namespace

Task<bool> PathRepair::move_entry(NodeId node_id) {
  const ScopeGuard resolver = co_await resolver_.acquire();
  const Node* moved = nodes_.find_node(node_id);
  if (moved == nullptr) co_return false;
  const Result<std::vector<std::string>> path = co_await find_path(moved->file_id);
  if (!path) co_return false;
  if (Node* occupant = find_node_at(*path))
    occupant->uncached_until = client_.get_runtime().get_time() + kUncachedDuration;

  move_ = {node_id};
  const bool is_resolved = co_await kernel_cache_.resolve_path(*path);
  const Move move = *std::exchange(move_, {});
  Node* node = nodes_.find_node(node_id);
  const Node* parent = nodes_.find_node(move.parent_id);
  if (!is_resolved || node == nullptr || parent == nullptr) co_return false;

  count_event<"fuse.entry_moved">();
  Node* occupant = nodes_.find_public_child(parent->id, move.name);
  nodes_.move_node(*node, *parent, move.name);
  // Only one node can have the entry, and getcwd fails in the other.
  if (occupant != nullptr && occupant->file_id == node->file_id && occupant->is_working_directory) {
    node->is_name_missing = true;
    nodes_.move_node(*occupant, *parent, move.name);
  }
  // Another thread may have looked up the name since the kernel moved the entry.
  if (occupant != nullptr) co_await kernel_cache_.resolve_path(*path);
  co_return true;
}

Task<> PathRepair::delete_entry(const Node& node) {
  const NodeId parent_id = node.parent_id;
  const std::string name = node.name.name;
  if (nodes_.find_entry(parent_id, name) != &node) co_return;
  co_await kernel_cache_.delete_entry(parent_id, name, node.id);
  nodes_.mark_as_missing(parent_id, name);
}

Task<> PathRepair::restore_entry(FileId directory_id) {
  const ScopeGuard resolver = co_await resolver_.acquire();
  if (const Result<std::vector<std::string>> path = co_await find_path(directory_id))
    co_await kernel_cache_.resolve_path(*path);
}

Node* PathRepair::find_moved_node(const Node& parent, const std::string& name, const Attributes& file) {
  Node* node = move_ ? nodes_.find_node(move_->node_id) : nullptr;
  if (node == nullptr || node->file_id != file.file_id()) return nullptr;
  if (nodes_.find_child(parent.id, name) != node) nodes_.mark_as_missing(parent.id, name);
  move_->parent_id = parent.id;
  move_->name = name;
  return node;
}

Task<Result<std::vector<std::string>>> PathRepair::find_path(FileId directory_id) {
  std::vector<std::string> path;
  while (directory_id != kRootId) {
    HLFS_CO_TRY_ASSIGN(EntryName name, co_await client_.get_directory_name(directory_id));
    directory_id = name.directory_id;
    path.push_back(std::move(name.name));
  }
  std::ranges::reverse(path);
  co_return path;
}

Node* PathRepair::find_node_at(const std::vector<std::string>& path) {
  Node* node = &nodes_.get_node(kRootNodeId);
  for (const std::string& name : path) {
    node = nodes_.find_child(node->id, name);
    if (node == nullptr) break;
  }
  return node;
}

}  // namespace hlfs
