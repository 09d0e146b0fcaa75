#include "daemon/log_reset.h"

#include <spdlog/spdlog.h>

#include "cluster_map/map_queries.h"
#include "cluster_map/methods.h"
#include "storage/log_segments.h"

namespace hlfs {
namespace {

constexpr Duration kChangeTimeout = 2s;

// Returns the change that `map` still needs. The other shards get the lost entries from their peers.
proto::ChangeClusterRequest make_rebuild_request(const proto::ClusterMap& map, const ReplicaHost& host, ServerId id) {
  proto::ChangeClusterRequest request;
  for (const proto::ShardRecord& shard : map.shards()) {
    if (shard.awaits_rebuild()) continue;
    const proto::ReplicaStatus replica = host.get_status(ShardId{shard.id()}).value_or(proto::ReplicaStatus());
    if (list_voters(shard) == std::vector{id} || (replica.voters_size() == 1 && replica.voters(0) == id)) {
      request.add_shards_to_rebuild(shard.id());
    }
  }
  return request;
}

}  // namespace

Task<> finish_log_reset(Runtime& runtime, RpcEndpoint& rpc, Disk& disk, const ServerIdentity& identity, MapCache& maps,
                        const ReplicaHost& host) {
  const ServerId id = *identity.get_server_id();
  spdlog::warn("the log was reset; each shard without another voter waits for `hlfs fsck --repair-names`");
  for (Backoff backoff(runtime, 10ms, 1s);; co_await backoff.wait()) {
    // NOLINTNEXTLINE(performance-unnecessary-copy-initialization): a new map can replace it during a call.
    const ClusterMapHandle map = maps.get_map();
    const proto::ChangeClusterRequest request = make_rebuild_request(*map, host, id);
    if (!request.shards_to_rebuild().empty()) {
      for (const ServerId member : list_hosts(map->map_group())) {
        const Address address = map->servers(static_cast<int>(member)).address();
        if (co_await rpc.call(address, kChangeClusterMethod, request, {.timeout = kChangeTimeout})) break;
      }
    } else if (map->version() > 0 && identity.get_stored_map()->version() >= map->version()) {
      const Status status = co_await disk.remove_path(kLogResetPath);
      if (status || has_error(status, ErrorCode::kNotFound)) co_return;
      spdlog::warn("cannot delete '{}': {}", kLogResetPath, describe_error(status.error()));
    }
  }
}

}  // namespace hlfs
