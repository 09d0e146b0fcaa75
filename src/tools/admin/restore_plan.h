// Decides how restored copies continue as a new history. Has no I/O.
#pragma once

#include <map>
#include <vector>

#include "common/ids.h"
#include "proto/restore.pb.h"

namespace hlfs {

struct ClusterRestorePlan {
  proto::ClusterMap map;                                // The first one of the new history.
  std::map<ServerId, proto::RestorePlan> server_plans;  // One for each server that has an id.
  std::vector<ShardId> empty_shards;                    // No server has a copy of them, so they start without rows.
};

// Each group continues from its longest log. Only the servers with that log are its first voters, so no other copy can
// win an election; the leader adds the remaining members. `newest_map` must be the newest map in `replies`, of which
// one at least must have a server id.
ClusterRestorePlan plan_restore(proto::ClusterMap newest_map, const std::map<ServerId, proto::RestoreReply>& replies,
                                uint64_t history_id);

}  // namespace hlfs
