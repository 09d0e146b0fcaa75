#pragma once

#include <compare>
#include <list>
#include <memory>

#include "common/ids.h"
#include "rebalance/foreground_monitor.h"
#include "runtime/synchronization.h"

namespace hlfs {

// The directories of one handoff transaction, and the files of one move transaction.
inline constexpr size_t kRebalanceBatchSize = 16;

enum class WorkKind : uint8_t { kHandoff, kMove, kRepair };

// Steps with equal keys start together, because they can share messages and log entries.
struct BatchKey {
  ShardId shard;
  WorkKind kind;
  ShardId destination;

  bool operator==(const BatchKey&) const = default;
};

struct SchedulerSettings {
  size_t batch_size = kRebalanceBatchSize;  // The total cost of the steps that start together.
  double minimum_window = 0.05;
  double initial_window = 0.5;
  double maximum_window = 4;
  double idle_window = 40;  // While the server has no client requests.
  // A batch that waits this long, as for a failed shard, no longer counts against the window.
  Duration batch_timeout = 250ms;
  // A mutation is slow if its latency exceeds both this multiple of the baseline and minimum_slow_latency.
  double latency_factor = 1.2;
  Duration minimum_slow_latency = 1ms;
};

// Admits the background work of all shards that a server leads, in batches and in the order of arrival. The window is
// the number of concurrent full batches; below 1, it is their duty cycle, so the rate adapts to the speed of the
// machines. The window grows while few mutations of clients are slow, and otherwise shrinks to a minimum, so that a
// rebalance always finishes. Any partition may call it. See journal/background-scheduler.md.
class BackgroundScheduler {
 public:
  // `runtime` is that of the process.
  explicit BackgroundScheduler(Runtime& runtime, SchedulerSettings settings = {});

  // See ForegroundMonitor.
  void record_request();
  void record_mutation(Duration latency, const std::function<bool()>& has_layout_work);
  void record_overload();

  // Waits until a step may start; hold the result during the step. A continuation of earlier steps has priority.
  Task<ScopeGuard> admit_step(BatchKey key, size_t cost = 1, bool is_continuation = false);
  // Starts no batch during the next `delay`, unless the server is idle.
  void delay_batches(Duration delay);

  Duration get_baseline() const { return monitor_.get_baseline(); }
  bool has_maximum_window() const;

 private:
  class ActiveBatch;
  struct WaitingStep {
    BatchKey key;
    size_t cost;
    bool is_continuation;
    Instant arrival_time;
    bool is_canceled = false;
    ScopeGuard admission;
    Notifier admitted;
  };

  double get_window() const { return monitor_.is_idle() ? settings_.idle_window : window_; }
  void enqueue_step(std::shared_ptr<WaitingStep> step);
  void adjust_window();
  void schedule_batches();
  void start_batches();
  void start_batch();
  void finish_batch(Instant start_time, size_t cost);

  Runtime& runtime_;
  SchedulerSettings settings_;
  ForegroundMonitor monitor_{runtime_};
  double window_ = settings_.initial_window;
  size_t active_cost_ = 0;
  std::list<std::shared_ptr<WaitingStep>> waiting_steps_;  // The continuations come first.
  // Since the last adjustment:
  bool has_delayed_steps_ = false;
  size_t mutation_count_ = 0;
  size_t slow_mutation_count_ = 0;

  Instant earliest_start_time_ = Instant::min();
  Timer start_timer_{runtime_};
  Timer adjustment_timer_{runtime_};
};

}  // namespace hlfs
