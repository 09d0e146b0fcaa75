// Keeps the kernel's tree current above the directories that processes reach without a lookup: working directories and
// descriptors. It holds their leases, so that a recall announces every move. See journal/fuse-semantics.md.
#pragma once

#include <cstdint>
#include <map>
#include <memory>
#include <optional>
#include <set>
#include <vector>

#include "fuse/path_repair.h"

namespace hlfs {

class PathMonitor {
 public:
  PathMonitor(Client& client, NodeTable& nodes, KernelCache& kernel_cache, PathRepair& repair);

  // Monitors the path of a directory for a few seconds, and for as long as it is open or a working directory.
  void watch_directory(NodeId node_id);
  void watch_working_directory(NodeId node_id);
  void observe_possible_chdir(uint32_t thread_id) { unchecked_thread_ids_.insert(thread_id); }
  // For the lookup of a symbolic link in `directory_id` whose target contains "..".
  void observe_parent_link(uint32_t thread_id, NodeId directory_id);
  void observe_open(NodeId node_id, uint32_t thread_id);
  void observe_release(NodeId node_id);
  // For the duration of a rename through this mount, which holds kernel locks. `source` may be null.
  ScopeGuard register_rename(Node* source);
  void handle_recall(FileId directory_id);
  // Waits briefly until the kernel's tree reflects the rename or removal of a directory.
  Task<> wait_for_change(FileId directory_id);
  // The kernel drops an entry after any failed revalidation, and getcwd then fails. Undoes that for a working
  // directory.
  void restore_entry(const Node& node);

  // Call for a request that follows a path resolution. Returns whether it must pass check_request.
  bool observe_request(const Node& node);
  // For a call with "..", waits for the repair of a moved directory that the caller holds. Fails with ESTALE, so that
  // the kernel resolves the path again, if an outdated ".." may have led to `node`. The kernel ignores the error of a
  // revalidation, so for the lookup of an entry that it has, `revalidated_id`, the next request of that path resolution
  // fails instead.
  Task<Status> check_request(uint32_t thread_id, const Node& node, NodeId revalidated_id = 0);

 private:
  struct OpenDirectory {
    uint32_t handle_count = 0;
    uint32_t thread_id = 0;  // Of the latest open.
  };

  // Of a node whose name no lease confirms.
  struct Check {
    std::optional<Instant> detected_at;  // When the node was found to be outdated.
    bool has_other_parent = false;
    bool is_finished = false;
    Notifier poll_requested;
    Notifier attempt_finished;
  };

  using Checks = std::map<NodeId, std::shared_ptr<Check>>;

  struct PendingRefusal {
    NodeId parent_id = 0;
    NodeId child_id = 0;
    Instant time;
  };

  // Starts a check for every monitored name without a lease.
  void start_checks();
  void start_check(const Node& node);
  // Returns the node and its ancestors.
  std::vector<const Node*> get_path(NodeId node_id);
  Task<> run_check(NodeId node_id, std::shared_ptr<Check> check);
  // Asks the directory's home, and returns whether the node is outdated.
  Task<bool> detect_move(NodeId node_id, Check& check);
  std::optional<PendingRefusal> take_pending_refusal(uint32_t thread_id, NodeId node_id);
  // Returns whether the thread holds a directory outside `node_id` whose parent was outdated.
  Task<bool> wait_for_repairs(uint32_t thread_id, NodeId node_id);
  // Whether a lease confirms the node's name. Schedules the checks for its expiry.
  bool is_confirmed(const Node& node);
  // Whether the repair of a detected move can still be expected to succeed.
  bool is_repair_expected(const Check& check);
  bool is_within(NodeId node_id, NodeId ancestor_id);
  bool is_watched(const Node& node);
  Task<bool> uses_parent(uint32_t thread_id);
  // Returns the checks on the paths of `node_id` and of the directories that the thread holds.
  Checks find_held_checks(uint32_t thread_id, NodeId node_id);
  void check_threads();
  Task<> maintain_watches();
  Task<> follow_working_directories();
  Instant get_time() { return runtime_.get_time(); }

  Client& client_;
  Runtime& runtime_;
  NodeTable& nodes_;
  KernelCache& kernel_cache_;
  PathRepair& repair_;
  std::map<NodeId, Instant> watches_;  // Their expiries, which do not apply to open directories.
  std::map<NodeId, OpenDirectory> open_directories_;
  Checks checks_;
  std::set<std::pair<FileId, NodeId>> confirmed_nodes_;  // Since the latest start_checks.
  std::map<uint32_t, Instant> parent_link_times_;        // By thread id.
  std::map<uint32_t, PendingRefusal> pending_refusals_;  // By thread id.
  std::set<uint32_t> unchecked_thread_ids_;              // Their working directories may have changed.
  size_t directory_rename_count_ = 0;
  Instant confirmed_until_ = Instant::max();
  Timer expiry_timer_{runtime_};
  TaskScope tasks_;
};

}  // namespace hlfs
