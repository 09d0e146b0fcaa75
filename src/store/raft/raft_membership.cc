// Moves a group to its placement, one server at a time, and its leadership to the preferred server. Excludes the
// members that are down, so that no restart waits for them. Each arrow is one committed entry:
//
//   voter -> removed voter -> excluded learner <-> learner -> voter       with a placement of up to three members
//   voter <-> passive voter <-> excluded voter                            with five
//
// Invariant: a group that has five voters and a placement of five keeps five voters, so every quorum has three members.
// It has a sixth only during a swap, in which it tolerates the failures that the old and the new voters both tolerate.
#include <algorithm>
#include <tuple>
#include <utility>

#include "common/check.h"
#include "common/event_counter.h"
#include "raft/raft_node.h"

namespace hlfs {
namespace {

constexpr int kLargeGroupVoterCount = 5;
// One more than a quorum needs, so that passive voters cost no fault tolerance.
constexpr int kMinimumActiveVoterCount = kActiveVotersPerQuorum + 1;

int count_active_voters(const proto::Configuration& configuration) {
  return configuration.voters_size() - configuration.passive_voters_size();
}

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

void remove_voter(proto::Configuration& configuration, ServerId voter) {
  HLFS_CHECK(configuration.swapped_voters().empty() || contains_id(configuration.swapped_voters(), voter),
             "voter={} configuration={}", voter, configuration.ShortDebugString());
  configuration.clear_swapped_voters();
  remove_server(*configuration.mutable_voters(), voter);
  remove_server(*configuration.mutable_passive_voters(), voter);
  remove_server(*configuration.mutable_excluded_voters(), voter);
  configuration.set_removed_voter(voter);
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
  HLFS_CHECK(configuration.passive_voters().empty() || count_active_voters(configuration) >= kMinimumActiveVoterCount,
             "configuration={}", configuration.ShortDebugString());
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
  if (std::optional<proto::Configuration> next = plan_surplus_removal(now)) return next;
  if (std::optional<proto::Configuration> next = plan_passive_voters(now)) return next;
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
  if (!current.learners().empty() || keeps_five_voters()) return std::nullopt;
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
    if (!keeps_five_voters()) return next;
    if (has_surplus_voter() || !contains_id(placement_.members, learner)) return std::nullopt;
    const ServerId replaced_voter = select_replaced_voter(next);
    if (!may_replace_voter(replaced_voter, learner, next, now)) return std::nullopt;
    next.add_swapped_voters(learner);
    next.add_swapped_voters(replaced_voter);
  }
  return next;
}

bool RaftNode::keeps_five_voters() const {
  return std::ssize(placement_.members) >= kLargeGroupVoterCount &&
         get_configuration().voters_size() >= std::ssize(placement_.members);
}

bool RaftNode::has_surplus_voter() const {
  return keeps_five_voters() && get_configuration().voters_size() > std::ssize(placement_.members);
}

std::optional<proto::Configuration> RaftNode::plan_surplus_removal(Instant now) const {
  const proto::Configuration& current = get_configuration();
  const std::optional<ServerId> voter =
      has_surplus_voter() ? std::optional(select_replaced_voter(current)) : std::nullopt;
  if (!current.swapped_voters().empty() && !(voter && contains_id(current.swapped_voters(), *voter))) {
    // The placement has changed. The quorums of any other change need not intersect those of the swap.
    proto::Configuration next = current;
    next.clear_swapped_voters();
    return next;
  }
  return voter && voter != self_ ? plan_voter_removal(*voter, now) : std::nullopt;
}

// Moves each voter one step toward its exclusion if it is down, or back if it answers. A voter that answers is awaited
// by restarts, however far it lags. One that neither answers nor is down keeps its state.
std::optional<proto::Configuration> RaftNode::plan_passive_voters(Instant now) const {
  const auto is_down = [this](ServerId voter) { return voter != self_ && should_exclude(voter); };
  const auto is_up = [&](ServerId voter) {
    return voter == self_ || (!is_down(voter) && is_responsive(get_progress(voter), now));
  };
  if (is_stopping_ || !has_majority(is_up)) return std::nullopt;
  proto::Configuration next = confirm_removal(get_configuration());
  bool has_changed = false;
  for (const uint32_t id : get_configuration().voters()) {
    const ServerId voter{id};
    const bool is_excluded = contains_id(next.excluded_voters(), voter);
    const bool needs_exclusion = !is_excluded && is_down(voter) && keeps_five_voters();
    if (is_passive(voter) && is_up(voter)) {
      // An unconfirmed voter completes a quorum of three only while both exclusions last.
      if (voter != self_ && get_progress(voter).status == QuorumStatus::kUnconfirmed &&
          has_fixed_active_voters(get_configuration())) {
        continue;
      }
      remove_server(is_excluded ? *next.mutable_excluded_voters() : *next.mutable_passive_voters(), voter);
    } else if (needs_exclusion && is_passive(voter)) {
      count_event<"raft.passive_voter_excluded">();
      next.add_excluded_voters(voter);
    } else if (needs_exclusion && next.passive_voters_size() < kLargeGroupVoterCount - kMinimumActiveVoterCount) {
      next.add_passive_voters(voter);
    } else {
      continue;
    }
    has_changed = true;
  }
  return has_changed ? std::optional(std::move(next)) : std::nullopt;
}

// Requires more voters in `configuration` than members in the placement. If the old and the new placement each spread
// over the failure domains, so does the result of each replacement.
ServerId RaftNode::select_replaced_voter(const proto::Configuration& configuration) const {
  const auto get_domain = [this](uint32_t server) {
    const auto found = placement_.failure_domains.find(ServerId{server});
    return found == placement_.failure_domains.end() ? std::string_view() : std::string_view(found->second);
  };
  const auto get_rank = [&](uint32_t id) {
    const ServerId voter{id};
    const int64_t surplus_count = std::ranges::count(configuration.voters(), get_domain(voter), get_domain) -
                                  std::ranges::count(placement_.members, get_domain(voter), get_domain);
    return std::tuple(!contains_id(placement_.members, voter), contains_id(configuration.swapped_voters(), voter),
                      voter != self_ && should_exclude(voter), surplus_count > 0,
                      std::ranges::count(configuration.voters(), get_domain(voter), get_domain), voter != self_,
                      is_metadata_member(voter));
  };
  return ServerId{std::ranges::max(configuration.voters(), {}, get_rank)};
}

// Whether the removal of `voter` can follow the promotion of `learner`, which results in `configuration`, at once.
bool RaftNode::may_replace_voter(ServerId voter, ServerId learner, proto::Configuration configuration,
                                 Instant now) const {
  if (voter == self_ && choose_successor(now)) return false;
  remove_voter(configuration, voter);
  if (!may_shrink_to(configuration, now)) return false;
  // Three voters remain blob holders.
  return !is_metadata_member(learner) || is_metadata_member(voter) || (voter != self_ && should_exclude(voter)) ||
         !needs_blobs_of(voter, now);
}

// False if the voters of `next` have no current majority, or would not keep the uploads durable.
bool RaftNode::may_shrink_to(const proto::Configuration& next, Instant now) const {
  if (!next.passive_voters().empty() && count_active_voters(next) < kMinimumActiveVoterCount) return false;
  const auto is_current = [&](uint32_t other) {
    return other == self_ || (is_caught_up(ServerId{other}, now) && !has_exited(ServerId{other}));
  };
  if (2 * std::ranges::count_if(next.voters(), is_current) <= next.voters_size()) return false;
  // When all members stop together, the group keeps all of its voters.
  return !is_stopping_ && (!removal_guard_ || removal_guard_(next));
}

std::optional<proto::Configuration> RaftNode::plan_voter_removal(ServerId voter, Instant now) const {
  proto::Configuration next = get_configuration();
  remove_voter(next, voter);
  return may_shrink_to(next, now) ? std::optional(std::move(next)) : std::nullopt;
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

// Whether `voter` should become an excluded learner.
bool RaftNode::should_exclude_voter(ServerId voter) const { return !keeps_five_voters() && should_exclude(voter); }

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

// Ends the override of accept_lost_voter(). The voters stay the same, so this competes with no earlier change.
void RaftNode::activate_voters() {
  count_event<"raft.activation_forced">();
  proto::Configuration next = get_configuration();
  next.clear_passive_voters();
  next.clear_excluded_voters();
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
  return is_voter(follower) && !is_passive(follower) && is_caught_up(follower, now) &&
         !get_progress(follower).declines_leadership;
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
