#include "cluster/placement.h"

#include <algorithm>
#include <map>
#include <optional>
#include <string>
#include <tuple>
#include <vector>

#include "cluster/map_queries.h"

namespace hlfs {
namespace {

// A replica moves for balance only if its new server then has less than this part of the old server's utilization.
constexpr double kRequiredUtilizationRatio = 0.9;
// The load of a group without files, in GiB. It only spreads such groups over the servers.
constexpr double kNominalLoad = 1e-3;

struct Host {
  size_t domain = 0;
  double weight = 0;
  double load = 0;  // The sum of Group::load over its replicas.
  bool is_usable = false;
  bool is_new = false;
};

struct Group {
  proto::ShardRecord* record = nullptr;
  std::vector<uint32_t> members;
  std::optional<uint32_t> owner;  // The server of the same id, if it is usable.
  double load = kNominalLoad;
  bool is_new = false;
};

class Planner {
 public:
  explicit Planner(proto::ClusterMap& map) : map_(map) {
    std::map<std::string, size_t> domains;
    for (const proto::ServerRecord& server : map.servers()) {
      hosts_.push_back({.domain = domains.try_emplace(server.failure_domain(), domains.size()).first->second,
                        .weight = static_cast<double>(server.weight()),
                        .is_usable = is_usable(server),
                        .is_new = map.shards(server.id()).members().empty()});
    }
    for (proto::ShardRecord* record : list_mutable_groups(map)) add_group(*record);
  }

  void place_replicas() {
    for (Group& group : groups_) {
      while (group.members.size() < kReplicaCount) {
        const std::optional<uint32_t> host = select_host(group, group.is_new);
        if (!host) break;
        insert_member(group, group.members.size(), *host);
      }
    }
    // Changes to a group that does not exist yet copy no data, so they come first.
    while (improve_groups(true, 0)) continue;
    // A replica that an average server gives up would be replaced by one from an overloaded server: two moves for one.
    while (improve_groups(false, kReplicaCount / kRequiredUtilizationRatio)) continue;
    while (improve_groups(false, 0)) continue;
    for (const Group& group : groups_) store_members(group);
  }

 private:
  void add_group(proto::ShardRecord& record) {
    Group group{.record = &record, .is_new = record.members().empty()};
    if (record.id() != kMapShard && hosts_[record.id()].is_usable) {
      group.owner = record.id();
      group.load = hosts_[record.id()].weight;
    }
    const bool is_frozen = record.needs_bootstrap() && !group.is_new;
    for (const uint32_t id : record.members()) {
      const bool stays = is_frozen || hosts_[id].is_usable || (is_draining(record) && !map_.servers(id).is_failed());
      if (stays) insert_member(group, group.members.size(), id);
    }
    if (is_frozen) return;
    if (group.owner) promote_owner(group);
    groups_.push_back(std::move(group));
  }

  void promote_owner(Group& group) {
    const auto position = std::ranges::find(group.members, *group.owner);
    if (position != group.members.end()) {
      erase_member(group, position - group.members.begin());
    } else if (group.members.size() == kReplicaCount) {
      const auto surplus = std::ranges::max_element(group.members, {}, [&](uint32_t id) {
        return std::tuple(!hosts_[id].is_usable, hosts_[id].domain == hosts_[*group.owner].domain,
                          get_utilization(id, 0));
      });
      erase_member(group, surplus - group.members.begin());
    }
    insert_member(group, 0, *group.owner);
  }

  void insert_member(Group& group, size_t index, uint32_t id) {
    group.members.insert(group.members.begin() + index, id);
    hosts_[id].load += group.load;
  }

  void erase_member(Group& group, size_t index) {
    hosts_[group.members[index]].load -= group.load;
    group.members.erase(group.members.begin() + index);
  }

  double get_utilization(uint32_t id, double added_load) const {
    return (hosts_[id].load + added_load) / hosts_[id].weight;
  }

  size_t count_conflicts(const Group& group, uint32_t id) const {
    return std::ranges::count(group.members, hosts_[id].domain, [&](uint32_t other) { return hosts_[other].domain; });
  }

  // Returns the best further member. Among equals, it is the first one after the group's own server.
  std::optional<uint32_t> select_host(const Group& group, bool prefers_new_hosts) const {
    std::optional<uint32_t> best_id;
    std::tuple<size_t, bool, double> best_cost;
    for (size_t offset = 0; offset < hosts_.size(); ++offset) {
      const uint32_t id = (group.owner.value_or(0) + offset) % hosts_.size();
      if (!hosts_[id].is_usable || contains_id(group.members, id)) continue;
      const std::tuple cost(count_conflicts(group, id), prefers_new_hosts && !hosts_[id].is_new,
                            get_utilization(id, group.load));
      if (!best_id || cost < best_cost) std::tie(best_id, best_cost) = std::tuple(id, cost);
    }
    return best_id;
  }

  bool improve_member(Group& group, size_t index) {
    const uint32_t current = group.members[index];
    erase_member(group, index);
    const uint32_t best = *select_host(group, false);
    const bool is_better = count_conflicts(group, best) < count_conflicts(group, current) ||
                           (group.owner && get_utilization(best, group.load) <
                                               kRequiredUtilizationRatio * get_utilization(current, group.load));
    insert_member(group, index, is_better ? best : current);
    return is_better;
  }

  bool improve_groups(bool only_new_groups, double minimum_utilization) {
    bool has_changed = false;
    for (Group& group : groups_) {
      if ((only_new_groups && !group.is_new) || is_draining(*group.record)) continue;
      for (size_t index = 1; index < group.members.size(); ++index) {
        if (get_utilization(group.members[index], 0) >= minimum_utilization)
          has_changed |= improve_member(group, index);
      }
    }
    return has_changed;
  }

  void store_members(const Group& group) const {
    proto::ShardRecord& record = *group.record;
    if (std::ranges::equal(group.members, record.members())) return;
    std::vector<ServerId> leaving_members = list_hosts(record);
    std::erase_if(leaving_members, [&](ServerId id) { return contains_id(group.members, id); });
    record.mutable_leaving_members()->Assign(leaving_members.begin(), leaving_members.end());
    record.mutable_members()->Assign(group.members.begin(), group.members.end());
    record.set_placement_version(map_.version());
    record.set_is_moving(!group.is_new);
  }

  proto::ClusterMap& map_;
  std::vector<Host> hosts_;
  std::vector<Group> groups_;
};

}  // namespace

void place_replicas(proto::ClusterMap& map) { Planner(map).place_replicas(); }

}  // namespace hlfs
