// Evolves a cluster map as the map leader does, with servers that finish all work at once.
#pragma once

#include <map>
#include <set>
#include <string>
#include <vector>

#include "cluster_map/map_changes.h"
#include "cluster_map/map_queries.h"
#include "map_service/map_progress.h"

namespace hlfs {

class MapModel {
 public:
  static constexpr uint64_t kWeight = 100;

  // Server N is in domain N % domain_count.
  explicit MapModel(size_t server_count, size_t domain_count = 1, uint32_t shards_per_server = 1,
                    uint32_t voter_count = kDefaultVoterCount)
      : domain_count_(domain_count) {
    map = *create_initial_map(make_servers(server_count, kWeight), shards_per_server, voter_count);
    advance_until_settled();
  }

  Status apply(const proto::ChangeClusterRequest& request) {
    proto::ClusterMap next = map;
    next.set_version(map.version() + 1);
    HLFS_TRY(apply_change(next, request, make_observations(make_statuses()).statuses));
    map = next;
    return {};
  }

  Status add_servers(size_t count, uint64_t weight = kWeight) {
    proto::ChangeClusterRequest request;
    *request.mutable_added() = make_servers(count, weight);
    return apply(request);
  }

  Status remove_server(uint32_t id) {
    proto::ChangeClusterRequest request;
    request.add_removed_servers(id);
    return apply(request);
  }

  Status set_voter_count(uint32_t voter_count) {
    proto::ChangeClusterRequest request;
    request.set_voter_count(voter_count);
    return apply(request);
  }

  std::vector<proto::ServerStatus> make_statuses() const {
    std::vector<proto::ServerStatus> statuses(map.servers_size());
    for (proto::ServerStatus& status : statuses) {
      status.set_map_version(map.version());
      status.set_capacity_bytes(capacity_bytes);
      status.set_available_bytes(capacity_bytes);
    }
    for (const proto::ShardRecord* group : list_groups(map)) {
      const auto is_up = [this](uint32_t id) { return !downtimes.contains(id); };
      if (!std::ranges::all_of(group->members(), is_up)) continue;
      proto::ServerStatus& leader = statuses[group->members(0)];
      proto::ReplicaStatus& replica = *leader.add_replicas();
      replica.set_shard(group->id());
      replica.set_is_serving(true);
      replica.set_is_configuration_committed(true);
      *replica.mutable_voters() = group->members();
      replica.mutable_voters()->MergeFrom(group->metadata_members());
      proto::ShardReport& report = *leader.add_reports();
      report.set_shard(group->id());
      report.mutable_state()->set_adopted_epoch(map.tables_size());
    }
    return statuses;
  }

  Observations make_observations(const std::vector<proto::ServerStatus>& statuses) const {
    Observations observations;
    for (uint32_t id = 0; id < statuses.size(); ++id) {
      observations.statuses.push_back(downtimes.contains(id) ? nullptr : &statuses[id]);
      observations.downtimes.push_back(downtimes.contains(id) ? downtimes.at(id) : 0s);
    }
    return observations;
  }

  void advance(const std::vector<proto::ServerStatus>& statuses) {
    map.set_version(map.version() + 1);
    advance_map(map, make_observations(statuses), {});
  }

  void advance_until_settled() {
    for (int round = 0; round < 4; ++round) advance(make_statuses());
  }

  // Returns the number of replicas of shards with files on each server.
  std::vector<int> count_replicas() const {
    std::vector<int> counts(map.servers_size());
    for (const proto::ShardRecord& shard : map.shards()) {
      for (const uint32_t member : shard.members()) counts[member] += shard.table_weight() > 0 ? 1 : 0;
    }
    return counts;
  }

  size_t count_domains(const proto::ShardRecord& group) const {
    std::set<std::string> domains;
    for (const uint32_t member : group.members()) domains.insert(map.servers(member).failure_domain());
    return domains.size();
  }

  proto::ClusterMap map;
  std::map<uint32_t, Duration> downtimes;
  uint64_t capacity_bytes = kWeight << 30;

 private:
  proto::ServerList make_servers(size_t count, uint64_t weight) const {
    proto::ServerList servers;
    for (size_t id = map.servers_size(); id < map.servers_size() + count; ++id) {
      proto::ServerRecord& server = *servers.add_servers();
      server.set_address(fmt::format("server{}:1", id));
      server.set_failure_domain(fmt::format("rack{}", id % domain_count_));
      server.set_weight(weight);
      server.set_is_weight_fixed(weight != kWeight);
    }
    return servers;
  }

  size_t domain_count_;
};

}  // namespace hlfs
