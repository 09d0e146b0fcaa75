// Makes the replicas of one server follow the cluster map.
#pragma once

#include <optional>
#include <set>

#include "daemon/last_map_record.h"
#include "daemon/map_witness.h"
#include "map_service/map_distributor.h"
#include "replication/replica_host.h"
#include "storage/disk.h"

namespace hlfs {

// Stores each new map, then starts, moves and deletes replicas as that map says. The references must outlive it.
class ReplicaSupervisor {
 public:
  // `stored_map` is the map on `disk`, and `witnessed_map` the content of `witness`.
  ReplicaSupervisor(Runtime& runtime, Disk& disk, MapWitness& witness, LastMapRecord& last_map, ReplicaHost& host,
                    MapCache& maps, MapDistributor& distributor, const ClusterOptions& options, ServerId id,
                    std::optional<proto::DataLocation> location, ClusterMapHandle stored_map,
                    MapIdentity witnessed_map);

  // Lets this process create the group, for as long as the map says that it needs a bootstrap. Returns whether
  // the local replica has its first entry.
  bool permit_bootstrap(ShardId shard);
  // Fails if this server is a sole voter and cannot write its witness, so that its groups could not add members.
  Status check_growth();
  // Treats the data directory as current, even if this server has stored a later map before.
  void accept_stored_map() { last_map_.record_map(*stored_map_); }
  // Returns the version of the witness file while the cluster map is older, and otherwise 0.
  uint64_t get_awaited_map_version() const {
    return maps_.get_map()->version() < get_witnessed_version() ? get_witnessed_version() : 0;
  }

  // Returns the host's status of an existing replica, with lacks_placement.
  proto::ReplicaStatus get_replica_status(ShardId shard) const;

 private:
  Task<> follow_map();
  bool are_own_groups_stored() const;
  Task<> wait_until_store_is_due();
  Task<Status> store_and_apply_map();
  bool awaits_location_record(const proto::ShardRecord& group) const;
  void set_placements(const proto::ClusterMap& map);
  Status apply_stored_map();
  Status apply_group(const proto::ShardRecord& group);
  GroupPlacement get_placement(const proto::ShardRecord& group) const;

  uint64_t get_witnessed_version() const { return get_minimum_version(witnessed_map_, *maps_.get_map()); }
  bool is_sole_voter() const;
  void update_witness();

  bool knows_leader() const;
  Task<> repair_peers();
  Task<> synchronize_peer(ServerId peer);

  Runtime& runtime_;
  Disk& disk_;
  MapWitness& witness_;
  LastMapRecord& last_map_;
  ReplicaHost& host_;
  MapCache& maps_;
  MapDistributor& distributor_;
  const ClusterOptions& options_;
  ServerId id_;
  std::optional<proto::DataLocation> location_;
  ClusterMapHandle stored_map_;
  MapIdentity witnessed_map_;           // No replica gets a placement from an older map.
  uint64_t placement_map_version_ = 0;  // The map of the last set_placements().
  bool has_written_creation_id_ = false;
  bool has_logged_witness_error_ = false;
  std::set<ShardId> permitted_bootstraps_;
  std::set<ServerId> peers_in_repair_;
  TaskScope tasks_;
};

}  // namespace hlfs
