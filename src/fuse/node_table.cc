#include "fuse/node_table.h"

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

Node* NodeTable::find_child(NodeId parent_id, const std::string& name) {
  const auto position = children_.find({parent_id, name});
  return position == children_.end() ? nullptr : position->second;
}

Node& NodeTable::add_lookup(const Node& parent, const std::string& name, const Attributes& file) {
  return add_lookup(parent.id, {parent.file_id, name}, file);
}

Node& NodeTable::add_shared_lookup(const Attributes& file) {
  return add_lookup(0, {FileId(), std::to_string(file.file_id())}, file);
}

Node& NodeTable::add_lookup(NodeId parent_id, EntryName name, const Attributes& file) {
  Node*& node = children_[{parent_id, name.name}];
  if (node == nullptr || node->file_id != file.file_id()) {
    const NodeId id = next_id_++;
    nodes_[id] = std::make_unique<Node>(Node{
        .id = id, .parent_id = parent_id, .name = std::move(name), .file_id = get_file_id(file), .type = file.type()});
    node = &get_node(id);
  }
  ++node->lookup_count;
  node->is_name_missing = false;
  mark_as_used(*node);
  return *node;
}

void NodeTable::detach_node(const Node& node) {
  if (find_child(node.parent_id, node.name.name) == &node) children_.erase({node.parent_id, node.name.name});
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

void NodeTable::move_child(NodeId parent_id, const std::string& name, const Node& new_parent,
                           const std::string& new_name) {
  Node* node = find_child(parent_id, name);
  if (node == nullptr) return;
  children_.erase({parent_id, name});
  node->parent_id = new_parent.id;
  node->is_name_missing = false;
  node->name = {new_parent.file_id, new_name};
  children_[{new_parent.id, new_name}] = node;
}

Node& NodeTable::rotate_oldest_node() {
  Node& node = nodes_by_use_.front();
  mark_as_used(node);
  return node;
}

void NodeTable::mark_as_used(Node& node) {
  node.unlink();
  nodes_by_use_.push_back(node);
}

}  // namespace hlfs
