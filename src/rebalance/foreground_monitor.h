#pragma once

#include <boost/circular_buffer.hpp>

#include "shard/shard.h"

namespace hlfs {

// Observes the clients' requests on one shard, and estimates a baseline for the latency of their mutations: the 90th
// percentile of a typical second without rebalance work.
class ForegroundMonitor {
 public:
  explicit ForegroundMonitor(Shard& shard);

  // Records a client's request of any kind.
  void record_request(Instant time) { last_request_time_ = time; }
  // Records the latency of a client's mutation without a data transfer.
  void record_mutation(Duration latency);
  // Records the result of get_own_baseline() on a shard that moves blobs to this one. A new shard has no history
  // without such transfers, so the mean of these reports replaces its own baseline while they arrive. Once it has
  // enough samples at a minimum window, the higher of the two counts.
  void record_source_baseline(Duration baseline);

  // Returns this shard's own baseline, or 0 if it has had no request recently.
  Duration get_own_baseline() const;
  Duration get_baseline() const;
  // Whether neither this shard nor its sources have had a request recently.
  bool is_idle() const;
  bool has_recent_mutations() const;

  // Excludes the latencies of the next second from the baseline.
  void freeze_baseline();
  // Adds the latest latency to the baseline, even if that is frozen. Call it while a throttle is at its minimum window.
  void sample_throttled_latency();

 private:
  void sample_latest_latency();

  Shard& shard_;
  boost::circular_buffer<Duration> samples_;
  Duration percentile_ = 0s;
  Duration source_baseline_ = 0s;
  Duration latest_latency_ = 0s;
  size_t new_sample_count_ = 0;        // Since percentile_ was computed.
  size_t throttled_sample_count_ = 0;  // Since the sources began to report.
  Instant next_sample_time_;
  Instant last_request_time_ = Instant::min();
  Instant last_mutation_time_ = Instant::min();
  Instant last_source_time_ = Instant::min();
};

}  // namespace hlfs
