#include "daemon/shard_dispatcher.h"

#include <optional>

#include "common/event_counter.h"

namespace hlfs {
namespace {

constexpr Duration kMaximumElectionWait = 50ms;
constexpr Duration kLogResetPollInterval = 20ms;

// A group elects its leader before the first layout table exists. This starts the file system once there is one,
// and the server has the cluster's time.
class ShardLeader : public LeaderService {
 public:
  ShardLeader(Leadership& leadership, Router& router, ClockSynchronizer::Follower& clock_follower,
              RequestStatistics& statistics, const ServiceContext& context)
      : channels_(context.client_channels) {
    task_.spawn(start_service(leadership, router, clock_follower, statistics, context));
  }

  ShardService* find_service() { return service_ ? &*service_ : nullptr; }

  std::optional<std::string> export_state() override {
    const std::optional<proto::LeaseList> list = service_ ? service_->get_leases().export_leases() : std::nullopt;
    return list ? std::optional(list->SerializeAsString()) : std::nullopt;
  }
  void import_state(const std::string& state) override {
    proto::LeaseList list;
    if (service_ && list.ParseFromString(state)) service_->get_leases().import_leases(list, channels_);
  }

 private:
  Task<> start_service(Leadership& leadership, Router& router, ClockSynchronizer::Follower& clock_follower,
                       RequestStatistics& statistics, ServiceContext context) {
    while (router.get_maps().get_map()->tables().empty()) co_await router.get_maps().wait_for_change();
    while (context.is_log_reset_pending) co_await sleep_for(router.get_runtime(), kLogResetPollInterval);
    co_await context.clock_synchronizer.wait_for_initial_time(clock_follower);
    service_.emplace(leadership, context.rpc, channels_, router, context.options, statistics, context.server_limits);
  }

  ClientChannels& channels_;
  std::optional<ShardService> service_;
  TaskScope task_;
};

}  // namespace

ShardDispatcher::ShardDispatcher(PartitionScheduler& partitions, ShardId shard, MapCache& maps, ServiceContext context)
    : runtime_(partitions.get_runtime(shard)),
      context_(context),
      maps_(runtime_, maps),
      router_(runtime_, context.rpc, maps_),
      clock_follower_(context.clock_synchronizer.add_follower(router_.get_clock())) {
  // A coordinator does most of its work after the replies of the participants.
  if (partitions.get_partition_count() > 1) {
    router_.set_reply_hook(std::bind_front(&PartitionScheduler::enter_partition, &partitions, shard));
  }
  if (partitions.get_partition_index(shard) == 0) tasks_.spawn(context.clock_synchronizer.poll_reference(router_));
}

std::unique_ptr<LeaderService> ShardDispatcher::create_service(Leadership& leadership) {
  service_created_.notify_all();
  return std::make_unique<ShardLeader>(leadership, router_, clock_follower_, statistics_, context_);
}

void ShardDispatcher::handle_request(ReplicaHost& host, proto::ShardRequest&& request, IncomingCall&& call) {
  if (host.is_becoming_leader(ShardId{request.shard()})) {
    return tasks_.spawn(dispatch_after_election(host, std::move(request), std::move(call)));
  }
  dispatch_request(host, std::move(request), std::move(call));
}

// A refusal would send the client to the other members, and then into its backoff.
Task<> ShardDispatcher::dispatch_after_election(ReplicaHost& host, proto::ShardRequest request, IncomingCall call) {
  count_event<"server.request_held_during_election">();
  const Instant deadline = runtime_.get_time() + kMaximumElectionWait;
  while (host.is_becoming_leader(ShardId{request.shard()}) && runtime_.get_time() < deadline) {
    co_await wait_with_timeout(runtime_, service_created_, deadline - runtime_.get_time());
  }
  dispatch_request(host, std::move(request), std::move(call));
}

void ShardDispatcher::dispatch_request(ReplicaHost& host, proto::ShardRequest&& request, IncomingCall&& call) {
  const Result<ShardService*> service = find_shard_service(host, ShardId{request.shard()});
  if (service) return (*service)->handle_request(std::move(request), std::move(call));
  statistics_.record_error(service.error().code);
  call.send_error(service.error());
}

Result<ShardService*> find_shard_service(ReplicaHost& host, ShardId shard) {
  if (shard >= kMapShard) return make_error(ErrorCode::kInvalidArgument, "{} is not the id of a shard", shard);
  HLFS_TRY_ASSIGN(LeaderService * leader, host.find_service(shard));
  ShardService* service = static_cast<ShardLeader*>(leader)->find_service();
  if (service == nullptr) return make_error(ErrorCode::kOverloaded, "the cluster has no layout table or no time yet");
  return service;
}

}  // namespace hlfs
