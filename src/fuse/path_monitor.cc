#include "fuse/path_monitor.h"

#include <algorithm>

#include "common/event_counter.h"

namespace hlfs {
namespace {

// A lease is renewed if it was used during its latest second.
constexpr Duration kMaintenanceInterval = 500ms;
// Bounds the time that the scans at the expiries of leases take.
constexpr Duration kScanIntervalPerWatch = 50us;
constexpr Duration kProcessScanInterval = 2s;
constexpr Duration kWatchDuration = 5s;
// Longer than an entry's timeout, so a later request has reached the directory through a reference.
constexpr Duration kResolutionDuration = 200ms;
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
// A caller that has no processor may take this long to block after its request, or to send the next one.
constexpr Duration kCallerTimeout = 5s;
constexpr Duration kPendingRefusalTimeout = 100ms;

}  // namespace

PathMonitor::PathMonitor(Client& client, NodeTable& nodes, KernelCache& kernel_cache, PathRepair& repair)
    : client_(client), runtime_(client.get_runtime()), nodes_(nodes), kernel_cache_(kernel_cache), repair_(repair) {
  tasks_.spawn(maintain_watches());
  tasks_.spawn(follow_working_directories());
}

void PathMonitor::watch_directory(NodeId node_id) {
  watches_[node_id] = get_time() + kWatchDuration;
  for (const Node* node : get_path(node_id)) start_check(*node);
}

void PathMonitor::watch_working_directory(NodeId node_id) {
  Node* node = nodes_.find_node(node_id);
  if (node == nullptr) return;
  node->is_working_directory = true;
  watch_directory(node_id);
  restore_entry(*node);
}

// Only a link below a moved directory can pass its outdated "..".
void PathMonitor::observe_parent_link(uint32_t thread_id, NodeId directory_id) {
  const auto is_checked = [this](const Node* node) { return checks_.contains(node->id); };
  if (!checks_.empty() && std::ranges::any_of(get_path(directory_id), is_checked))
    parent_link_times_[thread_id] = get_time();
}

void PathMonitor::observe_open(NodeId node_id, uint32_t thread_id) {
  OpenDirectory& directory = open_directories_[node_id];
  directory = {directory.handle_count + 1, thread_id};
  watches_.try_emplace(node_id, Instant::min());
  // Most descriptors are closed before a lease expires, so they cause no request.
  for (const Node* node : get_path(node_id)) std::ignore = is_confirmed(*node);
}

void PathMonitor::observe_release(NodeId node_id) {
  if (--open_directories_.at(node_id).handle_count != 0) return;
  open_directories_.erase(node_id);
  if (watches_.at(node_id) < get_time()) watches_.erase(node_id);
}

ScopeGuard PathMonitor::register_rename(Node* source) {
  if (source == nullptr || source->type != proto::FILE_TYPE_DIRECTORY) return {};
  ++directory_rename_count_;
  source->is_being_renamed = true;
  return ScopeGuard([this, node_id = source->id] {
    --directory_rename_count_;
    if (Node* node = nodes_.find_node(node_id)) node->is_being_renamed = false;
  });
}

void PathMonitor::handle_recall(FileId directory_id) {
  check_threads();
  auto position = confirmed_nodes_.lower_bound({directory_id, 0});
  for (; position != confirmed_nodes_.end() && position->first == directory_id; ++position) {
    if (const Node* node = nodes_.find_node(position->second); node != nullptr && is_watched(*node)) start_check(*node);
  }
}

void PathMonitor::start_checks() {
  confirmed_until_ = Instant::max();
  confirmed_nodes_.clear();
  for (const auto& [watched_id, expiry] : watches_) {
    for (const Node* node : get_path(watched_id)) start_check(*node);
  }
}

void PathMonitor::start_check(const Node& node) {
  if (checks_.contains(node.id) || is_confirmed(node)) return;
  tasks_.spawn(run_check(node.id, checks_[node.id] = std::make_shared<Check>()));
}

std::vector<const Node*> PathMonitor::get_path(NodeId node_id) {
  std::vector<const Node*> path;
  for (const Node* node = nodes_.find_node(node_id); node != nullptr; node = nodes_.find_node(node->parent_id)) {
    path.push_back(node);
  }
  return path;
}

Task<> PathMonitor::wait_for_change(FileId directory_id) {
  const Instant start_time = get_time();
  for (const auto checks = checks_; const auto& [node_id, check] : checks) {
    const Node* node = nodes_.find_node(node_id);
    if (node == nullptr || node->file_id != directory_id || (check->detected_at && !is_repair_expected(*check)))
      continue;
    check->poll_requested.notify_all();
    while (!check->is_finished &&
           get_time() < start_time + (directory_rename_count_ == 0 ? kAttemptTimeout : kMutualWaitTimeout))
      co_await wait_with_timeout(runtime_, check->attempt_finished, kMutualWaitTimeout);
  }
}

bool PathMonitor::is_confirmed(const Node& node) {
  if (node.id == kRootNodeId || node.is_deleted) return true;
  const std::optional<DirectoryLease> lease = client_.find_lease(node.name, get_time());
  if (!lease || lease->attributes.file_id() != node.file_id) return false;
  confirmed_nodes_.emplace(node.file_id, node.id);
  const Instant deadline = std::max(lease->expiry, get_time() + std::ssize(watches_) * kScanIntervalPerWatch);
  if (deadline < confirmed_until_) {
    confirmed_until_ = deadline;
    expiry_timer_.start(confirmed_until_ - get_time(), [this] { start_checks(); });
  }
  return true;
}

// The home grants no lease between a recall and the decision of the change.
Task<> PathMonitor::run_check(NodeId node_id, std::shared_ptr<Check> check) {
  const Instant start_time = get_time();
  while (true) {
    if (co_await detect_move(node_id, *check)) {
      check_threads();
      if (co_await repair_.move_entry(node_id)) {
        for (int count = 0; count < kDrainTimerCount; ++count) co_await sleep_for(runtime_, kDrainInterval);
        break;
      }
      check->attempt_finished.notify_all();
    }
    const Duration age = get_time() - start_time;
    const Duration interval =
        std::min(age / kAgePerPollInterval, is_repair_expected(*check) ? kRetryInterval : kMaximumPollInterval);
    const Node* node = nodes_.find_node(node_id);
    if (node == nullptr || is_confirmed(*node) || !is_watched(*node)) break;
    co_await wait_with_timeout(runtime_, check->poll_requested, kMinimumPollInterval + interval);
  }
  if (const Node* node = nodes_.find_node(node_id); node != nullptr && node->is_deleted)
    co_await repair_.delete_entry(*node);
  checks_.erase(node_id);
  check->is_finished = true;
  check->attempt_finished.notify_all();
  // The node may have other ancestors now.
  if (const Node* node = nodes_.find_node(node_id); node != nullptr && (check->detected_at || is_confirmed(*node))) {
    for (const Node* ancestor : get_path(node_id)) start_check(*ancestor);
  }
}

Task<bool> PathMonitor::detect_move(NodeId node_id, Check& check) {
  Node* node = nodes_.find_node(node_id);
  if (node == nullptr || node->is_being_renamed) co_return false;
  const EntryName former_name = node->name;
  const Result<EntryName> name = co_await client_.get_directory_name(node->file_id);
  node = nodes_.find_node(node_id);
  if (node == nullptr || node->is_being_renamed || node->name != former_name) co_return false;
  node->is_deleted = has_error(name, ErrorCode::kFileDeleted);
  if (!name || *name == former_name) co_return false;
  if (!check.detected_at) check.detected_at = get_time();
  check.has_other_parent |= name->directory_id != former_name.directory_id;
  co_return true;
}

void PathMonitor::restore_entry(const Node& node) {
  if (!node.is_working_directory || !node.is_name_missing || node.is_deleted || !is_confirmed(node)) return;
  if (nodes_.find_public_child(node.parent_id, node.name.name) != &node) return;
  count_event<"fuse.entry_restored">();
  tasks_.spawn(repair_.restore_entry(node.file_id));
}

bool PathMonitor::observe_request(const Node& node) {
  if (node.type == proto::FILE_TYPE_DIRECTORY && node.id != kRootNodeId &&
      get_time() > node.resolved_at + kResolutionDuration) {
    // The maintenance keeps the leases of an existing watch.
    const auto watch = watches_.find(node.id);
    if (watch == watches_.end() || watch->second < get_time() + kWatchDuration / 2) watch_directory(node.id);
  }
  if (get_time() >= confirmed_until_) start_checks();
  return !checks_.empty() || !pending_refusals_.empty();
}

Task<Status> PathMonitor::check_request(uint32_t thread_id, const Node& node, NodeId revalidated_id) {
  if (kernel_cache_.is_resolving_thread(thread_id)) co_return {};
  const std::optional<PendingRefusal> refusal = take_pending_refusal(thread_id, node.id);
  // The refused call may have ended without a request, so a late request may belong to another one.
  bool is_refused = refusal && get_time() < refusal->time + kPendingRefusalTimeout;
  if (refusal && !is_refused) is_refused = co_await uses_parent(thread_id);
  if (node.type == proto::FILE_TYPE_DIRECTORY) is_refused |= co_await wait_for_repairs(thread_id, node.id);
  if (!is_refused) co_return {};
  if (const Node* child = nodes_.find_node(revalidated_id)) {
    pending_refusals_[thread_id] = {node.id, child->id, get_time()};
    if (child->type != proto::FILE_TYPE_SYMLINK) co_return {};
    // A link leads elsewhere without a request. The error drops its entry, and a plain lookup follows.
    nodes_.mark_as_missing(node.id, child->name.name);
  }
  count_event<"fuse.outdated_parent_refused">();
  co_return make_error(ErrorCode::kUnexpectedFile);
}

std::optional<PathMonitor::PendingRefusal> PathMonitor::take_pending_refusal(uint32_t thread_id, NodeId node_id) {
  const auto position = pending_refusals_.find(thread_id);
  if (position == pending_refusals_.end()) return std::nullopt;
  const PendingRefusal refusal = position->second;
  if (node_id != refusal.parent_id && !is_within(node_id, refusal.child_id)) return std::nullopt;
  pending_refusals_.erase(position);
  return refusal;
}

Task<bool> PathMonitor::wait_for_repairs(uint32_t thread_id, NodeId node_id) {
  Checks checks = find_held_checks(thread_id, node_id);
  if (checks.empty() || !co_await uses_parent(thread_id)) co_return false;
  bool may_be_wrong = false;
  for (bool has_finished_repair = true; std::exchange(has_finished_repair, false);
       checks = find_held_checks(thread_id, node_id)) {
    for (const auto& [checked_id, check] : checks) {
      const bool is_outside = !is_within(node_id, checked_id);
      if (!check->detected_at) co_await detect_move(checked_id, *check);
      may_be_wrong |= is_outside && check->has_other_parent;
      if (!is_repair_expected(*check)) continue;
      check->poll_requested.notify_all();
      if (!check->is_finished) co_await wait_with_timeout(runtime_, check->attempt_finished, kAttemptTimeout);
      has_finished_repair |= check->is_finished;  // The directory may have been moved again.
    }
  }
  co_return may_be_wrong;
}

// Thread id 0 is never refused, but under default_permissions its GETATTR may precede "..".
Task<bool> PathMonitor::uses_parent(uint32_t thread_id) {
  if (thread_id == 0 || parent_link_times_.erase(thread_id) != 0) co_return true;
  const auto result =
      co_await run_with_timeout(runtime_, kCallerTimeout, kernel_cache_.uses_parent_component(thread_id));
  co_return result.value_or(true);
}

PathMonitor::Checks PathMonitor::find_held_checks(uint32_t thread_id, NodeId node_id) {
  Checks checks;
  const auto add_checks = [&](NodeId held_id) {
    for (const Node* node : get_path(held_id)) {
      if (const auto check = checks_.find(node->id); check != checks_.end()) checks.insert(*check);
    }
  };
  if (watches_.contains(node_id)) add_checks(node_id);
  if (thread_id == 0 || checks_.empty()) return checks;
  add_checks(kernel_cache_.get_working_directory(thread_id));
  for (const auto& [open_id, directory] : open_directories_) {
    if (directory.thread_id == thread_id) add_checks(open_id);
  }
  return checks;
}

bool PathMonitor::is_repair_expected(const Check& check) {
  return check.detected_at && get_time() < *check.detected_at + kRepairTimeout;
}

bool PathMonitor::is_within(NodeId node_id, NodeId ancestor_id) {
  const Node* node = nodes_.find_node(node_id);
  while (node != nullptr && node->id != ancestor_id) node = nodes_.find_node(node->parent_id);
  return node != nullptr;
}

bool PathMonitor::is_watched(const Node& node) {
  const auto is_below = [&](const auto& element) { return is_within(element.first, node.id); };
  return watches_.contains(node.id) || (node.has_subdirectory && std::ranges::any_of(watches_, is_below));
}

void PathMonitor::check_threads() {
  for (const uint32_t thread_id : std::exchange(unchecked_thread_ids_, {})) {
    watch_working_directory(kernel_cache_.get_working_directory(thread_id));
  }
}

Task<> PathMonitor::maintain_watches() {
  while (true) {
    co_await sleep_for(runtime_, kMaintenanceInterval);
    const Instant now = get_time();
    std::erase_if(pending_refusals_,
                  [now](const auto& element) { return element.second.time + kCallerTimeout <= now; });
    std::erase_if(parent_link_times_,
                  [now](const auto& element) { return element.second + kMaintenanceInterval < now; });
    std::erase_if(watches_, [&](const auto& element) {
      if (now <= element.second) return false;
      if (Node* node = nodes_.find_node(element.first)) node->is_working_directory = false;
      return !open_directories_.contains(element.first);
    });
    check_threads();
    start_checks();
  }
}

Task<> PathMonitor::follow_working_directories() {
  while (true) {
    co_await sleep_for(runtime_, kProcessScanInterval);
    for (const std::vector<NodeId> node_ids = co_await kernel_cache_.list_working_directories();
         const NodeId node_id : node_ids) {
      watch_working_directory(node_id);
    }
  }
}

}  // namespace hlfs
