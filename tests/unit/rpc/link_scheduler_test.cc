#include "rpc/link_scheduler.h"

#include <gtest/gtest.h>

#include <algorithm>
#include <vector>

#include "simulator/simulator.h"
#include "support/expected_events.h"

namespace hlfs {
namespace {

// A link with one first-in first-out queue, and peers at a distance.
class LinkSchedulerTest : public testing::Test {
 protected:
  struct Peer {
    std::optional<LinkScheduler::Flow> flow;
    Instant last_completion_time;
  };
  struct Measurement {
    double link_share;
    Duration queue_delay;  // The 99th percentile.
  };

  // Returns the time at which the last byte leaves the link.
  Instant transmit_bytes(size_t byte_count) {
    link_end_time_ = std::max(link_end_time_, simulator_.get_time());
    return link_end_time_ += Duration(1s) * static_cast<int64_t>(byte_count) / bytes_per_second_;
  }
  void add_peer(Duration round_trip, Duration maximum_jitter = 0s) {
    Peer& peer = peers_.emplace_back();
    peer.flow.emplace(scheduler_, [=, this, &peer](size_t byte_count) {
      const Instant now = simulator_.get_time();
      queue_delays_.push_back(std::max<Duration>(link_end_time_ - now, 0s));
      background_bytes_ += byte_count;
      Instant time = transmit_bytes(byte_count) + round_trip + simulator_.generate_duration(0s, maximum_jitter);
      for (int index = 0; index < noisy_hop_count_; ++index) time += simulator_.generate_duration(0s, 3ms);
      peer.last_completion_time = std::max(peer.last_completion_time + 1ns, time);
      simulator_.start_timer(peer.last_completion_time - now,
                             [&peer, byte_count] { EXPECT_TRUE(peer.flow->complete_bytes(byte_count)); });
    });
    peer.flow->enqueue_bytes(size_t{1} << 40);
  }
  // Keeps `byte_count` bytes of another class in the queue.
  void send_foreground_payloads(size_t byte_count) {
    scheduler_.record_foreground_bytes(byte_count);
    simulator_.start_timer(transmit_bytes(byte_count) - simulator_.get_time(),
                           [=, this] { send_foreground_payloads(byte_count); });
  }
  Measurement measure_link() {
    simulator_.run_for(3s);
    background_bytes_ = 0;
    queue_delays_.clear();
    simulator_.run_for(4s);
    std::ranges::sort(queue_delays_);
    return {static_cast<double>(background_bytes_) / 4 / static_cast<double>(bytes_per_second_),
            queue_delays_.at(queue_delays_.size() * 99 / 100)};
  }

  Simulator simulator_{1};
  int64_t bytes_per_second_ = 125'000'000;
  int noisy_hop_count_ = 0;  // The sum of their delays is rarely near its minimum.
  Instant link_end_time_;
  size_t background_bytes_ = 0;
  std::vector<Duration> queue_delays_;
  LinkScheduler scheduler_{simulator_.add_process("server")};
  std::deque<Peer> peers_;
};

TEST_F(LinkSchedulerTest, FillsTheLinkButNotItsQueueAtEveryRate) {
  for (int index = 0; index < 4; ++index) add_peer(2ms);
  for (const int64_t bytes_per_second : {125'000'000, 1'250'000'000, 60'000'000}) {
    bytes_per_second_ = bytes_per_second;
    const Measurement measurement = measure_link();
    EXPECT_GT(measurement.link_share, 0.95) << bytes_per_second;
    EXPECT_LT(measurement.queue_delay, 2500us) << bytes_per_second;
  }
}

TEST_F(LinkSchedulerTest, PeersThatStartOneAfterAnotherDoNotLengthenTheQueue) {
  for (int index = 0; index < 120; ++index) {
    add_peer(2ms);
    simulator_.run_for(50ms);
  }
  EXPECT_LT(measure_link().queue_delay, 2500us);
}

TEST_F(LinkSchedulerTest, JitterOfThePeersIsNotTakenForAQueue) {
  for (int index = 0; index < 12; ++index) add_peer(2ms, 6ms);
  EXPECT_GT(measure_link().link_share, 0.7);
}

TEST_F(LinkSchedulerTest, NoiseOfSeveralHopsIsNotTakenForAQueue) {
  const ExpectedEvents events{"flow.background_noise_probed"};
  noisy_hop_count_ = 4;
  for (int index = 0; index < 12; ++index) add_peer(1ms);
  const Measurement measurement = measure_link();
  EXPECT_GT(measurement.link_share, 0.8);
  EXPECT_LT(measurement.queue_delay, 6ms);
  noisy_hop_count_ = 0;
  EXPECT_LT(measure_link().queue_delay, 6ms);
}

TEST_F(LinkSchedulerTest, QueueOfOtherPayloadsIsNotTakenForNoise) {
  noisy_hop_count_ = 4;
  for (int index = 0; index < 100; ++index) send_foreground_payloads(64 << 10);
  for (int index = 0; index < 12; ++index) add_peer(1ms);
  EXPECT_NEAR(measure_link().link_share, 0.2, 0.05);
}

TEST_F(LinkSchedulerTest, PrecopyDestinationHasABoundedQueueUntilItServesClients) {
  for (int index = 0; index < 4; ++index) add_peer(2ms);
  scheduler_.set_role(LinkRole::kPrecopyDestination);
  const Duration queue_delay = measure_link().queue_delay;
  EXPECT_GT(queue_delay, 20ms);
  EXPECT_LT(queue_delay, 50ms);
  scheduler_.set_role(LinkRole::kDefault);
  EXPECT_LT(measure_link().queue_delay, 2500us);
}

TEST_F(LinkSchedulerTest, DistantPeerDoesNotSlowTheOthers) {
  add_peer(100ms);
  add_peer(2ms);
  EXPECT_GT(measure_link().link_share, 0.9);
}

TEST_F(LinkSchedulerTest, BackgroundGetsAFifthOfASaturatedLink) {
  for (int index = 0; index < 100; ++index) send_foreground_payloads(64 << 10);
  add_peer(2ms);
  EXPECT_NEAR(measure_link().link_share, 0.2, 0.05);
}

TEST_F(LinkSchedulerTest, SilentPeerLeavesTheWindowAfterAWholeTick) {
  std::vector<size_t> segment_sizes;
  LinkScheduler::Flow silent_flow(scheduler_, [&](size_t byte_count) { segment_sizes.push_back(byte_count); });
  silent_flow.enqueue_bytes(1 << 20);
  add_peer(2ms);
  silent_flow.run_tick();
  EXPECT_EQ(background_bytes_, 0);
  silent_flow.run_tick();
  EXPECT_GT(measure_link().link_share, 0.95);
  ASSERT_EQ(segment_sizes.size(), 1);
  EXPECT_FALSE(silent_flow.complete_bytes(segment_sizes[0] + 1));
  EXPECT_TRUE(silent_flow.complete_bytes(segment_sizes[0]));
  simulator_.run_for(10ms);
  EXPECT_GT(segment_sizes.size(), 1);
}

}  // namespace
}  // namespace hlfs
