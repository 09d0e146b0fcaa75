// Delays the layout table of a growth while the old shards precopy their blobs. Until then no client's request reaches
// a new server, which can therefore receive at its limit. See journal/precopy.md.
#pragma once

#include <set>

#include "cluster_map/status_queries.h"
#include "common/ids.h"
#include "map_service/options.h"
#include "rpc/link_role.h"

namespace hlfs {

// Computes the table for the shards that have just been created. It becomes map.planned_table if a precopy is
// worthwhile, and is published otherwise. `map` has a table.
void plan_precopy(proto::ClusterMap& map, const StatusIndex& statuses, const ClusterOptions& options);

// Publishes the planned table once all shards have precopied, or a server is short of space. Once all files have moved,
// lets the shards delete the copies that no move has claimed.
void advance_precopy(proto::ClusterMap& map, const StatusIndex& statuses);

// Returns the servers whose next status can end the precopy: the leaders of the shards that have not reported its end.
std::set<ServerId> list_precopying_servers(const proto::ClusterMap& map, const StatusIndex& statuses);

LinkRole select_link_role(const proto::ClusterMap& map, ServerId server);

}  // namespace hlfs
