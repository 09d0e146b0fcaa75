#include "cluster_map/placement.h"

#include <algorithm>
#include <boost/algorithm/string/case_conv.hpp>
#include <boost/container/flat_map.hpp>
#include <cmath>
#include <limits>
#include <map>
#include <optional>
#include <set>
#include <span>
#include <string>
#include <tuple>
#include <utility>
#include <vector>

#include "cluster_map/map_queries.h"
#include "cluster_map/metadata_placement.h"
#include "cluster_map/space_budget.h"

namespace hlfs {
namespace {

// A replica moves for balance only if its new server then has less than this part of the old server's utilization.
constexpr double kRequiredUtilizationRatio = 0.9;
constexpr double kOverloadUtilization = kReplicaCount / kRequiredUtilizationRatio;
// Of a follower that shares no other group with the members.
constexpr int kMinimumOverlap = 4;
// These bound the planning time if the domains or the number of servers permit no improvement.
constexpr size_t kExchangeAttemptCount = 96;
constexpr size_t kReliefSearchCount = 4096;
// The load of a group without files, in GiB. It only spreads such groups over the servers. A power of 2 sums exactly.
constexpr double kNominalLoad = 1.0 / 1024;

// The groups that have a host and one other server as members.
struct SharedGroups {
  int total_count = 0;
  int owned_count = 0;  // By the host.
};

struct Host {
  size_t domain = 0;
  double weight = 0;
  bool is_usable = false;
  bool is_new = false;
  // The sums of Group::load over its replicas: all of them, and those with an owner by ordinal.
  double total_load = 0;
  std::vector<double> loads;
  int copy_count = 0;  // The replicas of existing groups that this plan adds.
  boost::container::flat_map<uint32_t, SharedGroups> shared_groups;  // By the id of the other server.
};

struct Group {
  proto::ShardRecord* record = nullptr;
  std::vector<uint32_t> members;
  std::optional<uint32_t> owner;  // The shard's server, if it is usable and the shard fits there.
  size_t ordinal = 0;
  double load = kNominalLoad;
  bool is_new = false;
};

// The position of one member in a group.
struct Slot {
  Group& group;
  size_t index;

  uint32_t get_id() const { return group.members[index]; }
};

// Returns the servers that may have the blobs of `record`.
std::vector<ServerId> list_blob_hosts(const proto::ShardRecord& record, const StatusIndex& statuses) {
  std::vector<ServerId> hosts = list_hosts(record);
  std::erase_if(hosts, [&](ServerId id) {
    if (!contains_id(record.leaving_members(), id)) return contains_id(record.metadata_members(), id);
    // The map does not record the role of a leaving member.
    const proto::ReplicaStatus* replica = id < statuses.size() ? find_replica(statuses[id], record.id()) : nullptr;
    return replica != nullptr && contains_id(replica->metadata_members(), id);
  });
  return hosts;
}

// Each ordinal is balanced by itself, because a wide directory loads the shards of only one.
class Planner {
 public:
  Planner(proto::ClusterMap& map, const StatusIndex& statuses, const std::set<uint32_t>& blocked_ids)
      : map_(map), statuses_(statuses), space_(map, statuses) {
    for (const uint32_t id : blocked_ids) space_.block_server(id);
    const std::vector<std::vector<ShardId>> shards = list_shards_by_server(map);
    std::map<std::string, size_t> domains;
    for (const proto::ServerRecord& server : map.servers()) {
      hosts_.push_back(
          {.domain = domains.try_emplace(server.failure_domain(), domains.size()).first->second,
           .weight = static_cast<double>(server.weight()),
           .is_usable = is_usable(server),
           .is_new = !shards[server.id()].empty() && map.shards(shards[server.id()].front()).members().empty(),
           .loads = std::vector<double>(get_shards_per_server(map))});
    }
    std::set<size_t> usable_domains;
    for (const Host& host : hosts_) {
      if (host.is_usable) usable_domains.insert(host.domain);
    }
    members_per_domain_ += kReplicaCount - std::min(usable_domains.size(), kReplicaCount);
    add_group(*map.mutable_map_group(), 0);
    for (size_t ordinal = 0; ordinal < get_shards_per_server(map); ++ordinal) {
      for (const std::vector<ShardId>& ids : shards) {
        if (ordinal < ids.size()) add_group(*map.mutable_shards(ids[ordinal]), ordinal);
      }
    }
  }

  void place_replicas() {
    std::vector<std::span<Group>> ordinals;
    for (auto begin = groups_.begin(); begin != groups_.end();) {
      const auto end = std::ranges::upper_bound(begin, groups_.end(), begin->ordinal, {}, &Group::ordinal);
      place_owned_groups(ordinals.emplace_back(std::exchange(begin, end), end));
    }
    for (Group& group : groups_) {
      if (!group.owner) complete_group(group);
    }
    if (is_rebuilding()) ordinals.clear();
    for (const std::span<Group> groups : ordinals) {
      // A replica that an average server gives up would be replaced by one from an overloaded one: two moves for one.
      while (improve_groups(groups, false, kOverloadUtilization)) continue;
      while (improve_groups(groups, false, 0)) continue;
    }
    order_followers();
    std::vector<PlannedGroup> planned_groups;
    planned_groups.reserve(groups_.size());
    for (const Group& group : groups_) planned_groups.push_back({group.record, list_blob_holders(group)});
    place_metadata_members(map_, statuses_, space_, /*may_improve=*/!is_rebuilding(), planned_groups);
    for (const PlannedGroup& group : planned_groups) store_members(group);
  }

 private:
  // `groups` are those of one ordinal.
  void place_owned_groups(std::span<Group> groups) {
    std::vector<Slot> new_followers;
    for (Group& group : groups) {
      if (!group.owner) continue;
      complete_group(group);
      for (size_t index = 1; group.is_new && index < group.members.size(); ++index)
        new_followers.push_back({group, index});
    }
    // Changes to a group that does not exist yet copy no data, so they come first.
    while (improve_groups(groups, true, 0)) continue;
    search_exchanges(new_followers, &Planner::relieve_follower);
    search_exchanges(new_followers, &Planner::spread_follower);
  }

  // Moves for balance would share links with the rebuild, so they wait unless the rebuild needs the space.
  bool is_rebuilding() const {
    const auto is_failed = [this](ServerId id) { return map_.servers(id).is_failed(); };
    return std::ranges::none_of(map_.shards(), &proto::ShardRecord::lacks_space) &&
           std::ranges::any_of(
               groups_, [&](const Group& group) { return std::ranges::any_of(list_hosts(*group.record), is_failed); });
  }

  // A server that returns after its replacement may have less space than before.
  bool fits_on_own_server(const proto::ShardRecord& record) const {
    const uint32_t id = get_shard_server(record);
    return contains_id(list_blob_hosts(record, statuses_), id) || space_.has_space_for(record, id);
  }

  void add_group(proto::ShardRecord& record, size_t ordinal) {
    Group group{.record = &record, .ordinal = ordinal, .is_new = record.members().empty()};
    if (record.id() != kMapShard && hosts_[get_shard_server(record)].is_usable && fits_on_own_server(record)) {
      group.owner = get_shard_server(record);
      group.load = hosts_[*group.owner].weight;
    }
    const bool is_frozen = record.needs_bootstrap() && !group.is_new;
    for (const uint32_t id : record.members()) {
      if (!is_frozen && is_full_destination(record, id, statuses_)) continue;
      const bool stays = is_frozen || hosts_[id].is_usable || (is_draining(record) && !map_.servers(id).is_failed());
      if (stays && !contains_id(group.members, id)) insert_member(group, group.members.size(), id);
    }
    if (is_frozen) return;
    if (group.owner) promote_owner(group);
    groups_.push_back(std::move(group));
  }

  void complete_group(Group& group) {
    while (group.members.size() < kReplicaCount) {
      const std::optional<uint32_t> host = select_host(group, group.is_new);
      if (!host) break;
      insert_member(group, group.members.size(), *host);
    }
    std::optional<uint32_t> full_host;
    if (group.members.size() < kReplicaCount) full_host = select_host(group, false, /*ignores_space=*/true);
    group.record->set_lacks_space(full_host.has_value());
    // Balancing then frees the space, if another replica of that host fits elsewhere.
    if (full_host) count_replica(group, *full_host, 1);
  }

  void promote_owner(Group& group) {
    const auto position = std::ranges::find(group.members, *group.owner);
    if (position != group.members.end()) {
      erase_member(group, position - group.members.begin());
    } else if (group.members.size() == kReplicaCount) {
      const auto surplus = std::ranges::max_element(group.members, {}, [&](uint32_t id) {
        return std::tuple(!hosts_[id].is_usable, hosts_[id].domain == hosts_[*group.owner].domain,
                          get_utilization(group, id, 0));
      });
      erase_member(group, surplus - group.members.begin());
    }
    insert_member(group, 0, *group.owner);
  }

  void count_replica(const Group& group, uint32_t id, int delta) {
    hosts_[id].total_load += delta * group.load;
    if (!group.is_new && !is_member(group, id)) hosts_[id].copy_count += delta;
    if (!group.owner) return;
    hosts_[id].loads[group.ordinal] += delta * group.load;
    for (const uint32_t member : group.members) {
      if (member == id) continue;
      for (const auto& [host, other] : {std::pair(id, member), std::pair(member, id)}) {
        SharedGroups& shared_groups = hosts_[host].shared_groups[other];
        shared_groups.total_count += delta;
        if (host == group.owner) shared_groups.owned_count += delta;
      }
    }
  }

  void insert_member(Group& group, size_t index, uint32_t id) {
    group.members.insert(group.members.begin() + index, id);
    count_replica(group, id, 1);
    if (!is_member(group, id)) space_.reserve_replica(*group.record, id);
  }

  void erase_member(Group& group, size_t index) {
    const uint32_t id = group.members[index];
    count_replica(group, id, -1);
    if (!is_member(group, id)) space_.release_replica(*group.record, id);
    group.members.erase(group.members.begin() + index);
  }

  // Whether the committed map lists the server.
  static bool is_member(const Group& group, uint32_t id) { return contains_id(group.record->members(), id); }

  // Returns the utilization of server `id` by the group's ordinal, after it gets `added_count` replicas of the group.
  double get_utilization(const Group& group, uint32_t id, int added_count) const {
    return (hosts_[id].loads[group.ordinal] + added_count * group.load) / hosts_[id].weight;
  }

  // A server below its share will receive copies for the ordinals that are not planned yet.
  static int estimate_copy_count(const Host& host) {
    const double missing_count = static_cast<double>(kReplicaCount * host.loads.size()) - host.total_load / host.weight;
    return host.copy_count + static_cast<int>(std::lround(std::max(missing_count, 0.0)));
  }

  // Sums the groups that server `id` shares with each other member. Those in which it follows the owner count three
  // times: after the owner's loss, each of them makes it a source, a destination, and possibly the leader.
  int compute_overlap(const Group& group, uint32_t id) const {
    int overlap = 0;
    for (const uint32_t member : group.members) {
      const auto entry = hosts_[member].shared_groups.find(id);
      if (entry == hosts_[member].shared_groups.end()) continue;
      overlap += entry->second.total_count + (member == group.owner ? 2 * entry->second.owned_count : 0);
    }
    return overlap;
  }

  size_t count_conflicts(const Group& group, uint32_t id) const {
    return std::ranges::count(group.members, hosts_[id].domain, [&](uint32_t other) { return hosts_[other].domain; });
  }

  // Counts the member itself.
  size_t count_conflicts(Slot slot) const { return count_conflicts(slot.group, slot.get_id()); }

  // Returns the best further member. Among equals, it is the first one after the group's own server.
  std::optional<uint32_t> select_host(const Group& group, bool prefers_new_hosts, bool ignores_space = false) const {
    std::optional<uint32_t> best_id;
    std::tuple<size_t, bool, bool, double, int, double, int> best_cost;
    for (size_t offset = 0; offset < hosts_.size(); ++offset) {
      const uint32_t id = (group.owner.value_or(0) + offset) % hosts_.size();
      if (!hosts_[id].is_usable || contains_id(group.members, id)) continue;
      const Host& host = hosts_[id];
      // The files of a group without an owner are leaving, so only the time of its copy matters.
      const double utilization = group.owner ? get_utilization(group, id, 1) : 0;
      // A server in maintenance may be down for any time, and is not replaced.
      const bool delays_copy = map_.servers(id).is_in_maintenance() && !group.is_new && !is_member(group, id);
      std::tuple cost(count_conflicts(group, id), delays_copy, prefers_new_hosts && !host.is_new, utilization,
                      group.is_new ? 0 : estimate_copy_count(host), host.total_load / host.weight, 0);
      if (best_id && cost >= best_cost) continue;
      std::get<6>(cost) = compute_overlap(group, id);
      if (best_id && cost >= best_cost) continue;
      const bool has_replica = is_member(group, id) && !is_full_destination(*group.record, id, statuses_);
      if (ignores_space || has_replica || space_.has_space_for(*group.record, id)) {
        std::tie(best_id, best_cost) = std::tuple(id, cost);
      }
    }
    return best_id;
  }

  bool improve_member(Group& group, size_t index) {
    const uint32_t current = group.members[index];
    erase_member(group, index);
    // Replicas that were planned after this one may have used its margin on `current`.
    const uint32_t best = select_host(group, false).value_or(current);
    const bool is_better = count_conflicts(group, best) < count_conflicts(group, current) ||
                           (group.owner && get_utilization(group, best, 1) <
                                               kRequiredUtilizationRatio * get_utilization(group, current, 1));
    insert_member(group, index, is_better ? best : current);
    return is_better;
  }

  bool improve_groups(std::span<Group> groups, bool only_new_groups, double minimum_utilization) {
    // These bound the utilization of every other server, which spares most members the search. The last pass changes
    // nothing, so its bound is exact.
    double lowest_utilization = std::numeric_limits<double>::infinity();
    double highest_weight = 1;
    for (uint32_t id = 0; id < hosts_.size(); ++id) {
      if (!hosts_[id].is_usable) continue;
      lowest_utilization = std::min(lowest_utilization, get_utilization(groups.front(), id, 0));
      highest_weight = std::max(highest_weight, hosts_[id].weight);
    }
    bool has_changed = false;
    for (Group& group : groups) {
      if ((only_new_groups && !group.is_new) || is_draining(*group.record) || group.record->lacks_space()) continue;
      for (size_t index = 1; index < group.members.size(); ++index) {
        const double utilization = get_utilization(group, group.members[index], 0);
        const bool may_improve =
            count_conflicts({group, index}) > members_per_domain_ ||
            lowest_utilization + group.load / highest_weight < kRequiredUtilizationRatio * utilization;
        if (may_improve && utilization >= minimum_utilization) has_changed |= improve_member(group, index);
      }
    }
    return has_changed;
  }

  // Pairs each slot with the next ones for as long as `try_exchange` returns true.
  void search_exchanges(const std::vector<Slot>& slots, bool (Planner::*try_exchange)(Slot, Slot)) {
    for (size_t index = 0; index < slots.size(); ++index) {
      for (size_t offset = 1; offset < std::min(slots.size(), kExchangeAttemptCount); ++offset) {
        if (!(this->*try_exchange)(slots[index], slots[(index + offset) % slots.size()])) break;
      }
    }
  }

  // The domains of a group can exclude the server that should replace an overloaded member. Another group may accept
  // it.
  bool relieve_follower(Slot slot, Slot other) {
    if (get_utilization(slot.group, slot.get_id(), 0) < kOverloadUtilization || relief_search_count_ == 0) return false;
    const size_t conflict_count = count_conflicts(slot) + count_conflicts(other);
    exchange_members_if(slot, other, [&] {
      if (count_conflicts(slot) + count_conflicts(other) > conflict_count) return false;
      --relief_search_count_;
      return improve_member(other.group, other.index);
    });
    return true;
  }

  // The last groups of an ordinal get the servers that are left, which may share other groups already.
  bool spread_follower(Slot slot, Slot other) {
    if (compute_overlap(slot.group, slot.get_id()) <= kMinimumOverlap) return false;
    const auto compute_cost = [&] {
      return std::pair(count_conflicts(slot) + count_conflicts(other),
                       compute_overlap(slot.group, slot.get_id()) + compute_overlap(other.group, other.get_id()));
    };
    const auto old_cost = compute_cost();
    exchange_members_if(slot, other, [&] { return compute_cost() < old_cost; });
    return true;
  }

  // Exchanges two members of groups with similar loads, and reverts that unless `accept_result()` then returns true.
  template <class Predicate>
  void exchange_members_if(Slot left, Slot right, Predicate accept_result) {
    const auto [lower_load, higher_load] = std::minmax(left.group.load, right.group.load);
    if (contains_id(left.group.members, right.get_id()) || contains_id(right.group.members, left.get_id()) ||
        lower_load < kRequiredUtilizationRatio * higher_load) {
      return;
    }
    exchange_members(left, right);
    if (!accept_result()) exchange_members(left, right);
  }

  void exchange_members(Slot left, Slot right) {
    for (const auto& [slot, id] : {std::pair(left, right.get_id()), std::pair(right, left.get_id())}) {
      erase_member(slot.group, slot.index);
      insert_member(slot.group, slot.index, id);
    }
  }

  // The first follower usually leads while the owner is down, so an owner's new groups get different ones.
  void order_followers() {
    std::map<std::pair<uint32_t, uint32_t>, int> succession_counts;
    for (Group& group : groups_) {
      if (!group.owner || group.members.size() < kReplicaCount) continue;
      const auto get_cost = [&](uint32_t id) {
        return std::pair(succession_counts[{*group.owner, id}], hosts_[*group.owner].shared_groups[id].owned_count);
      };
      if (group.is_new && get_cost(group.members[2]) < get_cost(group.members[1])) {
        std::swap(group.members[1], group.members[2]);
      }
      ++succession_counts[{*group.owner, group.members[1]}];
    }
  }

  std::vector<uint32_t> list_blob_holders(const Group& group) const {
    const proto::ShardRecord& record = *group.record;
    std::vector<uint32_t> holders = group.members;
    if (!record.lacks_space()) return holders;
    for (const uint32_t id : list_blob_hosts(record, statuses_)) {
      if (holders.size() < kReplicaCount && !contains_id(holders, id)) holders.push_back(id);
    }
    const bool keeps_leader = !group.owner || group.owner == record.members(0);
    if (keeps_leader && std::ranges::is_permutation(holders, record.members()))
      holders.assign(record.members().begin(), record.members().end());
    return holders;
  }

  void store_members(const PlannedGroup& group) const {
    proto::ShardRecord& record = *group.record;
    if (std::ranges::equal(group.blob_holders, record.members()) &&
        std::ranges::equal(group.metadata_members, record.metadata_members()))
      return;
    record.set_is_moving(!record.members().empty());
    std::vector<ServerId> leaving_members = list_hosts(record);
    record.mutable_members()->Assign(group.blob_holders.begin(), group.blob_holders.end());
    record.mutable_metadata_members()->Assign(group.metadata_members.begin(), group.metadata_members.end());
    std::erase_if(leaving_members, [&](ServerId id) { return has_voter(record, id); });
    record.mutable_leaving_members()->Assign(leaving_members.begin(), leaving_members.end());
    record.set_placement_version(map_.version());
  }

  proto::ClusterMap& map_;
  const StatusIndex& statuses_;
  SpaceBudget space_;
  std::vector<Host> hosts_;
  std::vector<Group> groups_;      // Ordered by ordinal.
  size_t members_per_domain_ = 1;  // More if there are fewer than three usable domains.
  size_t relief_search_count_ = kReliefSearchCount;
};

}  // namespace

void place_replicas(proto::ClusterMap& map, const StatusIndex& statuses, const std::set<uint32_t>& blocked_ids) {
  unify_failure_domains(map);
  Planner(map, statuses, blocked_ids).place_replicas();
}

bool is_full_destination(const proto::ShardRecord& group, uint32_t id, const StatusIndex& statuses) {
  if (!group.is_moving() || group.table_weight() == 0 || id == get_shard_server(group)) return false;
  if (std::ranges::any_of(list_hosts(group), [&](ServerId host) { return host >= statuses.size(); })) return false;
  if (statuses[id] == nullptr || !statuses[id]->is_full()) return false;
  const proto::ReplicaStatus* leader = find_leader(group, statuses).replica;
  return leader != nullptr && (contains_id(leader->learners(), id) || contains_id(leader->new_blob_holders(), id)) &&
         !contains_id(leader->excluded_learners(), id);
}

bool unify_failure_domains(proto::ClusterMap& map) {
  std::map<std::string, std::string> spellings;
  bool has_changed = false;
  for (proto::ServerRecord& server : *map.mutable_servers()) {
    if (is_removed(server)) continue;
    std::string& domain = *server.mutable_failure_domain();
    const std::string& spelling = spellings.try_emplace(boost::to_lower_copy(domain), domain).first->second;
    has_changed |= domain != spelling;
    domain = spelling;
  }
  return has_changed;
}

}  // namespace hlfs
