#include "routing/hybrid_clock.h"

#include <gtest/gtest.h>

#include "simulator/simulator.h"

namespace hlfs {
namespace {

class HybridClockTest : public testing::Test {
 protected:
  HybridClockTest() {
    for (HybridClock* clock : {&reference_, &first_, &second_}) poll_reference(*clock);
  }

  void poll_reference(HybridClock& clock) {
    reference_.observe_timestamp(clock.generate_timestamp());
    Runtime& runtime = &clock == &reference_ ? reference_process_ : follower_process_;
    clock.observe_wall_time(reference_.publish_wall_clock(), runtime.get_time());
  }
  double get_offset_seconds(Timestamp time) { return to_seconds(Duration(time - simulator_.get_wall_time())); }

  Simulator simulator_{1};
  SimulatedProcess& reference_process_ = simulator_.add_process("reference");
  SimulatedProcess& follower_process_ = simulator_.add_process("follower");
  HybridClock reference_{reference_process_};
  HybridClock first_{follower_process_};
  HybridClock second_{follower_process_};
};

TEST_F(HybridClockTest, FollowersSlewTogetherUntilTheyReachTheReference) {
  double expected_offset = 0;
  double previous_offset = 0;
  for (const Duration step : {30s, -600s, 1s}) {
    reference_process_.step_wall_clock(step);
    expected_offset += to_seconds(step);
    for (int index = 0; index < 110'000; ++index) {
      if (index % 10 == 0) poll_reference(first_);
      if (index % 10 == 3) poll_reference(reference_);
      if (index % 10 == 7) poll_reference(second_);
      const double offset = get_offset_seconds(reference_.generate_timestamp());
      ASSERT_NEAR(offset, std::exchange(previous_offset, offset), 0.1 * ClockSlew::kMaximumRate + 1e-6) << index;
      // Only a follower that has not polled since the step misses a part of the slew, at most 24.5 us. Its poll passes
      // that lead to the reference.
      const double tolerance = index <= 7 ? 2.5e-5 : 1e-6;
      for (HybridClock* clock : {&first_, &second_})
        ASSERT_NEAR(get_offset_seconds(clock->generate_timestamp()), offset, tolerance) << index;
      simulator_.run_for(100ms);
    }
    EXPECT_NEAR(previous_offset, expected_offset, 1e-6);
  }
}

TEST_F(HybridClockTest, IdleAndBusyClocksAgreeAfterABackwardStep) {
  reference_process_.step_wall_clock(-30s);
  poll_reference(first_);
  poll_reference(second_);
  for (int index = 0; index < 500; ++index) {
    simulator_.run_for(1s);
    poll_reference(first_);
  }
  EXPECT_LT(get_offset_seconds(first_.generate_timestamp()), -10);
  EXPECT_NEAR(get_offset_seconds(second_.generate_timestamp()), get_offset_seconds(first_.generate_timestamp()), 1e-6);
}

TEST_F(HybridClockTest, MissedCorrectionCausesASmallError) {
  reference_process_.step_wall_clock(59min);
  poll_reference(first_);
  simulator_.run_for(10s);
  EXPECT_NEAR(get_offset_seconds(second_.get_wall_time()), get_offset_seconds(first_.get_wall_time()), 0.0051);
}

TEST_F(HybridClockTest, SecondStepKeepsTheFirst) {
  for (const Duration step : {600s, -590s}) {
    const Timestamp time = first_.get_wall_time();
    reference_process_.step_wall_clock(step);
    poll_reference(first_);
    EXPECT_EQ(first_.get_wall_time(), time);
    simulator_.run_for(10min);
  }
  simulator_.run_for(20min);
  EXPECT_NEAR(get_offset_seconds(first_.get_wall_time()), 10, 1e-6);
}

TEST_F(HybridClockTest, NewReferenceContinuesTheTime) {
  for (const Duration step : {20ms, 30'000ms}) {
    follower_process_.step_wall_clock(step);
    HybridClock successor(follower_process_);
    successor.observe_wall_time(reference_.publish_wall_clock(), follower_process_.get_time());
    simulator_.run_for(2s);
    EXPECT_EQ(successor.publish_wall_clock().time, simulator_.get_wall_time());
  }
}

TEST_F(HybridClockTest, TimeStartsAtTheWallClockAndFollowsALargeCorrectionAtOnce) {
  reference_process_.step_wall_clock(10min);
  EXPECT_EQ(HybridClock(reference_process_).publish_wall_clock().time, reference_process_.get_wall_time());
  reference_process_.step_wall_clock(24h);
  EXPECT_EQ(reference_.publish_wall_clock().time, reference_process_.get_wall_time());
}

TEST_F(HybridClockTest, PauseOfTheReferenceCausesNoStep) {
  reference_process_.pause(PauseMode::kStoppedClocks);
  simulator_.run_for(5s);
  reference_process_.step_wall_clock(5s);
  reference_process_.resume();
  poll_reference(reference_);
  for (int index = 0; index < 4; ++index) {
    poll_reference(first_);
    EXPECT_EQ(first_.get_wall_time(), simulator_.get_wall_time()) << index;
    simulator_.run_for(1s);
  }
}

}  // namespace
}  // namespace hlfs
