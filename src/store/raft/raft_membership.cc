// Moves a group to its placement, one server at a time, and its leadership to the preferred server. Excludes the
// members that are down, so that no restart waits for them. Each arrow is one committed entry:
//
//   voter -> removed voter -> excluded learner <-> learner -> voter
#include <algorithm>
#include <tuple>
#include <utility>

#include "common/check.h"
#include "common/event_counter.h"
#include "raft/raft_node.h"

namespace hlfs {
namespace {

void remove_server(google::protobuf::RepeatedField<uint32_t>& servers, uint32_t server) {
  servers.erase(std::remove(servers.begin(), servers.end(), server), servers.end());
}

// Returns the base of the configuration that follows the committed `configuration`.
proto::Configuration confirm_removal(proto::Configuration configuration) {
  configuration.clear_removed_voter();
  return configuration;
}

void remove_learner(proto::Configuration& configuration, ServerId learner) {
  remove_server(*configuration.mutable_learners(), learner);
  remove_server(*configuration.mutable_excluded_learners(), learner);
}

}  // namespace

void RaftNode::set_placement(const std::vector<ServerId>& members, uint64_t version, uint64_t settled_version,
                             const std::vector<ServerId>& metadata_members) {
  placement_.is_known = true;
  recovery_.record_settled_version(settled_version);
  if (version < placement_.version) return;
  placement_.version = version;
  placement_.metadata_members = metadata_members;
  if (std::exchange(placement_.members, members) != members) recovery_.request_probes();
  if (is_sole_leader() && placement_.members.size() > 1 &&
      get_configuration().placement_version() < recovery_.get_settled_version()) {
    abandon_obsolete_log(last_tick_time_);
  } else if (is_leader() && recovery_.is_superseded(get_configuration())) {
    // It would add the current members to its own group, and its term might exceed theirs.
    become_follower(term_, last_tick_time_);
  }
}

void RaftNode::advance_membership(Instant now) {
  // A change needs a committed entry of this term, or it could compete with an uncommitted change of an earlier one.
  if (!is_leading() ||
      commit_index_ < std::max(get_leader_role().term_start_index, log_.get_latest_configuration_index()))
    return;
  if (is_membership_frozen_) return;
  if (placement_.members.empty() || placement_.version < get_configuration().placement_version()) return;
  if (is_sole_leader() && !sole_voter_may_grow_) return;
  std::optional<proto::Configuration> configuration = plan_configuration(now);
  if (!configuration && (needs_confirmation() || are_roles_outdated(now)))
    configuration = confirm_removal(get_configuration());
  if (configuration) {
    configuration->set_placement_version(placement_.version);
    update_metadata_members(*configuration, now);
    update_new_blob_holders(*configuration, now);
    const auto is_leaving = [this](uint32_t member) { return !contains_id(placement_.members, member); };
    configuration->set_has_leaving_member(std::ranges::any_of(configuration->voters(), is_leaving) ||
                                          std::ranges::any_of(configuration->learners(), is_leaving));
    propose_configuration(std::move(*configuration));
    release_entries();
    update_quorum_state(now);
  } else if (const std::optional<ServerId> successor = choose_successor(now); successor && now >= next_transfer_time_) {
    transfer_leadership(*successor, now);
  }
}

void RaftNode::propose_configuration(proto::Configuration configuration) {
  // A sole voter could end an exclusion without any other disk recording it.
  HLFS_CHECK(configuration.excluded_learners().empty() || configuration.voters_size() >= 2, "configuration={}",
             configuration.ShortDebugString());
  count_event<"raft.configuration_changed">();
  proto::LogEntry entry;
  *entry.mutable_configuration() = std::move(configuration);
  propose(std::move(entry));
}

// The version is logged even without a change, so that no later leader re-adds a member of an older placement.
bool RaftNode::needs_confirmation() const {
  return get_configuration().has_removed_voter() || placement_.version > get_configuration().placement_version();
}

std::optional<proto::Configuration> RaftNode::plan_configuration(Instant now) const {
  const proto::Configuration& current = get_configuration();
  if (current.has_removed_voter() && should_keep_member(ServerId{current.removed_voter()}, now)) {
    proto::Configuration next = confirm_removal(current);
    next.add_learners(current.removed_voter());
    if (next.voters_size() >= 2) next.add_excluded_learners(current.removed_voter());
    return next;
  }
  for (const uint32_t voter : current.voters()) {
    if (current.voters_size() <= 2 || voter == self_ || !should_exclude_voter(ServerId{voter})) continue;
    std::optional<proto::Configuration> next = plan_voter_removal(ServerId{voter}, now);
    if (!next) continue;
    count_event<"raft.voter_excluded">();
    return next;
  }
  for (const uint32_t learner : current.learners()) {
    if (std::optional<proto::Configuration> next = plan_learner_change(ServerId{learner}, now)) return next;
  }
  for (const ServerId member : placement_.members) {
    if (is_voter(member) || contains_id(current.learners(), member)) continue;
    proto::Configuration next = confirm_removal(current);
    next.add_learners(member);
    return next;
  }
  if (!current.learners().empty()) return std::nullopt;
  // Unlike an excluded voter, a removed one serves no blob.
  for (const uint32_t voter : current.voters()) {
    if (voter == self_ || should_keep_member(ServerId{voter}, now)) continue;
    if (std::optional<proto::Configuration> next = plan_voter_removal(ServerId{voter}, now)) return next;
  }
  return std::nullopt;
}

std::optional<proto::Configuration> RaftNode::plan_learner_change(ServerId learner, Instant now) const {
  proto::Configuration next = confirm_removal(get_configuration());
  const bool is_excluded = contains_id(next.excluded_learners(), learner);
  if (!should_keep_member(learner, now)) {
    remove_learner(next, learner);
  } else if (should_exclude(learner)) {
    if (is_excluded || next.voters_size() < 2) return std::nullopt;
    count_event<"raft.learner_excluded">();
    next.add_excluded_learners(learner);
  } else if (!is_caught_up(learner, now)) {
    return std::nullopt;
  } else if (is_excluded) {
    count_event<"raft.exclusion_ended">();
    remove_server(*next.mutable_excluded_learners(), learner);
  } else {
    remove_learner(next, learner);
    next.add_voters(learner);
  }
  return next;
}

// Returns nullopt if the other voters have no current majority, or would not keep the uploads durable.
std::optional<proto::Configuration> RaftNode::plan_voter_removal(ServerId voter, Instant now) const {
  proto::Configuration next = get_configuration();
  remove_server(*next.mutable_voters(), voter);
  next.set_removed_voter(voter);
  const auto is_current = [&](uint32_t other) {
    return other == self_ || (is_caught_up(ServerId{other}, now) && !has_exited(ServerId{other}));
  };
  if (2 * std::ranges::count_if(next.voters(), is_current) <= next.voters_size()) return std::nullopt;
  // When all members stop together, the group keeps all of its voters.
  if (is_stopping_ || (removal_guard_ && !removal_guard_(next))) return std::nullopt;
  return next;
}

// A member that is leaving stays until its successor votes, and the blob holders have all blobs.
bool RaftNode::should_keep_member(ServerId member, Instant now) const {
  return contains_id(placement_.members, member) ||
         get_configuration().voters_size() < std::ssize(placement_.members) || needs_blobs_of(member, now);
}

bool RaftNode::should_exclude(ServerId follower) const {
  const FollowerProgress& progress = get_progress(follower);
  return progress.is_stopping || progress.unresponsive_duration >= options_.exclusion_delay || has_exited(follower);
}

// Four voters need the same quorums as five of which one is down, and a voter that returns counts sooner than a
// learner. Two are excluded only after exclusion_delay, whatever their reason: if the whole cluster is shutting down,
// its next start needs five voters to tolerate a server that stays down.
bool RaftNode::should_exclude_voter(ServerId voter) const {
  if (!should_exclude(voter)) return false;
  const auto& voters = get_configuration().voters();
  if (voters.size() != 5 || !contains_id(placement_.members, voter)) return true;
  const auto is_down = [this](uint32_t id) {
    return get_unresponsive_duration(ServerId{id}) >= options_.exclusion_delay;
  };
  return is_down(voter) && std::ranges::count_if(voters, is_down) >= 2;
}

bool RaftNode::is_exclusion_pending() const {
  if (const auto* follower = std::get_if<FollowerRole>(&role_); follower && follower->stops_as_voter) return false;
  const proto::Configuration& configuration = get_configuration();
  return has_leader() && configuration.voters_size() + configuration.learners_size() > 2 &&
         !contains_id(log_.get_configuration(commit_index_).excluded_learners(), self_);
}

// Promotes one learner whose vote has replaced that of a lost voter: this replica, if it is a learner.
void RaftNode::promote_elector(const CandidateRole& candidate) {
  const auto is_learner = [this](const auto& vote) { return !is_voter(vote.first); };
  const auto elector =
      is_voter(self_) ? std::ranges::find_if(candidate.votes, is_learner) : candidate.votes.find(self_);
  if (elector == candidate.votes.end()) return;
  count_event<"raft.promotion_forced">();
  proto::Configuration next = confirm_removal(get_configuration());
  remove_learner(next, elector->first);
  next.add_voters(elector->first);
  propose_configuration(std::move(next));
}

// Returns a member of the placement that should lead instead of this replica.
std::optional<ServerId> RaftNode::choose_successor(Instant now) const {
  if (placement_.members.front() == self_ && !is_slow_ && !avoids_leadership_) return std::nullopt;
  const std::optional<ServerId> successor = find_best_successor(now);
  if (!successor || !contains_id(placement_.members, *successor)) return std::nullopt;
  if (!contains_id(placement_.members, self_)) return successor;
  const FollowerProgress& progress = get_progress(*successor);
  // A metadata member reads every blob from another server.
  const bool has_more_blobs = is_metadata_member(self_) && !is_metadata_member(*successor);
  // A slow leader delays clients, and so transfers also to a follower that only avoids the leadership.
  const bool is_suitable =
      !progress.is_full && !(is_slow_ || has_more_blobs ? progress.is_slow : progress.avoids_leadership);
  // A metadata member would return the leadership to a blob holder.
  const bool may_yield = avoids_leadership_ && !is_metadata_member(*successor);
  const bool is_better =
      is_suitable && (is_slow_ || may_yield || has_more_blobs || successor == placement_.members.front());
  return is_better ? successor : std::nullopt;
}

std::optional<ServerId> RaftNode::find_best_successor(Instant now) const {
  const auto get_rank = [this](ServerId follower) {
    const auto position = std::ranges::find(placement_.members, follower);
    const FollowerProgress& progress = get_progress(follower);
    const bool is_deprioritized = progress.avoids_leadership || contains_id(placement_.metadata_members, follower);
    return std::tuple(position == placement_.members.end(), progress.is_full, progress.is_slow, is_deprioritized,
                      position);
  };
  std::optional<ServerId> best;
  for (const auto& [follower, progress] : get_leader_role().followers) {
    if (can_become_leader(follower, now) && (!best || get_rank(follower) < get_rank(*best))) best = follower;
  }
  return best;
}

bool RaftNode::can_become_leader(ServerId follower, Instant now) const {
  return is_voter(follower) && is_caught_up(follower, now) && !get_progress(follower).declines_leadership;
}

void RaftNode::transfer_if_unable_to_lead(Instant now) {
  // The followers commit without the leader's disk, so its unwritten entries would grow without bound.
  const bool is_disk_stalled =
      commit_index_ > durable_index_ && now - disk_progress_time_ >= 5 * options_.lease_duration;
  if (get_leader_role().transfer || !(is_disk_stalled || declines_leadership_)) return;
  if (const std::optional<ServerId> successor = find_best_successor(now)) transfer_leadership(*successor, now);
}

void RaftNode::transfer_leadership(ServerId target, Instant now) {
  HLFS_CHECK(is_leading() && target != self_ && is_voter(target), "target={}", target);
  count_event<"raft.transfer_started">();
  get_leader_role().transfer = {target, now + options_.lease_duration / 2};
  // Bounds the disruption by a target that keeps failing to take over.
  next_transfer_time_ = now + 5 * options_.lease_duration;
  release_entries();
  complete_transfer_if_ready(now);
}

void RaftNode::complete_transfer_if_ready(Instant now) {
  LeaderRole& leader = get_leader_role();
  if (!leader.transfer || get_progress(leader.transfer->target).durable_index < log_.get_last_index()) return;
  const ServerId target = leader.transfer->target;
  add_message(target).mutable_timeout_now();
  become_follower(term_, now);
  std::get<FollowerRole>(role_).transfer_candidate = target;
}

}  // namespace hlfs
