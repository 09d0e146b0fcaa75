// Pre-vote and vote.
#include <algorithm>

#include "common/event_counter.h"
#include "raft/raft_node.h"

namespace hlfs {

void RaftNode::reset_election_deadline(Instant now) {
  // The first follower of the placement usually wins, which spreads a failed server's groups over the others.
  const bool is_preferred = std::ranges::find(placement_.members, self_) - placement_.members.begin() <= 1;
  const Duration jitter = options_.election_jitter / 3;
  election_deadline_ = now + options_.lease_duration + (is_preferred ? 0 : 2) * jitter + generate_duration(jitter);
  election_round_count_ = 0;
}

void RaftNode::tick_election(Instant now) {
  // The others campaign first. A candidate with a hung disk would get their votes, and never use them.
  const bool should_yield = declines_leadership_ && election_round_count_ == 0;
  const Duration delay = should_yield ? options_.election_jitter + options_.heartbeat_interval : 0s;
  if (now - delay >= election_deadline_ && now >= issued_lease_expiry_) {
    if (has_leader()) count_event<"raft.leader_timed_out">();
    start_pre_vote(now);
  } else if (const auto* candidate = std::get_if<CandidateRole>(&role_); candidate && election_round_count_ <= 2) {
    request_votes(*candidate);
  }
}

void RaftNode::start_pre_vote(Instant now) {
  become_follower(term_, now);
  // A split vote is retried soon. Later rounds are longer, for slow networks and disks.
  ++election_round_count_;
  election_deadline_ = now +
                       std::min(election_round_count_ * options_.heartbeat_interval, 2 * options_.lease_duration) +
                       generate_duration(options_.election_jitter);
  // Entries that wait for their blobs were never acknowledged, and a leader must have the blobs of its log.
  if (log_.get_last_index() > 1) truncate_log_after(std::max<LogIndex>(written_index_, 1));
  const QuorumStatus status = get_vote_status(log_.get_last());
  if (!contains_id(list_electors(), self_) || is_passive(self_) || status == QuorumStatus::kUncounted) return;
  if (recovery_.is_superseded(get_configuration())) return;
  // The next term would become durable only after these writes, and each vote postpones the voter's own campaign.
  if (!pending_writes_.empty() && (durable_term_ != term_ || now - disk_progress_time_ >= options_.lease_duration))
    return;
  request_votes(role_.emplace<CandidateRole>(CandidateRole{.is_pre_vote = true, .votes = {{self_, status}}}));
  count_votes(now);
}

void RaftNode::start_election(bool is_transfer, Instant now) {
  count_event<"raft.election_started">();
  become_follower(term_ + 1, now);
  if (is_transfer) {
    truncate_log_after(written_index_);
    reset_election_deadline(now);
  } else {
    election_deadline_ = std::max(election_deadline_, now + options_.heartbeat_interval);
  }
  block_vote();
  predecessor_contact_time_ = leader_contact_time_;
  request_votes(role_.emplace<CandidateRole>(CandidateRole{
      .is_transfer = is_transfer, .votes = {{self_, get_vote_status(log_.get_last())}}, .peer_nonces = peer_nonces_}));
}

std::vector<ServerId> RaftNode::list_electors() const {
  const proto::Configuration& configuration = get_configuration();
  std::vector<ServerId> electors(configuration.voters().begin(), configuration.voters().end());
  if (!lost_voter_) return electors;
  for (const uint32_t learner : configuration.learners()) electors.emplace_back(learner);
  if (configuration.has_removed_voter()) electors.emplace_back(configuration.removed_voter());
  return electors;
}

bool RaftNode::has_won_election(const CandidateRole& candidate, bool ignores_passive_state) const {
  QuorumCounter counter;
  for (const uint32_t voter : get_configuration().voters()) {
    const auto vote = candidate.votes.find(ServerId{voter});
    // Any second vote replaces the lost voter's. The other voter is in every majority, so a term still has one leader.
    if (voter == lost_voter_ && candidate.votes.size() > 1) {
      counter.add_voter(QuorumStatus::kConfirmed);
    } else {
      const VoterState state = get_voter_state(ServerId{voter});
      counter.add_voter(vote == candidate.votes.end() ? QuorumStatus::kUncounted : vote->second,
                        ignores_passive_state ? VoterState{.is_swapped = state.is_swapped} : state);
    }
  }
  // A restarted voter does not ask an excluded candidate whether it has voted for it.
  return counter.has_quorum() && (ignores_passive_state || !get_voter_state(self_).is_passive);
}

void RaftNode::request_votes(const CandidateRole& candidate) {
  for (const ServerId elector : list_electors()) {
    if (candidate.votes.contains(elector)) continue;
    proto::VoteRequest& request = *add_message(elector).mutable_vote_request();
    *request.mutable_last() = encode_position(log_.get_last());
    *request.mutable_configuration() = get_configuration();
    request.set_is_pre_vote(candidate.is_pre_vote);
    request.set_is_transfer(candidate.is_transfer);
    request.set_nonce(recovery_.get_nonce());
  }
}

void RaftNode::count_votes(Instant now) {
  const CandidateRole& candidate = std::get<CandidateRole>(role_);
  // An unconfirmed passive voter can complete a quorum only without the override.
  if (!has_won_election(candidate, ignores_passive_state_) && !has_won_election(candidate, false)) return;
  if (candidate.is_pre_vote) {
    start_election(/*is_transfer=*/false, now);
  } else if (durable_term_ == term_) {
    become_leader(now);
  }
}

void RaftNode::handle_vote_request(const proto::RaftMessage& message, Instant now) {
  const proto::VoteRequest& request = message.vote_request();
  Vote vote{.candidate = ServerId{message.sender()}, .candidate_nonce = request.nonce()};
  if (message.term() < term_) return send_vote_reply(vote, request.is_pre_vote(), message.term(), now);
  if (!request.is_transfer() && (is_leader() || now < issued_lease_expiry_)) {
    return count_event<"raft.vote_refused_under_lease">();
  }
  const LogPosition candidate_last = decode_position(request.last());
  if (candidate_last >= log_.get_last())
    vote.status = recovery_.get_vote_status(candidate_last, request.configuration());
  if (request.is_pre_vote()) return send_vote_reply(vote, /*is_pre_vote=*/true, message.term(), now);
  if (message.term() > term_) become_follower(message.term(), now);
  if (vote.status == QuorumStatus::kUncounted) return;
  if (vote_ && (vote_->candidate != vote.candidate || vote_->candidate_nonce != vote.candidate_nonce)) return;
  become_follower(term_, now);
  // A repeated vote keeps its status, because an earlier start may have voted in this term too.
  if (!vote_) vote_ = vote;
  vote_->is_unsent = true;
  if (request.is_transfer()) std::get<FollowerRole>(role_).transfer_candidate = vote.candidate;
  reset_election_deadline(now);
}

void RaftNode::send_vote_reply(const Vote& vote, bool is_pre_vote, Term request_term, Instant now) {
  proto::VoteReply& reply = *add_message(vote.candidate).mutable_vote_reply();
  reply.set_is_pre_vote(is_pre_vote);
  reply.set_is_granted(vote.status != QuorumStatus::kUncounted);
  if (vote.status == QuorumStatus::kUnconfirmed) reply.set_unconfirmed_nonce(recovery_.get_nonce());
  reply.set_request_nonce(vote.candidate_nonce);
  reply.set_request_term(request_term);
  reply.set_leader_contact_age_ns((now - leader_contact_time_).count());
}

void RaftNode::handle_vote_reply(const proto::RaftMessage& message, Instant now) {
  const proto::VoteReply& reply = message.vote_reply();
  const ServerId voter{message.sender()};
  const bool is_confirmed = reply.unconfirmed_nonce() == 0;
  if (!is_confirmed) peer_nonces_[voter] = reply.unconfirmed_nonce();
  auto* candidate = std::get_if<CandidateRole>(&role_);
  if (candidate == nullptr || candidate->is_pre_vote != reply.is_pre_vote()) return;
  if (reply.request_term() != term_ || reply.request_nonce() != recovery_.get_nonce() || !reply.is_granted()) return;
  if (!is_confirmed && !reply.is_pre_vote() && candidate->peer_nonces[voter] != reply.unconfirmed_nonce()) return;
  candidate->votes.emplace(voter, is_confirmed ? QuorumStatus::kConfirmed : QuorumStatus::kUnconfirmed);
  // Every majority that answered an earlier leader contains a voter of this election.
  predecessor_contact_time_ = std::max(predecessor_contact_time_, now - Duration(reply.leader_contact_age_ns()));
  count_votes(now);
}

}  // namespace hlfs
