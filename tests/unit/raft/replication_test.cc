// Log replication and commitment. A hash in a comment names the fix of the same bug in canonical/raft or cowsql/raft.
#include <gtest/gtest.h>

#include <algorithm>

#include "scripted_group.h"

namespace hlfs {
namespace {

bool has_entries(const proto::RaftMessage& message) { return !message.append().entries().empty(); }

TEST(RaftReplicationTest, NewGroupElectsPreferredLeaderWithoutTimeout) {
  for (const uint32_t voter_count : {1, 2, 3, 5}) {
    ScriptedGroup group(voter_count, {.heartbeat_interval = 0s});  // No time passes in the constructor.
    EXPECT_TRUE(group.get_node(0).has_lease(group.now));
    const LogIndex index = group.propose(0, "command");
    group.run_until_idle();
    EXPECT_EQ(group.get_node(0).get_commit_index(), index);
  }
}

TEST(RaftReplicationTest, BatchCostsOneAppendAndOneReplyPerFollower) {
  ScriptedGroup group(3);
  group.delivered_messages.clear();
  for (int count = 0; count < 100; ++count) group.propose(0, "command");
  group.run_until_idle();
  EXPECT_EQ(group.get_node(0).get_commit_index(), group.get_last_index(0));
  EXPECT_EQ(group.delivered_messages.size(), 4);
}

TEST(RaftReplicationTest, UnreleasedEntryIsNeitherWrittenNorSent) {
  ScriptedGroup group(3);
  const LogIndex index = group.get_node(0).propose({});
  group.run_for(1s);
  EXPECT_EQ(group.members[0].disk.log.get_last_index(), index - 1);
  EXPECT_EQ(group.get_last_index(1), index - 1);
}

TEST(RaftReplicationTest, FlowControlBoundsUnacknowledgedBytes) {
  ScriptedGroup group(3, {.maximum_append_bytes = 1000, .maximum_inflight_bytes = 5000});
  const LogIndex start_index = group.get_last_index(2);
  group.members[2].is_disk_stalled = true;
  for (int count = 0; count < 100; ++count) group.propose(0, std::string(1000, 'c'));
  group.run_for(1s);
  EXPECT_EQ(group.get_last_index(2), start_index + 5);
  group.members[2].is_disk_stalled = false;
  group.run_until_idle();
  EXPECT_EQ(group.get_last_index(2), group.get_last_index(0));
}

// 524f735, 29bb302
TEST(RaftReplicationTest, EntryOfEarlierTermIsNotCommittedByCounting) {
  ScriptedGroup group(3, {.maximum_append_bytes = 1});
  group.should_hold = has_entries;
  const LogIndex index = group.propose(0, "old term");
  group.run_until_idle();
  const Term old_term = group.get_node(0).get_term();
  group.restart_node(0);
  group.elect_leader(
      0, [=](const auto& message) { return has_entries(message) && message.append().entries(0).term() > old_term; });
  group.run_for(500ms);
  ASSERT_EQ(group.members[1].disk.log.get_last_index(), index);
  EXPECT_LT(group.get_node(0).get_commit_index(), index);
  group.deliver_held_messages();
  EXPECT_EQ(group.get_node(0).get_commit_index(), index + 1);
}

// 1996d32
TEST(RaftReplicationTest, CommitIndexIsTheIndexThatAMajorityStores) {
  ScriptedGroup group(5);
  group.members[3].is_isolated = group.members[4].is_isolated = true;
  const LogIndex index = group.propose(0, "on three");
  group.run_until_idle();
  group.members[2].is_isolated = true;
  group.propose(0, "on two");
  group.run_until_idle();
  EXPECT_EQ(group.get_node(0).get_commit_index(), index);
}

// d144504, 0cac59c, 857e17e: a write that is never confirmed counts for nothing.
TEST(RaftReplicationTest, OnlyDurableCopiesCount) {
  ScriptedGroup group(3);
  group.members[0].is_disk_stalled = group.members[1].is_disk_stalled = true;
  const LogIndex index = group.propose(0, "command");
  group.run_for(2s);
  EXPECT_EQ(group.get_node(0).get_commit_index(), index - 1);
  EXPECT_TRUE(group.get_node(0).has_lease(group.now));
  group.members[1].is_disk_stalled = false;
  group.run_until_idle();
  EXPECT_EQ(group.get_node(0).get_commit_index(), index);
  EXPECT_LT(group.get_node(0).get_durable_commit_index(), index);
}

// 000eacf2, 446f8d21
TEST(RaftReplicationTest, FollowerNeitherCommitsNorAcknowledgesUnmatchedEntries) {
  ScriptedGroup group(3);
  const LogPosition shared = group.get_node(0).get_log().get_last();
  group.members[0].is_isolated = true;
  group.propose(0, "never committed");
  group.propose(0, "never committed");
  proto::RaftMessage heartbeat;
  heartbeat.set_sender(group.wait_for_leader());
  heartbeat.set_term(shared.term + 1);
  *heartbeat.mutable_append()->mutable_previous() = encode_position(shared);
  heartbeat.mutable_append()->set_commit_index(shared.index + 2);
  heartbeat.mutable_append()->set_is_heartbeat(true);
  group.deliver(heartbeat);
  EXPECT_EQ(group.get_node(0).get_commit_index(), shared.index);
  const std::vector<proto::RaftMessage> replies = group.get_node(0).take_messages(group.now);
  ASSERT_EQ(replies.size(), 1);
  EXPECT_EQ(replies[0].append_reply().durable_index(), shared.index);
}

// 35479fc, 05746af
TEST(RaftReplicationTest, WriteThatEndsInLaterTermAcknowledgesNothing) {
  ScriptedGroup group(3);
  group.members[1].is_disk_stalled = true;
  group.propose(0, "command");
  group.run_until_idle();
  proto::RaftMessage request;
  request.set_sender(2);
  request.set_receiver(1);
  request.set_term(group.get_node(0).get_term() + 1);
  request.mutable_vote_request()->set_is_transfer(true);
  group.deliver(request);
  group.delivered_messages.clear();
  group.members[1].is_disk_stalled = false;
  group.run_until_idle();
  EXPECT_TRUE(group.delivered_messages.empty());
}

TEST(RaftReplicationTest, ConfirmationOfReplacedEntryDoesNotCoverItsReplacement) {
  ScriptedGroup group(3);
  group.members[0].is_isolated = group.members[0].is_disk_stalled = true;
  const LogIndex index = group.propose(0, "replaced");
  const uint32_t leader = group.wait_for_leader();
  group.members[0].is_isolated = false;
  group.run_for(200ms);
  ASSERT_EQ(group.get_node(0).get_log().get_position(index), group.get_node(leader).get_log().get_position(index));
  group.get_node(0).confirm_write(group.now);
  EXPECT_TRUE(group.get_node(0).take_messages(group.now).empty());
}

TEST(RaftReplicationTest, DuplicatedAndReorderedMessagesChangeNothing) {
  ScriptedGroup group(3);
  for (int count = 0; count < 5; ++count) {
    group.propose(0, "command");
    group.run_until_idle();
  }
  const LogPosition last = group.get_node(0).get_log().get_last();
  group.held_messages.assign(group.delivered_messages.rbegin(), group.delivered_messages.rend());
  group.deliver_held_messages();
  group.run_for(1s);
  for (uint32_t id = 0; id < 3; ++id) {
    EXPECT_EQ(group.get_node(id).get_log().get_last(), last);
    EXPECT_EQ(group.get_node(id).get_commit_index(), last.index);
  }
}

// Returns the heartbeats that `messages` contains for server 1, and clears it.
std::vector<Instant> take_heartbeat_times(std::vector<proto::RaftMessage>& messages) {
  std::vector<Instant> times;
  for (const proto::RaftMessage& message : std::exchange(messages, {})) {
    if (message.receiver() != 1 || !message.append().is_heartbeat()) continue;
    times.emplace_back(Duration(message.append().sent_at_ns()));
  }
  return times;
}

TEST(RaftReplicationTest, OnlyAnsweredAppendsReplaceHeartbeats) {
  ScriptedGroup group(3);
  for (const bool is_disk_stalled : {false, true}) {
    group.members[1].is_disk_stalled = group.members[2].is_disk_stalled = is_disk_stalled;
    group.delivered_messages.clear();
    for (int index = 0; index < 30; ++index) {
      group.propose(0, "command");
      group.run_for(100ms);
      ASSERT_TRUE(group.get_node(0).has_lease(group.now));
    }
    EXPECT_EQ(take_heartbeat_times(group.delivered_messages).size(), is_disk_stalled ? 20 : 0);
  }
}

TEST(RaftReplicationTest, IdleGroupsSendHeartbeatsAtTheSameTicksAndKeepAttesting) {
  std::vector<std::vector<Instant>> times;
  for (const Duration proposal_delay : {0ms, 50ms, 200ms}) {
    ScriptedGroup group(3);
    group.run_for(proposal_delay);
    group.propose(0, "command");
    group.run_for(1s - proposal_delay);
    group.delivered_messages.clear();
    for (const Instant end = group.now + 3s; group.now < end; group.run_for(group.options.tick_interval)) {
      ASSERT_TRUE(group.get_node(1).attest_term(group.now + group.options.tick_interval));
    }
    times.push_back(take_heartbeat_times(group.delivered_messages));
    EXPECT_EQ(times.back().size(), 10);
    EXPECT_EQ(times.back(), times.front());
  }
}

TEST(RaftReplicationTest, LeaderCorrectsRolesThatDifferFromThePlacementOfTheLoggedVersion) {
  ScriptedGroup group(3);
  RaftNode& leader = group.get_node(0);
  const std::vector members{ServerId{0}, ServerId{1}, ServerId{2}};
  leader.set_placement(members, 1, 0, /*metadata_members=*/members);
  group.run_for(1s);
  ASSERT_TRUE(leader.is_metadata_member(ServerId{1}));
  leader.set_placement(members, 1);
  group.run_for(1s);
  EXPECT_FALSE(leader.is_metadata_member(ServerId{1}));
}

TEST(RaftReplicationTest, CompactionKeepsEntriesForLaggingFollowerUpToLimit) {
  ScriptedGroup group(3);
  RaftNode& leader = group.get_node(0);
  const LogIndex shared_index = group.get_last_index(0);
  group.members[2].is_isolated = true;
  const LogIndex index = group.propose(0, std::string(1000, 'c'));
  group.run_until_idle();
  leader.compact_log(index, 2000);
  EXPECT_EQ(leader.get_log().get_base().index, shared_index);
  leader.compact_log(index, 500);
  EXPECT_EQ(leader.get_log().get_base().index, index);

  group.members[2].is_isolated = false;
  group.run_for(200ms);
  ASSERT_EQ(group.get_node(2).get_snapshot_source(), ServerId{0});
  group.get_node(2).restore_snapshot(leader.get_log().get_base(), leader.get_log().get_configuration(index),
                                     leader.get_term(), group.now);
  group.propose(0, "after the snapshot");
  group.run_for(200ms);
  EXPECT_EQ(group.get_node(2).get_log().get_last(), leader.get_log().get_last());
  EXPECT_FALSE(group.get_node(2).get_snapshot_source());
}

}  // namespace
}  // namespace hlfs
