// Five voters, of which servers 3 and 4 are metadata members.
#include <gmock/gmock.h>

#include "scripted_group.h"

namespace hlfs {
namespace {

using testing::ElementsAre;

class RaftDelayedAppendTest : public testing::Test {
 protected:
  void SetUp() override {
    set_placement({0, 1, 2, 3, 4}, 1);
    group_.run_for(1s);
    for (int count = 0; count < HolderTiming::kRequiredTimelyCount; ++count) propose_entry();
    group_.run_for(1s);
    group_.delivered_messages.clear();
  }

  void set_placement(const std::vector<uint32_t>& members, uint64_t version) {
    for (auto& [id, member] : group_.members) {
      member.node->set_placement({members.begin(), members.end()}, version, 0, {ServerId{3}, ServerId{4}});
    }
  }

  LogIndex propose_entry(size_t size = 1) {
    const LogIndex index = group_.propose(0, std::string(size, 'x'));
    group_.run_until_idle();
    return index;
  }

  void advance_to_send_deadline() {
    const std::optional<Instant> deadline = leader_.get_send_deadline();
    ASSERT_TRUE(deadline);
    ASSERT_LE(*deadline - group_.now, HolderTiming::kMaximumTimeout);
    group_.now = *deadline;
    group_.run_until_idle();
  }

  // Returns the number of the leader's entries that each server lacks.
  std::vector<LogIndex> get_lags() {
    std::vector<LogIndex> lags;
    while (lags.size() < 5) lags.push_back(group_.get_last_index(0) - group_.get_last_index(lags.size()));
    return lags;
  }

  int64_t count_messages_with(uint32_t server) const {
    return std::ranges::count_if(group_.delivered_messages, [=](const proto::RaftMessage& message) {
      return message.sender() == server || message.receiver() == server;
    });
  }

  ScriptedGroup group_{5};
  RaftNode& leader_ = group_.get_node(0);
};

TEST_F(RaftDelayedAppendTest, EntryAndRoundNeedFourMessagesEach) {
  const LogIndex index = propose_entry();
  EXPECT_EQ(leader_.get_commit_index(), index);
  const uint64_t round = leader_.request_confirmation();
  group_.run_until_idle();
  EXPECT_EQ(leader_.get_confirmed_round(), round);
  EXPECT_EQ(group_.delivered_messages.size(), 8);
  EXPECT_THAT(get_lags(), ElementsAre(0, 0, 0, 1, 1));
  EXPECT_FALSE(leader_.get_send_deadline());
}

TEST_F(RaftDelayedAppendTest, MetadataMemberStaysCaughtUpWithOneAppendPerHeartbeatInterval) {
  constexpr int kIntervalCount = 20;
  for (const Instant end = group_.now + kIntervalCount * group_.options.heartbeat_interval; group_.now < end;) {
    for (int count = 0; count < 5; ++count) propose_entry();
    group_.run_for(group_.options.tick_interval);
    ASSERT_TRUE(leader_.is_healthy(ServerId{3}, group_.now));
    ASSERT_EQ(group_.get_node(3).attest_term(group_.now), leader_.get_term());
    ASSERT_LT(get_lags()[3], 15);
  }
  EXPECT_LE(count_messages_with(3), 2 * (kIntervalCount + 1));
}

TEST_F(RaftDelayedAppendTest, StalledDiskOfAnyHolderDelaysOneCommit) {
  for (const uint32_t holder : {0, 1, 2}) {
    group_.members[holder].is_disk_stalled = true;
    const LogIndex index = propose_entry();
    EXPECT_LT(leader_.get_commit_index(), index);
    ASSERT_NO_FATAL_FAILURE(advance_to_send_deadline());
    EXPECT_EQ(leader_.get_commit_index(), index);
    for (int count = 0; count < 10; ++count) {
      leader_.request_confirmation();
      group_.run_for(group_.options.tick_interval);
      const LogIndex next_index = propose_entry();
      EXPECT_EQ(leader_.get_commit_index(), next_index);
    }
    group_.run_for(group_.options.tick_interval);
    group_.members[holder].is_disk_stalled = false;
    for (int count = 0; count <= HolderTiming::kRequiredTimelyCount; ++count) propose_entry();
    EXPECT_THAT(get_lags(), ElementsAre(0, 0, 0, 1, 1));
  }
}

TEST_F(RaftDelayedAppendTest, TwoIsolatedHoldersDelayOneRound) {
  for (const uint32_t holder : {1, 2}) group_.members[holder].is_isolated = true;
  const uint64_t first_round = leader_.request_confirmation();
  group_.run_until_idle();
  EXPECT_LT(leader_.get_confirmed_round(), first_round);
  ASSERT_NO_FATAL_FAILURE(advance_to_send_deadline());
  EXPECT_EQ(leader_.get_confirmed_round(), first_round);
  const uint64_t second_round = leader_.request_confirmation();
  group_.run_until_idle();
  EXPECT_EQ(leader_.get_confirmed_round(), second_round);
}

TEST_F(RaftDelayedAppendTest, LastHolderWinsElectionWithDelayedEntry) {
  const LogPosition position{leader_.get_term(), propose_entry()};
  ASSERT_THAT(get_lags(), ElementsAre(0, 0, 0, 1, 1));
  for (const uint32_t holder : {0, 1}) group_.members[holder].is_isolated = true;
  const Instant start_time = group_.now;
  EXPECT_EQ(group_.wait_for_leader(), 2);
  EXPECT_LE(group_.now - start_time,
            group_.options.lease_duration + group_.options.election_jitter + group_.options.tick_interval);
  for (const uint32_t id : {2, 3, 4}) EXPECT_TRUE(group_.get_node(id).get_log().contains(position));
}

TEST_F(RaftDelayedAppendTest, LargeBatchIsNotDelayed) {
  propose_entry(32 << 10);
  EXPECT_THAT(get_lags(), ElementsAre(0, 0, 0, 0, 0));
}

TEST_F(RaftDelayedAppendTest, CompactionKeepsDelayedEntries) {
  leader_.compact_log(propose_entry(), /*maximum_bytes=*/0);
  group_.run_for(group_.options.heartbeat_interval);
  EXPECT_THAT(get_lags(), ElementsAre(0, 0, 0, 0, 0));
}

TEST_F(RaftDelayedAppendTest, TransferToMetadataMemberIsNotDelayed) {
  propose_entry();
  leader_.transfer_leadership(ServerId{3}, group_.now);
  group_.run_until_idle();
  EXPECT_TRUE(group_.get_node(3).is_leader());
}

TEST_F(RaftDelayedAppendTest, ConfigurationIsNotDelayed) {
  for (uint64_t version = 2; version < 5; ++version) {
    const LogIndex index = propose_entry();
    set_placement({0, 1, 2, 3, 4}, version);
    group_.run_for(group_.options.tick_interval);
    EXPECT_EQ(group_.get_last_index(3), index + 1);
  }
}

TEST_F(RaftDelayedAppendTest, RoundRefreshesReportOfFullMetadataMember) {
  for (const uint32_t id : {2, 3, 4}) group_.get_node(id).set_full(true);
  leader_.request_heartbeats();
  group_.run_until_idle();
  ASSERT_TRUE(leader_.is_majority_full());
  group_.get_node(4).set_full(false);
  leader_.request_confirmation();
  group_.run_until_idle();
  EXPECT_FALSE(leader_.is_majority_full());
}

// Sends an entry that commits after `commit_latency`, and that the blob holders acknowledge after `holder_latency`.
void run_batch(HolderTiming& timing, LogIndex index, Duration commit_latency, Duration holder_latency) {
  const Instant start_time(1s * index);
  timing.record_send(index, 0, start_time);
  if (const std::optional<Instant> deadline = timing.get_deadline();
      deadline && *deadline < start_time + holder_latency) {
    timing.expire_batches(*deadline);
    commit_latency += *deadline - start_time;
  } else if (timing.is_timely()) {
    commit_latency = holder_latency;
  }
  timing.record_commit(index, start_time + std::min(commit_latency, holder_latency));
  timing.record_acknowledgments([](LogIndex, uint64_t) { return true; }, start_time + holder_latency);
}

TEST(HolderTimingTest, TimeoutFollowsCommitLatency) {
  HolderTiming timing;
  LogIndex index = 0;
  for (const Duration latency : std::vector<Duration>{200us, 8ms, 1ms}) {
    for (int count = 0; count < 50; ++count) run_batch(timing, ++index, latency, latency);
    EXPECT_TRUE(timing.is_timely());
    for (int count = 0; count < 50; ++count) {
      run_batch(timing, ++index, latency, 3 * latency + HolderTiming::kMinimumTimeout);
      ASSERT_FALSE(timing.is_timely());
    }
  }
}

TEST(HolderTimingTest, ExpiredBatchesDoNotRaiseTimeout) {
  HolderTiming timing;
  LogIndex index = 0;
  while (index < 300) {
    ++index;
    run_batch(timing, index, 1ms, index % 3 == 1 ? 100ms : 1ms);
  }
  const Instant now(1s * ++index);
  timing.record_send(index, 0, now);
  ASSERT_TRUE(timing.get_deadline());
  EXPECT_LE(*timing.get_deadline() - now, 2ms);
}

}  // namespace
}  // namespace hlfs
