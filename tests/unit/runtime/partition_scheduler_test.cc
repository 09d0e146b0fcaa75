#include "runtime/partition_scheduler.h"

#include <gtest/gtest.h>

#include <string>

#include "runtime/parallel_phase.h"
#include "simulator/simulator.h"

namespace hlfs {
namespace {

class PartitionSchedulerTest : public testing::Test {
 protected:
  void post_letter(uint32_t shard, char letter) {
    scheduler_.post_event(ShardId{shard}, [this, letter] { trace_ += letter; });
  }
  std::string run_and_take_trace() {
    simulator_.run_for(1s);
    return std::exchange(trace_, {});
  }
  void trace_jobs(size_t job_count, const std::function<void(size_t)>& job) {
    for (size_t index = 0; index < job_count; ++index) {
      trace_ += '[';
      job(index);
      trace_ += ']';
    }
  }

  Simulator simulator_{1};
  std::string trace_;
  PartitionScheduler scheduler_{simulator_,
                                {.partition_count = 2,
                                 .minimum_parallel_event_count = 2,
                                 .run_jobs = std::bind_front(&PartitionSchedulerTest::trace_jobs, this)}};
};

TEST_F(PartitionSchedulerTest, PhaseIsParallelOnlyWithEnoughEventsBesideTheBusiestPartition) {
  for (const char letter : {'a', 'b', 'c'}) post_letter(1, letter);
  post_letter(0, 'x');
  EXPECT_EQ(run_and_take_trace(), "xabc");
  for (const char letter : {'a', 'b', 'c'}) post_letter(1, letter);
  post_letter(0, 'x');
  post_letter(2, 'y');
  post_letter(kMapShard, 'm');
  EXPECT_EQ(run_and_take_trace(), "m[abc][xy]");
}

TEST_F(PartitionSchedulerTest, TimersFollowTheEventsAndSerialCallbacksFollowThePhase) {
  Timer timer(scheduler_.get_runtime(ShardId{0}));
  scheduler_.post_event(ShardId{0}, [&] {
    run_serially([this] { trace_ += 's'; });
    timer.start(0s, [&] {
      trace_ += 't';
      timer.start(1500ms, [this] { trace_ += 'u'; });
    });
  });
  for (const uint32_t shard : {0, 0, 1, 1}) post_letter(shard, 'e');
  EXPECT_EQ(run_and_take_trace(), "[eet][ee]s");
  EXPECT_EQ(run_and_take_trace(), "u");
}

TEST_F(PartitionSchedulerTest, ForeignTimerInAParallelPhaseAborts) {
  const auto use_runtime = [this](Runtime& runtime) {
    scheduler_.post_event(ShardId{0}, [&runtime] { runtime.start_timer(0s, [] {}); });
    for (const uint32_t shard : {0, 1, 1}) post_letter(shard, 'e');
    run_and_take_trace();
  };
  EXPECT_DEATH(use_runtime(simulator_), "may_access_shared_state");
  EXPECT_DEATH(use_runtime(scheduler_.get_runtime(ShardId{1})), "the timers of another");
}

}  // namespace
}  // namespace hlfs
