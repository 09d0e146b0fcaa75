#include "fuse/nodes/node_table.h"

#include "common/check.h"

namespace hlfs {

NodeTable::NodeTable(uint64_t id_offset) : next_id_(kRootNodeId + 1 + id_offset) {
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

Node* NodeTable::find_file(FileId file_id) {
  const auto position = public_files_.find(file_id);
  return position == public_files_.end() ? nullptr : position->second;
}

std::vector<Node*> NodeTable::find_nodes(FileId file_id) {
  std::vector<Node*> nodes;
  if (Node* node = find_file(file_id)) nodes.push_back(node);
  for (auto position = other_node_ids_.lower_bound({file_id, 0});
       position != other_node_ids_.end() && position->first == file_id; ++position) {
    nodes.push_back(&get_node(position->second));
  }
  return nodes;
}

Node* NodeTable::find_directory(NodeId parent_id, const std::string& name, FileId file_id) {
  const auto position = public_directories_.find({{parent_id, name}, file_id});
  return position == public_directories_.end() ? nullptr : position->second;
}

NodeTable::EntryTable& NodeTable::select_table(NodeId parent_id, const std::string& name) {
  return entries_[(parent_id + std::hash<std::string>()(name)) % entries_.size()];
}

Node* NodeTable::find_entry(NodeId parent_id, const std::string& name) {
  const EntryTable& table = select_table(parent_id, name);
  const auto position = table.find({parent_id, name});
  return position == table.end() ? nullptr : position->second->node;
}

std::vector<Node*> NodeTable::find_displaced_directories(NodeId parent_id, const std::string& name) {
  const EntryKey key(parent_id, name);
  std::vector<Node*> directories;
  for (auto position = public_directories_.lower_bound({key, FileId()});
       position != public_directories_.end() && position->first.first == key; ++position) {
    if (position->second->entries.empty() && !position->second->is_deleted) directories.push_back(position->second);
  }
  return directories;
}

bool NodeTable::has_subdirectory(NodeId parent_id) const {
  const auto position = public_directories_.lower_bound({EntryKey(parent_id, ""), FileId()});
  return position != public_directories_.end() && position->first.first.first == parent_id;
}

std::vector<Node*> NodeTable::find_path(const std::vector<std::string>& names) {
  std::vector<Node*> path;
  for (const std::string& name : names) {
    Node* node = find_entry(path.empty() ? kRootNodeId : path.back()->id, name);
    if (node == nullptr) break;
    path.push_back(node);
  }
  return path;
}

std::vector<Node*> NodeTable::get_path_to_root(NodeId id) {
  std::vector<Node*> path;
  for (Node* node = find_node(id); node != nullptr; node = find_node(node->parent_id)) path.push_back(node);
  return path;
}

std::string NodeTable::get_path(NodeId id) {
  std::string path;
  for (const Node* node : get_path_to_root(id)) path.insert(0, "/" + node->name.name);
  return path;
}

bool NodeTable::is_within(NodeId id, NodeId ancestor_id) {
  const Node* node = find_node(id);
  while (node != nullptr && node->id != ancestor_id) node = find_node(node->parent_id);
  return node != nullptr;
}

bool NodeTable::may_be_overtaken(const Attributes& file, uint64_t removal_count) {
  const Node* node = find_file(get_file_id(file));
  return node != nullptr && (node->latest_removal_number > removal_count || node->change_time > file.change_time() ||
                             !node->permissions.has_reported_values(file));
}

Node& NodeTable::add_lookup(const Node& parent, const std::string& name, const Attributes& file,
                            NodeVisibility visibility) {
  Node* node = nullptr;
  if (visibility == NodeVisibility::kPublic) {
    node = is_directory(file) ? find_directory(parent.id, name, get_file_id(file)) : find_file(get_file_id(file));
  }
  if (node == nullptr) node = &create_node(file, visibility);
  ++node->lookup_count;
  node->permissions.record_reply(file);
  if (node->parent_id != parent.id || node->name.name != name) set_name(*node, parent, name);
  // A revalidation that returns another node only drops the entry, and the kernel looks up the name again.
  if (node->is_private && find_entry(parent.id, name) != nullptr) {
    remove_entry(parent.id, name);
  } else {
    add_entry(*node, parent.id, name);
  }
  return *node;
}

Node& NodeTable::create_node(const Attributes& file, NodeVisibility visibility) {
  const NodeId id = next_id_++;
  nodes_[id] = std::make_unique<Node>(Node{.id = id,
                                           .file_id = get_file_id(file),
                                           .type = file.type(),
                                           .symlink_target = file.symlink_target(),
                                           .is_private = visibility == NodeVisibility::kPrivate});
  Node& node = get_node(id);
  if (node.is_private || node.is_directory()) {
    other_node_ids_.emplace(node.file_id, id);
  } else {
    public_files_[node.file_id] = &node;
  }
  return node;
}

void NodeTable::set_name(Node& node, const Node& parent, const std::string& name) {
  if (node.is_directory() && !node.is_private) {
    remove_from_index(node);
    public_directories_[{{parent.id, name}, node.file_id}] = &node;
  }
  node.parent_id = parent.id;
  node.name = {parent.file_id, name};
}

void NodeTable::add_entry(Node& node, NodeId parent_id, const std::string& name) {
  std::unique_ptr<KernelEntry>& entry = select_table(parent_id, name)[{parent_id, name}];
  if (!entry) {
    entry = std::make_unique<KernelEntry>(KernelEntry{parent_id, name});
    ++entry_count_;
  }
  entry->node = &node;
  entry->node_hook.unlink();
  node.entries.push_back(*entry);
  entry->usage_hook.unlink();
  entries_by_use_.push_back(*entry);
}

void NodeTable::remove_entry(NodeId parent_id, const std::string& name) {
  EntryTable& table = select_table(parent_id, name);
  const auto position = table.find({parent_id, name});
  if (position == table.end()) return;
  position->second->node->latest_removal_number = ++removal_count_;
  table.erase(position);
  --entry_count_;
}

void NodeTable::remove_from_index(const Node& node) {
  if (!node.is_directory()) {
    if (!node.is_private) public_files_.erase(node.file_id);
  } else if (find_directory(node.parent_id, node.name.name, node.file_id) == &node) {
    public_directories_.erase({{node.parent_id, node.name.name}, node.file_id});
  }
}

void NodeTable::forget_lookups(NodeId id, uint64_t lookup_count) {
  if (id == kRootNodeId) return;
  Node& node = get_node(id);
  HLFS_CHECK(lookup_count <= node.lookup_count, "node id={}: lookup_count={}, expected at most {}", id, lookup_count,
             node.lookup_count);
  node.lookup_count -= lookup_count;
  if (node.lookup_count != 0) return;
  while (!node.entries.empty()) remove_entry(node.entries.front().parent_id, node.entries.front().name);
  remove_from_index(node);
  other_node_ids_.erase({node.file_id, id});
  nodes_.erase(id);
}

void NodeTable::move_entry(Node& node, NodeId parent_id, const std::string& name, const Node& new_parent,
                           const std::string& new_name) {
  if (find_entry(parent_id, name) == &node) remove_entry(parent_id, name);
  // The kernel never creates a cycle, so it has moved another node of that name.
  if (is_within(new_parent.id, node.id)) return;
  if (node.is_directory()) node.is_private = false;
  set_name(node, new_parent, new_name);
  add_entry(node, new_parent.id, new_name);
}

const KernelEntry& NodeTable::rotate_oldest_entry() {
  HLFS_CHECK(!entries_by_use_.empty(), "the table has no entry");
  KernelEntry& entry = entries_by_use_.front();
  entry.usage_hook.unlink();
  entries_by_use_.push_back(entry);
  return entry;
}

}  // namespace hlfs
