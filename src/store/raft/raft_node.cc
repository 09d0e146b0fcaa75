// Message dispatch, persistence and status.
#include "raft/raft_node.h"

#include <fmt/format.h>

#include <algorithm>
#include <utility>

#include "common/check.h"
#include "common/event_counter.h"

namespace hlfs {

RaftNode::RaftNode(ServerId self, const RaftOptions& options, DurableState state, uint64_t seed, Instant now)
    : self_(self),
      options_(options),
      random_(seed),
      last_tick_time_(now),
      last_input_time_(now),
      term_(std::max(state.term, state.log.get_last().term)),
      log_(std::move(state.log)),
      commit_index_(log_.contains(state.committed) ? state.committed.index : log_.get_base().index),
      written_term_(term_),
      durable_term_(term_),
      written_index_(log_.get_last_index()),
      durable_index_(written_index_),
      durable_commit_index_(commit_index_),
      recovery_(self, options_, placement_,
                {.nonce = random_() | 1,
                 .time = now,
                 .has_entries = log_.get_last_index() > 0,
                 .has_lost_log = state.has_lost_log},
                [this] { return describe_log(); }),
      issued_lease_expiry_(now + options.lease_duration),
      next_transfer_time_(now) {}

void RaftNode::receive(proto::RaftMessage message, Instant now) {
  discount_stall(now);
  const ServerId sender{message.sender()};
  if (message.has_probe()) return answer_probe(sender, message.probe(), now);
  if (message.has_probe_reply()) return handle_probe_reply(message, now);
  if (is_recovering()) return handle_during_recovery(std::move(message));
  // No other server can lead this or a later term of a sole voter, or be its successor by a transfer.
  const bool proves_other_leader =
      message.has_append() ? message.term() >= term_ : message.vote_request().is_transfer() && message.term() > term_;
  if (proves_other_leader && is_sole_leader()) return abandon_obsolete_log(now);
  if (has_diverged_ && !message.has_append()) return;
  if (message.has_vote_request()) return handle_vote_request(message, now);
  if (message.term() > term_) become_follower(message.term(), now);
  if (message.has_vote_reply()) return handle_vote_reply(message, now);
  if (message.term() < term_) {
    // The term of the reply deposes the sender.
    if (message.has_append()) add_message(sender).mutable_append_reply();
  } else if (message.has_append() && !is_leader()) {
    handle_append(sender, *message.mutable_append(), now);
  } else if (message.has_append_reply() && is_leader()) {
    handle_append_reply(sender, message.append_reply(), now);
  } else if (message.has_timeout_now() && !is_leader() && is_voter(self_) && !is_passive(self_) &&
             get_vote_status(log_.get_position(written_index_)) != QuorumStatus::kUncounted) {
    start_election(/*is_transfer=*/true, now);
  }
}

// The other members may have stalled with this process, so the failure detectors count only the time in which it ran.
// Leases always use the real time.
void RaftNode::discount_stall(Instant now) {
  const Duration gap = now - std::exchange(last_input_time_, std::max(last_input_time_, now));
  if (gap <= options_.tick_interval + options_.heartbeat_interval) return;
  const Instant limit = now + options_.lease_duration + options_.election_jitter;
  const auto postpone_deadline = [&](Instant& deadline) {
    if (deadline < limit) deadline = std::min(deadline + gap - options_.tick_interval, limit);
  };
  postpone_deadline(election_deadline_);
  if (is_leader()) postpone_deadline(get_leader_role().quorum_deadline);
}

void RaftNode::tick(Instant now) {
  discount_stall(now);
  if (now - std::exchange(last_tick_time_, now) > options_.lease_duration / 2) {
    // This process was stalled. Messages that disprove a timeout may be waiting in its sockets.
    count_event<"raft.stall_detected">();
    election_deadline_ = std::max(election_deadline_, now + options_.heartbeat_interval);
    if (auto* leader = std::get_if<LeaderRole>(&role_)) {
      leader->quorum_deadline = std::max(leader->quorum_deadline, now + 2 * options_.heartbeat_interval);
    }
  }
  if (pending_writes_.empty()) disk_progress_time_ = now;
  if (is_leader()) {
    tick_leader(now);
  } else if (is_recovering()) {
    tick_recovery(now);
  } else if (!has_diverged_) {
    tick_election(now);
  }
}

proto::RaftMessage& RaftNode::add_message(ServerId receiver) {
  proto::RaftMessage& message = messages_.emplace_back();
  message.set_sender(self_);
  message.set_receiver(receiver);
  message.set_term(term_);
  return message;
}

std::vector<proto::RaftMessage> RaftNode::take_messages(Instant now) {
  if (!has_leader()) send_probes(now);
  if (is_leader()) {
    start_requested_round(now);
    for (auto& [follower, progress] : get_leader_role().followers) send_appends(follower, progress, now);
  } else if (has_leader()) {
    acknowledge_entries();
  }
  if (vote_ && vote_->is_unsent && durable_term_ == term_) {
    vote_->is_unsent = false;
    send_vote_reply(*vote_, /*is_pre_vote=*/false, term_, now);
  }
  return std::exchange(messages_, {});
}

void RaftNode::become_follower(Term term, Instant now) {
  if (term > term_) {
    term_ = term;
    vote_.reset();
    acknowledgment_ = {};
  }
  if (is_leader()) {
    reset_election_deadline(now);
    leader_contact_time_ = now;
  }
  role_ = FollowerRole();
}

std::optional<ServerId> RaftNode::get_leader() const {
  if (const auto* follower = std::get_if<FollowerRole>(&role_)) return follower->leader;
  if (const auto* leader = std::get_if<LeaderRole>(&role_)) return leader->transfer ? leader->transfer->target : self_;
  return std::nullopt;
}

std::optional<ServerId> RaftNode::get_expected_leader() const {
  if (has_leader()) return get_leader();
  if (const auto* follower = std::get_if<FollowerRole>(&role_)) return follower->transfer_candidate;
  const auto* candidate = std::get_if<CandidateRole>(&role_);
  return candidate != nullptr && candidate->is_transfer ? std::optional(self_) : std::nullopt;
}

std::optional<ServerId> RaftNode::get_snapshot_source() const {
  const auto* follower = std::get_if<FollowerRole>(&role_);
  return follower != nullptr && follower->needs_snapshot ? follower->leader : std::nullopt;
}

void RaftNode::truncate_log_after(LogIndex index) {
  log_.truncate_after(index);
  for (LogIndex* limit : {&written_index_, &durable_index_, &commit_index_, &acknowledgment_.matched_index}) {
    *limit = std::min(*limit, index);
  }
  for (PendingWrite& write : pending_writes_) write.last_index = std::min(write.last_index, index);
}

bool RaftNode::has_majority(const std::function<bool(ServerId)>& predicate) const {
  const auto& voters = get_configuration().voters();
  return 2 * std::ranges::count_if(voters, [&](uint32_t voter) { return predicate(ServerId{voter}); }) > voters.size();
}

bool RaftNode::has_quorum_with(std::span<const uint32_t> confirmed_followers) const {
  return has_majority([&](ServerId voter) {
    return voter == self_ ? recovery_.is_confirmed() : contains_id(confirmed_followers, voter);
  });
}

std::optional<proto::LogWrite> RaftNode::take_write(LogIndex limit) {
  limit = std::min(limit, get_released_index());
  const bool is_requested = std::exchange(is_commit_write_requested_, false) && pending_writes_.empty();
  if (!is_requested && written_term_ == term_ && written_index_ >= limit) return std::nullopt;
  proto::LogWrite write;
  write.set_term(written_term_ = term_);
  if (written_index_ < limit) *write.mutable_previous() = encode_position(log_.get_position(written_index_));
  written_index_ = log_.copy_entries(written_index_, limit, options_.maximum_append_bytes, *write.mutable_entries());
  const LogIndex commit_index = std::min(commit_index_, written_index_);
  *write.mutable_committed() = encode_position(log_.get_position(commit_index));
  pending_writes_.push_back({term_, written_index_, commit_index});
  return write;
}

void RaftNode::confirm_write(Instant now) {
  discount_stall(now);
  HLFS_CHECK(!pending_writes_.empty());
  durable_term_ = pending_writes_.front().term;
  durable_index_ = std::max(durable_index_, pending_writes_.front().last_index);
  durable_commit_index_ = std::max(durable_commit_index_, pending_writes_.front().commit_index);
  pending_writes_.pop_front();
  disk_progress_time_ = now;
  if (log_.get_position(durable_index_) >= recovery_.get_required_position()) recovery_.discard_reports();
  if (is_leader()) update_quorum_state(now);
  if (const auto* candidate = std::get_if<CandidateRole>(&role_); candidate && !candidate->is_pre_vote)
    count_votes(now);
}

void RaftNode::compact_log(LogIndex applied_index, uint64_t maximum_bytes) {
  const LogIndex limit = std::min(applied_index, durable_index_);
  LogIndex index = std::max(log_.get_base().index, std::min(limit, replicated_index_));
  while (index < limit && log_.get_end_offset(limit) - log_.get_end_offset(index) > maximum_bytes) ++index;
  log_.compact(index);
}

void RaftNode::restore_snapshot(LogPosition position, const proto::Configuration& configuration, Term source_term,
                                Instant now) {
  HLFS_CHECK(position.index >= log_.get_base().index);
  // A leader of a term before `source_term` may lack the snapshot's entries.
  if (!std::holds_alternative<FollowerRole>(role_) || source_term > term_) become_follower(source_term, now);
  if (!log_.contains(position)) truncate_log_after(log_.get_base().index);
  log_.rebase(position, configuration);
  for (LogIndex* index : {&written_index_, &durable_index_, &commit_index_, &durable_commit_index_})
    *index = std::max(*index, position.index);
  std::get<FollowerRole>(role_).needs_snapshot = false;
}

std::vector<ServerId> RaftNode::list_peers() const {
  std::vector<ServerId> peers;
  const auto add_peer = [&](uint32_t server) {
    if (server != self_ && !contains_id(peers, server)) peers.emplace_back(server);
  };
  if (const std::optional<ServerId> leader = get_leader(); leader && !is_leader()) add_peer(*leader);
  std::ranges::for_each(get_configuration().voters(), add_peer);
  std::ranges::for_each(get_configuration().learners(), add_peer);
  if (get_configuration().has_removed_voter()) add_peer(get_configuration().removed_voter());
  std::ranges::for_each(placement_.members, add_peer);
  return peers;
}

void RaftNode::describe_followers(proto::ReplicaStatus& status, Instant now) const {
  for (const auto& [server, progress] : get_leader_role().followers) {
    proto::FollowerStatus& follower = *status.add_followers();
    follower.set_server(server);
    follower.set_lag_entry_count(commit_index_ - std::min(commit_index_, progress.durable_index));
    follower.set_is_responsive(is_responsive(progress, now));
    follower.set_is_caught_up(is_caught_up(server, now));
    follower.set_needs_snapshot(needs_snapshot(progress));
    follower.set_is_full(progress.is_full);
    follower.set_declines_leadership(progress.declines_leadership);
  }
}

proto::ReplicaStatus RaftNode::get_status(Instant now) const {
  proto::ReplicaStatus status;
  status.set_term(term_);
  if (const std::optional<ServerId> leader = get_leader()) status.set_leader(is_leader() ? self_ : *leader);
  *status.mutable_voters() = get_configuration().voters();
  *status.mutable_learners() = get_configuration().learners();
  *status.mutable_excluded_learners() = get_configuration().excluded_learners();
  *status.mutable_passive_voters() = get_configuration().passive_voters();
  *status.mutable_metadata_members() = get_configuration().metadata_members();
  *status.mutable_new_blob_holders() = get_configuration().new_blob_holders();
  status.set_is_configuration_committed(log_.get_latest_configuration_index() <= commit_index_ &&
                                        !needs_confirmation());

  status.set_last_index(recovery_.is_empty() ? 0 : log_.get_last_index());
  *status.mutable_last_written() = encode_position(log_.get_position(written_index_));
  status.set_commit_index(commit_index_);
  if (is_leader()) {
    status.set_role(proto::REPLICA_LEADER);
    describe_followers(status, now);
    status.set_is_commit_stalled(get_leader_role().commit_stall_duration >= 5 * options_.lease_duration);
    for (const ServerId holder : list_incomplete_blob_holders(now)) status.add_incomplete_blob_holders(holder);
  } else if (!is_recovering()) {
    status.set_role(std::holds_alternative<FollowerRole>(role_) ? proto::REPLICA_FOLLOWER : proto::REPLICA_CANDIDATE);
  }
  for (const ServerId voter : list_awaited_voters(now)) status.add_unanswered_voters(voter);
  for (const ServerId voter : recovery_.list_empty_majority()) status.add_empty_voters(voter);
  if (!status.empty_voters().empty()) {
    status.set_blocked_reason(fmt::format("servers {} have no log", fmt::join(status.empty_voters(), ", ")));
  } else if (!status.unanswered_voters().empty()) {
    status.set_blocked_reason(
        fmt::format("recovery waits for an answer from server {}", fmt::join(status.unanswered_voters(), ", ")));
  } else if (!has_leader()) {
    status.set_blocked_reason(is_recovering() ? "no member has reported a current log" : "no leader is known");
  } else if (status.is_commit_stalled()) {
    status.set_blocked_reason("no change commits, because too few voters store new entries");
  }
  return status;
}

}  // namespace hlfs
