#include "fuse/names/path_monitor.h"

#include <algorithm>
#include <utility>
#include <vector>

#include "common/event_counter.h"

namespace hlfs {
namespace {

// A lease is renewed if it was used during its latest second.
constexpr Duration kMaintenanceInterval = 500ms;
// A new leader announces a move only to the mounts that have asked it in time. So a check starts before the expiry of
// the lease, if the renewal is overdue.
constexpr Duration kMaximumExpiryMargin = 400ms;
constexpr int kLeaseDurationPerMargin = 4;
// Bounds the rate of start_checks() while many leases expire.
constexpr Duration kMinimumCheckDelay = 50ms;
// A check polls at this fraction of its age.
constexpr int kAgePerPollInterval = 8;
constexpr Duration kMinimumPollInterval = 200us;
constexpr Duration kMaximumPollInterval = 1s;
constexpr Duration kRetryInterval = 1ms;
constexpr Duration kObservationInterval = 100ms;
// The request itself may hold a lock that the repair waits for.
constexpr Duration kAttemptTimeout = 250ms;
constexpr Duration kParentTimeout = 1s;
// A directory's rename through this mount may itself wait for the other mount's repair, and block this one's.
constexpr Duration kMutualWaitTimeout = 20ms;
// If a process holds the directory, the other mount should give up first.
constexpr Duration kHeldMutualWaitTimeout = 60ms;
// Afterwards no request waits for the repair.
constexpr Duration kRepairTimeout = 5s;

Task<> maintain_leases(Runtime& runtime, PathMonitor& monitor) {
  while (true) {
    co_await sleep_for(runtime, kMaintenanceInterval);
    monitor.start_checks();
  }
}

// A new leader of the directory's home must learn that a repair is running, also while that repair is blocked.
Task<> observe_directory(Client& client, FileId directory_id) {
  while (true) {
    co_await sleep_for(client.get_runtime(), kObservationInterval);
    std::ignore = co_await client.get_directory_name(directory_id);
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
  const auto change = own_changes_.emplace(++last_change_sequence_, node->id).first;
  node->is_being_changed = true;
  return ScopeGuard([this, change, node_id = node->id] {
    own_changes_.erase(change);
    if (Node* changed = nodes_.find_node(node_id)) {
      changed->is_being_changed = false;
      if (references_.get_level(*changed) > ReferenceLevel::kUsed) start_check(*changed);
    }
  });
}

void PathMonitor::handle_recall(FileId directory_id) {
  for (const Node* node : references_.list_directories(directory_id)) start_check(*node);
}

void PathMonitor::start_checks() {
  confirmed_until_ = Instant::max();
  for (const Node* node : references_.list_monitored_directories()) start_check(*node);
}

void PathMonitor::start_check(const Node& node) {
  // The kernel follows this mount's own change by itself, and a check slows down other requests.
  if (node.is_being_changed && references_.get_level(node) < ReferenceLevel::kHeld) return;
  if (checks_.contains(node.id) || is_confirmed(node)) return;
  const auto check = checks_[node.id] = std::make_shared<Check>();
  resume_if_held(node, *check);
  tasks_.spawn(run_check(node.id, check));
}

std::shared_ptr<PathMonitor::Check> PathMonitor::find_check(NodeId node_id) const {
  const auto position = checks_.find(node_id);
  return position == checks_.end() ? nullptr : position->second;
}

void PathMonitor::resume_if_held(const Node& node, Check& check) {
  if (references_.get_level(node) >= ReferenceLevel::kHeld && !std::exchange(check.is_held, true) &&
      std::exchange(check.is_deferred, false)) {
    check.detected_at = get_time();
  }
}

bool PathMonitor::is_confirmed(const Node& node) {
  if (node.id == kRootNodeId || node.is_deleted) return true;
  const std::optional<DirectoryLease> lease = client_.find_lease(node.name, get_time());
  if (!lease || lease->attributes.file_id() != node.file_id) return false;
  longest_lease_duration_ = std::max<Duration>(longest_lease_duration_, lease->expiry - get_time());
  const Instant end_time =
      lease->expiry - std::min(kMaximumExpiryMargin, longest_lease_duration_ / kLeaseDurationPerMargin);
  if (end_time <= get_time()) return false;
  if (end_time < confirmed_until_) schedule_checks(end_time);
  return true;
}

void PathMonitor::schedule_checks(Instant time) {
  confirmed_until_ = time;
  expiry_timer_.start(std::max<Duration>(time - get_time(), kMinimumCheckDelay), [this] { check_expired_leases(); });
}

// The home issues no lease between a recall and the decision of the change.
Task<> PathMonitor::run_check(NodeId node_id, std::shared_ptr<Check> check) {
  const Instant start_time = get_time();
  while (!co_await detect_move(node_id, *check) || !co_await attempt_repair(node_id, *check)) {
    const Node* node = nodes_.find_node(node_id);
    if (node == nullptr || is_confirmed(*node) || references_.get_level(*node) == ReferenceLevel::kNone) break;
    resume_if_held(*node, *check);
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
  checks_.erase(node_id);
  check.is_finished = true;
  if (Node* node = nodes_.find_node(node_id)) {
    // The directory may have been moved again.
    if (references_.get_level(*node) != ReferenceLevel::kNone) start_check(*node);
    restore_entry(*node);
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
  co_return true;
}

Task<bool> PathMonitor::attempt_repair(NodeId node_id, Check& check) {
  check.is_refused = false;
  TaskScope observation;
  if (const Node* node = nodes_.find_node(node_id)) observation.spawn(observe_directory(client_, node->file_id));
  const RepairResult result = co_await repair_.move_entry(node_id);
  check.is_deferred = result == RepairResult::kDeferred;
  check.is_refused = result == RepairResult::kRefused;
  if (result != RepairResult::kMoved) check.attempt_finished.notify_all();
  co_return result == RepairResult::kMoved;
}

bool PathMonitor::is_repair_expected(const Check& check) {
  return check.detected_at && !check.is_deferred && get_time() < *check.detected_at + kRepairTimeout;
}

Task<> PathMonitor::detect_mutual_wait(bool& is_detected) {
  std::vector<uint64_t> applied_sequences;
  const auto is_running = [this](uint64_t sequence) { return own_changes_.contains(sequence); };
  while (true) {
    co_await sleep_for(runtime_, applied_sequences.empty() ? kMutualWaitTimeout : kHeldMutualWaitTimeout);
    if (std::ranges::any_of(std::exchange(applied_sequences, {}), is_running)) break;
    for (const auto& [sequence, node_id] : std::map(own_changes_)) {
      const Node* node = nodes_.find_node(node_id);
      if (node == nullptr || !is_running(sequence)) continue;
      const EntryName former_name = node->name;
      const Result<EntryName> name = co_await client_.get_directory_name(node->file_id);
      if (name != former_name) applied_sequences.push_back(sequence);
    }
  }
  is_detected = true;
}

Task<> PathMonitor::wait_for_change(FileId directory_id) {
  const Instant start_time = get_time();
  std::vector<std::shared_ptr<Check>> checks;
  for (const Node* node : references_.list_directories(directory_id)) {
    if (auto check = find_check(node->id)) {
      resume_if_held(*node, *check);
      checks.push_back(std::move(check));
    }
  }
  bool is_mutual_wait = false;
  TaskScope detection;
  detection.spawn(detect_mutual_wait(is_mutual_wait));
  for (const std::shared_ptr<Check>& check : checks) {
    const auto get_timeout = [&] {
      if (!check->is_held && !own_changes_.empty()) return kMutualWaitTimeout;
      return check->detected_at && !check->is_refused ? kRepairTimeout : kAttemptTimeout;
    };
    check->poll_requested.notify_all();
    while (!check->is_finished && !is_mutual_wait && (!check->detected_at || is_repair_expected(*check)) &&
           get_time() < start_time + get_timeout()) {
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

Task<> PathMonitor::wait_for_repairs(NodeId directory_id) {
  check_expired_leases();
  for (bool has_finished_repair = !checks_.empty(); std::exchange(has_finished_repair, false);) {
    std::vector<std::pair<NodeId, std::shared_ptr<Check>>> checks;
    for (Node* node : nodes_.get_path_to_root(directory_id)) {
      const std::shared_ptr<Check> check = find_check(node->id);
      if (!check) continue;
      references_.mark_node(*node, ReferenceLevel::kHeld);
      resume_if_held(*node, *check);
      checks.emplace_back(node->id, check);
    }
    for (const auto& [node_id, check] : checks) {
      if (!check->detected_at) co_await detect_move(node_id, *check);
      if (check->detected_at) check->poll_requested.notify_all();
      if (!is_repair_expected(*check)) continue;
      if (!check->is_finished) co_await wait_with_timeout(runtime_, check->attempt_finished, kAttemptTimeout);
      has_finished_repair |= check->is_finished;  // The directory may have been moved again.
    }
  }
}

Task<> PathMonitor::enter_directory(Node& directory) {
  references_.mark_node(directory, ReferenceLevel::kWorkingDirectory);
  return wait_for_repairs(directory.id);
}

Task<Status> PathMonitor::confirm_parent(Node& directory, const Attributes& attributes) {
  FileId parent_id{attributes.parent_id()};
  const Instant deadline = get_time() + kParentTimeout;
  while (directory.id != kRootNodeId && parent_id != 0 && parent_id != directory.name.directory_id) {
    const std::shared_ptr<Check> check = find_check(directory.id);
    if (get_time() >= deadline || (check && check->is_held && check->detected_at && !is_repair_expected(*check))) {
      count_event<"fuse.outdated_parent_refused">();
      co_return make_error(ErrorCode::kUnexpectedFile);
    }
    if (is_confirmed(directory)) client_.expire_leases();  // The clocks have been stopped.
    mark_held(directory);
    start_check(directory);
    co_await wait_for_repairs(directory.id);
    if (parent_id == directory.name.directory_id) break;
    const Result<EntryName> name = co_await client_.get_directory_name(directory.file_id);
    if (has_error(name, ErrorCode::kFileDeleted)) co_return make_error(ErrorCode::kNotFound);
    if (!name) co_return Failure(name.error());
    parent_id = name->directory_id;
  }
  co_return {};
}

}  // namespace hlfs
