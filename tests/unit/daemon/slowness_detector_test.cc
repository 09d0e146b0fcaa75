#include "daemon/slowness_detector.h"

#include <gtest/gtest.h>

#include <vector>

namespace hlfs {
namespace {

proto::ServerLatencies make_latencies(Duration reply_latency, Duration sync_latency) {
  proto::ServerLatencies latencies;
  latencies.set_reply_ns(reply_latency.count());
  latencies.set_sync_ns(sync_latency.count());
  return latencies;
}

class SlownessDetectorTest : public testing::Test {
 protected:
  // Returns whether the server is slow after `window_count` windows of one second.
  bool add_windows(int window_count, Duration reply_latency, Duration sync_latency, ServerActivity activity = {}) {
    for (int index = 0; index < window_count; ++index) {
      detector_.add_window(make_latencies(reply_latency, sync_latency), peers_, activity, now_ += 1s);
    }
    return detector_.is_slow();
  }

  bool add_wakeup_windows(int window_count, Duration delay, Duration duration = 250ms) {
    for (int index = 0; index < window_count; ++index)
      detector_.add_wakeup_window(delay, duration, peers_, {}, now_ += duration);
    return detector_.is_slow();
  }
  void set_peer_wakeup_delay(Duration delay) {
    for (proto::ServerLatencies& peer : peers_) peer.set_wakeup_ns(delay.count());
  }

  SlownessDetector detector_;
  std::vector<proto::ServerLatencies> peers_{4, make_latencies(2ms, 500us)};
  Instant now_;
};

TEST_F(SlownessDetectorTest, ShortStallsAreIgnored) {
  for (int index = 0; index < 10; ++index) {
    EXPECT_FALSE(add_windows(4, 10s, 10s));
    EXPECT_FALSE(add_windows(2, 2ms, 500us));
  }
  EXPECT_TRUE(add_windows(5, 100ms, 500us));
}

TEST_F(SlownessDetectorTest, OneSecondOfLateWakeupsIsSlowButNotPersistent) {
  set_peer_wakeup_delay(100us);
  EXPECT_FALSE(add_wakeup_windows(3, 15ms));
  EXPECT_TRUE(add_wakeup_windows(1, 15ms));
  EXPECT_TRUE(add_windows(14, 2ms, 500us));
  EXPECT_FALSE(detector_.is_persistently_slow());
  EXPECT_FALSE(add_windows(1, 2ms, 500us));
}

TEST_F(SlownessDetectorTest, SingleStallsAndUniformlyLateWakeupsAreIgnored) {
  set_peer_wakeup_delay(100us);
  for (int index = 0; index < 10; ++index) {
    EXPECT_FALSE(add_wakeup_windows(2, 5s, 10s));
    EXPECT_FALSE(add_wakeup_windows(2, 1ms));
  }
  set_peer_wakeup_delay(15ms);
  EXPECT_FALSE(add_wakeup_windows(100, 50ms));
}

TEST_F(SlownessDetectorTest, OneSlowPeerDoesNotHideAnOutlier) {
  peers_[0] = make_latencies(2ms, 10ms);
  EXPECT_TRUE(add_windows(5, 2ms, 10ms));
}

TEST_F(SlownessDetectorTest, IdleDisksAndASinglePeerAreNoBaseline) {
  peers_.assign(4, make_latencies(2ms, 0s));
  EXPECT_FALSE(add_windows(20, 2ms, 10ms));
  peers_.resize(1);
  EXPECT_FALSE(add_windows(20, 100ms, 0s));
}

TEST_F(SlownessDetectorTest, ImportsAndTransfersExplainOnlyModerateLatencies) {
  EXPECT_FALSE(add_windows(20, 35ms, 30ms, {.is_importing = true}));
  EXPECT_FALSE(add_windows(20, 35ms, 500us, {.is_busy = true}));
  EXPECT_TRUE(add_windows(5, 100ms, 500us, {.is_importing = true, .is_busy = true}));
}

TEST_F(SlownessDetectorTest, LatencyJustBelowTheLimitIsNoRecovery) {
  ASSERT_TRUE(add_windows(5, 19ms, 500us));
  EXPECT_TRUE(add_windows(100, 17ms, 500us));
  EXPECT_FALSE(add_windows(8, 2ms, 500us));
}

TEST_F(SlownessDetectorTest, ServerThatIsSlowOnlyAsALeaderRarelyChangesItsState) {
  int change_count = 0;
  for (int second = 0; second < 3600; ++second) {
    const bool was_slow = detector_.is_slow();
    if (add_windows(1, was_slow ? 2ms : 100ms, 500us) != was_slow) ++change_count;
  }
  EXPECT_GT(change_count, 2);
  EXPECT_LT(change_count, 20);
}

}  // namespace
}  // namespace hlfs
