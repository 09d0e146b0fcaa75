// Lets one event loop use several processors. journal/protocol-threads.md has the design and its measurements.
//
// A partition is a set of shards with their events, timers and coroutines. When enough events wait, the loop runs the
// partitions in a parallel phase, each on one thread, and does nothing else until all have finished. A partition then
// uses only its own objects, constant ones, and shared ones as in parallel_phase.h. At any other time the process is
// single-threaded, and any code may use any object.
#pragma once

#include <cstddef>
#include <functional>
#include <memory>
#include <mutex>
#include <utility>
#include <vector>

#include "common/ids.h"
#include "runtime/runtime.h"
#include "runtime/task.h"

namespace hlfs {

// Calls job(0) to job(job_count - 1) on any threads, and returns once all have finished. Longer jobs come first.
using JobRunner = std::function<void(size_t job_count, const std::function<void(size_t)>& job)>;

struct PartitionOptions {
  size_t partition_count = 1;
  // With fewer waiting events outside of the busiest partition, waking other threads takes longer than running the
  // partitions in turn on the loop's thread.
  size_t minimum_parallel_event_count = 48;
  JobRunner run_jobs;  // Required if a parallel phase is possible.
};

class PartitionScheduler {
 public:
  PartitionScheduler(Runtime& runtime, PartitionOptions options);
  // Discards the waiting events.
  ~PartitionScheduler();

  Runtime& get_process_runtime() const { return runtime_; }
  size_t get_partition_count() const { return partitions_.size(); }
  size_t get_partition_index(ShardId shard) const { return shard % partitions_.size(); }
  // The runtime for all objects of `shard`. kMapShard is in no partition, and has that of the process.
  Runtime& get_runtime(ShardId shard) const;

  // Calls `event` in the partition of `shard`, before the loop waits again and in the order of the calls; at once for
  // kMapShard. Not for use in a parallel phase.
  template <class Event>
  void post_event(ShardId shard, Event event) {
    if (shard == kMapShard) return event();
    enqueue_event(shard, std::make_unique<TypedEvent<Event>>(std::move(event)));
  }
  // Continues the calling coroutine from such an event.
  Task<> enter_partition(ShardId shard);

  // Runs the waiting events and the expired timers now. Only for a timer callback that has notified no coroutine yet.
  void run_partitions();

 private:
  class Partition;

  // Unlike a Callback, this can own a move-only value.
  struct QueuedEvent {
    virtual ~QueuedEvent() = default;
    virtual void run() = 0;
  };
  template <class Event>
  struct TypedEvent final : QueuedEvent {
    explicit TypedEvent(Event&& queued_event) : event(std::move(queued_event)) {}
    void run() override { event(); }
    Event event;
  };

  Partition& get_partition(ShardId shard) const { return *partitions_[get_partition_index(shard)]; }
  void enqueue_event(ShardId shard, std::unique_ptr<QueuedEvent> event);
  void schedule_run(Instant deadline);
  void run_parallel_phase(const std::vector<Partition*>& partitions);

  Runtime& runtime_;
  const PartitionOptions options_;
  std::vector<std::unique_ptr<Partition>> partitions_;
  std::mutex shared_state_mutex_;
  Timer timer_;
  Instant run_deadline_ = Instant::max();  // Instant::min() also during a run.
};

}  // namespace hlfs
