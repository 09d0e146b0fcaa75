// Measures whether the blob holders of a leader form its quorum in time. See raft_delayed_appends.cc.
#pragma once

#include <algorithm>
#include <cstdint>
#include <deque>
#include <optional>

#include "common/ids.h"
#include "common/time.h"

namespace hlfs {

class HolderTiming {
 public:
  static constexpr Duration kMinimumTimeout = 1ms;
  static constexpr Duration kMaximumTimeout = 20ms;
  // This many consecutive batches of entries must meet the timeout. Replies to a round need no disk, and do not count.
  static constexpr int kRequiredTimelyCount = 2;

  // The entries up to `index` and the rounds up to `round` have been sent.
  void record_send(LogIndex index, uint64_t round, Instant now) {
    if (index <= last_batch_.index && round <= last_batch_.round) return;
    last_batch_ = {.index = index, .round = round, .has_entries = index > last_batch_.index, .send_time = now};
    unacknowledged_batches_.push_back(last_batch_);
    if (last_batch_.has_entries && !sampled_batch_) sampled_batch_ = last_batch_;
  }

  void record_commit(LogIndex commit_index, Instant now) {
    if (!sampled_batch_ || commit_index < sampled_batch_->index) return;
    mean_commit_latency_ += (std::min(now - sampled_batch_->send_time, kMaximumTimeout) - mean_commit_latency_) / 8;
    sampled_batch_.reset();
  }

  // `is_acknowledged(index, round)` returns whether the blob holders have acknowledged both.
  template <class Predicate>
  void record_acknowledgments(Predicate is_acknowledged, Instant now) {
    for (; !unacknowledged_batches_.empty(); unacknowledged_batches_.pop_front()) {
      const Batch& batch = unacknowledged_batches_.front();
      if (!is_acknowledged(batch.index, batch.round)) return;
      if (!is_timely() && now >= batch.send_time + get_timeout()) {
        timely_count_ = 0;
      } else if (!is_timely() && batch.has_entries) {
        ++timely_count_;
      }
    }
  }

  // Returns true if this call has cleared is_timely().
  bool expire_batches(Instant now) {
    if (unacknowledged_batches_.empty() || now < unacknowledged_batches_.front().send_time + get_timeout())
      return false;
    const bool was_timely = is_timely();
    // A sample that includes the timeout would raise the timeout.
    if (was_timely) sampled_batch_.reset();
    unacknowledged_batches_.clear();
    timely_count_ = 0;
    return was_timely;
  }

  bool is_timely() const { return timely_count_ >= kRequiredTimelyCount; }
  // Returns the time from which expire_batches() clears is_timely(), unless acknowledgments arrive.
  std::optional<Instant> get_deadline() const {
    if (!is_timely() || unacknowledged_batches_.empty()) return std::nullopt;
    return unacknowledged_batches_.front().send_time + get_timeout();
  }

 private:
  struct Batch {
    LogIndex index = 0;
    uint64_t round = 0;
    bool has_entries = false;
    Instant send_time;
  };

  Duration get_timeout() const { return std::clamp(2 * mean_commit_latency_, kMinimumTimeout, kMaximumTimeout); }

  Batch last_batch_;
  std::deque<Batch> unacknowledged_batches_;
  std::optional<Batch> sampled_batch_;
  Duration mean_commit_latency_{};
  int timely_count_ = 0;
};

}  // namespace hlfs
