#pragma once

#include <boost/circular_buffer.hpp>
#include <functional>
#include <vector>

#include "runtime/runtime.h"

namespace hlfs {

// Observes the clients' requests on one server, and estimates a baseline for the latency of their mutations: the 90th
// percentile of a typical second without rebalance work.
class ForegroundMonitor {
 public:
  explicit ForegroundMonitor(Runtime& runtime);

  // Records a client's request of any kind.
  void record_request() { last_request_time_ = runtime_.get_time(); }
  // Records the latency of a client's mutation without a data transfer. It stays out of the baseline if its shard
  // `has_layout_work`.
  void record_mutation(Duration latency, const std::function<bool()>& has_layout_work);
  // Records that requests wait for admission. The latencies of the next second never enter the baseline: a backlog of
  // moves keeps the baseline frozen, so they would run at the maximum window long after the overload.
  void record_overload() { last_overload_time_ = runtime_.get_time(); }

  Duration get_baseline() const { return percentile_; }
  Duration get_median_latency() const { return median_; }
  // Whether this server has had no request recently.
  bool is_idle() const;
  bool has_recent_mutations() const;

  // Excludes the latencies of the next second from the baseline.
  void freeze_baseline();
  // Adds the latest latency to the baseline, even if that is frozen. Call it while the scheduler is at its minimum
  // window.
  void sample_throttled_latency();
  // A high baseline may stem from a load that has ended, and the rebalance would then sustain that latency by itself.
  // So all servers with one pause at the same times, and measure again. Returns the rest of the current pause, or 0.
  Duration get_probe_delay() const;

 private:
  void sample_latest_latency();
  void update_baseline();
  void evaluate_probe();

  Runtime& runtime_;
  boost::circular_buffer<Duration> samples_;
  std::vector<Duration> probe_latencies_;
  Duration percentile_ = 0s;
  Duration median_ = 0s;
  Duration latest_latency_ = 0s;
  size_t new_sample_count_ = 0;  // Since percentile_ was computed.
  Instant next_sample_time_;
  Instant last_request_time_ = Instant::min();
  Instant last_mutation_time_ = Instant::min();
  Instant last_overload_time_ = Instant::min();
};

}  // namespace hlfs
