// The health of a cluster and the progress of its rebalance, derived from the map and the answers of the servers.
#pragma once

#include <cstdint>
#include <optional>
#include <string>
#include <vector>

#include "cluster_map/status_queries.h"
#include "common/copy_count.h"
#include "routing/map_cache.h"

namespace hlfs {

// What the servers have answered at one time.
struct ClusterSnapshot {
  ClusterMapHandle map;
  std::vector<Result<proto::ServerStatus>> servers;  // Indexed by id.
};

struct Problem {
  std::string code;  // Stable, such as "SERVER_DOWN". docs/reference/status-codes.md lists the codes.
  std::string cause;
  std::string remedy;
  bool is_warning = false;  // Does not affect ClusterStatus::is_healthy.
};

struct ServerSummary {
  ServerId id;
  std::string state;  // "up", "joining", "removing", "down" or "failed".
  bool is_in_maintenance = false;
  Address address;
  std::string failure_domain;
  uint64_t weight = 0;
  std::vector<uint32_t> shards;
  uint64_t led_shard_count = 0;
  uint64_t file_count = 0;  // What the server's own shards store.
  uint64_t data_bytes = 0;
  uint64_t uncounted_shard_count = 0;  // Shards without a leader, which file_count and data_bytes lack.
  uint64_t capacity_bytes = 0;
  uint64_t available_bytes = 0;
  uint64_t replica_count = 0;
  uint64_t excluded_replica_count = 0;  // The groups that continue without this server.
};

// The placement that the cluster map has for a shard.
struct ShardSummary {
  ShardId id;
  std::vector<uint32_t> voters;
  std::vector<uint32_t> blob_holders;
};

struct RebalanceStatus {
  std::string state;  // "idle" if no work is left; otherwise "running" or "paused".
  LayoutEpoch epoch;
  uint64_t moved_file_count = 0;
  uint64_t moved_bytes = 0;
  // These two include an estimate for the directories that do not have the new layout yet.
  uint64_t remaining_file_count = 0;
  uint64_t remaining_bytes = 0;
  bool is_precopying = false;    // The next epoch begins once its new servers have the content of their files.
  uint64_t precopied_bytes = 0;  // The part of remaining_bytes that they have.
  uint64_t unfinished_shard_count = 0;
  uint64_t moving_group_count = 0;  // Raft groups whose replicas are moving to other servers.
  double files_per_second = 0;
  double bytes_per_second = 0;
  std::optional<double> eta_seconds;  // Absent while there is no rate.
  uint64_t limit_bytes_per_second = 0;
  proto::Bottleneck bottleneck = proto::BOTTLENECK_NONE;  // That of the most shards, while the state is "running".
  std::vector<std::string> blocked_reasons;
};

struct ClusterStatus {
  bool is_healthy = false;   // Every member is up and every replica has caught up.
  bool has_leaders = false;  // Every shard has a leader that answers requests of servers and administrators.
  bool is_serving = false;   // No shard awaits a rebuild either, and each has a blob holder that is up.
  uint64_t map_version = 0;
  std::vector<ServerSummary> servers;  // Without the removed ones.
  std::vector<ShardSummary> shards;
  std::vector<Problem> problems;
  RebalanceStatus rebalance;  // Without rates.
  uint64_t snapshot_count = 0;
  uint64_t snapshot_bytes = 0;  // What only snapshots keep, before replication, on the shards that have a leader.
};

StatusIndex index_statuses(const ClusterSnapshot& snapshot);
std::string get_group_name(const proto::ShardRecord& group);
// Returns the members that the leader's configuration records as down.
std::vector<ServerId> list_excluded_members(const LeaderView& leader);
// Whether `replica`, which is on server `member` and may be null, is the leader or has caught up with it.
bool is_caught_up(const LeaderView& leader, const proto::ReplicaStatus* replica, uint32_t member);
// Counts the blob holders that are up and have all blobs of `group`, apart from `stopped_servers`. One that is checking
// its disks or lagging is unverified, and so is a full one, whose missing blobs other members keep. Requires a leader.
CopyCount count_available_copies(const proto::ShardRecord& group, const LeaderView& leader, const StatusIndex& statuses,
                                 const std::vector<uint32_t>& stopped_servers = {});
// Returns the blob holders of `group`, present or leaving, that are down or have no blob disk. Requires a leader.
std::vector<ServerId> list_unavailable_holders(const proto::ShardRecord& group, const LeaderView& leader,
                                               const StatusIndex& statuses);
// Whether only those holders may have all blobs of `group`. Requires a leader.
bool is_content_unavailable(const proto::ShardRecord& group, const LeaderView& leader, const StatusIndex& statuses);
// Names a join, a removal or a move of replicas that is in progress; empty if there is none.
std::string describe_map_work(const proto::ClusterMap& map);

ClusterStatus summarize_cluster(const ClusterSnapshot& snapshot);
RebalanceStatus summarize_rebalance(const ClusterSnapshot& snapshot);
// Sets the rates of `status` from the progress since `earlier`.
void estimate_rates(RebalanceStatus& status, const RebalanceStatus& earlier, Duration elapsed);

}  // namespace hlfs
