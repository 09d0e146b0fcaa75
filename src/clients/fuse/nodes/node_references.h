// Which nodes a process may reach without a lookup: through a descriptor, a working directory or a mount.
//
// The kernel reports neither O_PATH descriptors nor the end of a working directory. But every reference begins with a
// request for its node. So a node counts as referenced from each call that can leave one until two scans of /proc have
// not found it, and while it is open.
#pragma once

#include <boost/container/small_vector.hpp>
#include <cstdint>
#include <functional>
#include <map>
#include <set>
#include <utility>
#include <vector>

#include "fuse/caller/process_inspector.h"
#include "fuse/nodes/node_table.h"
#include "runtime/synchronization.h"

namespace hlfs {

class NodeReferences {
 public:
  NodeReferences(Runtime& runtime, NodeTable& nodes, ProcessInspector& processes);

  // Raises the level of `node` and its ancestors for two scans. Those of a file rise to at most kPossible.
  void mark_node(Node& node, ReferenceLevel level);
  // For a request of `thread_id` that names or returns `node`.
  void observe_request(uint32_t thread_id, Node& node);
  // For as long as `file` is open through its link in `parent_id`. Unless `is_parent_certain`, the link may also be
  // that of another of its descriptors, as after an open of /proc/self/fd/N.
  ScopeGuard register_open_file(const Node& file, NodeId parent_id, bool is_parent_certain);
  void observe_open(NodeId directory_id) { ++open_counts_[directory_id]; }
  void observe_release(NodeId directory_id);
  // Passes the level of a directory on to its new ancestors.
  void observe_move(const Node& directory);
  // For this mount's rename of a file, which may be open.
  void observe_file_move(const Node& file, NodeId former_parent_id);

  ReferenceLevel get_level(const Node& node) const;
  // Returns the directories whose names must stay current: those from kPossible up, and those on the paths of open
  // nodes, which it marks as kUsed.
  std::vector<Node*> list_monitored_directories();
  // Returns the nodes of a directory whose level is above kNone.
  std::vector<Node*> list_directories(FileId file_id);

  // Called when the level of a directory rises above kUsed, and for each directory that a scan finds.
  std::function<void(Node&)> on_directory_referenced;
  // Called for each reference that a scan finds.
  std::function<void(Node&)> on_reference_found;

 private:
  // The directories that may have the link of an open file, the likeliest first.
  using ParentIds = boost::container::small_vector<NodeId, 1>;

  void extend_levels(Node& node, ReferenceLevel level, uint32_t scan_count);
  Task<> scan_periodically();
  Task<> scan_processes();

  Runtime& runtime_;
  NodeTable& nodes_;
  ProcessInspector& processes_;
  uint32_t finished_scan_count_ = 0;  // A level applies while this is below its element of Node::reference_expiries.
  uint32_t latest_expiry_ = 0;
  std::set<NodeId> marked_directory_ids_;   // From kPossible up.
  std::map<NodeId, uint32_t> open_counts_;  // Of directories.
  std::multimap<NodeId, ParentIds> open_files_;
  TaskScope tasks_;
};

}  // namespace hlfs
