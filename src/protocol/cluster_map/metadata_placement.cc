#include "cluster_map/metadata_placement.h"

#include <algorithm>
#include <functional>
#include <map>
#include <numeric>
#include <optional>
#include <set>
#include <string>
#include <tuple>
#include <utility>

#include "cluster_map/map_queries.h"

namespace hlfs {
namespace {

constexpr size_t kMetadataMemberCount = kDefaultVoterCount - kReplicaCount;
constexpr size_t kMaximumVotersPerDomain = kDefaultVoterCount / 2;
// Without this limit, the only server of a small domain would be a member of every group.
constexpr double kMaximumShareRatio = 1.5;
// If the domains other than the four largest have this part of the weight, they take a fifth of the voters, so that
// each group has five domains. That needs a ratio of up to 3.5.
constexpr double kMinimumFifthDomainWeightFraction = 0.1;
constexpr double kFiveDomainShareRatio = 4;
// The load of a group without files, in GiB. A power of 2 sums exactly.
constexpr double kNominalLoad = 1.0 / 1024;

class MetadataPlanner {
 public:
  MetadataPlanner(const proto::ClusterMap& map, const StatusIndex& statuses, SpaceBudget& budget)
      : map_(map), budget_(budget) {
    std::map<std::string, size_t> domains;
    std::set<size_t> usable_domains;
    for (const proto::ServerRecord& server : map.servers()) {
      const bool is_down_or_full =
          server.id() < statuses.size() && (statuses[server.id()] == nullptr || statuses[server.id()]->is_full());
      hosts_.push_back({.domain = domains.try_emplace(server.failure_domain(), domains.size()).first->second,
                        .weight = static_cast<double>(server.weight()),
                        .is_usable = is_usable(server),
                        .is_impaired = is_down_or_full || server.is_in_maintenance()});
      if (is_usable(server)) usable_domains.insert(hosts_.back().domain);
    }
    domain_count_ = usable_domains.size();
    if (has_fifth_domain_capacity()) maximum_share_ratio_ = kFiveDomainShareRatio;
    for (const proto::ShardRecord* record : list_groups(map)) {
      for (const uint32_t id : record->metadata_members()) hosts_[id].load += get_load(*record);
    }
  }

  void retain_members(PlannedGroup& group) {
    for (const uint32_t id : group.record->metadata_members()) {
      hosts_[id].load -= get_load(*group.record);
      if (is_eligible(group, id)) insert_member(group, group.metadata_members.size(), id);
    }
  }

  // Four voters tolerate no more failures than three.
  void complete_group(PlannedGroup& group) {
    while (group.metadata_members.size() < kMetadataMemberCount) {
      const std::optional<uint32_t> host = select_host(group);
      if (!host) break;
      insert_member(group, group.metadata_members.size(), *host);
    }
    if (group.metadata_members.size() == 1) erase_member(group, 0);
  }

  // Returns whether a member has moved to a domain with fewer voters.
  bool improve_group(PlannedGroup& group) {
    bool has_changed = false;
    for (size_t index = 0; index < group.metadata_members.size() && has_avoidable_conflict(group); ++index) {
      const uint32_t current = group.metadata_members[index];
      erase_member(group, index);
      const uint32_t best = select_host(group).value_or(current);
      const bool is_better = !hosts_[best].is_impaired && !is_overloaded(best) &&
                             count_conflicts(group, best) < count_conflicts(group, current);
      insert_member(group, index, is_better ? best : current);
      has_changed |= is_better;
    }
    return has_changed;
  }

 private:
  struct Host {
    size_t domain = 0;
    double weight = 0;
    bool is_usable = false;
    bool is_impaired = false;
    double load = 0;  // The sum of get_load() over the groups of which it is a metadata member.
  };

  double get_load(const proto::ShardRecord& record) const {
    if (record.id() == kMapShard || !hosts_[get_shard_server(record)].is_usable) return kNominalLoad;
    return hosts_[get_shard_server(record)].weight;
  }

  bool has_fifth_domain_capacity() const {
    if (domain_count_ < kDefaultVoterCount) return false;
    std::vector<double> weights(hosts_.size());  // By domain.
    for (const Host& host : hosts_) weights[host.domain] += host.is_usable ? host.weight : 0;
    std::ranges::sort(weights, std::greater());
    return std::accumulate(weights.begin() + kDefaultVoterCount - 1, weights.end(), 0.0) >=
           kMinimumFifthDomainWeightFraction * std::accumulate(weights.begin(), weights.end(), 0.0);
  }

  bool is_overloaded(uint32_t id) const {
    return hosts_[id].load >=
           maximum_share_ratio_ * kMetadataMemberCount * get_shards_per_server(map_) * hosts_[id].weight;
  }

  size_t count_conflicts(const PlannedGroup& group, uint32_t id) const {
    const auto get_domain = [this](uint32_t member) { return hosts_[member].domain; };
    return std::ranges::count(group.blob_holders, hosts_[id].domain, get_domain) +
           std::ranges::count(group.metadata_members, hosts_[id].domain, get_domain);
  }

  bool has_avoidable_conflict(const PlannedGroup& group) const {
    std::set<size_t> domains;
    for (const uint32_t id : group.blob_holders) domains.insert(hosts_[id].domain);
    for (const uint32_t id : group.metadata_members) domains.insert(hosts_[id].domain);
    return domains.size() < std::min(domain_count_, kDefaultVoterCount);
  }

  bool is_eligible(const PlannedGroup& group, uint32_t id) const {
    return hosts_[id].is_usable && !contains_id(group.blob_holders, id) && !contains_id(group.metadata_members, id) &&
           (domain_count_ < kReplicaCount || count_conflicts(group, id) < kMaximumVotersPerDomain);
  }

  // A former blob holder has the rows already. Each group starts its search at another server, to vary the partners.
  std::optional<uint32_t> select_host(const PlannedGroup& group) const {
    std::optional<uint32_t> best_id;
    std::tuple<bool, bool, size_t, bool, double> best_cost;
    for (size_t offset = 0; offset < hosts_.size(); ++offset) {
      const uint32_t id = (group.record->id() + offset) % hosts_.size();
      std::tuple cost(hosts_[id].is_impaired, is_overloaded(id), size_t{0}, !contains_id(group.record->members(), id),
                      hosts_[id].load / hosts_[id].weight);
      if ((best_id && cost >= best_cost) || !is_eligible(group, id) || !budget_.can_open_replica(*group.record, id))
        continue;
      std::get<2>(cost) = count_conflicts(group, id);
      if (!best_id || cost < best_cost) std::tie(best_id, best_cost) = std::tuple(id, cost);
    }
    return best_id;
  }

  void insert_member(PlannedGroup& group, size_t index, uint32_t id) {
    group.metadata_members.insert(group.metadata_members.begin() + index, id);
    hosts_[id].load += get_load(*group.record);
    budget_.add_open_replicas(*group.record, id, 1);
  }

  void erase_member(PlannedGroup& group, size_t index) {
    hosts_[group.metadata_members[index]].load -= get_load(*group.record);
    budget_.add_open_replicas(*group.record, group.metadata_members[index], -1);
    group.metadata_members.erase(group.metadata_members.begin() + index);
  }

  const proto::ClusterMap& map_;
  SpaceBudget& budget_;
  std::vector<Host> hosts_;
  size_t domain_count_ = 0;  // With a usable server.
  double maximum_share_ratio_ = kMaximumShareRatio;
};

}  // namespace

void place_metadata_members(const proto::ClusterMap& map, const StatusIndex& statuses, SpaceBudget& budget,
                            bool may_improve, std::vector<PlannedGroup>& groups) {
  if (get_voter_count(map) == kReplicaCount) return;
  MetadataPlanner planner(map, statuses, budget);
  for (PlannedGroup& group : groups) planner.retain_members(group);
  for (PlannedGroup& group : groups) {
    if (group.blob_holders.size() == kReplicaCount) {
      planner.complete_group(group);
    } else {
      group.metadata_members.clear();
    }
  }
  for (bool has_changed = may_improve; std::exchange(has_changed, false);) {
    for (PlannedGroup& group : groups) has_changed |= planner.improve_group(group);
  }
}

}  // namespace hlfs
