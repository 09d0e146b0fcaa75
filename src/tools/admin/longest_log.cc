#include "admin/longest_log.h"

#include <tuple>

#include "cluster_map/map_queries.h"

namespace hlfs {

RemainingLogs::RemainingLogs(const proto::ShardRecord& group, const StatusIndex& statuses,
                             const std::vector<ServerId>& lost_servers)
    : group_(group), statuses_(statuses), lost_servers_(lost_servers), voters_(list_voters(group)) {
  const auto get_rank = [](const proto::ReplicaStatus& replica, ServerId id) {
    return std::tuple(replica.last_written().term(), replica.last_written().index(), contains_id(replica.voters(), id));
  };
  for (const ServerId id : list_hosts(group)) {
    const proto::ReplicaStatus* replica = find_replica(statuses[id], group.id());
    if (replica == nullptr || replica->voters().empty()) continue;
    if (longest_ != nullptr && get_rank(*replica, id) <= get_rank(*longest_, longest_server_)) continue;
    longest_ = replica;
    longest_server_ = id;
    voters_ = std::vector<ServerId>(replica->voters().begin(), replica->voters().end());
  }
}

bool RemainingLogs::is_empty(uint32_t id) const {
  if (is_down(id) || statuses_[id]->is_starting()) return false;
  const proto::ReplicaStatus* replica = find_replica(statuses_[id], group_.id());
  return replica == nullptr || !may_have_log(*replica);
}

bool RemainingLogs::may_lose_writes() const {
  const auto has_lost_half = [this](const std::vector<ServerId>& servers, int64_t voter_count, bool counts_unnamed) {
    const auto has_lost_log = [&](ServerId id) { return is_empty(id) && (counts_unnamed || is_named(id)); };
    const auto empty_count = std::ranges::count_if(servers, has_lost_log);
    const auto down_count = std::ranges::count_if(servers, [this](ServerId id) { return is_down(id); });
    const auto is_lost = [this](ServerId id) { return is_named(id) && (is_empty(id) || is_down(id)); };
    return empty_count > 0 && std::ranges::any_of(servers, is_lost) && 2 * (empty_count + down_count) >= voter_count;
  };
  // The longest log can be that of an old disk, so the placement counts too. Its new members have no log to lose.
  return (longest_ != nullptr && has_lost_half(voters_, std::ssize(voters_), /*counts_unnamed=*/true)) ||
         has_lost_half(list_hosts(group_), std::ssize(list_voters(group_)), /*counts_unnamed=*/false);
}

std::optional<ServerId> RemainingLogs::find_server_to_promote() const {
  if (longest_ == nullptr || contains_id(voters_, longest_server_) || lacks_majority()) return std::nullopt;
  int64_t empty_count = 0;
  int64_t down_count = 0;
  bool are_all_empty_voters_named = true;
  for (const ServerId id : voters_) {
    if (is_down(id) && !is_named(id)) return std::nullopt;
    down_count += is_down(id);
    empty_count += is_empty(id);
    are_all_empty_voters_named &= !is_empty(id) || is_named(id);
  }
  // Like the replicas, this waits for the consent to an empty majority.
  if (2 * empty_count > std::ssize(voters_) && !are_all_empty_voters_named) return std::nullopt;
  if (2 * (empty_count + down_count) <= std::ssize(voters_)) return std::nullopt;
  return longest_server_;
}

std::vector<ServerId> RemainingLogs::list_unknown_members() const {
  std::vector<ServerId> members = list_hosts(group_);
  std::erase_if(members,
                [this](ServerId id) { return (!is_down(id) && !statuses_[id]->is_starting()) || is_named(id); });
  return members;
}

bool RemainingLogs::is_every_member_empty() const {
  return longest_ == nullptr && std::ranges::all_of(list_hosts(group_), [this](ServerId id) { return is_empty(id); });
}

std::vector<ServerId> RemainingLogs::list_empty_voters_beside_passive_log() const {
  if (longest_ == nullptr || !contains_id(longest_->passive_voters(), longest_server_)) return {};
  std::vector<ServerId> empty_voters;
  for (const ServerId id : voters_) {
    if (is_down(id) || contains_id(longest_->passive_voters(), id)) continue;
    const proto::ReplicaStatus* replica = find_replica(statuses_[id], group_.id());
    if (is_empty(id)) {
      empty_voters.push_back(id);
    } else if (replica != nullptr && replica->last_written().term() == longest_->last_written().term() &&
               replica->last_written().index() == longest_->last_written().index()) {
      return {};
    }
  }
  if (empty_voters.size() < 2) empty_voters.clear();
  return empty_voters;
}

bool RemainingLogs::lacks_majority() const {
  const auto lost_count = std::ranges::count_if(voters_, [this](ServerId id) { return is_down(id) && is_named(id); });
  return longest_ != nullptr && lost_count > 1 && 2 * lost_count >= std::ssize(voters_);
}

}  // namespace hlfs
