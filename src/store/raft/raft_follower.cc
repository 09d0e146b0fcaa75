// The follower's side of log replication.
#include <algorithm>
#include <utility>

#include "common/event_counter.h"
#include "raft/raft_node.h"

namespace hlfs {

void RaftNode::handle_append(ServerId sender, proto::Append& append, Instant now) {
  if (!std::holds_alternative<FollowerRole>(role_)) role_ = FollowerRole();
  FollowerRole& follower = std::get<FollowerRole>(role_);
  follower.leader = sender;
  follower.stops_as_voter = append.keeps_stopping_voter();
  lost_voter_.reset();
  ignores_passive_state_ = false;
  leader_contact_time_ = now;
  issued_lease_expiry_ = now + options_.lease_duration;
  recovery_.record_issued_lease();
  reset_election_deadline(now);
  acknowledgment_.epoch = std::max(acknowledgment_.epoch, append.epoch());
  acknowledgment_.sent_at_ns = append.sent_at_ns();
  acknowledgment_.round = std::max(acknowledgment_.round, append.round());
  acknowledgment_.is_due |= append.is_heartbeat();
  if (has_diverged_) return;
  if (!recovery_.is_confirmed() && append.confirmed_nonce() == recovery_.get_nonce()) recovery_.confirm_by_entry();
  if (!log_.contains(decode_position(append.previous()))) return reject_append(append);
  follower.needs_snapshot = false;
  if (!append_entries(append)) return;
  commit_index_ = std::max(commit_index_, std::min(append.commit_index(), acknowledgment_.matched_index));
  replicated_index_ = append.replicated_index();
}

std::optional<Term> RaftNode::attest_term(Instant now) {
  // Without this limit, the requests to a dead leader would extend its successor's wait for inherited leases.
  const Duration append_age = now - (issued_lease_expiry_ - options_.lease_duration);
  if (append_age > options_.get_idle_heartbeat_interval() + options_.heartbeat_interval) return std::nullopt;
  if (is_leader() || !has_leader() || !is_voter(self_) || !recovery_.is_confirmed()) return std::nullopt;
  leader_contact_time_ = now;
  return term_;
}

// Returns false if an entry contradicts a committed one.
bool RaftNode::append_entries(proto::Append& append) {
  LogIndex index = append.previous().index();
  for (proto::LogEntry& entry : *append.mutable_entries()) {
    if (log_.contains({entry.term(), ++index})) continue;
    if (index <= commit_index_) {
      has_diverged_ = true;
      return false;
    }
    if (index <= log_.get_last_index()) {
      count_event<"raft.conflicting_entries_truncated">();
      truncate_log_after(index - 1);
    }
    log_.append(std::move(entry));
  }
  acknowledgment_.matched_index = std::max(acknowledgment_.matched_index, index);
  return true;
}

void RaftNode::reject_append(const proto::Append& append) {
  const LogPosition previous = decode_position(append.previous());
  const LogPosition base = log_.get_base();
  if (previous.index < base.index) {
    // The first entry of the leader's term follows every entry that earlier terms committed.
    has_diverged_ = previous.term > base.term;
  } else {
    has_diverged_ = previous.index <= commit_index_;
    std::get<FollowerRole>(role_).needs_snapshot = append.offers_snapshot();
  }
  const LogIndex hint_index = std::max(log_.find_match_candidate(previous), commit_index_);
  proto::AppendReply& reply = add_append_reply();
  reply.set_epoch(append.epoch());
  *reply.mutable_rejection_hint() = encode_position(log_.get_position(hint_index));
}

proto::AppendReply& RaftNode::add_append_reply() {
  acknowledgment_.is_due = false;
  proto::AppendReply& reply = *add_message(get_leader().value()).mutable_append_reply();
  reply.set_epoch(acknowledgment_.epoch);
  reply.set_sent_at_ns(acknowledgment_.sent_at_ns);
  reply.set_round(acknowledgment_.round);
  if (!recovery_.is_confirmed()) reply.set_unconfirmed_nonce(recovery_.get_nonce());
  reply.set_is_uncounted(recovery_.get_acknowledgment_status() == QuorumStatus::kUncounted);
  reply.set_is_full(is_full_);
  reply.set_declines_leadership(declines_leadership_);
  reply.set_is_stopping(is_stopping_);
  reply.set_is_slow(is_slow_);
  reply.set_avoids_leadership(avoids_leadership_);
  reply.set_has_stalled_upload(has_stalled_upload_);
  reply.set_may_lack_blobs(may_lack_blobs_);
  return reply;
}

void RaftNode::acknowledge_entries() {
  const LogIndex durable_index = std::min(acknowledgment_.matched_index, durable_index_);
  if (!acknowledgment_.is_due && durable_index <= acknowledgment_.reported_index) return;
  proto::AppendReply& reply = add_append_reply();
  reply.set_matched_index(acknowledgment_.matched_index);
  reply.set_durable_index(acknowledgment_.reported_index = durable_index);
}

}  // namespace hlfs
