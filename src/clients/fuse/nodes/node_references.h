// Which nodes a process may reach without a lookup: through a descriptor, a working directory or a mount.
//
// The kernel reports neither O_PATH descriptors nor the end of a working directory. But every reference begins with a
// request for its node. So a node counts as referenced from each request until two scans of /proc have not found it.
#pragma once

#include <cstdint>
#include <functional>
#include <map>
#include <set>
#include <utility>
#include <vector>

#include "fuse/caller/process_inspector.h"
#include "fuse/nodes/node_table.h"
#include "runtime/runtime.h"

namespace hlfs {

class NodeReferences {
 public:
  NodeReferences(Runtime& runtime, NodeTable& nodes, ProcessInspector& processes);

  // Raises the level of `node`, and of the ancestors of a directory, for two scans.
  void mark_node(Node& node, ReferenceLevel level);
  // For a request of `thread_id` that names or returns `node`.
  void observe_request(uint32_t thread_id, Node& node);
  void observe_open(NodeId directory_id) { ++open_counts_[directory_id]; }
  void observe_release(NodeId directory_id);
  // Passes the level of a directory on to its new ancestors.
  void observe_move(const Node& directory);

  ReferenceLevel get_level(const Node& node) const;
  // Returns the directories whose level is above kNone: all of them, or the nodes of one.
  std::vector<Node*> list_directories();
  std::vector<Node*> list_directories(FileId file_id);

  // Called when the level of a directory rises above kNone, and for each directory that a scan finds.
  std::function<void(Node&)> on_directory_referenced;
  // Called for each reference that a scan finds.
  std::function<void(Node&)> on_reference_found;

 private:
  void extend_levels(Node& node, ReferenceLevel level, uint32_t scan_count);
  Task<> scan_periodically();
  Task<> scan_processes();

  Runtime& runtime_;
  NodeTable& nodes_;
  ProcessInspector& processes_;
  uint32_t finished_scan_count_ = 0;  // A level applies while this is below its element of Node::reference_expiries.
  uint32_t latest_expiry_ = 0;
  std::set<std::pair<FileId, NodeId>> directories_;
  std::map<NodeId, uint32_t> open_counts_;
  TaskScope tasks_;
};

}  // namespace hlfs
