#include "fuse/node_table.h"

#include <algorithm>

#include "common/check.h"

namespace hlfs {

NodeTable::NodeTable() {
  nodes_[kRootNodeId] =
      std::make_unique<Node>(Node{.id = kRootNodeId, .file_id = kRootId, .type = proto::FILE_TYPE_DIRECTORY});
}

Node& NodeTable::get_node(NodeId id) {
  Node* node = find_node(id);
  HLFS_CHECK(node != nullptr, "node id={} was forgotten", id);
  return *node;
}

Node* NodeTable::find_node(NodeId id) {
  const auto position = nodes_.find(id);
  return position == nodes_.end() ? nullptr : position->second.get();
}

NodeTable::ChildTable& NodeTable::select_table(NodeId parent_id, const std::string& name) {
  return children_[(parent_id + std::hash<std::string>()(name)) % children_.size()];
}

Node* NodeTable::find_child(NodeId parent_id, const std::string& name) {
  const ChildTable& table = select_table(parent_id, name);
  const auto position = table.find({parent_id, name});
  return position == table.end() ? nullptr : position->second;
}

Node* NodeTable::find_entry(NodeId parent_id, const std::string& name) {
  Node* node = find_child(parent_id, name);
  return node == nullptr || node->is_name_missing ? nullptr : node;
}

Node* NodeTable::find_public_child(NodeId parent_id, const std::string& name) {
  Node* node = find_child(parent_id, name);
  if (node == nullptr || !node->is_private) return node;
  node = find_node(node->public_node_id);
  return node != nullptr && node->parent_id == parent_id && node->name.name == name ? node : nullptr;
}

bool NodeTable::has_displaced_directory(NodeId parent_id, const std::string& name) {
  const Node* node = find_child(parent_id, name);
  if (node != nullptr && node->type == proto::FILE_TYPE_DIRECTORY && node->is_name_missing) return true;
  const ChildKey key(parent_id, name);
  const auto position = displaced_directories_.lower_bound({key, 0});
  return position != displaced_directories_.end() && position->first == key;
}

std::vector<NodeId> NodeTable::get_ancestor_ids(NodeId id) {
  std::vector<NodeId> ancestor_ids;
  for (const Node* node = find_node(id); node != nullptr && node->id != kRootNodeId;
       node = find_node(node->parent_id)) {
    if (node->id != id) ancestor_ids.push_back(node->id);
  }
  return ancestor_ids;
}

Node& NodeTable::add_lookup(const Node& parent, const std::string& name, const Attributes& file,
                            NodeVisibility visibility) {
  return add_lookup(parent.id, {parent.file_id, name}, file, visibility);
}

Node& NodeTable::add_shared_lookup(const Attributes& file) {
  return add_lookup(0, {FileId(), std::to_string(file.file_id())}, file, NodeVisibility::kPublic);
}

Node& NodeTable::add_lookup(NodeId parent_id, EntryName name, const Attributes& file, NodeVisibility visibility) {
  const bool is_revalidation = find_entry(parent_id, name.name) != nullptr;
  Node* node = find_public_child(parent_id, name.name);
  if (node != nullptr && node->file_id != file.file_id()) {
    if (node->type == proto::FILE_TYPE_DIRECTORY) displaced_directories_.insert({{parent_id, name.name}, node->id});
    node = nullptr;
  }
  if (node == nullptr || visibility == NodeVisibility::kPrivate) {
    if (node != nullptr) node->is_name_missing = true;
    const NodeId id = next_id_++;
    nodes_[id] = std::make_unique<Node>(Node{.id = id,
                                             .parent_id = parent_id,
                                             .name = std::move(name),
                                             .file_id = get_file_id(file),
                                             .type = file.type(),
                                             .public_node_id = node == nullptr ? 0 : node->id,
                                             .is_private = visibility == NodeVisibility::kPrivate});
    node = &get_node(id);
  }
  select_table(parent_id, node->name.name)[{parent_id, node->name.name}] = node;
  ++node->lookup_count;
  // A revalidation that returns another node only drops the entry, and the kernel looks up the name again.
  node->is_name_missing = node->is_private && is_revalidation;
  mark_as_used(*node);
  return *node;
}

void NodeTable::detach_node(const Node& node) {
  if (node.type == proto::FILE_TYPE_DIRECTORY)
    displaced_directories_.erase({{node.parent_id, node.name.name}, node.id});
  ChildTable& table = select_table(node.parent_id, node.name.name);
  const auto position = table.find({node.parent_id, node.name.name});
  if (position == table.end() || position->second != &node) return;
  if (Node* public_node = node.is_private ? find_public_child(node.parent_id, node.name.name) : nullptr) {
    position->second = public_node;
  } else {
    table.erase(position);
  }
}

void NodeTable::forget_lookups(NodeId id, uint64_t lookup_count) {
  if (id == kRootNodeId) return;
  Node& node = get_node(id);
  HLFS_CHECK(lookup_count <= node.lookup_count, "node id={}: lookup_count={}, expected at most {}", id, lookup_count,
             node.lookup_count);
  node.lookup_count -= lookup_count;
  if (node.lookup_count != 0) return;
  detach_node(node);
  nodes_.erase(id);
}

void NodeTable::move_node(Node& node, const Node& new_parent, const std::string& new_name) {
  detach_node(node);
  // The kernel never creates a cycle, so it has moved another node of that name.
  if (node.id == new_parent.id || std::ranges::count(get_ancestor_ids(new_parent.id), node.id) != 0) return;
  node.parent_id = new_parent.id;
  if (node.type == proto::FILE_TYPE_DIRECTORY) get_node(new_parent.id).has_subdirectory = true;
  node.name = {new_parent.file_id, new_name};
  node.is_private = false;
  node.is_name_missing = false;
  select_table(new_parent.id, new_name)[{new_parent.id, new_name}] = &node;
}

void NodeTable::mark_as_missing(NodeId parent_id, const std::string& name) {
  if (Node* node = find_child(parent_id, name)) node->is_name_missing = true;
}

Node& NodeTable::rotate_oldest_node() {
  HLFS_CHECK(!nodes_by_use_.empty(), "the root is the only node");
  Node& node = nodes_by_use_.front();
  mark_as_used(node);
  return node;
}

void NodeTable::mark_as_used(Node& node) {
  node.unlink();
  nodes_by_use_.push_back(node);
}

}  // namespace hlfs
