// The exclusion of members that are down, and the restart rule in a group of two voters.
#include <gmock/gmock.h>

#include "scripted_group.h"
#include "support/expected_events.h"

namespace hlfs {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;
using testing::UnorderedElementsAre;

class RaftExclusionTest : public testing::Test {
 protected:
  RaftExclusionTest() { create_group(); }

  void create_group() {
    group_ = ScriptedGroup(3);
    group_.set_placement({0, 1, 2}, 1);
    group_.run_for(1s);
  }
  void restart_node(uint32_t id) {
    group_.restart_node(id);
    group_.set_placement({0, 1, 2}, 1);
  }
  proto::ReplicaStatus get_status(uint32_t id) { return group_.get_node(id).get_status(group_.now); }
  void isolate_until_excluded(uint32_t id) {
    group_.members[id].is_isolated = true;
    group_.run_for(9s);
    ASSERT_THAT(get_status(group_.wait_for_leader()).excluded_learners(), ElementsAre(id));
  }
  LogIndex commit_command(uint32_t leader) {
    const LogIndex index = group_.propose(leader, "acknowledged");
    group_.run_until_idle();
    EXPECT_EQ(group_.get_node(leader).get_commit_index(), index);
    return index;
  }
  void expect_leader_with_command(LogIndex index) {
    const RaftLog& log = group_.get_node(group_.wait_for_leader()).get_log();
    ASSERT_GE(log.get_last_index(), index);
    EXPECT_EQ(log.get_entry(index).command(), "acknowledged");
  }
  void expect_no_leader(std::initializer_list<uint32_t> ids) {
    for (const Instant end = group_.now + 20s; group_.now < end; group_.run_for(group_.options.tick_interval)) {
      for (const uint32_t id : ids) ASSERT_FALSE(group_.get_node(id).is_leader()) << "id=" << id;
    }
  }

  ScriptedGroup group_{3};
};

TEST_F(RaftExclusionTest, VoterRestartsWithAnyDiskWhileExcludedMemberIsDown) {
  const ExpectedEvents events{"raft.voter_excluded", "raft.recovered_without_excluded_learner"};
  for (const auto& [down_id, restarted_id] : {std::pair(2, 1), {2, 0}, {0, 1}, {0, 2}}) {
    for (const std::string_view disk : {"current", "old", "empty"}) {
      SCOPED_TRACE(fmt::format("down_id={} restarted_id={} disk={}", down_id, restarted_id, disk));
      create_group();
      const RaftNode::DurableState old_disk = group_.members[restarted_id].disk;
      isolate_until_excluded(down_id);
      const LogIndex index = commit_command(group_.wait_for_leader());
      if (disk != "current") group_.members[restarted_id].disk = disk == "old" ? old_disk : RaftNode::DurableState();
      restart_node(restarted_id);
      group_.run_for(3s);
      expect_leader_with_command(index);
      commit_command(group_.wait_for_leader());
    }
  }
}

TEST_F(RaftExclusionTest, MemberKeepsItsVoteThroughShortPartition) {
  group_.members[2].is_isolated = true;
  group_.run_for(group_.options.exclusion_delay - 500ms);
  group_.members[2].is_isolated = false;
  group_.members[1].is_isolated = true;
  group_.run_for(500ms);
  commit_command(0);
}

TEST_F(RaftExclusionTest, ExitedMemberIsExcludedWithoutDelayAndVotesAgainAfterItsReturn) {
  group_.members[2].is_isolated = true;
  group_.get_node(0).set_exit_detector([this](ServerId id) { return group_.members[id].is_isolated; });
  group_.run_for(200ms);
  EXPECT_THAT(get_status(0).excluded_learners(), ElementsAre(2));
  group_.members[2].is_isolated = false;
  restart_node(2);
  group_.run_for(500ms);
  EXPECT_THAT(get_status(0).voters(), ElementsAre(0, 1, 2));
  EXPECT_THAT(get_status(0).excluded_learners(), IsEmpty());
}

TEST_F(RaftExclusionTest, StoppingMemberIsExcludedButTwoVotersRemain) {
  for (const uint32_t id : {2, 1}) {
    group_.get_node(id).prepare_stop();
    EXPECT_TRUE(group_.get_node(id).is_exclusion_pending());
    group_.run_for(600ms);
    EXPECT_EQ(group_.get_node(id).is_exclusion_pending(), id == 1);
    group_.run_for(20s);
    EXPECT_THAT(get_status(0).voters(), ElementsAre(0, 1));
  }
}

TEST_F(RaftExclusionTest, MembersThatStopTogetherAllRemainVoters) {
  for (const uint32_t id : {0, 1, 2}) group_.get_node(id).prepare_stop();
  group_.run_for(2s);
  EXPECT_THAT(get_status(0).voters(), ElementsAre(0, 1, 2));
}

TEST_F(RaftExclusionTest, ExclusionWaitsUntilRemainingFollowerHasCaughtUp) {
  group_.members[1].is_disk_stalled = true;
  commit_command(0);
  group_.run_for(1s);
  group_.get_node(2).prepare_stop();
  group_.run_for(10s);
  commit_command(0);
  group_.members[1].is_disk_stalled = false;
  group_.run_for(1s);
  EXPECT_THAT(get_status(0).excluded_learners(), ElementsAre(2));
}

TEST_F(RaftExclusionTest, LogKeepsEntriesThatExcludedMemberLacks) {
  group_.members[2].is_isolated = true;
  const LogIndex index = commit_command(0);
  for (const Instant end = group_.now + 9s; group_.now < end; group_.run_for(group_.options.tick_interval)) {
    for (const uint32_t id : {0, 1}) group_.get_node(id).compact_log(group_.get_node(id).get_commit_index(), 1 << 20);
  }
  ASSERT_THAT(get_status(0).excluded_learners(), ElementsAre(2));
  for (const uint32_t id : {0, 1}) EXPECT_LT(group_.get_node(id).get_log().get_base().index, index);
}

// If server 2 stored its uncommitted removal, it could not campaign, although only it has the command.
TEST_F(RaftExclusionTest, UncommittedExclusionKeepsEntryThatOnlyRemovedVoterHas) {
  group_.should_hold = [](const auto& message) { return message.receiver() == 1; };
  const LogIndex index = commit_command(0);
  group_.get_node(0).set_exit_detector([](ServerId id) { return id == 2; });
  group_.run_for(100ms);
  ASSERT_THAT(get_status(0).voters(), ElementsAre(0, 1));
  group_.should_hold = {};
  group_.members[0].disk = {};
  restart_node(0);
  expect_leader_with_command(index);
}

TEST_F(RaftExclusionTest, RestartAwaitsVoterWhoseExclusionWasNeverCommitted) {
  group_.members[0].is_isolated = true;
  group_.get_node(0).set_exit_detector([](ServerId id) { return id == 2; });
  group_.run_for(100ms);
  ASSERT_THAT(get_status(0).voters(), ElementsAre(0, 1));
  const RaftNode::DurableState old_disk = group_.members[0].disk;
  group_.get_node(2).set_placement({}, 1);
  group_.elect_leader(2, [](const auto& message) { return message.has_append() && message.receiver() == 1; });
  group_.members[0].is_isolated = false;
  group_.run_for(300ms);
  const LogIndex index = commit_command(2);

  group_.should_hold = {};
  group_.members[2].is_isolated = true;
  group_.members[0].disk = old_disk;
  restart_node(0);
  expect_no_leader({0, 1});
  group_.members[2].is_isolated = false;
  expect_leader_with_command(index);
}

TEST_F(RaftExclusionTest, PromotionNeedsBothVoters) {
  isolate_until_excluded(2);
  group_.members[1].is_isolated = true;
  group_.members[2].is_isolated = false;
  group_.run_for(700ms);
  const LogIndex index = group_.propose(0, "command");
  group_.run_until_idle();
  ASSERT_EQ(group_.members[2].disk.log.get_last_index(), index);
  EXPECT_LT(group_.get_node(0).get_commit_index(), index);
}

TEST_F(RaftExclusionTest, RestartAwaitsLearnerWhosePromotionTheOtherVoterMissed) {
  isolate_until_excluded(2);
  group_.members[2].is_isolated = false;
  for (int count = 0; count < 100 && !get_status(1).excluded_learners().empty(); ++count) {
    group_.run_for(group_.options.tick_interval);
  }
  group_.members[1].is_isolated = true;
  group_.run_for(500ms);
  ASSERT_THAT(get_status(1).voters(), ElementsAre(0, 1));
  const LogIndex index = commit_command(0);

  group_.members[1].is_isolated = false;
  group_.members[2].is_isolated = true;
  group_.members[0].disk = {};
  restart_node(0);
  expect_no_leader({0, 1});
  EXPECT_THAT(get_status(0).unanswered_voters(), ElementsAre(2));
  group_.members[2].is_isolated = false;
  expect_leader_with_command(index);
}

TEST_F(RaftExclusionTest, ReplacementThatIsDownIsExcludedToo) {
  const ExpectedEvents events{"raft.learner_excluded"};
  isolate_until_excluded(2);
  group_.set_placement({0, 1, 3}, 2);
  group_.run_for(9s);
  EXPECT_THAT(get_status(0).excluded_learners(), ElementsAre(2, 3));
  group_.restart_node(1);
  group_.run_for(1s);
  commit_command(0);

  // The leaving member votes until its successor does.
  group_.members[2].is_isolated = false;
  group_.run_for(2s);
  EXPECT_THAT(get_status(0).voters(), ElementsAre(0, 1, 2));
  group_.restart_node(3);
  group_.run_for(2s);
  EXPECT_THAT(get_status(0).voters(), ElementsAre(0, 1, 3));
  EXPECT_THAT(get_status(0).learners(), IsEmpty());
}

// Server 2 knows that it is a learner, so it sends no message that would make server 0 probe it.
TEST_F(RaftExclusionTest, RestartBesideAnEmptyVoterProbesTheExcludedMemberThatIsLeaving) {
  group_.get_node(2).prepare_stop();
  group_.run_for(1s);
  ASSERT_THAT(get_status(2).excluded_learners(), ElementsAre(2));
  group_.members[2].is_isolated = true;
  group_.set_placement({0, 1, 3}, 2);
  group_.run_for(1s);
  const LogIndex index = commit_command(0);

  group_.members[1].disk = {};
  for (const uint32_t id : {0, 1, 3}) group_.restart_node(id);
  group_.set_placement({0, 1, 3}, 2);
  expect_no_leader({0, 1, 3});
  ASSERT_THAT(get_status(0).empty_voters(), ElementsAre(1));
  group_.members[2].is_isolated = false;
  group_.run_for(1s);
  ASSERT_FALSE(group_.get_node(0).is_recovering());
  expect_leader_with_command(index);
}

TEST_F(RaftExclusionTest, OverrideContinuesWithSurvivingVoterAndLearner) {
  for (const uint32_t lost_id : {0, 1}) {
    for (const bool restarts_survivors : {false, true}) {
      SCOPED_TRACE(fmt::format("lost_id={} restarts_survivors={}", lost_id, restarts_survivors));
      const ExpectedEvents events{"raft.promotion_forced"};
      create_group();
      isolate_until_excluded(2);
      const LogIndex index = commit_command(0);
      group_.members[lost_id].is_isolated = true;
      group_.run_for(2s);
      group_.members[2].is_isolated = false;
      const std::initializer_list<uint32_t> survivors{1 - lost_id, 2};
      for (const uint32_t id : survivors) {
        if (restarts_survivors) restart_node(id);
      }
      expect_no_leader(survivors);
      for (const uint32_t id : survivors) group_.get_node(id).force_recovery({ServerId{lost_id}}, group_.now);
      expect_leader_with_command(index);
      group_.run_for(9s);
      EXPECT_THAT(get_status(2).voters(), UnorderedElementsAre(1 - lost_id, 2));
      const LogIndex later_index = commit_command(group_.wait_for_leader());

      group_.members[lost_id].is_isolated = false;
      group_.run_for(9s);
      EXPECT_THAT(get_status(lost_id).voters(), UnorderedElementsAre(0, 1, 2));
      expect_leader_with_command(later_index);
    }
  }
}

TEST_F(RaftExclusionTest, OverrideElectsLearnerWithTheMoreCompleteLog) {
  group_.get_node(2).prepare_stop();
  group_.run_for(1s);
  const LogIndex index = commit_command(0);
  group_.members[0].is_isolated = true;
  group_.members[1].disk = {};
  for (const uint32_t id : {1, 2}) restart_node(id);
  expect_no_leader({1, 2});
  for (const uint32_t id : {1, 2}) EXPECT_TRUE(group_.get_node(id).force_recovery({ServerId{0}}, group_.now));
  expect_leader_with_command(index);
  commit_command(2);
}

TEST_F(RaftExclusionTest, OverrideLetsNoMemberLeadAlone) {
  isolate_until_excluded(2);
  group_.members[0].is_isolated = true;
  group_.run_for(2s);
  EXPECT_FALSE(group_.get_node(1).force_recovery({ServerId{2}}, group_.now));
  EXPECT_TRUE(group_.get_node(1).force_recovery({ServerId{0}, ServerId{2}}, group_.now));
  expect_no_leader({1});
}

}  // namespace
}  // namespace hlfs
