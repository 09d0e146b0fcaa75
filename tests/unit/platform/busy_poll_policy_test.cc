#include "event_loop/busy_poll_policy.h"

#include <gtest/gtest.h>

namespace hlfs {
namespace {

constexpr Instant kNow(10s);

BusyPollPolicy make_busy_policy(Duration limit) {
  BusyPollPolicy policy(limit);
  for (int count = 0; count < 5000; ++count) policy.record_iteration(50us, 50us);
  return policy;
}

TEST(BusyPollPolicyTest, PollsOnlyWhileTheUtilizationIsHigh) {
  EXPECT_EQ(BusyPollPolicy(500us).get_poll_duration(kNow), 0s);
  BusyPollPolicy policy = make_busy_policy(500us);
  EXPECT_EQ(policy.get_poll_duration(kNow), 500us);
  policy.record_iteration(50us, 10ms);
  EXPECT_EQ(policy.get_poll_duration(kNow), 500us);
  policy.record_iteration(50us, 200ms);
  EXPECT_EQ(policy.get_poll_duration(kNow), 0s);
}

TEST(BusyPollPolicyTest, BurstsOfALightLoadDoNotStartPolling) {
  BusyPollPolicy policy(500us);
  for (int count = 0; count < 10000; ++count) {
    policy.record_iteration(40us, count % 20 == 0 ? 5ms : 10us);
    ASSERT_EQ(policy.get_poll_duration(kNow), 0s);
  }
}

TEST(BusyPollPolicyTest, APreemptedIterationDoesNotStartPolling) {
  BusyPollPolicy policy(500us);
  policy.record_iteration(1s, 0s);
  EXPECT_EQ(policy.get_poll_duration(kNow), 0s);
}

// Returns the share of the time in yields, if each one lasts for `yield_duration`.
double get_yielded_share(Duration yield_duration) {
  BusyPollPolicy policy = make_busy_policy(500us);
  Duration yielded_time{};
  for (Instant now = kNow; now < kNow + 100s; now += yield_duration) {
    if (policy.get_poll_duration(now) == 0s) continue;
    policy.record_yield(now, now + yield_duration);
    yielded_time += yield_duration;
  }
  return std::chrono::duration<double>(yielded_time) / 100s;
}

TEST(BusyPollPolicyTest, RarelyPollsWhileOtherThreadsNeedTheProcessor) {
  EXPECT_EQ(get_yielded_share(100us), 1);
  EXPECT_NEAR(get_yielded_share(3ms), 0.05, 0.001);
}

TEST(BusyPollPolicyTest, OneLongYieldDoesNotPausePolling) {
  BusyPollPolicy policy = make_busy_policy(500us);
  policy.record_yield(kNow - 1s, kNow);
  EXPECT_EQ(policy.get_poll_duration(kNow), 500us);
}

TEST(BusyPollPolicyTest, LimitOfZeroDisablesPolling) { EXPECT_EQ(make_busy_policy(0s).get_poll_duration(kNow), 0s); }

}  // namespace
}  // namespace hlfs
