// Decides which servers hold the replicas of each Raft group.
#pragma once

#include "proto/cluster_map.pb.h"

namespace hlfs {

// Rewrites the member lists of `map`, whose version must be the one that will be committed. In order of priority:
//
// 1. A group has three members, or as many as there are usable servers, and a usable server leads its own shard.
// 2. The members of a group are in different failure domains.
// 3. Servers that join together replicate among themselves.
// 4. Each server's share of the replicated data follows its weight.
//
// A replica moves only for one of these reasons, so a second call changes nothing. A group that awaits its bootstrap
// keeps its members, and a draining shard keeps those that have not failed, so that its files are copied only once.
void place_replicas(proto::ClusterMap& map);

}  // namespace hlfs
