// The quorum rule with unconfirmed voters. Most tests are counterexamples of a weaker rule (journal/five-voters.md).
#include <gmock/gmock.h>

#include "scripted_group.h"
#include "support/expected_events.h"

namespace hlfs {
namespace {

using testing::ElementsAre;
using Servers = std::initializer_list<uint32_t>;

class RaftQuorumTest : public testing::Test {
 protected:
  void set_isolated(Servers ids, bool is_isolated = true) {
    for (const uint32_t id : ids) group_.members[id].is_isolated = is_isolated;
  }

  // Server 4 must be isolated, so that the answers to the probe confirm nothing. Only probes arrive meanwhile.
  void restart_unconfirmed(Servers ids) {
    const ScriptedGroup::Filter filter = std::exchange(
        group_.should_hold, [](const auto& message) { return !message.has_probe() && !message.has_probe_reply(); });
    for (const uint32_t id : ids) group_.restart_node(id).set_placement(placement_, 0);
    group_.run_for(group_.options.tick_interval);
    for (const uint32_t id : ids) {
      ASSERT_FALSE(group_.get_node(id).is_recovering());
      group_.get_node(id).set_placement({}, 0);
    }
    group_.should_hold = filter;
  }

  bool has_leader_among(Servers ids) {
    return std::ranges::any_of(ids, [this](uint32_t id) { return group_.get_node(id).is_leader(); });
  }

  void expect_no_leader_among(Servers ids) {
    for (const Instant end = group_.now + 10s; group_.now < end; group_.run_for(group_.options.tick_interval)) {
      ASSERT_FALSE(has_leader_among(ids));
    }
  }

  // Makes `id` a candidate of the next term, without a pre-vote and regardless of leases.
  void start_election(uint32_t id) {
    proto::RaftMessage message;
    message.set_receiver(id);
    message.set_term(group_.get_node(id).get_term());
    message.mutable_timeout_now();
    group_.deliver(message);
    group_.run_until_idle();
  }

  ScriptedGroup group_{5};
  const std::vector<ServerId> placement_{ServerId{0}, ServerId{1}, ServerId{2}, ServerId{3}, ServerId{4}};
};

TEST_F(RaftQuorumTest, FourVotersServeAfterPowerLossAndThenTolerateSecondFailure) {
  const ExpectedEvents events{"raft.joined_unconfirmed", "raft.confirmed_by_entry"};
  const LogIndex index = group_.propose(0, "acknowledged");
  group_.run_until_idle();
  set_isolated({0});
  for (const uint32_t id : {1, 2, 3, 4}) group_.restart_node(id);
  const uint32_t first_leader = group_.wait_for_leader();
  group_.run_for(200ms);
  set_isolated({first_leader});
  const uint32_t leader = group_.wait_for_leader();
  EXPECT_EQ(group_.get_node(leader).get_log().get_entry(index).command(), "acknowledged");
  EXPECT_EQ(group_.get_node(leader).get_commit_index(), group_.get_last_index(leader));
}

TEST_F(RaftQuorumTest, VoterThatFailsAfterReportingLongestLogBlocksNoElection) {
  set_isolated({0});
  group_.propose(0, "uncommitted");
  group_.run_until_idle();
  set_isolated({0}, false);
  for (const uint32_t id : {0, 1, 2, 3, 4}) group_.restart_node(id);
  group_.run_until_idle();
  ASSERT_FALSE(group_.get_node(1).is_recovering());
  set_isolated({0});
  EXPECT_NE(group_.wait_for_leader(), 0);
}

TEST_F(RaftQuorumTest, LateLastAnswerEndsWaitForLeases) {
  set_isolated({4});
  for (const ServerId id : placement_) group_.restart_node(id).set_placement(placement_, 0);
  group_.run_for(100ms);
  ASSERT_FALSE(group_.get_node(0).is_recovering());
  set_isolated({4}, false);
  group_.run_for(300ms);
  EXPECT_TRUE(group_.get_node(0).is_leader());
}

TEST_F(RaftQuorumTest, RestartBesideTwoFailedVotersNeedsOperator) {
  set_isolated({0, 4});
  group_.restart_node(1);
  expect_no_leader_among({1, 2, 3});
  EXPECT_THAT(group_.get_node(1).get_status(group_.now).unanswered_voters(), ElementsAre(0, 4));
  ASSERT_TRUE(group_.get_node(1).force_recovery({ServerId{0}, ServerId{4}}, group_.now));
  EXPECT_THAT(group_.wait_for_leader(), testing::AnyOf(1, 2, 3));
}

TEST_F(RaftQuorumTest, IdleLeaderConfirmsFollowerWithOneEntry) {
  set_isolated({4});
  const LogIndex last_index = group_.get_last_index(0);
  group_.restart_node(1);
  group_.run_for(3s);
  EXPECT_EQ(group_.get_last_index(0), last_index + 1);
  EXPECT_EQ(group_.get_node(1).attest_term(group_.now), group_.get_node(0).get_term());
}

TEST_F(RaftQuorumTest, ThreeAnswersToProbeDoNotPermitSecondVoteInTerm) {
  // Server 4 has the vote of server 1, and its request to server 0 is delayed.
  const RaftNode::DurableState old_disk = group_.members[1].disk;
  group_.should_hold = [](const auto& message) { return message.sender() == 4 && message.receiver() != 1; };
  start_election(4);
  const proto::RaftMessage delayed_request = group_.held_messages.front();
  ASSERT_EQ(delayed_request.receiver(), 0);
  set_isolated({4});
  group_.members[1].disk = old_disk;
  restart_unconfirmed({1});
  set_isolated({0});
  start_election(2);
  set_isolated({0, 4}, false);
  group_.deliver(delayed_request);
  group_.should_hold = [](const auto& message) { return message.has_append(); };
  group_.run_until_idle();
  ASSERT_EQ(group_.get_node(2).get_term(), group_.get_node(4).get_term());
  EXPECT_TRUE(group_.get_node(4).is_leader());
  EXPECT_FALSE(group_.get_node(2).is_leader());
}

TEST_F(RaftQuorumTest, OldDiskGivesDeposedLeaderNoCommitRoundLeaseOrAttestation) {
  // Servers 1 and 3 elect server 4, and server 1 forgets that. The answer of server 3 precedes its vote.
  const RaftNode::DurableState old_disk = group_.members[1].disk;
  group_.should_hold = [](const auto& message) { return message.sender() == 4 && message.receiver() != 1; };
  start_election(4);
  const proto::RaftMessage delayed_request = group_.held_messages.back();
  ASSERT_EQ(delayed_request.receiver(), 3);
  set_isolated({4});
  group_.members[1].disk = old_disk;
  restart_unconfirmed({1});
  set_isolated({4}, false);
  group_.should_hold = [](const auto& message) { return (message.sender() < 3) != (message.receiver() < 3); };
  group_.deliver(delayed_request);
  group_.run_until_idle();
  ASSERT_TRUE(group_.get_node(4).is_leader());

  RaftNode& deposed_leader = group_.get_node(0);
  const LogIndex index = group_.propose(0, "conflicting");
  const uint64_t round = deposed_leader.request_confirmation();
  group_.run_until_idle();
  ASSERT_EQ(group_.members[1].disk.log.get_last_index(), index);
  EXPECT_LT(deposed_leader.get_commit_index(), index);
  EXPECT_LT(deposed_leader.get_confirmed_round(), round);
  EXPECT_LT(deposed_leader.get_contact_time(), group_.now);
  // The committed entries that server 1 stores precede its restart, so they do not confirm it.
  group_.run_for(200ms);
  EXPECT_EQ(group_.get_node(1).attest_term(group_.now), std::nullopt);
  EXPECT_LT(deposed_leader.get_commit_index(), index);
}

TEST_F(RaftQuorumTest, UnconfirmedReplyCountsOnlyForLaterEntriesAndRounds) {
  set_isolated({4});
  group_.should_hold = [](const auto& message) { return message.receiver() > 1; };
  RaftNode& leader = group_.get_node(0);
  const LogIndex earlier_index = group_.propose(0, "earlier");
  const uint64_t earlier_round = leader.request_confirmation();
  group_.run_until_idle();
  restart_unconfirmed({2, 3});
  group_.should_hold = [](const auto& message) { return message.receiver() == 1; };
  const LogIndex later_index = group_.propose(0, "later");
  const uint64_t later_round = leader.request_confirmation();
  group_.run_until_idle();
  for (const uint32_t id : {0, 1, 2, 3}) ASSERT_GE(group_.members[id].disk.log.get_last_index(), earlier_index);
  EXPECT_LT(leader.get_commit_index(), earlier_index);
  EXPECT_LT(leader.get_confirmed_round(), earlier_round);
  group_.deliver_held_messages();
  EXPECT_EQ(leader.get_commit_index(), later_index);
  EXPECT_EQ(leader.get_confirmed_round(), later_round);
}

TEST_F(RaftQuorumTest, UnconfirmedVoteCountsOnlyInLaterElection) {
  set_isolated({4});
  group_.should_hold = [](const auto& message) { return message.has_vote_request() && message.receiver() > 1; };
  start_election(1);
  const std::vector<proto::RaftMessage> delayed_requests = group_.held_messages;
  restart_unconfirmed({2, 3});
  // The voters have adopted the candidate's term from its answer, and would not vote in it. So the test votes for them.
  for (const proto::RaftMessage& request : delayed_requests) {
    const auto is_probe = [&](const auto& message) {
      return message.has_probe() && message.sender() == request.receiver();
    };
    proto::RaftMessage message = request;
    message.set_sender(request.receiver());
    message.set_receiver(1);
    proto::VoteReply& reply = *message.mutable_vote_reply();
    reply.set_is_granted(true);
    reply.set_request_term(request.term());
    reply.set_request_nonce(request.vote_request().nonce());
    reply.set_unconfirmed_nonce(
        std::find_if(group_.delivered_messages.rbegin(), group_.delivered_messages.rend(), is_probe)->probe().nonce());
    group_.deliver(message);
  }
  ASSERT_EQ(delayed_requests.size(), 2);
  EXPECT_FALSE(group_.get_node(1).is_leader());
  group_.should_hold = {};
  start_election(1);
  EXPECT_TRUE(group_.get_node(1).is_leader());
}

TEST_F(RaftQuorumTest, ServerWithOldDiskDoesNotWinSameTermTwice) {
  set_isolated({4});
  const RaftNode::DurableState old_disk = group_.members[1].disk;
  group_.should_hold = [](const auto& message) { return message.has_vote_request(); };
  start_election(1);
  const Term term = group_.get_node(1).get_term();
  const std::vector<proto::RaftMessage> delayed_requests = group_.held_messages;
  group_.members[1].disk = old_disk;
  restart_unconfirmed({1});
  start_election(1);
  ASSERT_EQ(group_.get_node(1).get_term(), term);
  // Neither the votes for its earlier start count, nor do the voters repeat them.
  for (const proto::RaftMessage& request : delayed_requests) group_.deliver(request);
  group_.run_until_idle();
  group_.deliver_held_messages();
  EXPECT_FALSE(group_.get_node(1).is_leader());
}

TEST_F(RaftQuorumTest, EmptyOrKnownOldDiskCountsForNothing) {
  for (const bool is_empty : {false, true}) {
    set_isolated({4});
    group_.members[3].disk.has_lost_log = true;
    if (is_empty) group_.members[3].disk = {};
    for (const uint32_t id : {0, 1, 2, 3}) group_.restart_node(id).set_placement(placement_, 0);
    expect_no_leader_among({0, 1, 2, 3});
  }
}

TEST_F(RaftQuorumTest, EmptyDiskCompletesNoCommitBeforeItsConfirmation) {
  set_isolated({4});
  restart_unconfirmed({2});
  group_.members[3].disk = {};
  restart_unconfirmed({3});
  const LogIndex index = group_.propose(0, "command");
  group_.run_for(300ms);
  ASSERT_GE(group_.members[3].disk.log.get_last_index(), index);
  EXPECT_LT(group_.get_node(0).get_commit_index(), index);
}

TEST_F(RaftQuorumTest, ContactTimeDoesNotDecreaseWhenFollowersRestart) {
  set_isolated({4});
  group_.run_for(1s);
  const Instant contact_time = group_.get_node(0).get_contact_time();
  restart_unconfirmed({2, 3});
  for (int count = 0; count < 10; ++count) {
    group_.deliver_held_messages();
    EXPECT_GE(group_.get_node(0).get_contact_time(), contact_time);
    group_.run_for(group_.options.tick_interval);
  }
}

TEST_F(RaftQuorumTest, EmptyDiskIsRebuiltBesideFailedVoter) {
  set_isolated({4});
  group_.members[3].disk = {};
  group_.restart_node(3);
  group_.run_for(1s);
  set_isolated({2});
  const LogIndex index = group_.propose(0, "command");
  group_.run_until_idle();
  EXPECT_EQ(group_.get_node(0).get_commit_index(), index);
}

TEST_F(RaftQuorumTest, StaggeredShutdownKeepsAllVoters) {
  group_.set_placement({0, 1, 2, 3, 4}, 1);
  for (const uint32_t id : {4, 3}) {
    group_.get_node(id).prepare_stop();
    group_.run_for(1s);
    EXPECT_FALSE(group_.get_node(id).is_exclusion_pending());
    set_isolated({id});
    group_.run_for(1s);
  }
  EXPECT_EQ(group_.get_node(0).get_status(group_.now).voters_size(), 5);
}

}  // namespace
}  // namespace hlfs
