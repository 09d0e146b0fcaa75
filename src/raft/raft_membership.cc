// Moves a group to its placement, one server at a time, and its leadership to the preferred server.
#include <algorithm>
#include <utility>

#include "common/check.h"
#include "common/event_counter.h"
#include "raft/raft_node.h"

namespace hlfs {
namespace {

void remove_server(google::protobuf::RepeatedField<uint32_t>& servers, uint32_t server) {
  servers.erase(std::find(servers.begin(), servers.end(), server));
}

}  // namespace

void RaftNode::set_placement(const std::vector<ServerId>& members, uint64_t version, uint64_t settled_version) {
  has_placement_ = true;
  settled_version_ = std::max(settled_version_, settled_version);
  if (version < placement_version_) return;
  placement_version_ = version;
  if (std::exchange(placement_, members) != members) next_probe_time_ = Instant::min();
  if (is_sole_leader() && placement_.size() > 1 && get_configuration().placement_version() < settled_version_) {
    abandon_obsolete_log(last_tick_time_);
  }
}

void RaftNode::advance_membership(Instant now) {
  // A change needs a committed entry of this term, or it could compete with an uncommitted change of an earlier one.
  if (!is_leading() || commit_index_ < std::max(term_start_index_, log_.get_latest_configuration_index())) return;
  if (placement_.empty() || placement_version_ < get_configuration().placement_version()) return;
  std::optional<proto::Configuration> configuration = plan_configuration(now);
  if (!configuration && needs_confirmation()) (configuration = get_configuration())->clear_removed_voter();
  if (configuration) {
    count_event<"raft.configuration_changed">();
    configuration->set_placement_version(placement_version_);
    proto::LogEntry entry;
    *entry.mutable_configuration() = std::move(*configuration);
    propose(std::move(entry));
    release_entries();
    update_quorum_state(now);
  } else if (const std::optional<ServerId> successor = choose_successor(now); successor && now >= next_transfer_time_) {
    transfer_leadership(*successor, now);
  }
}

// The version is logged even without a change, so that no later leader re-adds a member of an older placement.
bool RaftNode::needs_confirmation() const {
  return get_configuration().has_removed_voter() || placement_version_ > get_configuration().placement_version();
}

std::optional<proto::Configuration> RaftNode::plan_configuration(Instant now) const {
  proto::Configuration next = get_configuration();
  next.clear_removed_voter();
  for (const uint32_t learner : get_configuration().learners()) {
    const bool is_placed = contains_id(placement_, learner);
    if (is_placed && !is_caught_up(ServerId{learner}, now)) continue;
    remove_server(*next.mutable_learners(), learner);
    if (is_placed) next.add_voters(learner);
    return next;
  }
  for (const ServerId member : placement_) {
    if (is_voter(member) || contains_id(next.learners(), member)) continue;
    next.add_learners(member);
    return next;
  }
  if (!next.learners().empty()) return std::nullopt;
  // A leader never removes itself, and never leaves the group without a current majority.
  const auto is_current = [&](uint32_t voter) { return voter == self_ || is_caught_up(ServerId{voter}, now); };
  const auto current_count = std::ranges::count_if(next.voters(), is_current);
  for (const uint32_t voter : get_configuration().voters()) {
    if (voter == self_ || contains_id(placement_, voter)) continue;
    if (2 * (current_count - (is_current(voter) ? 1 : 0)) <= next.voters_size() - 1) continue;
    proto::Configuration reduced = next;
    remove_server(*reduced.mutable_voters(), voter);
    reduced.set_removed_voter(voter);
    if (!removal_guard_ || removal_guard_(reduced)) return reduced;
  }
  return std::nullopt;
}

std::optional<ServerId> RaftNode::choose_successor(Instant now) const {
  const bool must_leave = !contains_id(placement_, self_);
  for (const ServerId member : placement_) {
    if (member == self_) break;
    if (can_become_leader(member, now) && (must_leave || !followers_.at(member).is_full)) return member;
    if (!must_leave) break;
  }
  return std::nullopt;
}

bool RaftNode::can_become_leader(ServerId follower, Instant now) const {
  return is_voter(follower) && is_caught_up(follower, now) && !followers_.at(follower).declines_leadership;
}

void RaftNode::transfer_if_unable_to_lead(Instant now) {
  // The followers commit without the leader's disk, so its unwritten entries would grow without bound.
  const bool is_disk_stalled =
      commit_index_ > durable_index_ && now - disk_progress_time_ >= 5 * options_.lease_duration;
  if (transfer_ || !(is_disk_stalled || declines_leadership_)) return;
  for (const auto& [follower, progress] : followers_) {
    if (can_become_leader(follower, now)) return transfer_leadership(follower, now);
  }
}

void RaftNode::transfer_leadership(ServerId target, Instant now) {
  HLFS_CHECK(is_leading() && target != self_ && is_voter(target), "target={}", target);
  count_event<"raft.transfer_started">();
  transfer_ = {target, now + options_.lease_duration / 2};
  // Bounds the disruption by a target that keeps failing to take over.
  next_transfer_time_ = now + 5 * options_.lease_duration;
  release_entries();
  complete_transfer_if_ready(now);
}

void RaftNode::complete_transfer_if_ready(Instant now) {
  if (!transfer_ || followers_.at(transfer_->target).durable_index < log_.get_last_index()) return;
  add_message(transfer_->target).mutable_timeout_now();
  become_follower(term_, now);
}

}  // namespace hlfs
