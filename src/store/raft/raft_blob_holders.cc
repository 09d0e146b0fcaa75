// What a leader knows about the blobs of its members, and when a group can do without a leaving one.
//
// Invariant: a member that reports !may_lack_blobs has the blobs of all entries that it has acknowledged. A metadata
// member never reports that.
#include <algorithm>

#include "raft/raft_node.h"

namespace hlfs {
namespace {

bool is_member(const proto::Configuration& configuration, uint32_t server) {
  return contains_id(configuration.voters(), server) || contains_id(configuration.learners(), server) ||
         (configuration.has_removed_voter() && configuration.removed_voter() == server);
}

}  // namespace

bool RaftNode::is_metadata_member_in(const proto::Configuration& configuration) const {
  return is_member(configuration, self_) ? contains_id(configuration.metadata_members(), self_)
                                         : contains_id(placement_.metadata_members, self_);
}

// A leaving metadata member keeps its role.
void RaftNode::update_metadata_members(proto::Configuration& configuration, Instant now) const {
  std::vector<ServerId> members = placement_.metadata_members;
  for (const uint32_t member : configuration.metadata_members()) {
    if (!contains_id(placement_.members, member) && is_member(configuration, member)) members.emplace_back(member);
  }
  for (const ServerId member : list_members_to_demote(now)) {
    if (is_member(configuration, member)) members.push_back(member);
  }
  configuration.mutable_metadata_members()->Assign(members.begin(), members.end());
}

// `configuration` follows the latest one, and has its final members and roles.
void RaftNode::update_new_blob_holders(proto::Configuration& configuration, Instant now) const {
  const proto::Configuration& current = get_configuration();
  const auto is_holder_in = [](const proto::Configuration& candidate, ServerId server) {
    return is_member(candidate, server) && !contains_id(candidate.metadata_members(), server);
  };
  const bool has_roles = !current.metadata_members().empty() || !configuration.metadata_members().empty();
  configuration.clear_new_blob_holders();
  for (const uint32_t holder : current.new_blob_holders()) {
    if (is_holder_in(configuration, ServerId{holder}) && !has_all_blobs(ServerId{holder}, now))
      configuration.add_new_blob_holders(holder);
  }
  for (const ServerId member : placement_.members) {
    if (has_roles && is_holder_in(configuration, member) && !is_holder_in(current, member))
      configuration.add_new_blob_holders(member);
  }
}

// A restore logs the version of the placement with the roles of the restored logs.
bool RaftNode::are_roles_outdated(Instant now) const {
  const auto has_other_role = [this](ServerId member) {
    return is_metadata_member(member) != contains_id(placement_.metadata_members, member);
  };
  return std::ranges::any_of(placement_.members, has_other_role) ||
         std::ranges::any_of(get_configuration().new_blob_holders(),
                             [&](uint32_t holder) { return has_all_blobs(ServerId{holder}, now); }) ||
         !list_members_to_demote(now).empty();
}

bool RaftNode::accepts_uploads(ServerId follower, Instant now) const {
  if (!is_replicating_to(follower, now) || has_exited(follower)) return false;
  const FollowerProgress& progress = get_progress(follower);
  return progress.unresponsive_duration < options_.get_idle_heartbeat_interval() && !progress.is_slow &&
         !progress.is_stopping && !progress.is_full && !progress.has_stalled_upload;
}

bool RaftNode::has_stalled_upload(ServerId follower) const {
  const FollowerProgress* progress = find_progress(follower);
  return progress != nullptr && progress->has_stalled_upload;
}

bool RaftNode::has_all_blobs(ServerId member, Instant now) const {
  return member == self_ ? !may_lack_blobs_ : is_caught_up(member, now) && !get_progress(member).may_lack_blobs;
}

bool RaftNode::is_full(ServerId member, Instant now) const {
  return member == self_ ? is_full_ : is_replicating_to(member, now) && get_progress(member).is_full;
}

std::vector<ServerId> RaftNode::list_full_voters(Instant now) const {
  std::vector<ServerId> voters;
  for (const uint32_t voter : get_configuration().voters()) {
    if (is_leader() && is_full(ServerId{voter}, now)) voters.emplace_back(voter);
  }
  return voters;
}

std::vector<ServerId> RaftNode::list_planned_blob_holders() const {
  std::vector<ServerId> holders = placement_.members;
  std::erase_if(holders, [this](ServerId member) { return contains_id(placement_.metadata_members, member); });
  return holders;
}

// Counts the blob holders of the placement. The unverified ones are full, so they may lack blobs for any time.
CopyCount RaftNode::count_planned_copies(Instant now) const {
  const std::vector<ServerId> holders = list_planned_blob_holders();
  return count_copies(holders, std::ssize(holders), [&](ServerId holder) {
    if (!is_voter(holder) || is_metadata_member(holder)) return CopyState::kAbsent;
    if (has_all_blobs(holder, now)) return CopyState::kVerified;
    return is_full(holder, now) ? CopyState::kUnverified : CopyState::kAbsent;
  });
}

// A full holder that had its role before does not delay the end of a move, since the substitutes keep their copies.
std::vector<ServerId> RaftNode::list_incomplete_blob_holders(Instant now) const {
  const proto::Configuration& configuration = get_configuration();
  if (configuration.metadata_members().empty() && configuration.new_blob_holders().empty()) return {};
  std::vector<ServerId> holders = list_planned_blob_holders();
  std::erase_if(holders, [&](ServerId holder) {
    return has_all_blobs(holder, now) ||
           (is_full(holder, now) && !contains_id(configuration.new_blob_holders(), holder));
  });
  return holders;
}

// A failed member serves no blob, and keeps the planner from freeing space on the full holder. If it returns, it
// deletes only the blobs that all holders have.
bool RaftNode::needs_blobs_of(ServerId leaving_member, Instant now) const {
  const CopyCount count = count_planned_copies(now);
  if (count.is_complete()) return false;
  return !contains_id(placement_.failed_members, leaving_member) || !count.has_majority() ||
         count.possible_count < count.required_count || !list_incomplete_blob_holders(now).empty();
}

// A leaving blob holder that only waits for full ones becomes a metadata member, which keeps just the blobs that they
// lack. Otherwise two full servers could each wait for the space that the other one's move frees.
std::vector<ServerId> RaftNode::list_members_to_demote(Instant now) const {
  const proto::Configuration& configuration = get_configuration();
  std::vector<ServerId> members;
  for (const auto* servers : {&configuration.voters(), &configuration.learners()}) {
    for (const uint32_t id : *servers) {
      if (!contains_id(placement_.members, id) && !is_metadata_member(ServerId{id}) &&
          !contains_id(configuration.excluded_learners(), id))
        members.emplace_back(id);
    }
  }
  if (members.empty()) return {};
  const CopyCount count = count_planned_copies(now);
  if (count.is_complete() || count.verified_count == 0 || count.possible_count < count.required_count) return {};
  return members;
}

}  // namespace hlfs
