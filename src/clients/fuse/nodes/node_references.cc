#include "fuse/nodes/node_references.h"

#include <algorithm>
#include <boost/unordered/unordered_flat_set.hpp>

namespace hlfs {
namespace {

constexpr Duration kMinimumScanInterval = 1s;
// Limits the scans to 1% of one core on a machine with many descriptors.
constexpr int kIntervalPerScanDuration = 100;
constexpr Duration kMaximumScanInterval = 10s;
// The scan in progress may have passed the process already, and the next one may precede the end of its system call.
constexpr uint32_t kScansPerMark = 3;
// No scan finds the references of a process outside the mount's PID namespace.
constexpr uint32_t kScansPerInvisibleRequest = 6;
// A reference genome has a link for each task, and may be open without interruption.
constexpr size_t kMaximumParentCount = 8;

}  // namespace

NodeReferences::NodeReferences(Runtime& runtime, NodeTable& nodes, ProcessInspector& processes)
    : runtime_(runtime), nodes_(nodes), processes_(processes) {
  tasks_.spawn(scan_periodically());
}

void NodeReferences::mark_node(Node& node, ReferenceLevel level) { extend_levels(node, level, kScansPerMark); }

void NodeReferences::observe_request(uint32_t thread_id, Node& node) {
  if (thread_id == 0) return extend_levels(node, ReferenceLevel::kPossible, kScansPerInvisibleRequest);
  mark_node(node, ReferenceLevel::kUsed);
}

ScopeGuard NodeReferences::register_open_file(const Node& file, NodeId parent_id, bool is_parent_certain) {
  ParentIds parent_ids{parent_id};
  auto [other, end] = open_files_.equal_range(file.id);
  for (; !is_parent_certain && other != end && parent_ids.size() < kMaximumParentCount; ++other) {
    for (const NodeId other_id : other->second) {
      if (parent_ids.size() < kMaximumParentCount && std::ranges::count(parent_ids, other_id) == 0)
        parent_ids.push_back(other_id);
    }
  }
  const auto position = open_files_.emplace(file.id, std::move(parent_ids));
  return ScopeGuard([this, position] { open_files_.erase(position); });
}

// The former parent may have another link of the file, so it stays.
void NodeReferences::observe_file_move(const Node& file, NodeId former_parent_id) {
  for (auto [position, end] = open_files_.equal_range(file.id); position != end; ++position) {
    ParentIds& parent_ids = position->second;
    if (std::ranges::count(parent_ids, former_parent_id) == 0) continue;
    parent_ids.erase(std::remove(parent_ids.begin(), parent_ids.end(), file.parent_id), parent_ids.end());
    parent_ids.insert(parent_ids.begin(), file.parent_id);
    if (parent_ids.size() > kMaximumParentCount) parent_ids.pop_back();
  }
}

void NodeReferences::observe_release(NodeId directory_id) {
  if (--open_counts_.at(directory_id) == 0) open_counts_.erase(directory_id);
}

void NodeReferences::observe_move(const Node& directory) {
  if (Node* parent = nodes_.find_node(directory.parent_id)) mark_node(*parent, get_level(directory));
}

void NodeReferences::extend_levels(Node& node, ReferenceLevel level, uint32_t scan_count) {
  if (level == ReferenceLevel::kNone) return;
  const uint32_t expiry = finished_scan_count_ + scan_count;
  for (Node* marked = &node; marked != nullptr && marked->id != kRootNodeId;
       marked = nodes_.find_node(marked->parent_id)) {
    const auto level_count = static_cast<size_t>(level);
    auto& expiries = marked->reference_expiries;
    if (expiries[level_count - 1] >= expiry) return;
    latest_expiry_ = std::max(latest_expiry_, expiry);
    for (size_t index = 0; index < level_count; ++index) expiries[index] = std::max(expiries[index], expiry);
    if (!marked->is_directory()) {
      // The directories of an open file need no mark, which would outlast it.
      if (level == ReferenceLevel::kUsed || marked->content.handle_count != 0) return;
      level = ReferenceLevel::kPossible;
    } else if (level > ReferenceLevel::kUsed && marked_directory_ids_.insert(marked->id).second) {
      on_directory_referenced(*marked);
    }
  }
}

ReferenceLevel NodeReferences::get_level(const Node& node) const {
  const auto level = static_cast<ReferenceLevel>(std::ranges::count_if(
      node.reference_expiries, [this](uint32_t expiry) { return finished_scan_count_ < expiry; }));
  return open_counts_.contains(node.id) ? std::max(level, ReferenceLevel::kHeld) : level;
}

std::vector<Node*> NodeReferences::list_monitored_directories() {
  std::vector<Node*> directories;
  boost::unordered_flat_set<NodeId> listed_ids;
  const auto add_path = [&](NodeId directory_id) {
    Node* node = nodes_.find_node(directory_id);
    if (node != nullptr) mark_node(*node, ReferenceLevel::kUsed);
    for (; node != nullptr && node->id != kRootNodeId && listed_ids.insert(node->id).second;
         node = nodes_.find_node(node->parent_id)) {
      directories.push_back(node);
    }
  };
  for (const auto& [node_id, open_count] : open_counts_) add_path(node_id);
  for (const auto& [node_id, parent_ids] : open_files_) std::ranges::for_each(parent_ids, add_path);
  for (const NodeId node_id : marked_directory_ids_) {
    if (Node* node = nodes_.find_node(node_id); node != nullptr && !listed_ids.contains(node_id))
      directories.push_back(node);
  }
  return directories;
}

std::vector<Node*> NodeReferences::list_directories(FileId file_id) {
  std::vector<Node*> directories = nodes_.find_nodes(file_id);
  std::erase_if(directories, [this](const Node* node) { return get_level(*node) == ReferenceLevel::kNone; });
  return directories;
}

Task<> NodeReferences::scan_periodically() {
  for (Duration duration{};;) {
    co_await sleep_for(runtime_,
                       std::clamp(duration * kIntervalPerScanDuration, kMinimumScanInterval, kMaximumScanInterval));
    const Instant start_time = runtime_.get_time();
    if (finished_scan_count_ < latest_expiry_) co_await scan_processes();
    duration = runtime_.get_time() - start_time;
  }
}

Task<> NodeReferences::scan_processes() {
  std::vector<NodeReference> references = co_await processes_.list_all_references();
  for (const auto mount_points = co_await processes_.list_mount_points(); const auto& names : mount_points) {
    for (const Node* node : nodes_.find_path(names)) references.push_back({node->id});
  }
  for (const auto& [node_id, open_count] : open_counts_) references.push_back({node_id});
  ++finished_scan_count_;
  for (const NodeReference& reference : references) {
    Node* node = nodes_.find_node(reference.node_id);
    if (node == nullptr) continue;
    mark_node(*node, reference.level);
    on_reference_found(*node);
    if (node->is_directory()) on_directory_referenced(*node);
  }
  std::erase_if(marked_directory_ids_, [this](NodeId node_id) {
    const Node* node = nodes_.find_node(node_id);
    return node == nullptr || get_level(*node) < ReferenceLevel::kPossible;
  });
}

}  // namespace hlfs
