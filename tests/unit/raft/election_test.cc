// Elections, leases, transfers and membership. Hashes name fixes in canonical/raft or cowsql/raft.
#include <gmock/gmock.h>

#include "scripted_group.h"

namespace hlfs {
namespace {

using testing::ElementsAre;
using testing::UnorderedElementsAre;

TEST(RaftElectionTest, IsolatedFollowerDoesNotDisturbLeader) {
  ScriptedGroup group(3);
  const Term term = group.get_node(0).get_term();
  group.members[2].is_isolated = true;
  group.run_for(10s);
  group.members[2].is_isolated = false;
  group.run_for(2s);
  EXPECT_TRUE(group.get_node(0).is_leading());
  EXPECT_EQ(group.get_node(2).get_term(), term);
}

TEST(RaftElectionTest, FollowerWithHungDiskDelaysNoFailover) {
  // It knows of the hang either from its own pending write, or from another replica of its server.
  for (const bool has_pending_write : {true, false}) {
    ScriptedGroup group(5);
    // The second member of the placement would campaign first.
    group.set_placement({0, 1, 2, 3, 4}, 0);
    group.members[1].is_disk_stalled = true;
    if (has_pending_write) {
      group.propose(0, "command");
    } else {
      group.get_node(1).set_declines_leadership(true);
    }
    group.run_for(1s);
    group.members[0].is_isolated = true;
    const Instant start = group.now;
    group.wait_for_leader();
    EXPECT_LT(group.now - start, 1400ms) << "has_pending_write=" << has_pending_write;
  }
}

TEST(RaftElectionTest, CandidateWhoseTermIsNotDurableCampaignsOnce) {
  ScriptedGroup group(5);
  group.set_placement({0, 1, 2, 3, 4}, 0);
  group.members[1].is_disk_stalled = true;
  group.run_for(1s);
  const Term term = group.get_node(0).get_term();
  group.members[0].is_isolated = true;
  const uint32_t leader = group.wait_for_leader();
  EXPECT_EQ(group.get_node(leader).get_term(), term + 2);
}

TEST(RaftElectionTest, LeaseEndsBeforeSuccessorIsElected) {
  ScriptedGroup group(3);
  group.members[0].is_isolated = true;
  const Instant start = group.now;
  while (group.get_node(0).has_lease(group.now)) group.run_for(group.options.tick_interval);
  EXPECT_EQ(group.get_node(1).get_term(), group.get_node(0).get_term());
  group.wait_for_leader();
  EXPECT_LT(group.now - start, 2s);
  group.run_for(500ms);
  EXPECT_FALSE(group.get_node(0).is_leader());
}

TEST(RaftElectionTest, SuccessorLearnsLastContactOfPredecessorFromItsVoter) {
  ScriptedGroup group(3);
  group.members[1].is_isolated = true;
  group.run_for(3s);
  group.members[0].is_isolated = true;
  group.members[1].is_isolated = false;
  const Instant contact_time = group.get_node(0).get_contact_time();
  group.elect_leader(1);
  EXPECT_EQ(group.get_node(1).get_predecessor_contact_time(), contact_time);
}

TEST(RaftElectionTest, OnlyRepliesToLaterHeartbeatsConfirmARound) {
  ScriptedGroup group(3);
  RaftNode& leader = group.get_node(0);
  group.should_hold = [](const proto::RaftMessage& message) { return message.has_append_reply(); };
  const uint64_t first_round = leader.request_confirmation();
  EXPECT_EQ(leader.request_confirmation(), first_round);
  group.run_until_idle();
  EXPECT_LT(leader.get_confirmed_round(), first_round);

  const uint64_t second_round = leader.request_confirmation();
  group.members[0].is_isolated = true;
  group.deliver_held_messages();
  EXPECT_EQ(leader.get_confirmed_round(), first_round);
  group.members[0].is_isolated = false;
  group.run_for(group.options.heartbeat_interval);
  EXPECT_EQ(leader.get_confirmed_round(), second_round);
}

TEST(RaftElectionTest, OnlyAFollowerWithARecentAppendAttestsItsTerm) {
  ScriptedGroup group(3);
  EXPECT_EQ(group.get_node(0).attest_term(group.now), std::nullopt);
  EXPECT_EQ(group.restart_node(2).attest_term(group.now), std::nullopt);
  group.run_for(2s);
  group.members[0].is_isolated = true;
  group.run_for(group.options.heartbeat_interval);
  const Instant attestation_time = group.now;
  EXPECT_EQ(group.get_node(2).attest_term(group.now), group.get_node(0).get_term());
  group.run_for(2 * group.options.heartbeat_interval);
  EXPECT_EQ(group.get_node(2).attest_term(group.now), std::nullopt);
  group.elect_leader(1);
  EXPECT_EQ(group.get_node(1).get_predecessor_contact_time(), attestation_time);
}

TEST(RaftElectionTest, StallOfAllProcessesCausesNoElection) {
  ScriptedGroup group(3);
  const Term term = group.get_node(0).get_term();
  group.now += 5s;
  EXPECT_FALSE(group.get_node(0).has_lease(group.now));
  group.run_for(2s);
  EXPECT_TRUE(group.get_node(0).has_lease(group.now));
  EXPECT_EQ(group.get_node(0).get_term(), term);
}

// a54636b, 634cb11, f65b6e7
TEST(RaftElectionTest, ElectionWaitsForDurableTermAndEntries) {
  for (const uint32_t stalled : {1, 2}) {
    ScriptedGroup group(3);
    group.members[stalled].is_disk_stalled = true;
    const LogIndex index = group.propose(0, "committed without the stalled disk");
    group.run_until_idle();
    group.members[0].is_isolated = true;
    group.run_for(5s);
    EXPECT_FALSE(group.get_node(1).is_leader() || group.get_node(2).is_leader());
    group.members[stalled].is_disk_stalled = false;
    EXPECT_EQ(group.get_node(group.wait_for_leader()).get_log().get_entry(index).command(),
              "committed without the stalled disk");
  }
}

// 4fbd3c0, 2a38d3d
TEST(RaftElectionTest, ReplicaThatAwaitsSnapshotVotesAndEndsItsCandidacyOnInstallation) {
  ScriptedGroup group(3);
  group.members[2].is_isolated = true;
  const LogIndex index = group.propose(0, "command");
  group.run_for(200ms);
  for (const uint32_t id : {0, 1}) group.get_node(id).compact_log(index, 0);
  group.members[2].is_isolated = false;
  group.run_for(200ms);
  ASSERT_TRUE(group.get_node(2).get_snapshot_source());
  group.members[0].is_isolated = true;
  ASSERT_EQ(group.wait_for_leader(), 1);

  group.members[2].is_isolated = true;
  group.run_for(2s);
  ASSERT_EQ(group.get_node(2).get_status(group.now).role(), proto::REPLICA_CANDIDATE);
  const RaftLog& log = group.get_node(1).get_log();
  group.get_node(2).restore_snapshot(log.get_base(), log.get_configuration(index), group.get_node(1).get_term(),
                                     group.now);
  EXPECT_EQ(group.get_node(2).get_status(group.now).role(), proto::REPLICA_FOLLOWER);
}

// 458be3d2
TEST(RaftElectionTest, TransferEndsLeaseAndWaitsForDurableLog) {
  ScriptedGroup group(3);
  const Term term = group.get_node(0).get_term();
  group.members[1].is_disk_stalled = true;
  group.propose(0, "sent but not stored");
  group.run_until_idle();
  group.get_node(0).transfer_leadership(ServerId{1}, group.now);
  EXPECT_FALSE(group.get_node(0).has_lease(group.now));
  group.run_until_idle();
  EXPECT_EQ(group.get_node(1).get_term(), term);
  group.members[1].is_disk_stalled = false;
  group.run_until_idle();
  EXPECT_TRUE(group.get_node(1).has_lease(group.now));
}

TEST(RaftElectionTest, FailedTransferContinuesInNewTerm) {
  ScriptedGroup group(3);
  const Term term = group.get_node(0).get_term();
  group.members[1].is_isolated = true;
  group.propose(0, "command");
  group.get_node(0).transfer_leadership(ServerId{1}, group.now);
  EXPECT_EQ(group.wait_for_leader(), 0);
  EXPECT_EQ(group.get_node(0).get_term(), term + 1);
}

TEST(RaftElectionTest, LeaderWithStalledDiskTransfersLeadership) {
  ScriptedGroup group(3);
  group.set_placement({0, 1, 2}, 0);
  group.members[0].is_disk_stalled = true;
  group.propose(0, "command");
  group.run_for(20s);
  EXPECT_TRUE(group.get_node(1).is_leading());
}

TEST(RaftElectionTest, LeaderThatHandsOverLeavesMembershipChangeToSuccessor) {
  ScriptedGroup group(3);
  group.run_for(1s);
  group.set_placement({0, 1, 2}, 1);
  group.get_node(0).set_declines_leadership(true);
  group.run_for(1s);
  EXPECT_TRUE(group.get_node(1).is_leading());
  EXPECT_EQ(group.get_node(1).get_log().get_configuration(group.get_last_index(1)).placement_version(), 1);
}

TEST(RaftElectionTest, StoppingLeaderTransfersLeadershipAndDoesNotGetItBack) {
  ScriptedGroup group(3);
  group.set_placement({0, 1, 2}, 0);
  group.run_for(1s);
  group.get_node(0).set_declines_leadership(true);
  EXPECT_FALSE(group.get_node(0).can_stop_safely());
  group.run_for(group.options.heartbeat_interval);
  EXPECT_TRUE(group.get_node(0).can_stop_safely());
  const Term term = group.get_node(1).get_term();
  group.run_for(20s);
  EXPECT_TRUE(group.get_node(1).is_leading());
  EXPECT_EQ(group.get_node(1).get_term(), term);
}

TEST(RaftMembershipTest, GroupMovesToDisjointPlacement) {
  ScriptedGroup group(3);
  for (const uint32_t id : {3, 4, 5}) group.restart_node(id);
  group.set_placement({4, 5, 3}, 1);
  group.run_for(5s);
  const proto::ReplicaStatus status = group.get_node(4).get_status(group.now);
  EXPECT_EQ(status.role(), proto::REPLICA_LEADER);
  EXPECT_THAT(status.voters(), UnorderedElementsAre(3, 4, 5));
  EXPECT_TRUE(status.is_configuration_committed());
}

TEST(RaftMembershipTest, LearnerReplacesDeadVoterOnlyAfterCatchingUp) {
  ScriptedGroup group(3);
  group.members[2].is_isolated = true;
  group.restart_node(3);
  group.members[3].is_disk_stalled = true;
  group.set_placement({0, 1, 3}, 1);
  group.run_for(3s);
  EXPECT_THAT(group.get_node(0).get_status(group.now).learners(), ElementsAre(3));
  group.members[3].is_disk_stalled = false;
  group.run_for(1s);
  EXPECT_THAT(group.get_node(0).get_status(group.now).voters(), ElementsAre(0, 1, 3));
}

// baa8f52
TEST(RaftMembershipTest, TruncationRestoresPreviousConfiguration) {
  ScriptedGroup group(3);
  group.members[0].is_isolated = true;
  group.get_node(0).set_placement({ServerId{0}, ServerId{1}}, 1);
  group.wait_for_leader();
  ASSERT_THAT(group.get_node(0).get_status(group.now).voters(), ElementsAre(0, 1));
  group.members[0].is_isolated = false;
  group.run_for(500ms);
  EXPECT_THAT(group.get_node(0).get_status(group.now).voters(), ElementsAre(0, 1, 2));
}

TEST(RaftMembershipTest, AvoidedLeadershipMovesOnlyToABlobHolderThatAcceptsIt) {
  ScriptedGroup group(5);
  const std::vector members{ServerId{0}, ServerId{1}, ServerId{2}, ServerId{3}, ServerId{4}};
  for (const ServerId id : members) group.get_node(id).set_placement(members, 1, 0, {ServerId{3}, ServerId{4}});
  group.run_for(1s);
  ASSERT_TRUE(group.get_node(0).is_metadata_member(ServerId{3}));
  const Term term = group.get_node(0).get_term();
  for (const uint32_t id : {1, 2}) group.get_node(id).set_avoids_leadership(true);
  group.run_for(1s);
  group.get_node(0).set_avoids_leadership(true);
  group.run_for(2s);
  EXPECT_EQ(group.get_node(0).get_term(), term);
  // Only the metadata members are left as successors.
  for (const uint32_t id : {1, 2}) group.get_node(id).set_slow(true);
  group.run_for(2s);
  EXPECT_EQ(group.get_node(0).get_term(), term);

  group.get_node(2).set_slow(false);
  group.get_node(2).set_avoids_leadership(false);
  group.run_for(2s);
  EXPECT_TRUE(group.get_node(2).is_leading());
  group.get_node(0).set_avoids_leadership(false);
  group.run_for(2s);
  EXPECT_TRUE(group.get_node(0).is_leading());
}

TEST(RaftMembershipTest, LeaderIgnoresOlderPlacement) {
  ScriptedGroup group(3);
  group.get_node(0).set_placement({ServerId{1}, ServerId{0}, ServerId{2}}, 2);
  group.get_node(1).set_placement({ServerId{0}, ServerId{1}}, 1);
  group.run_for(3s);
  EXPECT_TRUE(group.get_node(1).is_leading());
  EXPECT_THAT(group.get_node(1).get_status(group.now).voters(), ElementsAre(0, 1, 2));
}

}  // namespace
}  // namespace hlfs
