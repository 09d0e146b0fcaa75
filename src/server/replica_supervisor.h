// Makes the replicas of one server follow the cluster map.
#pragma once

#include <set>

#include "cluster/map_distributor.h"
#include "replication/replica_host.h"
#include "storage/disk.h"

namespace hlfs {

// Stores each new map, then starts, moves and deletes replicas as that map says. The references must outlive it.
class ReplicaSupervisor {
 public:
  // `stored_map` is the map on `disk`.
  ReplicaSupervisor(Runtime& runtime, Disk& disk, ReplicaHost& host, MapCache& maps, MapDistributor& distributor,
                    const ClusterOptions& options, ServerId id, ClusterMapHandle stored_map);

  // Lets this process create the group, for as long as the map says that it needs a bootstrap. Returns whether
  // the local replica has its first entry.
  bool permit_bootstrap(ShardId shard);

 private:
  Task<> follow_map();
  bool are_own_groups_stored() const;
  Task<> wait_until_store_is_due();
  Task<Status> store_and_apply_map();
  Status apply_stored_map();
  Status apply_group(const proto::ShardRecord& group);

  Task<> repair_peers();
  Task<> synchronize_peer(ServerId peer);

  Runtime& runtime_;
  Disk& disk_;
  ReplicaHost& host_;
  MapCache& maps_;
  MapDistributor& distributor_;
  const ClusterOptions& options_;
  ServerId id_;
  ClusterMapHandle stored_map_;
  std::set<ShardId> permitted_bootstraps_;
  std::set<ServerId> peers_in_repair_;
  TaskScope tasks_;
};

}  // namespace hlfs
