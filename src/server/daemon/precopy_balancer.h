// A new server receives each precopied blob of the shards whose blobs it holds, and sends it twice more if it leads the
// shard. So one that falls behind has two fifths less work without its leaderships. See journal/growth-tail.md.
#pragma once

#include "map_service/options.h"
#include "replication/replica_host.h"
#include "routing/map_cache.h"

namespace hlfs {

// Makes `host` avoid the leadership from when server `id` lags in a precopy until it has caught up, or the files have
// moved. Never ends.
Task<> balance_precopy(Runtime& runtime, MapCache& maps, ReplicaHost& host, ServerId id, const ClusterOptions& options);

}  // namespace hlfs
