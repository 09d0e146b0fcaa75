// Keeps the kernel's tree current above the directories that processes may reach without a lookup. The rule: the name
// of every referenced directory is either confirmed by a lease, whose recall announces a move, or being checked. A
// directory that was only used gets no renewals, and is checked only after a recall. See journal/fuse-paths.md.
#pragma once

#include <cstdint>
#include <map>
#include <memory>
#include <optional>

#include "fuse/names/path_repair.h"
#include "fuse/nodes/node_references.h"

namespace hlfs {

class PathMonitor {
 public:
  PathMonitor(Client& client, NodeTable& nodes, NodeReferences& references, PathRepair& repair);

  // Starts a check for every referenced directory that has no lease.
  void start_checks();
  void handle_recall(FileId directory_id);
  // Waits until the kernel's tree reflects the rename or removal of a directory. The wait is brief unless the repair
  // itself waits, for the cluster or for a kernel lock.
  Task<> wait_for_change(FileId directory_id);
  // For the duration of a rename or removal of `node`, which may be null, through this mount.
  ScopeGuard register_change(Node* node);

  // For a request after which a process may hold the directory without being visible to the scans.
  void mark_held(Node& directory) { references_.mark_node(directory, ReferenceLevel::kHeld); }
  // For a call that may leave a reference to `node` which the next scans will find.
  void mark_possible(Node& node) { references_.mark_node(node, ReferenceLevel::kPossible); }
  // For chdir. Waits for the repairs of the directory's path.
  Task<> enter_directory(Node& directory);
  // Before the kernel follows ".." from `directory`, whose current attributes are given. Waits until its entry has the
  // right parent, or fails with ESTALE.
  Task<Status> confirm_parent(Node& directory, const Attributes& attributes);

 private:
  // Of a node whose name no lease confirms.
  struct Check {
    std::optional<Instant> detected_at;  // When the node was found to be outdated.
    bool is_held = false;
    bool is_deferred = false;  // The result of the latest attempt was RepairResult::kDeferred.
    bool is_refused = false;   // It was RepairResult::kRefused, and no further attempt has started.
    bool is_finished = false;
    Notifier poll_requested;
    Notifier attempt_finished;
  };

  void check_expired_leases();
  void start_check(const Node& node);
  std::shared_ptr<Check> find_check(NodeId node_id) const;
  // The kernel drops an entry after any failed revalidation, and getcwd then fails. Undoes that for a held directory.
  void restore_entry(const Node& node);
  // For a directory that the caller holds. Waits until each check on its path has a result and has attempted the
  // repair.
  Task<> wait_for_repairs(NodeId directory_id);
  void resume_if_held(const Node& node, Check& check);
  Task<> run_check(NodeId node_id, std::shared_ptr<Check> check);
  void finish_check(NodeId node_id, Check& check);
  // Asks the directory's home, and returns whether the node is outdated.
  Task<bool> detect_move(NodeId node_id, Check& check);
  Task<bool> attempt_repair(NodeId node_id, Check& check);
  // Sets `is_detected` once a change through this mount has taken effect, but is not answered. It then waits for the
  // repair of another mount, whose own change may be the one that waits for this mount.
  Task<> detect_mutual_wait(bool& is_detected);
  // Whether a lease confirms the node's name. Schedules the checks for its expiry.
  bool is_confirmed(const Node& node);
  void schedule_checks(Instant time);
  // Whether the repair of a detected move can still be expected to succeed.
  bool is_repair_expected(const Check& check);
  Instant get_time() { return runtime_.get_time(); }

  Client& client_;
  Runtime& runtime_;
  NodeTable& nodes_;
  NodeReferences& references_;
  PathRepair& repair_;
  std::map<NodeId, std::shared_ptr<Check>> checks_;
  std::map<uint64_t, NodeId> own_changes_;  // By a sequence number.
  uint64_t last_change_sequence_ = 0;
  Instant confirmed_until_ = Instant::max();  // The earliest end of a confirmation that start_checks has relied on.
  Duration longest_lease_duration_{};
  Timer expiry_timer_{runtime_};
  TaskScope tasks_;
};

}  // namespace hlfs
