#pragma once

#include <memory>

#include "daemon/clock_synchronization.h"
#include "daemon/request_statistics.h"
#include "daemon/shard_service.h"
#include "replication/replica_host.h"
#include "routing/router.h"

namespace hlfs {

// What the shard services of all partitions share.
struct ServiceContext {
  RpcEndpoint& rpc;
  const ShardOptions& options;
  ClientChannels& client_channels;
  ServerLimits& server_limits;
  ClockSynchronizer& clock_synchronizer;
  const bool& is_log_reset_pending;  // See finish_log_reset().
};

// Creates the services of one partition's shards (runtime/partition_scheduler.h), and delivers their requests. It owns
// what those services share, and must outlive them.
class ShardDispatcher {
 public:
  // Serves the partition of `shard`.
  ShardDispatcher(PartitionScheduler& partitions, ShardId shard, MapCache& maps, ServiceContext context);

  std::unique_ptr<LeaderService> create_service(Leadership& leadership);
  void handle_request(ReplicaHost& host, proto::ShardRequest&& request, IncomingCall&& call);
  const RequestStatistics& get_statistics() const { return statistics_; }

 private:
  Task<> dispatch_after_election(ReplicaHost& host, proto::ShardRequest request, IncomingCall call);
  void dispatch_request(ReplicaHost& host, proto::ShardRequest&& request, IncomingCall&& call);

  Runtime& runtime_;
  const ServiceContext context_;
  MapCache maps_;
  Router router_;
  ClockSynchronizer::Follower& clock_follower_;
  RequestStatistics statistics_;
  Notifier service_created_;
  TaskScope tasks_;
};

// Returns the service that a ShardDispatcher has created for `shard`. Fails like ReplicaHost::find_service().
Result<ShardService*> find_shard_service(ReplicaHost& host, ShardId shard);

}  // namespace hlfs
