#include "runtime/partition_scheduler.h"

#include <algorithm>
#include <random>

#include "common/check.h"
#include "common/event_counter.h"
#include "runtime/parallel_phase.h"
#include "runtime/synchronization.h"
#include "runtime/timer_queue.h"

namespace hlfs {
namespace {

constexpr Duration kMaximumDelay = 24h * 365;

}  // namespace

class PartitionScheduler::Partition final : public Runtime {
 public:
  explicit Partition(PartitionScheduler& scheduler)
      : scheduler_(scheduler), process_(scheduler.runtime_), random_generator_(process_.generate_random()) {}

  Instant get_time() override { return process_.get_time(); }
  Timestamp get_wall_time() override { return process_.get_wall_time(); }
  uint64_t generate_random() override { return random_generator_(); }
  uint64_t get_machine_id() override { return process_.get_machine_id(); }
  Duration align_delay(Duration delay) override {
    const SharedStateLock lock;
    return process_.align_delay(delay);
  }

  TimerId start_timer(Duration delay, Callback callback) override {
    check_access();
    const Instant deadline = get_time() + std::clamp(delay, 0ns, kMaximumDelay);
    scheduler_.schedule_run(deadline);
    return timers_.insert(deadline, std::move(callback));
  }
  void cancel_timer(TimerId timer_id) override {
    check_access();
    if (timers_.contains(timer_id)) timers_.remove(timer_id);
  }

  void add_event(std::unique_ptr<QueuedEvent> event) { events_.push_back(std::move(event)); }
  size_t get_event_count() const { return events_.size(); }
  Instant get_deadline() const { return events_.empty() ? timers_.get_first_deadline() : Instant::min(); }

  void run_events_and_timers() {
    // NOLINTNEXTLINE(modernize-loop-convert): outside of a parallel phase, an event may add another.
    for (size_t index = 0; index < events_.size(); ++index) {
      run_interruptible([&] { std::exchange(events_[index], {})->run(); });
      run_ready_coroutines();
    }
    events_.clear();
    const Instant now = get_time();
    // A simulated clock does not advance, so a timer that restarts itself would never yield.
    for (size_t count = timers_.size(); count > 0 && timers_.get_first_deadline() <= now; --count) {
      run_interruptible(timers_.remove(timers_.get_first_id()));
      run_ready_coroutines();
    }
  }

  void run_in_parallel() {
    const ParallelSection section(scheduler_.shared_state_mutex_, deferred_callbacks_);
    parallel_partition = this;
    run_events_and_timers();
    parallel_partition = nullptr;
  }

  void run_deferred_callbacks() {
    for (Callback& callback : std::exchange(deferred_callbacks_, {})) {
      std::exchange(callback, {})();
      run_ready_coroutines();
    }
  }

 private:
  void check_access() const {
    HLFS_CHECK(parallel_partition == nullptr || parallel_partition == this, "a partition uses the timers of another");
  }

  static inline constinit thread_local const Partition* parallel_partition = nullptr;

  PartitionScheduler& scheduler_;
  Runtime& process_;
  std::mt19937_64 random_generator_;
  TimerQueue<Callback> timers_;
  std::vector<std::unique_ptr<QueuedEvent>> events_;
  std::vector<Callback> deferred_callbacks_;
};

PartitionScheduler::PartitionScheduler(Runtime& runtime, PartitionOptions options)
    : runtime_(runtime), options_(std::move(options)), timer_(runtime) {
  HLFS_CHECK(options_.partition_count == 1 || (options_.partition_count > 1 && options_.run_jobs));
  while (partitions_.size() < options_.partition_count) partitions_.push_back(std::make_unique<Partition>(*this));
}

PartitionScheduler::~PartitionScheduler() = default;

Runtime& PartitionScheduler::get_runtime(ShardId shard) const {
  return shard == kMapShard ? runtime_ : get_partition(shard);
}

void PartitionScheduler::enqueue_event(ShardId shard, std::unique_ptr<QueuedEvent> event) {
  HLFS_CHECK(may_access_shared_state());
  get_partition(shard).add_event(std::move(event));
  schedule_run(Instant::min());
}

Task<> PartitionScheduler::enter_partition(ShardId shard) {
  const Future<bool> has_entered;
  post_event(shard, [has_entered] { has_entered.set_value(true); });
  co_await has_entered.get_value();
}

void PartitionScheduler::schedule_run(Instant deadline) {
  if (deadline >= run_deadline_) return;
  run_deadline_ = deadline;
  timer_.start(deadline == Instant::min() ? 0s : deadline - runtime_.get_time(), [this] { run_partitions(); });
}

void PartitionScheduler::run_partitions() {
  timer_.cancel();
  run_deadline_ = Instant::min();
  const Instant now = runtime_.get_time();
  std::vector<Partition*> ready_partitions;
  size_t event_count = 0;
  size_t largest_count = 0;
  for (const auto& partition : partitions_) {
    if (partition->get_deadline() <= now) ready_partitions.push_back(partition.get());
    event_count += partition->get_event_count();
    largest_count = std::max(largest_count, partition->get_event_count());
  }
  if (event_count - largest_count >= options_.minimum_parallel_event_count) {
    std::ranges::sort(ready_partitions, std::greater(), &Partition::get_event_count);
    run_parallel_phase(ready_partitions);
  } else {
    for (Partition* partition : ready_partitions) partition->run_events_and_timers();
  }
  Instant deadline = run_deadline_ = Instant::max();
  for (const auto& partition : partitions_) deadline = std::min(deadline, partition->get_deadline());
  schedule_run(deadline);
}

void PartitionScheduler::run_parallel_phase(const std::vector<Partition*>& partitions) {
  count_event<"runtime.parallel_phase_started">();
  options_.run_jobs(partitions.size(), [&partitions](size_t index) { partitions[index]->run_in_parallel(); });
  for (Partition* partition : partitions) partition->run_deferred_callbacks();
}

}  // namespace hlfs
