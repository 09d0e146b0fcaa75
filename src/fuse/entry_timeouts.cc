#include "fuse/entry_timeouts.h"

#include <sys/stat.h>

#include <algorithm>

#include "common/event_counter.h"

namespace hlfs {
namespace {

// A timeout delays the next rename, rmdir or chmod of the directory. These limits exclude short-lived directories,
// which are mostly leaves, and keep the delay below an eighth of the time for which the directory has been in use.
constexpr uint64_t kMinimumLookupCount = 16;
constexpr uint64_t kMinimumLeafLookupCount = 256;
constexpr int kUsageTimePerTimeout = 16;
// Earlier use does not count after this long, or `rm -r` would wait at every directory that was once popular.
constexpr Duration kMaximumLookupInterval = 3 * EntryTimeouts::kMaximumTimeout;
// A thread that has passed through this many directories without changing anything, like ls -lR, gets a short timeout
// for every directory.
constexpr uint64_t kMinimumTraversalCount = 32;
constexpr Duration kMinimumTimeout = 20ms;

// The kernel rounds a timeout up to a jiffy (at most 10 ms), and the entry is valid during its last jiffy.
constexpr Duration kRoundingMargin = 20ms;
// On a busy mount, any directory that is looked up again within kMaximumRepeatInterval gets kMinimumTimeout. Each such
// lookup allows recalls to wait for kCreditPerLookup, a third of what a request costs its caller. The credit expires at
// the rate of 1,250 lookups per second.
constexpr Duration kMaximumRepeatInterval = 50ms;
constexpr Duration kCreditPerLookup = 40us;
constexpr int kTimePerExpiredCredit = 20;
constexpr Duration kMinimumDelayBudget = kMinimumTimeout + kRoundingMargin;
constexpr Duration kMaximumDelayBudget = 5 * kMinimumDelayBudget;
// Ticks measure the time for which this process has been running. A thread that sends no further request, as after
// open(O_PATH), is assumed to have woken up within kWakeUpTickCount ticks.
constexpr Duration kTickInterval = EntryTimeouts::kMaximumTimeout + kRoundingMargin;
constexpr uint64_t kWakeUpTickCount = 4;

bool is_searchable_by_all(const Attributes& directory) {
  constexpr uint32_t kSearchBits = S_IXUSR | S_IXGRP | S_IXOTH;
  return (directory.mode() & kSearchBits) == kSearchBits;
}

}  // namespace

EntryTimeouts::EntryTimeouts(Client& client, NodeTable& nodes)
    : client_(client), runtime_(client.get_runtime()), nodes_(nodes), tick_timer_(runtime_) {}

void EntryTimeouts::observe_traversal(uint32_t thread_id) {
  uint64_t* count = traversal_counts_.find(thread_id);
  ++(count != nullptr ? *count : traversal_counts_.insert(thread_id, 0));
}

Duration EntryTimeouts::select_timeout(uint32_t thread_id, Node& directory, Instant now) {
  LookupSeries& series = directory.lookup_series;
  if (series.count == 0 || now > series.last_time + kMaximumLookupInterval) series = {.first_time = now};
  const bool is_repeated = series.count != 0 && now < series.last_time + kMaximumRepeatInterval;
  series.last_time = now;
  ++series.count;
  nodes_.get_node(directory.parent_id).has_subdirectory = true;
  const uint64_t minimum_lookup_count = directory.has_subdirectory ? kMinimumLookupCount : kMinimumLeafLookupCount;
  const Duration timeout = std::min(kMaximumTimeout, (now - series.first_time) / kUsageTimePerTimeout);
  if (series.count >= minimum_lookup_count && timeout >= kMinimumTimeout) return timeout;
  if (is_repeated && add_delay_credit(now)) return kMinimumTimeout;
  const uint64_t* traversal_count = traversal_counts_.find(thread_id);
  return traversal_count != nullptr && *traversal_count >= kMinimumTraversalCount ? kMinimumTimeout : 0ns;
}

bool EntryTimeouts::add_delay_credit(Instant now) {
  const Duration expired_credit = (now - std::exchange(credit_time_, now)) / kTimePerExpiredCredit;
  if (delay_budget_ > 0ns) delay_budget_ = std::max(0ns, delay_budget_ - expired_credit);
  delay_budget_ = std::min(delay_budget_ + kCreditPerLookup, kMaximumDelayBudget);
  return delay_budget_ >= kMinimumDelayBudget;
}

Duration EntryTimeouts::grant_timeout(uint32_t thread_id, Node& directory) {
  const Instant now = runtime_.get_time();
  const Duration timeout = select_timeout(thread_id, directory, now);
  if (thread_id == 0 || timeout == 0ns) return {};
  // A cached entry also skips the check of the search permission in its parent.
  const std::optional<DirectoryLease> lease = client_.find_lease(directory.name, now);
  const std::optional<DirectoryLease> parent_lease = client_.find_lease(directory.name.directory_id, now);
  if (!lease || lease->attributes.file_id() != directory.file_id) return {};
  if (!parent_lease || !is_searchable_by_all(parent_lease->attributes)) return {};

  const Instant latest_start = std::min(lease->expiry, parent_lease->expiry) - timeout - kRoundingMargin;
  if (latest_start < now + (kWakeUpTickCount + 1) * kTickInterval) return {};
  pending_grants_[thread_id] = {directory.id, directory.file_id, directory.name.directory_id,
                                timeout,      latest_start,      tick_};
  earliest_deadline_ = std::min(earliest_deadline_, latest_start);
  schedule_tick();
  return timeout;
}

void EntryTimeouts::observe_request(uint32_t thread_id) {
  if (pending_grants_.empty()) return;
  const Instant now = runtime_.get_time();
  if (now > earliest_deadline_) find_late_grants(now);
  if (const auto position = pending_grants_.find(thread_id); position != pending_grants_.end()) {
    confirm_grant(position->second, now);
    pending_grants_.erase(position);
  }
}

Duration EntryTimeouts::get_recall_delay(FileId directory_id) const {
  if (has_pending_grant(directory_id)) return 1ms;
  const auto position = expiries_.find(directory_id);
  return position == expiries_.end() ? 0ns : std::max(0ns, position->second - runtime_.get_time());
}

Task<Status> EntryTimeouts::verify_path(NodeId node_id) {
  const Node* node = nodes_.find_node(node_id);
  while (node != nullptr && node->type == proto::FILE_TYPE_DIRECTORY) {
    const Node copy = *node;
    if (late_nodes_.contains(copy.id)) {
      const Result<Attributes> directory = co_await client_.lookup(copy.name);
      const Result<Attributes> parent = co_await client_.get_directory_attributes(copy.name.directory_id);
      if (!directory || directory->file_id() != copy.file_id || !parent || !is_searchable_by_all(*parent)) {
        count_event<"fuse.late_entry_refused">();
        co_return make_error(ErrorCode::kFileDeleted);
      }
    }
    node = nodes_.find_node(copy.parent_id);
  }
  co_return {};
}

void EntryTimeouts::confirm_grant(const PendingGrant& grant, Instant now) {
  for (const FileId directory_id : {grant.directory_id, grant.parent_id}) {
    Instant& expiry = expiries_[directory_id];
    expiry = std::max(expiry, now + grant.timeout + kRoundingMargin);
  }
}

void EntryTimeouts::find_late_grants(Instant now) {
  earliest_deadline_ = Instant::max();
  for (const auto& [thread_id, grant] : pending_grants_) {
    if (now > grant.latest_start) {
      late_nodes_[grant.node_id] = tick_;
    } else {
      earliest_deadline_ = std::min(earliest_deadline_, grant.latest_start);
    }
  }
}

bool EntryTimeouts::has_pending_grant(FileId directory_id) const {
  return std::ranges::any_of(pending_grants_, [directory_id](const auto& element) {
    return element.second.directory_id == directory_id || element.second.parent_id == directory_id;
  });
}

void EntryTimeouts::handle_tick() {
  const Instant now = runtime_.get_time();
  ++tick_;
  find_late_grants(now);
  erase_if(pending_grants_, [&](const auto& element) {
    const bool has_woken_up = tick_ > element.second.tick + kWakeUpTickCount;
    if (has_woken_up) confirm_grant(element.second, now);
    return has_woken_up;
  });
  erase_if(expiries_, [now](const auto& element) { return element.second <= now; });
  // A late node is found again at every tick until its grant is confirmed; its timeout then ends within one interval.
  erase_if(late_nodes_, [this](const auto& element) { return tick_ > element.second + 2; });
  if (!pending_grants_.empty() || !expiries_.empty() || !late_nodes_.empty()) schedule_tick();
}

void EntryTimeouts::schedule_tick() {
  if (!tick_timer_.is_running()) tick_timer_.start(kTickInterval, [this] { handle_tick(); });
}

}  // namespace hlfs
