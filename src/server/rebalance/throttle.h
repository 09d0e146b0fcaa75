#pragma once

#include <map>
#include <memory>

#include "rebalance/foreground_monitor.h"

namespace hlfs {

// Admits background work in batches. The window is the number of concurrent batches; below 1, it is the duty cycle of
// one batch, so the rate adapts to the speed of the machines. The window grows while few foreground mutations are
// slow, and otherwise shrinks to a minimum, so that a rebalance always finishes. See journal/rebalance-pacing.md.
class Throttle {
 public:
  struct Settings {
    size_t batch_size;  // The total cost of the steps that start together.
    double minimum_window;
    double maximum_window;  // Also the window while there are no foreground requests.
    // A batch that waits this long, as for a failed shard, no longer counts against the window.
    Duration batch_timeout;
    // A mutation is slow if its latency exceeds both this multiple of the baseline and minimum_slow_latency.
    double latency_factor;
    Duration minimum_slow_latency;
    // The number of shards that share a server. While it has clients, each uses that fraction of its window.
    uint32_t shard_count = 1;
  };

  Throttle(Runtime& runtime, ForegroundMonitor& monitor, Settings settings);

  // Call it after ForegroundMonitor::record_mutation().
  void record_mutation(Duration latency);

  // Waits until a step may start; hold the result during the step. A continuation of earlier steps has priority.
  Task<ScopeGuard> admit_step(size_t cost = 1, bool is_continuation = false);
  // Starts no batch during the next `delay`, unless the shard is idle.
  void delay_batches(Duration delay);

 private:
  class ActiveBatch;
  struct WaitingStep {
    size_t cost;
    std::shared_ptr<ActiveBatch> batch;
    Notifier admitted;
  };
  using QueuePosition = std::pair<bool, uint64_t>;

  double get_window() const { return monitor_.is_idle() ? settings_.maximum_window : window_ / settings_.shard_count; }
  void adjust_window();
  void schedule_batches();
  void start_batches();
  void start_batch();
  void finish_batch(Instant start_time, size_t cost);

  Runtime& runtime_;
  ForegroundMonitor& monitor_;
  Settings settings_;
  double window_;
  size_t batch_count_ = 0;
  std::map<QueuePosition, WaitingStep*> waiting_steps_;
  uint64_t next_step_index_ = 0;
  // Since the last adjustment:
  bool has_delayed_steps_ = false;
  size_t mutation_count_ = 0;
  size_t slow_mutation_count_ = 0;

  Instant earliest_start_time_ = Instant::min();
  Instant last_batch_end_time_;
  Duration last_batch_duration_ = 0s;  // Scaled down for a batch that was not full.
  Timer start_timer_{runtime_};
  Timer adjustment_timer_{runtime_};
};

}  // namespace hlfs
