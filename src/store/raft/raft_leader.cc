// The leader's side of log replication: flow control, commitment and the lease.
#include <algorithm>
#include <utility>

#include "common/check.h"
#include "common/event_counter.h"
#include "raft/raft_node.h"

namespace hlfs {

void RaftNode::become_leader(Instant now) {
  count_event<"raft.leader_elected">();
  const CandidateRole candidate = std::move(std::get<CandidateRole>(role_));
  LeaderRole& leader = role_.emplace<LeaderRole>();
  contact_time_ = Instant::min();
  recovery_.discard_reports();
  release_entries();
  synchronize_followers();
  for (auto& [follower, progress] : leader.followers) record_follower_start(progress, peer_nonces_[follower], now);
  leader.term_start_index = leader.sampled_commit_index = leader.catch_up_index = propose({});
  if (std::exchange(lost_voter_, {})) promote_elector(candidate);
  if (std::exchange(ignores_passive_state_, false) && has_won_election(candidate, true)) activate_voters();
  release_entries();
  leader.next_sample_time = now + options_.heartbeat_interval;
  leader.quorum_deadline = now + options_.lease_duration + options_.election_jitter;
  update_quorum_state(now);
}

LogIndex RaftNode::propose(proto::LogEntry entry) {
  HLFS_CHECK(is_leading());
  const bool changes_members = entry.has_configuration();
  entry.set_term(term_);
  log_.append(std::move(entry));
  if (changes_members) synchronize_followers();
  return log_.get_last_index();
}

void RaftNode::synchronize_followers() {
  LeaderRole& leader = get_leader_role();
  std::set<ServerId> members;
  for (const uint32_t voter : get_configuration().voters()) members.emplace(voter);
  for (const uint32_t learner : get_configuration().learners()) members.emplace(learner);
  members.erase(self_);
  std::erase_if(leader.followers, [&](const auto& follower) { return !members.contains(follower.first); });
  for (const ServerId member : members) {
    if (!leader.followers.contains(member)) reset_progress(leader.followers[member], leader.released_index + 1);
  }
}

const FollowerProgress* RaftNode::find_progress(ServerId follower) const {
  if (!is_leader()) return nullptr;
  const auto found = get_leader_role().followers.find(follower);
  return found == get_leader_role().followers.end() ? nullptr : &found->second;
}

FollowerProgress* RaftNode::find_progress(ServerId follower) {
  return const_cast<FollowerProgress*>(std::as_const(*this).find_progress(follower));
}

// The new epoch invalidates every reply to an earlier message.
void RaftNode::reset_progress(FollowerProgress& progress, LogIndex next_index) {
  progress.epoch = ++get_leader_role().last_epoch;
  progress.next_index = next_index;
  progress.acknowledged_offset = log_.get_end_offset(std::max(next_index - 1, log_.get_base().index));
  progress.needs_heartbeat = true;
}

// The follower may have lost the entries that it has acknowledged.
void RaftNode::record_follower_start(FollowerProgress& progress, uint64_t nonce, Instant now) {
  if (progress.start.nonce != nonce) {
    progress.start = {nonce, log_.get_last_index() + 1, get_leader_role().started_round + 1, now};
  }
  progress.durable_index = 0;
  progress.is_stopping = false;
  reset_progress(progress, get_released_index() + 1);
}

// An idle group has no other entry that could confirm a follower.
void RaftNode::propose_confirming_entry() {
  const auto lacks_entry = [this](const auto& follower) {
    return follower.second.status != QuorumStatus::kConfirmed &&
           follower.second.start.first_index > log_.get_last_index();
  };
  if (!is_leading() || std::ranges::none_of(get_leader_role().followers, lacks_entry)) return;
  propose({});
  release_entries();
}

bool RaftNode::may_confirm(const FollowerProgress& progress) const {
  return progress.status != QuorumStatus::kConfirmed &&
         std::min(progress.durable_index, commit_index_) >= progress.start.first_index;
}

void RaftNode::tick_leader(Instant now) {
  LeaderRole& leader = get_leader_role();
  update_quorum_state(now);
  if (now >= leader.quorum_deadline) {
    count_event<"raft.quorum_lost">();
    return become_follower(term_, now);
  }
  if (leader.transfer && now >= leader.transfer->deadline) {
    count_event<"raft.transfer_timed_out">();
    return start_election(/*is_transfer=*/true, now);
  }
  if (now + options_.tick_interval / 2 >= leader.next_sample_time) {
    leader.next_sample_time = now + options_.heartbeat_interval;
    leader.catch_up_index =
        std::exchange(leader.sampled_commit_index, std::max(commit_index_, leader.term_start_index));
  }
  leader.passive_send_index = std::exchange(leader.sampled_active_index, compute_active_durable_index());
  if (commit_index_ < leader.released_index) leader.commit_stall_duration += options_.tick_interval;
  for (auto& [follower, progress] : leader.followers) {
    progress.needs_heartbeat |= now + options_.tick_interval / 2 >= get_heartbeat_deadline(progress);
    progress.needs_heartbeat |= may_confirm(progress) && progress.unresponsive_duration == 0s;
    if (progress.needs_heartbeat || progress.acknowledged_send_time < progress.heartbeat_time) {
      progress.unresponsive_duration += options_.tick_interval;
    }
  }
  propose_confirming_entry();
  transfer_if_unable_to_lead(now);
  advance_membership(now);
}

Instant RaftNode::get_heartbeat_deadline(const FollowerProgress& progress) const {
  const bool is_behind = progress.durable_index < get_leader_role().released_index;
  const Duration interval = is_behind ? options_.heartbeat_interval : options_.get_idle_heartbeat_interval();
  if (is_behind || progress.acknowledged_send_time != progress.heartbeat_time) {
    return std::max(progress.acknowledged_send_time + interval, progress.heartbeat_time + options_.heartbeat_interval);
  }
  // The idle groups of a server use the same tick, so that their heartbeats share packets and wakeups.
  const Duration time = progress.heartbeat_time.time_since_epoch() + options_.tick_interval / 2;
  return Instant((time / interval + 1) * interval);
}

uint64_t RaftNode::request_confirmation() {
  auto* leader = std::get_if<LeaderRole>(&role_);
  if (leader == nullptr) return UINT64_MAX;
  return leader->requested_round = leader->started_round + 1;
}

void RaftNode::start_requested_round(Instant now) {
  LeaderRole& leader = get_leader_role();
  if (leader.requested_round == leader.started_round) return;
  count_event<"raft.confirmation_round_started">();
  leader.started_round = leader.requested_round;
  for (auto& [follower, progress] : leader.followers) progress.needs_heartbeat |= is_voter(follower);
  update_quorum_state(now);
}

proto::Append& RaftNode::add_append(ServerId follower, FollowerProgress& progress, Instant now) {
  proto::Append& append = *add_message(follower).mutable_append();
  const LogIndex previous_index = std::max(progress.next_index - 1, log_.get_base().index);
  *append.mutable_previous() = encode_position(log_.get_position(previous_index));
  append.set_commit_index(commit_index_);
  append.set_replicated_index(replicated_index_);
  append.set_epoch(progress.epoch);
  append.set_sent_at_ns(now.time_since_epoch().count());
  append.set_round(get_leader_role().started_round);
  if (progress.needs_heartbeat) progress.heartbeat_time = now;
  append.set_is_heartbeat(std::exchange(progress.needs_heartbeat, false));
  append.set_offers_snapshot(needs_snapshot(progress));
  if (may_confirm(progress)) append.set_confirmed_nonce(progress.start.nonce);
  append.set_keeps_stopping_voter(progress.is_stopping && is_voter(follower) && !should_exclude_voter(follower));
  const auto is_unimpaired = [&](ServerId voter) {
    return voter == self_ || (is_replicating_to(voter, now) && !get_progress(voter).declines_leadership);
  };
  append.set_is_needed_for_majority(progress.declines_leadership && !has_majority(is_unimpaired));
  return append;
}

// Returns the last entry that enough active voters store for a quorum, or 0 if no voter is passive.
LogIndex RaftNode::compute_active_durable_index() const {
  if (get_configuration().passive_voters().empty()) return 0;
  std::vector<LogIndex> indexes;
  for (const uint32_t id : get_configuration().voters()) {
    const ServerId voter{id};
    if (!is_passive(voter)) indexes.push_back(voter == self_ ? durable_index_ : get_progress(voter).durable_index);
  }
  std::ranges::sort(indexes, std::greater());
  return indexes.at(kActiveVotersPerQuorum - 1);
}

void RaftNode::send_appends(ServerId follower, FollowerProgress& progress, Instant now) {
  LeaderRole& leader = get_leader_role();
  LogIndex last_index = send_limit_ ? std::min(leader.released_index, send_limit_(follower)) : leader.released_index;
  // A passive voter with the longest log would neither lead nor vote, so the active ones get each entry first.
  if (is_passive(follower)) last_index = std::min(last_index, std::max(commit_index_, leader.passive_send_index));
  const auto can_send_entry = [&] {
    return !needs_snapshot(progress) && progress.next_index <= last_index &&
           log_.get_end_offset(progress.next_index - 1) <
               progress.acknowledged_offset + options_.maximum_inflight_bytes;
  };
  while (can_send_entry()) {
    proto::Append& append = add_append(follower, progress, now);
    progress.next_index = 1 + log_.copy_entries(progress.next_index - 1, last_index, options_.maximum_append_bytes,
                                                *append.mutable_entries());
  }
  if (progress.needs_heartbeat) add_append(follower, progress, now);
}

void RaftNode::handle_append_reply(ServerId sender, const proto::AppendReply& reply, Instant now) {
  FollowerProgress* const follower = find_progress(sender);
  if (follower == nullptr || reply.epoch() != follower->epoch) return;
  FollowerProgress& progress = *follower;
  if (reply.unconfirmed_nonce() == 0) {
    progress.status = QuorumStatus::kConfirmed;
  } else {
    progress.status = reply.is_uncounted() ? QuorumStatus::kUncounted : QuorumStatus::kUnconfirmed;
    if (reply.unconfirmed_nonce() != progress.start.nonce)
      return record_follower_start(progress, reply.unconfirmed_nonce(), now);
  }
  progress.needs_heartbeat |= reply.is_stopping() && !progress.is_stopping && get_configuration().voters_size() > 3;
  progress.acknowledged_send_time = std::max(progress.acknowledged_send_time, Instant(Duration(reply.sent_at_ns())));
  progress.acknowledged_round = std::max(progress.acknowledged_round, reply.round());
  progress.is_full = reply.is_full();
  progress.declines_leadership = reply.declines_leadership();
  progress.is_stopping = reply.is_stopping();
  progress.is_slow = reply.is_slow();
  progress.avoids_leadership = reply.is_slow() || reply.avoids_leadership();
  progress.has_stalled_upload = reply.has_stalled_upload();
  progress.may_lack_blobs = reply.may_lack_blobs();
  progress.unresponsive_duration = 0s;
  if (reply.has_rejection_hint()) {
    count_event<"raft.append_rejected">();
    const LogIndex next_index = log_.find_match_candidate(decode_position(reply.rejection_hint())) + 1;
    const bool repeats_offer = needs_snapshot(progress) && next_index <= log_.get_base().index;
    progress.durable_index = std::min(progress.durable_index, next_index - 1);
    if (!repeats_offer) reset_progress(progress, next_index);
  } else if (reply.durable_index() <= reply.matched_index() &&
             reply.matched_index() <= get_leader_role().released_index) {
    progress.next_index = std::max(progress.next_index, reply.matched_index() + 1);
    progress.durable_index = std::max(progress.durable_index, reply.durable_index());
    if (progress.durable_index >= log_.get_base().index) {
      progress.acknowledged_offset =
          std::max(progress.acknowledged_offset, log_.get_end_offset(progress.durable_index));
    }
  }
  update_quorum_state(now);
  complete_transfer_if_ready(now);
}

void RaftNode::update_quorum_state(Instant now) {
  LeaderRole& leader = get_leader_role();
  const auto& voters = get_configuration().voters();
  // The whole term follows the leader's own start.
  const auto compute_value = [&]<class Value>(Value minimum, Value own_value, Value FollowerStart::* first,
                                              Value FollowerProgress::* last) {
    return compute_quorum_value(voters, minimum, [&](uint32_t voter) -> AcknowledgedRange<Value> {
      const VoterState state = get_voter_state(ServerId{voter});
      if (voter == self_) return {recovery_.get_acknowledgment_status(), minimum, own_value, state};
      const FollowerProgress& progress = get_progress(ServerId{voter});
      return {progress.status, progress.start.*first, progress.*last, state};
    });
  };
  const LogIndex quorum_index =
      compute_value(LogIndex{0}, durable_index_, &FollowerStart::first_index, &FollowerProgress::durable_index);
  // Entries of earlier terms commit only with one of this term. A new voter counts only once it stores its promotion.
  if (quorum_index >= std::max(leader.term_start_index, log_.get_latest_configuration_index())) {
    if (quorum_index > commit_index_) leader.commit_stall_duration = 0s;
    commit_index_ = std::max(commit_index_, quorum_index);
  }
  if (!recovery_.is_confirmed() && std::min(durable_index_, commit_index_) >= leader.term_start_index) {
    recovery_.confirm_by_entry();
  }
  // A removed voter may become a learner with the next entry, and would need a snapshot after a compaction.
  replicated_index_ = get_configuration().has_removed_voter() ? 0 : commit_index_;
  for (const auto& [follower, progress] : leader.followers) {
    replicated_index_ = std::min(replicated_index_, progress.durable_index);
  }
  // The restart of a follower voids its acknowledgments, but not a contact that a quorum has had.
  contact_time_ =
      compute_value(contact_time_, now, &FollowerStart::first_send_time, &FollowerProgress::acknowledged_send_time);
  if (leader.confirmed_round < leader.started_round) {
    leader.confirmed_round = compute_value(leader.confirmed_round, leader.started_round, &FollowerStart::first_round,
                                           &FollowerProgress::acknowledged_round);
  }
  leader.quorum_deadline =
      std::max(leader.quorum_deadline, contact_time_ + options_.lease_duration + options_.election_jitter);
}

bool RaftNode::is_responsive(const FollowerProgress& progress, Instant now) const {
  return progress.acknowledged_send_time + options_.lease_duration > now;
}

bool RaftNode::is_replicating_to(ServerId follower, Instant now) const {
  const FollowerProgress* progress = find_progress(follower);
  return progress != nullptr && is_responsive(*progress, now) && !needs_snapshot(*progress);
}

bool RaftNode::is_caught_up(ServerId follower, Instant now) const {
  return is_replicating_to(follower, now) && get_progress(follower).status == QuorumStatus::kConfirmed &&
         get_progress(follower).durable_index >= get_leader_role().catch_up_index;
}

bool RaftNode::is_healthy(ServerId follower, Instant now) const {
  return is_voter(follower) && is_caught_up(follower, now) && !get_progress(follower).is_slow &&
         !get_progress(follower).is_stopping;
}

Duration RaftNode::get_unresponsive_duration(ServerId follower) const {
  const FollowerProgress* progress = find_progress(follower);
  return progress == nullptr ? 0s : progress->unresponsive_duration;
}

// A leaving metadata member may only be keeping the blobs of a full holder, and needs no further ones.
bool RaftNode::is_majority_full() const {
  if (!is_leader()) return false;
  int voter_count = 0;
  int full_count = 0;
  for (const uint32_t id : get_configuration().voters()) {
    const ServerId voter{id};
    if (is_metadata_member(voter) && !placement_.members.empty() && !contains_id(placement_.members, voter)) continue;
    ++voter_count;
    full_count += (voter == self_ ? is_full_ : get_progress(voter).is_full) ? 1 : 0;
  }
  return 2 * full_count > voter_count;
}

}  // namespace hlfs
