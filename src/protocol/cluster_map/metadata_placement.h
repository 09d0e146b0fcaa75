// Selects the metadata members of each group, once its blob holders are known. See place_replicas().
#pragma once

#include <cstdint>
#include <vector>

#include "cluster_map/space_budget.h"
#include "cluster_map/status_queries.h"
#include "proto/cluster_map.pb.h"

namespace hlfs {

struct PlannedGroup {
  proto::ShardRecord* record = nullptr;  // Still has the previous placement.
  std::vector<uint32_t> blob_holders;
  std::vector<uint32_t> metadata_members;
};

// Fills in `metadata_members` of `groups`. The other groups of `map` keep theirs. In order of priority:
//
// 1. With three or more failure domains, none has more than two voters of a group.
// 2. A group has two metadata members if the map asks for five voters and rule 1 and `budget` permit it, and otherwise
// none.
// 3. A new one is on a server that is up, is not full, and has at most 1.5 times its share of them.
// 4. The voters of a group are in different failure domains.
// 5. Each server's share follows its weight.
//
// A metadata member on a usable server moves only for rule 1, or with `may_improve` for rule 4.
void place_metadata_members(const proto::ClusterMap& map, const StatusIndex& statuses, SpaceBudget& budget,
                            bool may_improve, std::vector<PlannedGroup>& groups);

}  // namespace hlfs
