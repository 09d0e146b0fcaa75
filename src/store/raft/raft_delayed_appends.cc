// While the three blob holders form a quorum in time, a leader sends its metadata members no confirmation round, and
// their entries in one batch per heartbeat interval. That halves its messages, and saves two of five log writes.
//
// To the protocol this is a delay of messages: no quorum depends on it. journal/delayed-appends.md has the
// measurements.
#include <algorithm>

#include "common/event_counter.h"
#include "raft/raft_node.h"

namespace hlfs {
namespace {

// A larger batch would save little more, and occupy the event loop of its receiver for longer.
constexpr uint64_t kMaximumDelayedBytes = 32 << 10;

}  // namespace

// A follower that reports a problem must report its end without a delay.
bool RaftNode::is_delayed(ServerId follower, const FollowerProgress& progress) const {
  const LeaderRole& leader = get_leader_role();
  return leader.holder_timing.is_timely() && !leader.transfer && !declines_leadership_ &&
         is_metadata_member(follower) && is_voter(follower) && progress.status == QuorumStatus::kConfirmed &&
         progress.durable_index >= leader.catch_up_index && !progress.is_full && !progress.declines_leadership;
}

void RaftNode::update_delayed_appends(Instant now) {
  LeaderRole& leader = get_leader_role();
  if (leader.holder_timing.expire_batches(now)) {
    count_event<"raft.holder_quorum_timed_out">();
    for (auto& [follower, progress] : leader.followers) {
      progress.needs_heartbeat |=
          leader.confirmed_round < leader.started_round && is_voter(follower) && is_metadata_member(follower);
    }
  }
  if (!get_configuration().metadata_members().empty()) {
    leader.holder_timing.record_send(leader.released_index, leader.started_round, now);
  }
  if (!leader.holder_timing.is_timely() || leader.broadcast_index < log_.get_latest_configuration_index() ||
      log_.get_end_offset(leader.released_index) >=
          log_.get_end_offset(leader.broadcast_index) + kMaximumDelayedBytes) {
    leader.broadcast_index = leader.released_index;
  }
}

void RaftNode::record_holder_acknowledgments(Instant now) {
  HolderTiming& timing = get_leader_role().holder_timing;
  timing.record_commit(commit_index_, now);
  const auto is_acknowledged = [this](LogIndex index, uint64_t round) {
    const auto has_acknowledged = [&](uint32_t id) {
      const ServerId voter{id};
      if (voter == self_) return recovery_.is_confirmed() && durable_index_ >= index;
      const FollowerProgress& progress = get_progress(voter);
      return !is_metadata_member(voter) && progress.status == QuorumStatus::kConfirmed &&
             progress.durable_index >= index && progress.acknowledged_round >= round;
    };
    const auto& voters = get_configuration().voters();
    return 2 * std::ranges::count_if(voters, has_acknowledged) > voters.size();
  };
  timing.record_acknowledgments(is_acknowledged, now);
}

std::optional<Instant> RaftNode::get_send_deadline() const {
  return is_leader() ? get_leader_role().holder_timing.get_deadline() : std::nullopt;
}

void RaftNode::request_heartbeats() {
  for (auto& [follower, progress] : get_leader_role().followers) progress.needs_heartbeat = true;
}

}  // namespace hlfs
