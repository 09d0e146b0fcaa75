#include "daemon/clock_synchronization.h"

#include "cluster_map/map_queries.h"
#include "common/event_counter.h"
#include "runtime/parallel_phase.h"

namespace hlfs {
namespace {

// The reply has only `wall_clock` and its slew. Fails with kNotFound if the receiver lacks the cluster's time.
constexpr Method<proto::Ping, proto::ShardReply> kGetClusterTimeMethod{57, Role::kServer};

constexpr ShardId kReferenceShard{0};
constexpr Duration kMinimumInterval = 1s;
constexpr Duration kIntervalPerShard = 5ms;  // Bounds the request rate of the reference shard.
// After a stop of all servers, an unresponsive one delays the start of the shards by this much.
constexpr Duration kQueryTimeout = 1s;

bool is_within_maximum_lead(Timestamp left, Timestamp right) {
  return std::chrono::abs(Duration(left - right)) < HybridClock::kMaximumLead;
}

Duration compute_poll_interval(MapCache& maps) {
  return std::max(kMinimumInterval, kIntervalPerShard * maps.get_map()->shards_size());
}

void encode_clock_slew(const ClockSlew& slew, proto::ShardReply& reply) {
  reply.set_clock_slew_ns(slew.remaining.count());
  reply.set_clock_slew_rate(slew.rate);
}

void encode_wall_clock(const WallClockReading& reading, proto::ShardReply& reply) {
  reply.set_wall_clock(reading.time);
  encode_clock_slew(reading.slew, reply);
}

// Returns false if the time in `reply` is too far from both the local wall clock and `clock`.
bool observe_wall_clock(Runtime& runtime, HybridClock& clock, const proto::ShardReply& reply, Instant send_time) {
  const Timestamp time = reply.wall_clock();
  if (!is_within_maximum_lead(time, runtime.get_wall_time()) && !is_within_maximum_lead(time, clock.get_wall_time()))
    return false;
  clock.observe_wall_time({time, decode_clock_slew(reply)}, send_time);
  return true;
}

}  // namespace

ClockSynchronizer::ClockSynchronizer(Runtime& runtime, RpcEndpoint& rpc, MapCache& maps)
    : runtime_(runtime), rpc_(rpc), maps_(maps) {
  rpc_.register_handler(kGetClusterTimeMethod,
                        [this](const auto& /*request*/, IncomingCall call) { handle_time_request(std::move(call)); });
}

ClockSynchronizer::Follower& ClockSynchronizer::add_follower(HybridClock& clock) {
  return followers_.emplace_back(clock);
}

Task<> ClockSynchronizer::wait_for_initial_time(Follower& follower) {
  if (follower.clock.is_synchronized()) co_return;
  run_serially([this] {
    if (query_task_.empty()) query_task_.spawn(query_servers());
  });
  co_await follower.query_finished.wait();
}

Task<> ClockSynchronizer::poll_reference(Router& router) {
  MapCache& maps = router.get_maps();
  while (maps.get_map()->tables().empty()) co_await maps.wait_for_change();
  while (true) {
    const Instant send_time = router.get_runtime().get_time();
    ShardCall call = router.make_call(kMinimumInterval);
    call.request.mutable_ping()->set_requests_wall_clock(true);
    const ShardResult reply = co_await router.call_shard(kReferenceShard, call);
    co_await leave_parallel_phase();
    if (reply) observe_reference(*reply, send_time);
    co_await sleep_for(router.get_runtime(), runtime_.add_jitter(compute_poll_interval(maps)));
  }
}

void ClockSynchronizer::observe_reference(const proto::ShardReply& reply, Instant send_time) {
  Timestamp latest_time = reply.time();
  for (Follower& follower : followers_) {
    if (observe_wall_clock(runtime_, follower.clock, reply, send_time))
      latest_time = std::max(latest_time, follower.clock.generate_timestamp());
  }
  // The next poll passes a lead of any partition on to the other servers.
  for (Follower& follower : followers_) follower.clock.observe_timestamp(latest_time);
}

void ClockSynchronizer::handle_time_request(IncomingCall call) const {
  const HybridClock& clock = followers_.front().clock;
  if (!clock.is_synchronized()) return call.send_error({ErrorCode::kNotFound, "the server has no cluster time yet"});
  proto::ShardReply reply;
  encode_wall_clock(clock.read_wall_clock(), reply);
  call.send_reply(reply);
}

// It runs after an election, so a majority of that shard's servers is reachable.
Task<> ClockSynchronizer::query_servers() {
  co_await sleep_for(runtime_, 0s);  // The caller is not waiting yet.
  TaskScope queries;
  for (const ClusterMapHandle map = maps_.get_map(); const proto::ServerRecord& server : map->servers()) {
    if (!is_removed(server)) queries.spawn(query_server(server.address()));
  }
  co_await queries.wait_until_empty();
  notify_followers();
}

Task<> ClockSynchronizer::query_server(Address address) {
  const Instant send_time = runtime_.get_time();
  const auto reply = co_await rpc_.call(std::move(address), kGetClusterTimeMethod, {}, {.timeout = kQueryTimeout});
  if (!reply) co_return;
  for (Follower& follower : followers_) {
    if (!follower.clock.is_synchronized() && observe_wall_clock(runtime_, follower.clock, *reply, send_time))
      count_event<"server.time_continued_from_peer">();
  }
  notify_followers();
}

void ClockSynchronizer::notify_followers() {
  for (Follower& follower : followers_) follower.query_finished.notify_all();
}

void report_wall_time(Router& router, proto::ShardReply& reply) {
  const WallClockReading reading = router.get_clock().read_wall_clock();
  reply.set_wall_time(reading.time);
  encode_clock_slew(reading.slew, reply);
}

void report_reference_clock(Router& router, proto::ShardReply& reply) {
  encode_wall_clock(router.get_clock().publish_wall_clock(), reply);
}

}  // namespace hlfs
