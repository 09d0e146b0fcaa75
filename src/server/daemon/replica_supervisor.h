// Makes the replicas of one server follow the cluster map.
#pragma once

#include <optional>
#include <set>

#include "identity/server_identity.h"
#include "map_service/map_distributor.h"
#include "replication/replica_host.h"

namespace hlfs {

// Stores each new map, then starts, moves and deletes replicas as that map says. The references must outlive it.
class ReplicaSupervisor {
 public:
  ReplicaSupervisor(Runtime& runtime, ServerIdentity& identity, ReplicaHost& host, MapCache& maps,
                    MapDistributor& distributor, const ClusterOptions& options,
                    std::optional<proto::DataLocation> location);

  // Lets this process create the group, for as long as the map says that it needs a bootstrap. Returns whether
  // the local replica has its first entry.
  bool permit_bootstrap(ShardId shard);
  // A map of disk format 1 may be another cluster's, so only the map group, which needs it to form, passes it on,
  // and only after the UpgradeCheck.
  bool may_spread_map() const {
    const bool is_unconfirmed = host_.is_suspended() && identity_.get_pending_history_id() == 0;
    return maps_.get_map()->creation_id() != 0 || (host_.get_status(kMapShard) && !is_unconfirmed);
  }
  // Fails if this server is a sole voter and cannot write its witness, so that its groups could not add members.
  Status check_growth();

  // Returns the host's status of an existing replica, with lacks_placement.
  proto::ReplicaStatus get_replica_status(ShardId shard) const;

 private:
  Task<> follow_map();
  bool are_own_groups_stored() const;
  Task<> wait_until_store_is_due();
  Task<Status> store_and_apply_map();
  bool awaits_map_record(const proto::ShardRecord& group) const;
  void set_placements(const proto::ClusterMap& map);
  Status apply_stored_map();
  Status apply_group(const proto::ShardRecord& group);
  GroupPlacement get_placement(const proto::ShardRecord& group) const;

  uint64_t get_witnessed_version() const { return identity_.get_witnessed_version(*maps_.get_map()); }
  bool is_sole_voter() const;
  void update_witness();

  Task<> repair_peers();
  Task<> synchronize_peer(ServerId peer);

  Runtime& runtime_;
  ServerIdentity& identity_;
  ReplicaHost& host_;
  MapCache& maps_;
  MapDistributor& distributor_;
  const ClusterOptions& options_;
  ServerId id_;
  std::optional<proto::DataLocation> location_;
  const ClusterMapHandle& stored_map_ = identity_.get_stored_map();
  uint64_t placement_map_version_ = 0;  // The map of the last set_placements().
  bool has_postponed_removal_ = false;
  bool has_logged_witness_error_ = false;
  std::set<ShardId> permitted_bootstraps_;
  std::set<ServerId> peers_in_repair_;
  TaskScope tasks_;
};

}  // namespace hlfs
