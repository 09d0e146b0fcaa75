// Exclusions and replacements in a group that keeps five voters. See journal/passive-voters.md.
#include <gmock/gmock.h>
#include <gtest/gtest-spi.h>

#include "scripted_group.h"
#include "support/expected_events.h"

namespace hlfs {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;
using testing::UnorderedElementsAre;
using Servers = std::initializer_list<uint32_t>;

class RaftFiveVoterTest : public testing::Test {
 protected:
  RaftFiveVoterTest() { group_.set_placement({0, 1, 2, 3, 4}, 1); }

  void set_isolated(Servers ids, bool is_isolated = true) {
    for (const uint32_t id : ids) group_.members[id].is_isolated = is_isolated;
  }

  void restart_servers(Servers ids) {
    for (const uint32_t id : ids) group_.restart_node(id);
    set_isolated(ids, false);
    group_.set_placement({0, 1, 2, 3, 4}, 1);
  }

  void exclude_servers(Servers ids) {
    set_isolated(ids);
    group_.run_for(7s);
    ASSERT_THAT(get_configuration(0).excluded_voters(), testing::ElementsAreArray(ids));
  }

  const proto::Configuration& get_configuration(uint32_t id) {
    return group_.get_node(id).get_log().get_latest_configuration();
  }

  // Returns the leader.
  uint32_t expect_commit() {
    group_.run_for(4s);
    const uint32_t leader = group_.wait_for_leader();
    const LogIndex index = group_.propose(leader, "later");
    group_.run_for(200ms);
    EXPECT_GE(group_.get_node(leader).get_commit_index(), index);
    return leader;
  }

  // Servers 1, 2 and 5 share a domain. Server 5 replaces server 1, and server 6, which is down, is to replace server 4.
  void start_replacement() {
    for (const uint32_t id : {5, 6}) group_.restart_node(id);
    set_isolated({6});
    std::map<ServerId, std::string> domains;
    for (const char* domain : {"a", "b", "b", "c", "c", "b", "a"}) domains.emplace(domains.size(), domain);
    for (auto& [id, member] : group_.members) member.node->set_failure_domains(domains);
    group_.set_placement({0, 2, 3, 5, 6}, 2);
  }

  ScriptedGroup group_{5};
};

TEST_F(RaftFiveVoterTest, ExcludedVotersStayVotersAndReturn) {
  const ExpectedEvents events{"raft.passive_voter_excluded"};
  exclude_servers({3, 4});
  EXPECT_EQ(get_configuration(0).voters_size(), 5);
  restart_servers({0, 1, 2});
  EXPECT_EQ(expect_commit(), 0);
  restart_servers({4});
  set_isolated({3}, false);
  group_.run_for(3s);
  EXPECT_THAT(get_configuration(0).passive_voters(), IsEmpty());
}

TEST_F(RaftFiveVoterTest, FourServersContinueAfterSlowShutdown) {
  for (const uint32_t id : {4, 3, 2, 1}) {
    group_.get_node(id).prepare_stop();
    group_.run_for(200ms);
    set_isolated({id});
    group_.run_for(10s);
  }
  set_isolated({0});
  restart_servers({1, 2, 3, 4});
  EXPECT_THAT(get_configuration(expect_commit()).passive_voters(), testing::Not(testing::Contains(4)));
}

TEST_F(RaftFiveVoterTest, RestartBesideDownVoterAndStalledDisk) {
  exclude_servers({4});
  group_.members[3].is_disk_stalled = true;
  restart_servers({2});
  expect_commit();
}

TEST_F(RaftFiveVoterTest, RestartedExcludedVoterReplacesAThirdFailedOne) {
  exclude_servers({3, 4});
  set_isolated({0});
  group_.run_for(10s);
  restart_servers({4});
  expect_commit();
}

TEST_F(RaftFiveVoterTest, ExcludedVoterThatReturnsAtOnceReplacesAThirdFailedOne) {
  exclude_servers({3, 4});
  set_isolated({1});
  restart_servers({4});
  group_.run_for(10s);
  expect_commit();
}

// Server 1 could have lost an entry that it has committed with servers 0 and 3.
TEST_F(RaftFiveVoterTest, RestartedExcludedVoterAndRestartedActiveVoterElectNobody) {
  exclude_servers({3, 4});
  set_isolated({0});
  restart_servers({1, 4});
  for (int count = 0; count < 200; ++count) {
    group_.run_for(group_.options.tick_interval);
    for (const uint32_t id : {1, 2, 4}) ASSERT_FALSE(group_.get_node(id).is_leader());
  }
}

// Server 0 could have promoted server 5, and committed with it and the two excluded voters.
TEST_F(RaftFiveVoterTest, RestartedExcludedVoterBesideALearnerElectsNobody) {
  exclude_servers({3, 4});
  group_.restart_node(5);
  set_isolated({5});
  group_.set_placement({0, 1, 2, 4, 5}, 2);
  group_.run_for(1s);
  ASSERT_THAT(get_configuration(1).learners(), ElementsAre(5));
  set_isolated({0});
  group_.restart_node(4);
  set_isolated({4}, false);
  group_.set_placement({0, 1, 2, 4, 5}, 2);
  for (int count = 0; count < 200; ++count) {
    group_.run_for(group_.options.tick_interval);
    for (const uint32_t id : {1, 2, 4}) ASSERT_FALSE(group_.get_node(id).is_leader());
  }
}

TEST_F(RaftFiveVoterTest, StalledCommitIsReported) {
  for (const uint32_t id : {2, 3, 4}) group_.members[id].is_disk_stalled = true;
  group_.propose(0, "command");
  group_.run_for(5s);
  EXPECT_TRUE(group_.get_node(0).get_status(group_.now).is_commit_stalled());
  group_.members[2].is_disk_stalled = false;
  group_.run_until_idle();
  EXPECT_FALSE(group_.get_node(0).get_status(group_.now).is_commit_stalled());
}

// The leader could return with an old disk, and be confirmed by servers 1 and 2.
TEST_F(RaftFiveVoterTest, PassiveVotersAndOneActiveVoterElectNobody) {
  exclude_servers({3, 4});
  set_isolated({0, 1});
  set_isolated({3, 4}, false);
  for (int count = 0; count < 200; ++count) {
    group_.run_for(group_.options.tick_interval);
    for (const uint32_t id : {2, 3, 4}) ASSERT_FALSE(group_.get_node(id).is_leader());
  }
}

// Server 1 could forget its vote, be confirmed without an answer of the candidate, and vote again in that term.
TEST_F(RaftFiveVoterTest, PassiveVoterDoesNotCampaign) {
  for (const uint32_t id : {0, 1, 2, 3}) group_.get_node(id).set_exit_detector([](ServerId peer) { return peer == 4; });
  group_.run_for(1s);
  ASSERT_THAT(get_configuration(4).excluded_voters(), ElementsAre(4));
  ASSERT_EQ(group_.get_last_index(4), group_.get_last_index(0));
  set_isolated({0});
  group_.should_hold = [](const auto& message) { return message.has_vote_request() && message.sender() != 4; };
  group_.run_for(10s);
  EXPECT_FALSE(group_.get_node(4).is_leader());
}

TEST_F(RaftFiveVoterTest, PassiveVoterNeverHasTheLongestLog) {
  exclude_servers({3, 4});
  set_isolated({3, 4}, false);
  group_.should_hold = [](const auto& message) { return message.receiver() == 1 || message.receiver() == 2; };
  group_.propose(0, "uncommitted");
  group_.run_for(500ms);
  set_isolated({0});
  group_.should_hold = {};
  restart_servers({1, 2, 3, 4});
  expect_commit();
}

// Servers 0, 2 and the passive server 3 commit an entry. Then servers 0 and 2 fail, and servers 1 and 4 return.
class RaftPassiveLongestLogTest : public RaftFiveVoterTest {
 protected:
  void SetUp() override {
    exclude_servers({3});
    set_isolated({1, 4});
    set_isolated({3}, false);
    group_.get_node(0).set_membership_frozen(true);  // The entry precedes the end of the exclusion.
    index_ = group_.propose(0, "acknowledged");
    for (int count = 0; count < 15 && group_.get_node(0).get_commit_index() < index_; ++count)
      group_.run_for(group_.options.tick_interval);
    ASSERT_GE(group_.get_node(0).get_commit_index(), index_);
    ASSERT_THAT(get_configuration(3).excluded_voters(), ElementsAre(3));
    set_isolated({0, 2});
    set_isolated({1, 4}, false);
  }

  void expect_acknowledged_entry() {
    const RaftLog& log = group_.get_node(expect_commit()).get_log();
    ASSERT_GE(log.get_last_index(), index_);
    EXPECT_EQ(log.get_entry(index_).command(), "acknowledged");
  }

  LogIndex index_ = 0;
};

// An expected failure: journal/bugs/passive-voter-with-longest-log-blocks.md.
TEST_F(RaftPassiveLongestLogTest, ThreeIntactVotersElectALeader) {
  group_.run_for(30s);
  const bool has_leader = group_.get_node(3).get_leader().has_value();
  EXPECT_NONFATAL_FAILURE(EXPECT_TRUE(has_leader), "has_leader");
}

TEST_F(RaftPassiveLongestLogTest, ReturnOfAnActiveVoterKeepsTheEntry) {
  group_.run_for(10s);
  restart_servers({2});
  expect_acknowledged_entry();
}

TEST_F(RaftPassiveLongestLogTest, OverrideKeepsTheEntry) {
  group_.run_for(10s);
  for (const uint32_t id : {1, 3, 4}) group_.get_node(id).force_recovery({ServerId{0}, ServerId{2}}, group_.now);
  expect_acknowledged_entry();
}

// If server 3 campaigned, server 4 would forget its vote, and be confirmed by three voters that lack the new term.
TEST_F(RaftPassiveLongestLogTest, OldDiskGivesNoTermTwoLeaders) {
  const RaftNode::DurableState old_disk = group_.members[4].disk;
  const Term old_term = group_.get_node(3).get_term();
  const auto is_request_to_server_1 = [](const auto& message) {
    return message.has_vote_request() && !message.vote_request().is_pre_vote() && message.receiver() == 1;
  };
  group_.should_hold = is_request_to_server_1;
  for (int count = 0; count < 200 && group_.get_node(4).get_term() == old_term; ++count)
    group_.run_for(group_.options.tick_interval);
  const std::vector<proto::RaftMessage> delayed_requests = std::exchange(group_.held_messages, {});
  group_.members[3].is_paused = true;
  set_isolated({3});
  set_isolated({0, 2}, false);
  group_.should_hold = [](const auto& message) { return message.receiver() == 1 && !message.has_probe(); };
  group_.members[4].disk = old_disk;
  restart_servers({4});
  const uint32_t leader = group_.wait_for_leader();
  set_isolated({0, 2, 4});
  set_isolated({3}, false);
  group_.held_messages = delayed_requests;
  group_.deliver_held_messages();
  EXPECT_FALSE(group_.get_node(3).is_leader() && group_.get_node(3).get_term() == group_.get_node(leader).get_term());
}

TEST_F(RaftFiveVoterTest, TwoEmptyDisksAwaitTheExcludedVoter) {
  exclude_servers({4});
  for (const uint32_t id : {2, 3}) group_.members[id].disk = {};
  restart_servers({2, 3});
  group_.run_for(3s);
  for (const uint32_t id : {2, 3}) EXPECT_FALSE(group_.get_node(id).is_confirmed());
}

TEST_F(RaftFiveVoterTest, EmptyAndOldDiskAwaitTheExcludedVoter) {
  exclude_servers({3});
  const RaftNode::DurableState old_disk = group_.members[2].disk;
  set_isolated({1, 4});
  set_isolated({3}, false);
  const uint32_t leader = expect_commit();
  const LogIndex index = group_.get_last_index(leader);
  const LogPosition position = group_.get_node(leader).get_log().get_position(index);
  set_isolated({3});
  group_.members[0].disk = {};
  group_.members[2].disk = old_disk;
  restart_servers({0, 1, 2, 4});
  group_.run_for(5s);
  for (const uint32_t id : {0, 1, 2, 4}) EXPECT_FALSE(group_.get_node(id).is_leader());
  restart_servers({3});
  EXPECT_TRUE(group_.get_node(expect_commit()).get_log().contains(position));
}

// Only servers 1, 2 and the excluded server 3 store an entry. Then server 1 loses its disk, and server 2 that entry.
class RaftHiddenCommitTest : public RaftFiveVoterTest {
 protected:
  // Server 0 is paused, and still takes itself for the leader.
  void commit_entry(Servers excluded_ids = {3}) {
    exclude_servers(excluded_ids);
    old_disk_ = group_.members[2].disk;
    group_.members[0].is_paused = true;
    set_isolated({0, 4});
    set_isolated({3}, false);
    for (const uint32_t id : {1, 2}) group_.get_node(id).set_membership_frozen(keeps_exclusion_);
    const uint32_t leader = expect_commit();
    index_ = group_.propose(leader, "acknowledged");
    group_.run_for(200ms);
    ASSERT_EQ(group_.get_node(leader).get_commit_index(), index_);
    set_isolated({1, 2, 3});
  }

  void restart_with_empty_disk() {
    group_.members[1].disk = {};
    restart_servers({1});
  }

  void restart_with_old_disk() {
    group_.members[2].disk = old_disk_;
    restart_servers({2});
  }

  void restart_lagging_servers() {
    group_.members[0].is_paused = false;
    restart_servers({0, 4});
  }

  // Holds all other messages, so that no replica catches up.
  void exchange_probes() {
    group_.should_hold = [](const auto& message) { return !message.has_probe() && !message.has_probe_reply(); };
    group_.run_for(3s);
    group_.should_hold = {};
  }

  void expect_entry_after_return_of_server_3() {
    group_.run_for(10s);
    set_isolated({3}, false);
    group_.run_for(4s);
    // A passive voter leads only after an override.
    if (keeps_exclusion_) {
      for (auto& [id, member] : group_.members) member.node->force_recovery({ServerId{1}}, group_.now);
    }
    const RaftLog& log = group_.get_node(expect_commit()).get_log();
    ASSERT_GE(log.get_last_index(), index_);
    EXPECT_EQ(log.get_entry(index_).command(), "acknowledged");
  }

  bool keeps_exclusion_ = false;  // The entry precedes the end of the exclusion of server 3.
  RaftNode::DurableState old_disk_;
  LogIndex index_ = 0;
};

TEST_F(RaftHiddenCommitTest, EmptyDiskHearsTheExcludedVoterFirst) {
  commit_entry();
  restart_with_empty_disk();
  restart_servers({3});
  exchange_probes();
  set_isolated({3});
  restart_with_old_disk();
  restart_lagging_servers();
  expect_entry_after_return_of_server_3();
}

TEST_F(RaftHiddenCommitTest, DeposedLeaderResumes) {
  commit_entry();
  restart_with_empty_disk();
  restart_with_old_disk();
  group_.members[0].is_paused = false;
  set_isolated({0, 4}, false);
  ASSERT_TRUE(group_.get_node(0).is_leader());
  expect_entry_after_return_of_server_3();
}

TEST_F(RaftHiddenCommitTest, OldDiskReturnsBeforeTheEmptyOneHasCaughtUp) {
  keeps_exclusion_ = true;
  commit_entry();
  restart_with_empty_disk();
  group_.members[0].is_paused = false;
  set_isolated({0, 2, 4}, false);
  exchange_probes();
  ASSERT_TRUE(group_.get_node(1).is_confirmed());
  restart_with_old_disk();
  exchange_probes();
  expect_entry_after_return_of_server_3();
}

TEST_F(RaftHiddenCommitTest, DiskIsEmptiedBeforeTheOldOneHasCaughtUp) {
  keeps_exclusion_ = true;
  commit_entry();
  restart_with_old_disk();
  group_.members[0].is_paused = false;
  set_isolated({0, 1, 4}, false);
  exchange_probes();
  ASSERT_TRUE(group_.get_node(2).is_confirmed());
  restart_with_empty_disk();
  exchange_probes();
  expect_entry_after_return_of_server_3();
}

TEST_F(RaftHiddenCommitTest, TwoVotersAreExcluded) {
  keeps_exclusion_ = true;
  commit_entry({3, 4});
  restart_with_empty_disk();
  restart_with_old_disk();
  restart_lagging_servers();
  expect_entry_after_return_of_server_3();
}

TEST_F(RaftHiddenCommitTest, OverrideEndsTheWait) {
  keeps_exclusion_ = true;
  commit_entry();
  restart_with_empty_disk();
  group_.members[0].is_paused = false;
  set_isolated({0, 2, 4}, false);
  exchange_probes();
  restart_with_old_disk();
  set_isolated({4});
  exchange_probes();
  EXPECT_THAT(group_.get_node(2).get_status(group_.now).unanswered_voters(), ElementsAre(3, 4));
  for (const uint32_t id : {0, 1, 2}) group_.get_node(id).force_recovery({ServerId{3}, ServerId{4}}, group_.now);
  expect_commit();
}

TEST_F(RaftFiveVoterTest, EmptiedDiskIsRebuiltBesideTwoExcludedVoters) {
  exclude_servers({3, 4});
  set_isolated({0});
  group_.run_for(10s);
  group_.members[0].disk = {};
  restart_servers({0});
  expect_commit();
}

// Server 3 has its answers from before the exclusion, and stays unconfirmed.
TEST_F(RaftFiveVoterTest, RestartBesideRebuildThatPrecedesTheExclusion) {
  set_isolated({4});
  group_.members[3].disk = {};
  group_.members[3].is_disk_stalled = true;
  group_.should_hold = [](const auto& message) {
    return message.receiver() == 3 && !message.append().entries().empty();
  };
  restart_servers({3});
  group_.run_for(7s);
  ASSERT_FALSE(group_.get_node(3).is_confirmed());
  restart_servers({1});
  group_.run_for(500ms);
  EXPECT_TRUE(group_.get_node(1).is_confirmed());
}

TEST_F(RaftFiveVoterTest, LeaderRestartsBesideRebuildThatPrecedesTheExclusion) {
  set_isolated({4});
  group_.members[3].disk = {};
  group_.members[3].is_disk_stalled = true;
  restart_servers({3});
  group_.run_for(7s);
  set_isolated({0});
  group_.run_for(10s);
  restart_servers({0});
  expect_commit();
}

TEST_F(RaftFiveVoterTest, LeaderRestartsBesideExcludedVoterAndEmptiedDisk) {
  exclude_servers({4});
  group_.members[3].disk = {};
  group_.members[3].is_disk_stalled = true;
  restart_servers({3});
  group_.run_for(1s);
  restart_servers({0});
  expect_commit();
}

TEST_F(RaftFiveVoterTest, OverrideContinuesWithPassiveVoters) {
  const ExpectedEvents events{"raft.activation_forced"};
  exclude_servers({3, 4});
  const LogIndex index = group_.propose(0, "acknowledged");
  group_.run_until_idle();
  set_isolated({0, 1});
  restart_servers({2, 3, 4});
  group_.run_for(3s);
  for (const uint32_t id : {2, 3, 4})
    EXPECT_TRUE(group_.get_node(id).force_recovery({ServerId{0}, ServerId{1}}, group_.now));
  EXPECT_EQ(group_.get_node(expect_commit()).get_log().get_entry(index).command(), "acknowledged");
}

TEST_F(RaftFiveVoterTest, ExcludedVoterReplacesAThirdFailedOneAfterAnOverrideWithoutMajority) {
  exclude_servers({3, 4});
  set_isolated({2});
  group_.run_for(10s);
  for (const uint32_t id : {0, 1})
    group_.get_node(id).force_recovery({ServerId{2}, ServerId{3}, ServerId{4}}, group_.now);
  group_.run_for(10s);
  restart_servers({4});
  expect_commit();
}

TEST_F(RaftFiveVoterTest, NewVoterReplacesTheLeavingOneOfItsDomain) {
  start_replacement();
  group_.run_for(3s);
  EXPECT_THAT(get_configuration(0).voters(), UnorderedElementsAre(0, 2, 3, 4, 5));
}

TEST_F(RaftFiveVoterTest, VoterThatWasDownDuringCompleteMoveVotesAfterPowerLoss) {
  set_isolated({3});
  group_.restart_node(5);
  group_.set_placement({0, 1, 2, 3, 5}, 2);
  group_.run_for(3s);
  ASSERT_THAT(get_configuration(0).voters(), UnorderedElementsAre(0, 1, 2, 3, 5));
  set_isolated({0, 4});
  set_isolated({3}, false);
  const std::vector members{ServerId{0}, ServerId{1}, ServerId{2}, ServerId{3}, ServerId{5}};
  for (const uint32_t id : {1, 2, 3, 5}) group_.restart_node(id).set_placement(members, 2, /*settled_version=*/2);
  expect_commit();
}

TEST_F(RaftFiveVoterTest, DomainWithThreeOfSixVotersFailsDuringSwap) {
  start_replacement();
  for (int count = 0; count < 100 && get_configuration(3).voters_size() == 5; ++count)
    group_.run_for(group_.options.tick_interval);
  ASSERT_THAT(get_configuration(0).swapped_voters(), ElementsAre(5, 1));
  for (const uint32_t id : {0, 3, 4}) group_.get_node(id).set_membership_frozen(true);
  set_isolated({1, 2, 5});
  expect_commit();
}

}  // namespace
}  // namespace hlfs
