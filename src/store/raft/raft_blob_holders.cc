// What a leader knows about the blobs of its members, and when one of them may delete its copies.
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

// A leaving member keeps its role.
void RaftNode::update_metadata_members(proto::Configuration& configuration) const {
  std::vector<ServerId> members = placement_.metadata_members;
  for (const uint32_t member : configuration.metadata_members()) {
    if (!contains_id(placement_.members, member) && is_member(configuration, member)) members.emplace_back(member);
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

bool RaftNode::is_new_blob_holder_complete(Instant now) const {
  return std::ranges::any_of(get_configuration().new_blob_holders(),
                             [&](uint32_t holder) { return has_all_blobs(ServerId{holder}, now); });
}

bool RaftNode::accepts_uploads(ServerId follower, Instant now) const {
  if (!is_replicating_to(follower, now) || has_exited(follower)) return false;
  const FollowerProgress& progress = get_progress(follower);
  return progress.unresponsive_duration < options_.get_idle_heartbeat_interval() && !progress.is_slow &&
         !progress.is_stopping && !progress.is_full;
}

bool RaftNode::has_all_blobs(ServerId member, Instant now) const {
  return member == self_ ? !may_lack_blobs_ : is_caught_up(member, now) && !get_progress(member).may_lack_blobs;
}

int64_t RaftNode::count_voters_with_all_blobs(const proto::Configuration& configuration, Instant now) const {
  return std::ranges::count_if(configuration.voters(),
                               [&](uint32_t voter) { return has_all_blobs(ServerId{voter}, now); });
}

// A full server is not awaited, because it may need the end of this move to get space.
std::vector<ServerId> RaftNode::list_incomplete_blob_holders(Instant now) const {
  if (get_configuration().metadata_members().empty()) return {};
  std::vector<ServerId> holders = placement_.members;
  std::erase_if(holders, [&](ServerId member) {
    const bool is_full = member == self_ ? is_full_ : is_replicating_to(member, now) && get_progress(member).is_full;
    return contains_id(placement_.metadata_members, member) || is_full || has_all_blobs(member, now);
  });
  return holders;
}

// Whether the servers outside `configuration` may delete their blobs.
bool RaftNode::are_blobs_replicated_in(const proto::Configuration& configuration, Instant now) const {
  const auto holder_count = std::ranges::count_if(
      configuration.voters(), [&](uint32_t voter) { return !contains_id(configuration.metadata_members(), voter); });
  return 2 * count_voters_with_all_blobs(configuration, now) > holder_count &&
         list_incomplete_blob_holders(now).empty();
}

LogIndex RaftNode::compute_blob_release_index(ServerId member, Instant now) const {
  if (!is_metadata_member(member) || placement_.members.empty() ||
      placement_.version != get_configuration().placement_version())
    return 0;
  LogIndex index = commit_index_;
  for (const ServerId holder : placement_.members) {
    if (is_metadata_member(holder)) continue;
    if (!is_voter(holder) || !has_all_blobs(holder, now)) return 0;
    if (holder != self_) index = std::min(index, get_progress(holder).durable_index);
  }
  return index >= log_.get_latest_configuration_index() ? index : 0;
}

LogIndex RaftNode::get_blob_release_index(Instant now) const {
  if (is_leader()) return compute_blob_release_index(self_, now);
  const auto* follower = std::get_if<FollowerRole>(&role_);
  return follower == nullptr ? 0 : follower->blob_release_index;
}

}  // namespace hlfs
