// Decides which servers hold the replicas of each Raft group.
#pragma once

#include <set>

#include "cluster_map/status_queries.h"
#include "proto/cluster_map.pb.h"

namespace hlfs {

// Rewrites the member lists of `map`, whose version must be the one that will be committed. The blob holders
// come first (metadata_placement.h has the rules for the other voters). In order of priority:
//
// 1. A group has three members, or as many as there are usable servers, and a usable server leads its own shards.
// 2. The members of a group are in different failure domains.
// 3. Servers that join together replicate among themselves.
// 4. Each server's share of the replicated data follows its weight, among the shards of each ordinal.
// 5. A server's shards have different followers, and two servers share few groups.
//
// A replica moves only for one of the first four, so a second call changes nothing. A group that awaits its bootstrap
// keeps its members, and a draining shard keeps those that have not failed, so that its files are copied only once.
// While the replicas of a failed server are rebuilt, no other one moves, so the caller repeats the call after each
// move.
//
// A server in maintenance gets a replica of an existing group only if rule 1 or 2 requires it.
//
// A follower is placed only on a server that has space and descriptors for it according to `statuses` (SpaceBudget). If
// there is none, the group gets lacks_space, and the caller repeats the call with later statuses.
//
// The servers in `blocked_ids` get no further replica.
void place_replicas(proto::ClusterMap& map, const StatusIndex& statuses, const std::set<uint32_t>& blocked_ids = {});

// Gives failure domains that differ only in case the spelling of their first server, and returns whether that has
// changed one. place_replicas() calls it.
bool unify_failure_domains(proto::ClusterMap& map);

// Whether member `id` has filled up while it receives its replica of `group`, and another server could take its
// position.
bool is_full_destination(const proto::ShardRecord& group, uint32_t id, const StatusIndex& statuses);

}  // namespace hlfs
