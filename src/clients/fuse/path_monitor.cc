#include "fuse/path_monitor.h"

#include <algorithm>
#include <utility>
#include <vector>

#include "common/event_counter.h"

namespace hlfs {
namespace {

// A lease is renewed if it was used during its latest second.
constexpr Duration kMaintenanceInterval = 500ms;
// A check polls at this fraction of its age.
constexpr int kAgePerPollInterval = 8;
constexpr Duration kMinimumPollInterval = 200us;
constexpr Duration kMaximumPollInterval = 1s;
constexpr Duration kRetryInterval = 1ms;
// For the requests that the kernel had queued before it moved the entry. The loop reads them between two timers.
constexpr int kDrainTimerCount = 3;
constexpr Duration kDrainInterval = 1ms;
// The request itself may hold a lock that the repair waits for.
constexpr Duration kAttemptTimeout = 250ms;
// A directory's rename through this mount may itself wait for the other mount's repair, and block this one's.
constexpr Duration kMutualWaitTimeout = 20ms;
// Afterwards no request waits for the repair.
constexpr Duration kRepairTimeout = 5s;

Task<> maintain_leases(Runtime& runtime, PathMonitor& monitor) {
  while (true) {
    co_await sleep_for(runtime, kMaintenanceInterval);
    monitor.start_checks();
  }
}

}  // namespace

PathMonitor::PathMonitor(Client& client, NodeTable& nodes, NodeReferences& references, PathRepair& repair)
    : client_(client), runtime_(client.get_runtime()), nodes_(nodes), references_(references), repair_(repair) {
  references_.on_directory_referenced = [this](const Node& node) {
    start_check(node);
    restore_entry(node);
  };
  tasks_.spawn(maintain_leases(runtime_, *this));
}

ScopeGuard PathMonitor::register_change(Node* node) {
  if (node == nullptr || !node->is_directory()) return {};
  ++own_change_count_;
  node->is_being_changed = true;
  return ScopeGuard([this, node_id = node->id] {
    --own_change_count_;
    if (Node* changed = nodes_.find_node(node_id)) {
      changed->is_being_changed = false;
      start_check(*changed);
    }
  });
}

void PathMonitor::handle_recall(FileId directory_id) {
  for (const Node* node : references_.list_directories(directory_id)) start_check(*node);
}

void PathMonitor::start_checks() {
  confirmed_until_ = Instant::max();
  for (const Node* node : references_.list_directories()) start_check(*node);
}

void PathMonitor::start_check(const Node& node) {
  // The kernel follows this mount's own change by itself, and a check slows down other requests.
  if (node.is_being_changed && references_.get_level(node) < ReferenceLevel::kHeld) return;
  if (checks_.contains(node.id) || is_confirmed(node)) return;
  const auto check = checks_[node.id] = std::make_shared<Check>();
  update_indexes(node, *check);
  tasks_.spawn(run_check(node.id, check));
}

std::shared_ptr<PathMonitor::Check> PathMonitor::find_check(NodeId node_id) const {
  const auto position = checks_.find(node_id);
  return position == checks_.end() ? nullptr : position->second;
}

void PathMonitor::update_indexes(const Node& node, Check& check) {
  for (const Node* ancestor : nodes_.get_path_to_root(node.parent_id)) {
    if (check.ancestor_ids.insert(ancestor->id).second) ++check_counts_by_ancestor_[ancestor->id];
  }
  if (references_.get_level(node) >= ReferenceLevel::kHeld && !std::exchange(check.is_held, true)) {
    ++held_check_count_;
    if (std::exchange(check.is_deferred, false)) check.detected_at = get_time();
  }
}

bool PathMonitor::is_confirmed(const Node& node) {
  if (node.id == kRootNodeId || node.is_deleted) return true;
  const std::optional<DirectoryLease> lease = client_.find_lease(node.name, get_time());
  if (!lease || lease->attributes.file_id() != node.file_id) return false;
  confirmed_until_ = std::min(confirmed_until_, lease->expiry);
  return true;
}

// The home issues no lease between a recall and the decision of the change.
Task<> PathMonitor::run_check(NodeId node_id, std::shared_ptr<Check> check) {
  const Instant start_time = get_time();
  while (!co_await detect_move(node_id, *check) || !co_await attempt_repair(node_id, *check)) {
    const Node* node = nodes_.find_node(node_id);
    if (node == nullptr || is_confirmed(*node) || references_.get_level(*node) == ReferenceLevel::kNone) break;
    update_indexes(*node, *check);
    const Duration interval = std::min((get_time() - start_time) / kAgePerPollInterval,
                                       is_repair_expected(*check) ? kRetryInterval : kMaximumPollInterval);
    co_await wait_with_timeout(runtime_, check->poll_requested, kMinimumPollInterval + interval);
  }
  const Node* node = nodes_.find_node(node_id);
  if (node != nullptr && node->is_deleted && references_.get_level(*node) >= ReferenceLevel::kHeld) {
    co_await repair_.delete_entry(*node);
  }
  finish_check(node_id, *check);
}

void PathMonitor::finish_check(NodeId node_id, Check& check) {
  for (const NodeId ancestor_id : check.ancestor_ids) {
    if (--check_counts_by_ancestor_.at(ancestor_id) == 0) check_counts_by_ancestor_.erase(ancestor_id);
  }
  if (check.is_held) --held_check_count_;
  checks_.erase(node_id);
  check.is_finished = true;
  if (Node* node = nodes_.find_node(node_id)) {
    if (check.has_other_parent) node->reparented_at = get_time();
    // The directory may have been moved again.
    if (references_.get_level(*node) != ReferenceLevel::kNone) start_check(*node);
  }
  check.attempt_finished.notify_all();
}

Task<bool> PathMonitor::detect_move(NodeId node_id, Check& check) {
  Node* node = nodes_.find_node(node_id);
  if (node == nullptr || node->is_being_changed) co_return false;
  const EntryName former_name = node->name;
  const Result<EntryName> name = co_await client_.get_directory_name(node->file_id);
  node = nodes_.find_node(node_id);
  if (node == nullptr || node->is_being_changed || node->name != former_name) co_return false;
  node->is_deleted |= has_error(name, ErrorCode::kFileDeleted);
  if (!name || *name == former_name) co_return false;
  if (!check.detected_at) check.detected_at = get_time();
  check.has_other_parent |= name->directory_id != former_name.directory_id;
  co_return true;
}

Task<bool> PathMonitor::attempt_repair(NodeId node_id, Check& check) {
  const RepairResult result = co_await repair_.move_entry(node_id);
  check.is_deferred = result == RepairResult::kDeferred;
  if (result != RepairResult::kMoved) {
    check.attempt_finished.notify_all();
    co_return false;
  }
  for (int count = 0; check.has_other_parent && count < kDrainTimerCount; ++count) {
    co_await sleep_for(runtime_, kDrainInterval);
  }
  co_return true;
}

bool PathMonitor::is_repair_expected(const Check& check) {
  return check.detected_at && !check.is_deferred && get_time() < *check.detected_at + kRepairTimeout;
}

Task<> PathMonitor::wait_for_change(FileId directory_id) {
  const Instant start_time = get_time();
  std::vector<std::shared_ptr<Check>> checks;
  for (const Node* node : references_.list_directories(directory_id)) {
    if (auto check = find_check(node->id)) {
      update_indexes(*node, *check);
      checks.push_back(std::move(check));
    }
  }
  for (const std::shared_ptr<Check>& check : checks) {
    check->poll_requested.notify_all();
    while (!check->is_finished && (!check->detected_at || is_repair_expected(*check)) &&
           get_time() < start_time + (own_change_count_ == 0 ? kAttemptTimeout : kMutualWaitTimeout)) {
      co_await wait_with_timeout(runtime_, check->attempt_finished, kMutualWaitTimeout);
    }
  }
}

void PathMonitor::restore_entry(const Node& node) {
  if (!node.entries.empty() || node.is_deleted || references_.get_level(node) < ReferenceLevel::kHeld) return;
  if (nodes_.find_directory(node.parent_id, node.name.name, node.file_id) != &node || !is_confirmed(node)) return;
  count_event<"fuse.entry_restored">();
  tasks_.spawn(repair_.restore_entry(node.file_id));
}

// After a pause of this process, requests arrive before any timer has run.
void PathMonitor::check_expired_leases() {
  if (get_time() >= confirmed_until_) start_checks();
}

bool PathMonitor::has_check_below(const Node& node) {
  check_expired_leases();
  return check_counts_by_ancestor_.contains(node.id);
}

bool PathMonitor::is_path_confirmed(NodeId directory_id, Instant time) {
  return std::ranges::none_of(nodes_.get_path_to_root(directory_id), [&](const Node* node) {
    return checks_.contains(node->id) || node->reparented_at >= time;
  });
}

Task<> PathMonitor::wait_for_repairs(NodeId directory_id) {
  check_expired_leases();
  for (bool has_finished_repair = !checks_.empty(); std::exchange(has_finished_repair, false);) {
    std::vector<std::pair<NodeId, std::shared_ptr<Check>>> checks;
    for (Node* node : nodes_.get_path_to_root(directory_id)) {
      const std::shared_ptr<Check> check = find_check(node->id);
      if (!check) continue;
      references_.mark_node(*node, ReferenceLevel::kHeld);
      update_indexes(*node, *check);
      checks.emplace_back(node->id, check);
    }
    for (const auto& [node_id, check] : checks) {
      if (!check->has_other_parent) co_await detect_move(node_id, *check);
      if (check->detected_at) check->poll_requested.notify_all();
      if (!is_repair_expected(*check)) continue;
      if (!check->is_finished) co_await wait_with_timeout(runtime_, check->attempt_finished, kAttemptTimeout);
      has_finished_repair |= check->is_finished;  // The directory may have been moved again.
    }
  }
}

bool PathMonitor::has_outdated_exit(NodeId directory_id, NodeId destination_id, Instant time) {
  return std::ranges::any_of(nodes_.get_path_to_root(directory_id), [&](const Node* node) {
    const std::shared_ptr<Check> check = find_check(node->id);
    return (node->reparented_at >= time || (check && check->has_other_parent)) &&
           !nodes_.is_within(destination_id, node->id);
  });
}

}  // namespace hlfs
