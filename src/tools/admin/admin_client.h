// The operator's requests. The CLI and the simulation tests use the same code.
#pragma once

#include <cstdint>
#include <functional>
#include <map>
#include <optional>
#include <set>
#include <string>
#include <vector>

#include "admin/cluster_status.h"
#include "cluster_map/server_specification.h"
#include "proto/management.pb.h"
#include "routing/router.h"

namespace hlfs {

// Every change is idempotent and is repeated until `timeout`, so a call that has failed may be made again.
class AdminClient {
 public:
  // Changes need the role kAdministrator. `seed_addresses` are asked for the map.
  AdminClient(Runtime& runtime, Network& network, std::vector<Address> seed_addresses);

  // Makes running, empty servers a cluster, with ids in the given order, and returns once it serves. If these servers
  // form a cluster already, only waits for that. `shards_per_server` defaults to kDefaultShardsPerServer, and
  // `voter_count` to kDefaultVoterCount.
  Task<Status> create_cluster(std::vector<ServerSpecification> servers, std::optional<uint32_t> shards_per_server = {},
                              Duration timeout = 2min, std::optional<uint32_t> voter_count = {});
  // Joins running, empty servers and returns their ids once a layout table includes them.
  Task<Result<std::vector<ServerId>>> add_servers(std::vector<ServerSpecification> servers, Duration timeout = 2min);
  // Starts the drain. wait_for_rebalance() covers it.
  Task<Status> remove_servers(std::vector<ServerId> servers, Duration timeout = 30s);
  // Changes settings, such as is_paused and bytes_per_second.
  Task<Status> change_cluster(proto::ChangeClusterRequest request, Duration timeout = 30s);
  // Ends the wait of every replica for `lost_servers`, which must be down or an empty majority, and has those that are
  // down replaced. Acknowledged writes are lost if only those servers have them. Works while the map group is blocked.
  // Returns the unblocked groups. A shard that has lost the logs of a majority gets ShardRecord.awaits_rebuild first,
  // so rebuild_derived_rows() must follow.
  Task<Result<std::vector<ShardId>>> recover_without(std::vector<ServerId> lost_servers, Duration timeout = 1min);

  // Asks every server, and fails only if none answers.
  // With `probes_disks`, the servers first probe their blob disks, whose state is otherwise one probe interval old.
  Task<Result<ClusterSnapshot>> collect_snapshot(bool probes_disks = false);
  Task<Result<ClusterStatus>> get_status(bool probes_disks = false);
  // Takes two samples, `sampling_interval` apart, while a rebalance runs.
  Task<Result<RebalanceStatus>> get_rebalance_status(Duration sampling_interval = 500ms);

  // The waits fail with kTimeout, naming what is left.
  Task<Status> wait_until_serving(Duration timeout);
  Task<Status> wait_until_healthy(Duration timeout);
  // Waits for all work that exists at the call: joins, moves of files and of replicas, and removals.
  Task<Status> wait_for_rebalance(Duration timeout);

  RpcEndpoint& get_rpc() { return rpc_; }
  Router& get_router() { return router_; }
  MapCache& get_maps() { return maps_; }
  const std::vector<Address>& get_seed_addresses() const { return seed_addresses_; }

 private:
  using ServerStatuses = std::vector<proto::ServerStatus>;

  Task<Status> load_map();
  // Asks `address` for its map, unless the cached one has at least `version`.
  Task<Status> fetch_map_version(Address address, uint64_t version);
  // Returns the statuses of the seed addresses that answer and are not members in `map`.
  Task<std::map<Address, proto::ServerStatus>> query_other_seeds(const proto::ClusterMap& map);
  Task<> fetch_map_from_other_seeds();
  // Fails if the map has the address of `record` for another process, or with other attributes.
  Task<Status> check_repeated_join(const ServerSpecification& server, const proto::ServerRecord& record,
                                   uint64_t incarnation);
  Task<Result<ClusterSnapshot>> wait_for_snapshot(Instant deadline);
  Task<Result<proto::ServerStatus>> query_server(Address address, bool includes_reports);
  Task<Result<proto::ServerStatus>> query_member(proto::ServerRecord server, bool probes_disks);
  Task<Result<proto::ServerStatus>> wait_for_server(Address address, Instant deadline);
  Task<Result<ServerStatuses>> wait_for_servers(const std::vector<ServerSpecification>& servers, Instant deadline);
  Task<Status> attempt_creation(const std::vector<ServerSpecification>& servers,
                                std::optional<uint32_t> shards_per_server, std::optional<uint32_t> voter_count,
                                Instant deadline);
  Task<Result<proto::ChangeClusterReply>> send_change(const proto::ChangeClusterRequest& request, Duration timeout);
  // Fails if one of `ids` is up and has its logs. Waits while one is starting, or has a replica without a log.
  Task<Result<ClusterSnapshot>> confirm_lost_servers(std::vector<ServerId> ids, Instant deadline);
  // Sets awaits_rebuild where it is due, and returns those shards until their servers have that map.
  Task<std::set<uint32_t>> mark_shards_for_rebuild(const ClusterSnapshot& snapshot, std::vector<ServerId> lost_servers);
  Task<Status> force_recovery(const ClusterSnapshot& snapshot, proto::ForceRecoveryRequest request,
                              std::set<ShardId>& unblocked_groups);
  // Waits until `describe_work` returns an empty string.
  Task<Status> wait_for_map_work(std::function<std::string(const proto::ClusterMap&)> describe_work, Instant deadline);
  Task<Status> wait_for_status(bool ClusterStatus::* condition, Duration timeout, bool probes_disks = false);

  Runtime& runtime_;
  RpcEndpoint rpc_;
  std::vector<Address> seed_addresses_;
  MapCache maps_;
  Router router_;
};

}  // namespace hlfs
