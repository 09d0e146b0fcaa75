// The restart rule.
#include <gmock/gmock.h>

#include <numeric>

#include "scripted_group.h"
#include "support/expected_events.h"

namespace hlfs {
namespace {

using testing::ElementsAre;

TEST(RaftRecoveryTest, EmptyFollowerCatchesUpInIdleGroup) {
  ScriptedGroup group(3);
  group.propose(0, "command");
  group.run_until_idle();
  group.members[2].disk = {};
  group.restart_node(2);
  group.run_for(500ms);
  EXPECT_EQ(group.members[2].disk.log.get_last(), group.get_node(0).get_log().get_last());
}

TEST(RaftRecoveryTest, OldDiskCannotElectLeaderThatLacksCommittedEntry) {
  ScriptedGroup group(3);
  const RaftNode::DurableState old_disk = group.members[1].disk;
  group.members[2].is_isolated = true;
  const LogIndex index = group.propose(0, "acknowledged");
  group.run_until_idle();
  ASSERT_EQ(group.get_node(0).get_commit_index(), index);
  group.members[0].is_isolated = true;
  group.members[2].is_isolated = false;
  group.members[1].disk = old_disk;
  group.restart_node(1);
  group.run_for(10s);
  EXPECT_THAT(group.get_node(1).get_status(group.now).unanswered_voters(), ElementsAre(0));

  // Server 0 answers the probe, and nothing else.
  group.members[0].is_isolated = false;
  group.should_hold = [](const auto& message) { return message.sender() == 0 && !message.has_probe_reply(); };
  group.run_for(10s);
  EXPECT_FALSE(group.get_node(1).is_recovering());
  EXPECT_FALSE(group.get_node(1).is_leader() || group.get_node(2).is_leader());
  group.should_hold = {};
  EXPECT_EQ(group.wait_for_leader(), 0);
}

TEST(RaftRecoveryTest, AcknowledgmentFromBeforeRestartDoesNotCount) {
  for (const bool is_delayed : {false, true}) {
    ScriptedGroup group(3);
    group.members[0].is_disk_stalled = group.members[2].is_isolated = true;
    if (is_delayed) group.should_hold = [](const auto& message) { return message.has_append_reply(); };
    const LogIndex index = group.propose(0, "command");
    group.run_until_idle();
    group.members[1].disk = {};
    group.restart_node(1).set_placement({ServerId{0}}, 0);
    group.run_until_idle();
    group.members[0].is_disk_stalled = false;
    group.deliver_held_messages();
    EXPECT_LT(group.get_node(0).get_commit_index(), index);
  }
}

TEST(RaftRecoveryTest, ReplyToProbeOfEarlierStartIsIgnored) {
  ScriptedGroup group(3);
  group.should_hold = [](const auto& message) { return message.has_probe_reply(); };
  group.restart_node(1);
  group.run_until_idle();
  group.restart_node(1);
  for (const proto::RaftMessage& message : group.held_messages) group.deliver(message);
  EXPECT_TRUE(group.get_node(1).is_recovering());
}

TEST(RaftRecoveryTest, RestartedFollowerHonorsLeaseThatItMayHaveGranted) {
  ScriptedGroup group(3);
  // Server 2 has no contact with the leader, and campaigns.
  group.should_hold = [](const auto& message) { return message.sender() == 0 && message.receiver() == 2; };
  group.run_for(3s);
  group.should_hold = [](const auto& message) { return message.sender() == 0 && !message.has_probe_reply(); };
  group.restart_node(1);
  for (; group.get_node(0).has_lease(group.now); group.run_for(group.options.tick_interval)) {
    EXPECT_EQ(group.get_node(2).get_term(), group.get_node(0).get_term());
  }
  EXPECT_FALSE(group.get_node(1).is_recovering());
}

TEST(RaftRecoveryTest, RestartedReplicaDoesNotVoteInReportedTerm) {
  ScriptedGroup group(3);
  group.members[1].disk = {};
  group.should_hold = [](const auto& message) { return message.has_append(); };
  group.restart_node(1).set_placement({ServerId{0}}, 0);
  group.run_until_idle();
  ASSERT_FALSE(group.get_node(1).is_recovering());
  proto::RaftMessage request;
  request.set_sender(2);
  request.set_receiver(1);
  request.set_term(group.get_node(0).get_term());
  *request.mutable_vote_request()->mutable_last() = encode_position(group.get_node(0).get_log().get_last());
  request.mutable_vote_request()->set_is_transfer(true);
  group.deliver(request);
  EXPECT_TRUE(group.get_node(1).take_messages(group.now).empty());
}

TEST(RaftRecoveryTest, EmptyReplicasNeverFormGroup) {
  ScriptedGroup group(3);
  for (const uint32_t id : {0, 1, 2}) {
    group.members[id].disk = {};
    group.restart_node(id);
  }
  group.set_placement({0, 1, 2}, 1);
  group.run_for(10s);
  for (const uint32_t id : {0, 1, 2}) EXPECT_TRUE(group.get_node(id).is_recovering());
}

TEST(RaftRecoveryTest, RepeatedBootstrapOnEmptyDiskLosesNothing) {
  ScriptedGroup group(3);
  const LogIndex index = group.propose(0, "acknowledged");
  group.run_until_idle();
  group.members[0].disk = {};
  group.restart_node(0).bootstrap({ServerId{0}, ServerId{1}, ServerId{2}}, group.now);
  group.run_for(3s);
  EXPECT_EQ(group.get_node(0).get_log().get_entry(index).command(), "acknowledged");
}

TEST(RaftRecoveryTest, RemovedVoterIsNotAwaitedAfterRestartOfAll) {
  ScriptedGroup group(4);
  group.set_placement({0, 1, 2}, 1);
  group.run_for(1s);
  ASSERT_TRUE(group.get_node(0).get_status(group.now).is_configuration_committed());
  group.members.erase(3);
  for (const uint32_t id : {0, 1, 2}) group.restart_node(id);
  group.run_until_idle();
  for (const uint32_t id : {0, 1, 2}) EXPECT_FALSE(group.get_node(id).is_recovering());
}

TEST(RaftRecoveryTest, OldDiskAndRecreatedReplicaDoNotReviveObsoleteConfiguration) {
  ScriptedGroup group(2);
  const RaftNode::DurableState old_disk = group.members[0].disk;
  group.restart_node(2);
  group.set_placement({0, 2}, 1);
  group.run_for(2s);
  const LogIndex index = group.propose(0, "acknowledged");
  group.run_until_idle();
  group.members[2].is_isolated = true;
  group.members[1].disk = {};
  group.restart_node(1).set_placement({ServerId{0}, ServerId{1}}, 2, /*settled_version=*/1);
  group.members[0].disk = old_disk;
  group.restart_node(0);
  group.run_for(5s);
  EXPECT_TRUE(group.get_node(0).is_recovering());
  group.members[2].is_isolated = false;
  EXPECT_EQ(group.get_node(group.wait_for_leader()).get_log().get_entry(index).command(), "acknowledged");
}

TEST(RaftRecoveryTest, EmptyMajorityEndsNoRecoveryUntilItIsForced) {
  for (const bool restarts_survivor : {false, true}) {
    ScriptedGroup group(3);
    const LogIndex index = group.propose(0, "acknowledged");
    group.run_until_idle();
    for (const uint32_t id : {1, 2}) {
      group.members[id].disk = {};
      group.restart_node(id);
    }
    if (restarts_survivor) group.restart_node(0);
    group.set_placement({0, 1, 2}, 0);
    group.run_for(10s);
    for (const uint32_t id : {1, 2}) {
      ASSERT_TRUE(group.get_node(id).is_recovering());
      EXPECT_EQ(group.get_node(id).get_status(group.now).empty_voters_size(), 2);
    }
    EXPECT_FALSE(group.get_node(1).force_recovery({ServerId{1}}, group.now));
    EXPECT_TRUE(group.get_node(1).force_recovery({ServerId{1}, ServerId{2}}, group.now));
    group.run_for(10s);
    EXPECT_EQ(group.get_node(2).get_log().get_entry(index).command(), "acknowledged");
  }
}

// A restore has made server 0 the sole voter, and discarded the other copies. It loses its disk before they catch up.
void check_loss_of_restored_sole_voter(uint32_t server_count) {
  ScriptedGroup group(server_count);
  std::vector<uint32_t> members(server_count);
  std::iota(members.begin(), members.end(), 0);
  proto::LogEntry entry;
  entry.set_term(100);
  entry.mutable_configuration()->add_voters(0);
  group.members[0].disk.log.append(entry);
  for (const uint32_t id : members) {
    group.members[id].disk.has_lost_log = id != 0;
    group.restart_node(id);
  }
  group.set_placement(members, 1);
  group.should_hold = [](const auto& message) { return !message.append().entries().empty(); };
  group.run_for(3s);
  ASSERT_TRUE(group.get_node(0).is_leader());
  ASSERT_TRUE(group.get_node(1).is_confirmed());

  group.should_hold = {};
  group.members[0].disk = {};
  group.restart_node(0);
  group.set_placement(members, 1);
  group.run_for(10s);
  for (const uint32_t id : members) {
    ASSERT_FALSE(group.get_node(id).is_leader());
    EXPECT_THAT(group.get_node(id).get_status(group.now).empty_voters(), testing::ElementsAreArray(members));
  }
  for (const uint32_t id : members) group.get_node(id).force_recovery({members.begin(), members.end()}, group.now);
  group.wait_for_leader();
}

TEST(RaftRecoveryTest, TwoDiscardedCopiesElectNobodyAfterTheLossOfTheirSource) { check_loss_of_restored_sole_voter(3); }

TEST(RaftRecoveryTest, FourDiscardedCopiesElectNobodyAfterTheLossOfTheirSource) {
  check_loss_of_restored_sole_voter(5);
}

TEST(RaftRecoveryTest, SecondEmptyDiskAwaitsTheOperatorOnlyIfAnEntryIsLost) {
  for (const bool is_entry_lost : {false, true}) {
    ScriptedGroup group(3);
    group.members[2].is_isolated = is_entry_lost;
    group.propose(0, "acknowledged");
    group.run_until_idle();
    group.members[2].is_isolated = false;
    group.should_hold = [](const auto& message) { return message.has_append(); };
    for (const uint32_t id : {1, 0}) {
      group.members[id].disk = {};
      group.restart_node(id);
      group.set_placement({0, 1, 2}, 0);
      group.run_for(200ms);
    }
    group.should_hold = {};
    group.run_for(10s);
    EXPECT_EQ(group.get_node(2).get_leader().has_value(), !is_entry_lost);
    EXPECT_EQ(group.get_node(1).get_status(group.now).empty_voters_size(), is_entry_lost ? 2 : 0);
  }
}

TEST(RaftRecoveryTest, RestartedVoterBesideAnEmptyOneAwaitsTheExcludedMember) {
  ScriptedGroup group(3);
  group.set_placement({0, 1, 2}, 1);
  group.members[2].is_isolated = true;
  group.run_for(10s);
  ASSERT_EQ(group.get_node(0).get_status(group.now).excluded_learners_size(), 1);
  group.members[1].disk = {};
  for (const uint32_t id : {0, 1}) group.restart_node(id);
  group.set_placement({0, 1, 2}, 1);
  group.run_for(10s);
  ASSERT_TRUE(group.get_node(0).is_recovering());
  group.members[2].is_isolated = false;
  EXPECT_EQ(group.wait_for_leader(), 0U);
}

TEST(RaftRecoveryTest, GroupThatTheMapProvesObsoleteHasNoLeader) {
  ScriptedGroup group(3);
  for (const uint32_t id : {0, 1, 2}) {
    group.get_node(id).set_placement({ServerId{0}, ServerId{3}, ServerId{4}}, 5, /*settled_version=*/5);
  }
  group.run_for(10s);
  for (const uint32_t id : {0, 1, 2}) {
    EXPECT_FALSE(group.get_node(id).is_leader());
    EXPECT_TRUE(group.get_node(id).get_status(group.now).learners().empty());
  }
}

// Grows a group from server 0 to three voters, of which server 1 leads. Returns the disk of server 0 from before.
RaftNode::DurableState grow_from_sole_voter(ScriptedGroup& group) {
  RaftNode::DurableState old_disk = group.members[0].disk;
  for (const uint32_t id : {1, 2}) group.restart_node(id);
  group.set_placement({1, 0, 2}, 1);
  group.run_for(3s);
  return old_disk;
}

TEST(RaftRecoveryTest, DiskOfFormerSoleVoterCatchesUpWithoutLeading) {
  ScriptedGroup group(1);
  const RaftNode::DurableState old_disk = grow_from_sole_voter(group);
  const LogIndex index = group.propose(1, "acknowledged");
  group.run_until_idle();
  group.members[0].disk = old_disk;
  group.restart_node(0);
  for (const Instant end = group.now + 5s; group.now < end; group.run_for(group.options.tick_interval)) {
    ASSERT_FALSE(group.get_node(0).is_leader());
  }
  EXPECT_FALSE(group.get_node(0).has_diverged());
  EXPECT_EQ(group.members[0].disk.log.get_entry(index).command(), "acknowledged");
}

TEST(RaftRecoveryTest, SoleVoterAwaitsItsPlacementAndEveryMemberOfIt) {
  ScriptedGroup group(1);
  const RaftNode::DurableState old_disk = grow_from_sole_voter(group);
  group.members[0].is_isolated = true;
  RaftNode& node = group.members[0].node.emplace(ServerId{0}, group.options, old_disk, /*seed=*/100, group.now);
  group.run_for(1min);
  ASSERT_TRUE(node.is_recovering());
  group.set_placement({1, 0, 2}, 1);
  group.run_for(1min);
  EXPECT_THAT(node.get_status(group.now).unanswered_voters(), ElementsAre(1, 2));
}

TEST(RaftRecoveryTest, FormerSoleVoterThatLedInIsolationAbandonsItsLog) {
  for (const bool learns_from_map : {false, true}) {
    const ExpectedEvents events{"raft.obsolete_sole_voter_detected"};
    ScriptedGroup group(1);
    const RaftNode::DurableState old_disk = grow_from_sole_voter(group);
    group.members[0].is_isolated = true;
    group.members[0].disk = old_disk;
    group.restart_node(0);
    group.run_for(3s);
    ASSERT_TRUE(group.get_node(0).is_leader());
    ASSERT_EQ(group.get_node(0).get_term(), group.get_node(1).get_term());
    if (learns_from_map) {
      group.get_node(0).set_placement({ServerId{1}, ServerId{0}, ServerId{2}}, 1, /*settled_version=*/1);
    } else {
      group.members[0].is_isolated = false;
    }
    group.run_for(3s);
    EXPECT_TRUE(group.get_node(0).has_diverged());
    EXPECT_FALSE(group.get_node(0).is_leader());
    EXPECT_TRUE(group.get_node(1).is_leader());
  }
}

TEST(RaftRecoveryTest, EntryThatOnlyLearnerStoredDoesNotBlockElection) {
  ScriptedGroup group(1);
  group.restart_node(1);
  group.should_hold = [](const auto& message) { return message.append_reply().durable_index() > 0; };
  group.set_placement({0, 1}, 1);
  group.run_for(500ms);
  group.members[0].is_disk_stalled = true;
  const LogIndex index = group.propose(0, "lost by the leader");
  group.run_until_idle();
  ASSERT_EQ(group.members[1].disk.log.get_last_index(), index);
  group.members[0].is_disk_stalled = false;
  group.restart_node(0);
  EXPECT_EQ(group.wait_for_leader(), 0);
}

TEST(RaftRecoveryTest, LeaderThatDiesAfterAnsweringBlocksOnlyForCommittedEntries) {
  for (const bool is_committed : {false, true}) {
    ScriptedGroup group(3);
    const RaftNode::DurableState old_disk = group.members[1].disk;
    group.should_hold = [=](const auto& message) {
      return message.has_append() && (message.receiver() == 2 || !is_committed);
    };
    group.propose(0, "command");
    group.run_until_idle();
    group.should_hold = [](const auto& message) { return message.has_append(); };
    group.members[1].disk = old_disk;
    group.restart_node(1);
    group.run_until_idle();
    group.members[0].is_isolated = true;
    group.should_hold = {};
    group.run_for(5s);
    EXPECT_EQ(group.get_node(1).get_leader().has_value(), !is_committed);
    EXPECT_EQ(group.get_node(1).get_status(group.now).unanswered_voters_size(), is_committed ? 1 : 0);
    group.get_node(1).force_recovery({ServerId{0}}, group.now);
    EXPECT_NE(group.wait_for_leader(), 0);
  }
}

void check_recovery_of_recreated_member(bool restores_old_disk) {
  ScriptedGroup group(3);
  group.restart_node(3);
  group.members[3].is_isolated = true;
  group.set_placement({0, 1, 3}, 1);
  group.run_for(500ms);
  ASSERT_EQ(group.get_node(1).get_status(group.now).learners_size(), 1);
  const RaftNode::DurableState old_disk = group.members[0].disk;
  group.members[1].is_isolated = true;
  group.members[3].is_isolated = false;
  group.run_for(3s);
  ASSERT_FALSE(contains_id(group.get_node(0).get_status(group.now).voters(), 2U));
  const LogIndex index = group.propose(0, "acknowledged");
  group.run_until_idle();
  ASSERT_EQ(group.get_node(0).get_commit_index(), index);

  // Server 2 deletes its replica and is added again, and server 0 loses its disk.
  group.members[3].is_isolated = true;
  group.members[1].is_isolated = false;
  for (const uint32_t id : {0, 2}) {
    group.members[id].disk = id == 0 && restores_old_disk ? old_disk : RaftNode::DurableState();
    group.restart_node(id).set_placement({ServerId{0}, ServerId{2}, ServerId{3}}, 2, /*settled_version=*/1);
  }
  group.run_for(5s);
  ASSERT_EQ(group.get_node(1).get_leader(), std::nullopt);
  group.members[3].is_isolated = false;
  EXPECT_EQ(group.get_node(group.wait_for_leader()).get_log().get_entry(index).command(), "acknowledged");
}

TEST(RaftRecoveryTest, RecreatedMemberDoesNotRecoverFromAStepOfTheMoveThatRemovedIt) {
  for (const bool restores_old_disk : {false, true}) check_recovery_of_recreated_member(restores_old_disk);
}

TEST(RaftRecoveryTest, ForcedRecoveryServesAndReturningVoterDetectsDivergence) {
  ScriptedGroup group(3);
  const RaftNode::DurableState old_disk = group.members[1].disk;
  group.members[2].is_isolated = true;
  group.propose(0, "lost by the override");
  group.run_until_idle();
  group.members[0].is_isolated = true;
  group.members[2].is_isolated = false;
  group.members[1].disk = old_disk;
  group.restart_node(1);
  group.run_until_idle();
  ASSERT_TRUE(group.get_node(1).force_recovery({ServerId{0}}, group.now));
  group.wait_for_leader();
  group.members[0].is_isolated = false;
  group.run_for(1s);
  EXPECT_TRUE(group.get_node(0).has_diverged());
}

}  // namespace
}  // namespace hlfs
