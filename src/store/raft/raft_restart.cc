// The node's side of the restart rule (raft_recovery.h): probes, the end of the recovering role, and overrides.
#include <algorithm>
#include <iterator>
#include <utility>

#include "common/event_counter.h"
#include "raft/raft_node.h"

namespace hlfs {
namespace {

// Keeps the terms after a forced recovery apart from those that only the missing voters have seen.
constexpr Term kForcedTermIncrement = 1000;

}  // namespace

// The first entry equals the log of an old disk, so the recovery makes a repeated bootstrap harmless.
void RaftNode::bootstrap(const std::vector<ServerId>& voters, Instant now, Term minimum_term) {
  recovery_.record_bootstrap();  // A new group has no acknowledged write.
  if (log_.get_last_index() > 0) return;
  if (minimum_term > term_) raise_term(minimum_term);
  proto::LogEntry entry;
  entry.mutable_configuration()->mutable_voters()->Add(voters.begin(), voters.end());
  update_metadata_members(*entry.mutable_configuration(), now);
  log_.append(std::move(entry));
  recovery_.request_probes();
  finish_recovery_if_answered(now);
}

bool RaftNode::force_recovery(const std::vector<ServerId>& lost_servers, Instant now, Term minimum_term) {
  std::vector<ServerId> awaited_voters = list_awaited_voters(now);
  std::vector<ServerId> empty_voters = recovery_.list_empty_majority();
  // Beside one empty voter the replica waits for an excluded member's log, so the loss of that member ends the wait
  // too.
  const auto& excluded_learners = get_configuration().excluded_learners();
  if (empty_voters.size() == 1 && !excluded_learners.empty() && !contains_id(lost_servers, empty_voters.front())) {
    empty_voters = std::vector<ServerId>(excluded_learners.begin(), excluded_learners.end());
  }
  std::ranges::copy(empty_voters, std::back_inserter(awaited_voters));
  const Term term = std::max(term_ + kForcedTermIncrement, minimum_term);
  if (awaited_voters.empty()) {
    if (!accept_lost_voter(lost_servers)) return false;
    become_follower(term, now);  // The election without the lost voter can lose entries too.
    return true;
  }
  if (!std::ranges::all_of(awaited_voters, [&](ServerId voter) { return contains_id(lost_servers, voter); })) {
    return false;
  }
  count_event<"raft.recovery_forced">();
  recovery_.force_confirmation(awaited_voters, lost_servers);
  if (is_recovering()) {
    term_ = term;
    finish_recovery(now);
  } else {
    become_follower(term, now);
  }
  accept_lost_voter(lost_servers);
  return true;
}

bool RaftNode::force_promotion(LogPosition last_written, Term minimum_term) {
  if (has_leader() || log_.get_position(written_index_) != last_written) return false;
  proto::LogEntry entry;
  proto::Configuration& configuration = *entry.mutable_configuration() = log_.get_configuration(written_index_);
  if (configuration.voters().empty() || contains_id(configuration.voters(), self_)) return false;
  count_event<"raft.longest_log_promoted">();
  for (auto* servers : {configuration.mutable_learners(), configuration.mutable_excluded_learners()}) {
    servers->erase(std::remove(servers->begin(), servers->end(), self_), servers->end());
  }
  if (configuration.removed_voter() == self_) configuration.clear_removed_voter();
  configuration.clear_swapped_voters();
  configuration.add_voters(self_);
  raise_term(std::max(term_ + kForcedTermIncrement, minimum_term));
  entry.set_term(term_);
  truncate_log_after(written_index_);
  log_.append(std::move(entry));
  return true;
}

// Unlike become_follower(), it does not end a recovery.
void RaftNode::raise_term(Term term) {
  if (is_recovering()) {
    term_ = term;
  } else {
    become_follower(term, last_tick_time_);
  }
}

// This takes an operator: the lost voter would not know of the promotion, and its answer alone ends a recovery.
bool RaftNode::accept_lost_voter(const std::vector<ServerId>& lost_servers) {
  const proto::Configuration& configuration = get_configuration();
  if (is_recovering() || has_leader()) return false;
  if (!configuration.passive_voters().empty()) {
    const auto is_active_voter = [this](ServerId server) { return is_voter(server) && !is_passive(server); };
    return std::ranges::any_of(lost_servers, is_active_voter) && !std::exchange(ignores_passive_state_, true);
  }
  if (configuration.voters_size() != 2) return false;
  if (configuration.learners().empty() && !configuration.has_removed_voter()) return false;
  const bool is_first_lost = contains_id(lost_servers, configuration.voters(0));
  const bool is_second_lost = contains_id(lost_servers, configuration.voters(1));
  if (is_first_lost == is_second_lost) return false;  // See force_promotion() for the loss of both.
  const ServerId lost_voter{configuration.voters(is_first_lost ? 0 : 1)};
  return std::exchange(lost_voter_, lost_voter) != lost_voter;
}

void RaftNode::send_probes(Instant now) {
  for (const ServerId target : recovery_.take_probe_targets(now)) {
    // A probe would make the leader discard the progress of this replica.
    if (target != get_leader()) add_message(target).mutable_probe()->set_nonce(recovery_.get_nonce());
  }
}

proto::ProbeReply RaftNode::describe_log() const {
  proto::ProbeReply report;
  *report.mutable_last() = encode_position(log_.get_position(std::max(durable_index_, commit_index_)));
  *report.mutable_configuration() = get_configuration();
  if (log_.get_latest_configuration_index() <= commit_index_) report.mutable_configuration()->clear_removed_voter();
  return report;
}

void RaftNode::answer_probe(ServerId sender, const proto::Probe& probe, Instant now) {
  const bool is_new_start = std::exchange(peer_nonces_[sender], probe.nonce()) != probe.nonce();
  // This replica may have been deleted and created again, which only the settled version reveals.
  if (is_recovering() && !placement_.is_known) return;
  proto::ProbeReply& reply = *add_message(sender).mutable_probe_reply();
  reply = describe_log();
  reply.set_nonce(probe.nonce());
  reply.set_is_empty(recovery_.is_empty());
  reply.set_is_rebuilding(recovery_.is_rebuilding());
  if (recovery_.is_confirmed()) {
    *reply.mutable_commit_bound() =
        encode_position(std::max(decode_position(reply.last()), recovery_.get_required_position()));
  }
  reply.set_settled_version(recovery_.get_settled_version());
  // A learner cannot become a candidate, and no entry commits by its acknowledgment alone. A leader knows what its term
  // has committed, and commits nothing more by the sender's earlier acknowledgments.
  if (is_leader() && commit_index_ >= get_term_start_index()) {
    *reply.mutable_required() = encode_position(log_.get_position(commit_index_));
  } else if (is_voter(self_)) {
    *reply.mutable_required() = reply.last();
  }
  reply.set_has_recent_leader(is_leader() || (has_leader() && now < issued_lease_expiry_));
  if (FollowerProgress* progress = find_progress(sender)) record_follower_start(*progress, probe.nonce(), now);
  if (!recovery_.has_report(sender)) recovery_.record_contact(sender);
  // The sender awaits the confirmation of this replica, whose reports may precede the exclusion of a voter.
  if (is_new_start && recovery_.is_empty() && has_leader()) {
    recovery_.request_probes();
    send_probes(now);
  }
}

void RaftNode::handle_during_recovery(proto::RaftMessage message) {
  recovery_.record_contact(ServerId{message.sender()});
  if (message.has_vote_request()) std::get<RecoveringRole>(role_).postponed_vote_request = std::move(message);
}

void RaftNode::handle_probe_reply(const proto::RaftMessage& message, Instant now) {
  if (message.probe_reply().nonce() != recovery_.get_nonce()) return;
  recovery_.record_report(ServerId{message.sender()}, message.probe_reply(), now);
  if (recovery_.is_confirmed()) return;
  if (is_recovering()) term_ = std::max(term_, message.term());
  if (message.term() > term_) become_follower(message.term(), now);
  finish_recovery_if_answered(now);
}

std::vector<ServerId> RaftNode::list_awaited_voters(Instant now) const {
  return has_leader() ? std::vector<ServerId>() : recovery_.list_awaited_voters(log_.get_last(), now);
}

void RaftNode::finish_recovery_if_answered(Instant now) {
  if (recovery_.is_confirmed() || !recovery_.confirm_by_reports(now)) return;
  if (is_recovering()) return finish_recovery(now);
  block_vote();
  // As in finish_recovery(), unless this start has supported a leader or a candidate meanwhile.
  const bool is_idle = std::holds_alternative<FollowerRole>(role_) && vote_ && vote_->candidate == self_;
  if (is_idle && !recovery_.may_have_issued_lease()) schedule_first_election(/*request=*/{}, now);
}

// The wait for a tick lets the last answers arrive in a healthy group, which then needs no confirming entry.
void RaftNode::tick_recovery(Instant now) {
  finish_recovery_if_answered(now);
  if (!is_recovering() || !recovery_.may_join_unconfirmed()) return;
  count_event<"raft.joined_unconfirmed">();
  finish_recovery(now);
}

void RaftNode::finish_recovery(Instant now) {
  const std::optional<proto::RaftMessage> request = std::move(std::get<RecoveringRole>(role_).postponed_vote_request);
  role_ = FollowerRole();
  block_vote();
  leader_contact_time_ = now;
  if (log_.get_position(durable_index_) >= recovery_.get_required_position()) {
    recovery_.discard_reports();
  } else {
    count_event<"raft.recovered_behind_peers">();
  }
  schedule_first_election(request, now);
}

// `request` is a vote request that has arrived during the recovery.
void RaftNode::schedule_first_election(const std::optional<proto::RaftMessage>& request, Instant now) {
  // A leader that holds a lease has said so in its answer.
  const bool may_have_issued_lease = !recovery_.is_confirmed() || recovery_.may_have_issued_lease();
  if (!may_have_issued_lease) issued_lease_expiry_ = now;
  election_deadline_ =
      std::max(now, issued_lease_expiry_) + options_.heartbeat_interval + generate_duration(options_.election_jitter);
  if (may_have_issued_lease) election_deadline_ = std::max(election_deadline_, now + options_.lease_duration);
  if (request) handle_vote_request(*request, now);
  const bool is_preferred =
      get_configuration().voters_size() == 1 || (!placement_.members.empty() && placement_.members[0] == self_);
  if (is_preferred && !may_have_issued_lease && vote_ && vote_->candidate == self_) start_pre_vote(now);
}

// This replica has led alone from an old disk, while the group had other voters. It may have used their terms, so even
// entries with equal positions can differ.
void RaftNode::abandon_obsolete_log(Instant now) {
  count_event<"raft.obsolete_sole_voter_detected">();
  has_diverged_ = true;
  become_follower(term_, now);
}

}  // namespace hlfs
