// Keeps the newer map of another cluster of disk format 1, which has no creation id, out of the upgrade.
#pragma once

#include "replication/replica_host.h"
#include "routing/map_cache.h"

namespace hlfs {

// A stored map is committed, so unless the map group had a sole voter, another server has at least that version in its
// log, its rows or its stored map. The references must outlive the check.
class UpgradeCheck {
 public:
  // Must follow ReplicaHost::open() without a suspension. Answers the checks of the other servers.
  UpgradeCheck(Runtime& runtime, RpcEndpoint& rpc, const MapCache& maps, const ReplicaHost& host, ServerId id);

  // Whether the replicas must stay suspended until wait_for_confirmation() has returned.
  bool is_required() const { return is_required_; }
  Task<> wait_for_confirmation();

 private:
  Task<> poll_server(Address address, Future<bool> confirmation);

  Runtime& runtime_;
  RpcEndpoint& rpc_;
  const ServerId id_;
  const ClusterMapHandle initial_map_;
  ClusterMapHandle logged_map_ = initial_map_;
  bool is_required_ = false;
};

}  // namespace hlfs
