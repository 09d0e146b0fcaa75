#include "fuse/nodes/node_references.h"

#include <algorithm>

#include "runtime/synchronization.h"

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

}  // namespace

NodeReferences::NodeReferences(Runtime& runtime, NodeTable& nodes, ProcessInspector& processes)
    : runtime_(runtime), nodes_(nodes), processes_(processes) {
  tasks_.spawn(scan_periodically());
}

void NodeReferences::mark_node(Node& node, ReferenceLevel level) { extend_levels(node, level, kScansPerMark); }

void NodeReferences::observe_request(uint32_t thread_id, Node& node) {
  extend_levels(node, ReferenceLevel::kPossible, thread_id == 0 ? kScansPerInvisibleRequest : kScansPerMark);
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
  const auto level_count = static_cast<size_t>(level);
  for (Node* marked = &node; marked != nullptr && marked->id != kRootNodeId;
       marked = nodes_.find_node(marked->parent_id)) {
    auto& expiries = marked->reference_expiries;
    if (expiries[level_count - 1] >= expiry) return;
    latest_expiry_ = std::max(latest_expiry_, expiry);
    for (size_t index = 0; index < level_count; ++index) expiries[index] = std::max(expiries[index], expiry);
    if (!marked->is_directory()) return;
    if (directories_.emplace(marked->file_id, marked->id).second) on_directory_referenced(*marked);
  }
}

ReferenceLevel NodeReferences::get_level(const Node& node) const {
  const auto level = static_cast<ReferenceLevel>(std::ranges::count_if(
      node.reference_expiries, [this](uint32_t expiry) { return finished_scan_count_ < expiry; }));
  return open_counts_.contains(node.id) ? std::max(level, ReferenceLevel::kHeld) : level;
}

std::vector<Node*> NodeReferences::list_directories() {
  std::vector<Node*> directories;
  for (const auto& [file_id, node_id] : directories_) {
    if (Node* node = nodes_.find_node(node_id)) directories.push_back(node);
  }
  return directories;
}

std::vector<Node*> NodeReferences::list_directories(FileId file_id) {
  std::vector<Node*> directories;
  for (auto position = directories_.lower_bound({file_id, 0});
       position != directories_.end() && position->first == file_id; ++position) {
    if (Node* node = nodes_.find_node(position->second)) directories.push_back(node);
  }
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
  std::erase_if(directories_, [this](const auto& element) {
    const Node* node = nodes_.find_node(element.second);
    return node == nullptr || get_level(*node) == ReferenceLevel::kNone;
  });
}

}  // namespace hlfs
