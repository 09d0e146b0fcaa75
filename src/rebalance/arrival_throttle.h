#pragma once

#include <map>

#include "shard/shard.h"

namespace hlfs {

// Paces the blobs that other shards move to this one. A source cannot do that: many sources send to each new server,
// and their own latency stays normal while it saturates. A new shard has no history without arrivals, so it compares
// the latency of its clients' mutations with the usual latency that the sources report. See journal/scale.md.
class ArrivalThrottle {
 public:
  explicit ArrivalThrottle(Shard& shard);

  // Records how long a client's mutation without a data transfer took on this shard.
  void record_latency(Duration latency);
  // Returns an estimate of the 90th percentile of those latencies without layout work, or 0 if there is none.
  Duration get_usual_latency() const { return usual_latency_; }

  // Waits until the blobs of `request` may be copied; hold the result meanwhile. The first request of a move fails with
  // kConflict if the wait is long, and the source repeats the move later.
  Task<Result<ScopeGuard>> admit_transfer(const proto::StageRows& request);

 private:
  // Moves that have already copied rows precede the others.
  using QueuePosition = std::pair<bool, uint64_t>;

  void update_usual_latency(Duration latency);
  void adjust_window();
  bool has_free_slot() const;
  void notify_first_waiter();
  void finish_transfer(Instant start_time);

  Shard& shard_;
  // The number of concurrent transfers. Below 1, it is the share of the time during which one transfer runs.
  double window_;
  size_t transfer_count_ = 0;
  std::map<QueuePosition, Notifier> waiters_;
  uint64_t next_waiter_index_ = 0;
  Duration usual_latency_ = 0s;
  Duration source_latency_ = 0s;  // A moving average of the usual latencies of the sources.
  bool has_layout_work_ = false;
  Instant next_layout_check_time_;
  Instant last_request_time_;
  size_t request_count_ = 0;
  size_t slow_request_count_ = 0;
  Timer pause_timer_;
  Timer adjustment_timer_;
};

}  // namespace hlfs
