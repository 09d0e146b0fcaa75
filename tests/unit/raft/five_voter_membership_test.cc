// Exclusions and replacements in a group that keeps five voters. See journal/passive-voters.md.
#include <gmock/gmock.h>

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
