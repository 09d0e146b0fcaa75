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
    clock.observe_wall_time(reference_.publish_wall_clock(2s), runtime.get_time());
  }
  double get_offset_seconds(Timestamp time) { return to_seconds(Duration(time - simulator_.get_wall_time())); }

  Simulator simulator_{1};
  SimulatedProcess& reference_process_ = simulator_.add_process("reference");
  SimulatedProcess& follower_process_ = simulator_.add_process("follower");
  HybridClock reference_{reference_process_};
  HybridClock first_{follower_process_};
  HybridClock second_{follower_process_};
};

TEST_F(HybridClockTest, FollowersApplyAStepTogether) {
  reference_process_.step_wall_clock(30s);
  for (int index = 0; index < 40; ++index) {
    if (index % 10 == 0) poll_reference(first_);
    if (index % 10 == 3) poll_reference(reference_);
    if (index % 10 == 7) poll_reference(second_);
    for (HybridClock* clock : {&reference_, &first_, &second_})
      EXPECT_NEAR(get_offset_seconds(clock->generate_timestamp()), index < 20 ? 0 : 30, 1e-6) << index;
    simulator_.run_for(100ms);
  }
}

TEST_F(HybridClockTest, IdleAndBusyClocksAgreeAfterABackwardStep) {
  reference_process_.step_wall_clock(-30s);
  poll_reference(first_);
  poll_reference(second_);
  for (int index = 0; index < 25; ++index) {
    simulator_.run_for(100ms);
    first_.generate_timestamp();
  }
  EXPECT_NEAR(get_offset_seconds(second_.generate_timestamp()), get_offset_seconds(first_.generate_timestamp()), 1e-6);
}

TEST_F(HybridClockTest, SecondStepKeepsTheFirst) {
  reference_process_.step_wall_clock(600s);
  poll_reference(first_);
  reference_process_.step_wall_clock(30s);
  simulator_.run_for(1s);
  for (const double expected_offset : {600, 600, 630}) {
    simulator_.run_for(1500ms);
    poll_reference(first_);
    EXPECT_NEAR(get_offset_seconds(first_.get_wall_time()), expected_offset, 1e-6);
  }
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
