// One storage server. It reaches time, network and disk only through interfaces, so the simulator runs it unchanged.
#pragma once

#include <cstdint>
#include <functional>
#include <memory>
#include <optional>

#include "identity/witness.h"
#include "map_service/options.h"
#include "proto/management.pb.h"
#include "proto/metrics.pb.h"
#include "replication/replica_host.h"
#include "replication/replication_options.h"
#include "routing/map_cache.h"
#include "rpc/rpc.h"
#include "shard/options.h"
#include "storage/disk_set.h"

namespace hlfs {

struct ServerOptions {
  uint64_t cluster_id = 0;  // A data directory of another cluster is refused.
  Address listen_address;
  // The address that the map records. If it is empty, the map records the one that the administrator has used.
  Address advertised_address;
  std::optional<ServerId> expected_id;          // If set, a data directory of another server is refused.
  std::optional<proto::DataLocation> location;  // If set, the server fails once a map shows that no disk is mounted.
  // If set, the server fails if this limit of open files is too low for the cluster's shards per server.
  std::function<uint64_t()> get_descriptor_limit;
  ShardOptions shard;
  ReplicationOptions replication;
  ClusterOptions cluster;
  FlowOptions flow;
  PartitionOptions partitions;
  // Called once, from the event loop, if the start or the disk fails. The owner must then destroy the server, outside
  // of this call.
  std::function<void(Error)> on_failure;
};

// Starts in the background. A server with an empty disk waits until an administrator creates or grows a cluster with
// its address, or until a peer tells it which member it is. Destroying a server is equivalent to a crash.
class Server {
 public:
  // The references must outlive the server.
  Server(Runtime& runtime, Network& network, DiskSet& disks, Witness& witness, ServerOptions options);
  ~Server();

  // Returns once the server listens and has opened its replicas, or with the cause of its failure.
  Task<Status> wait_until_started();

  std::optional<ServerId> get_id() const;
  // Null until the server knows its id.
  ReplicaHost* find_replica_host();
  RpcEndpoint& get_rpc();
  MapCache& get_maps();
  proto::ServerStatus get_status(bool includes_reports);
  proto::ServerMetrics get_metrics();

 private:
  class Implementation;
  std::unique_ptr<Implementation> implementation_;
};

}  // namespace hlfs
