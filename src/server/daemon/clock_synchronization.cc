#include "daemon/clock_synchronization.h"

namespace hlfs {
namespace {

constexpr ShardId kReferenceShard{0};
constexpr Duration kMinimumInterval = 1s;
constexpr Duration kIntervalPerShard = 5ms;  // Bounds the request rate of the reference shard.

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

}  // namespace

void report_wall_time(Router& router, proto::ShardReply& reply) {
  const WallClockReading reading = router.get_clock().read_wall_clock();
  reply.set_wall_time(reading.time);
  encode_clock_slew(reading.slew, reply);
}

void report_reference_clock(Router& router, proto::ShardReply& reply) {
  const WallClockReading reading = router.get_clock().publish_wall_clock();
  reply.set_wall_clock(reading.time);
  encode_clock_slew(reading.slew, reply);
}

Task<> synchronize_clock(Router& router) {
  Runtime& runtime = router.get_runtime();
  HybridClock& clock = router.get_clock();
  MapCache& maps = router.get_maps();
  while (maps.get_map()->tables().empty()) co_await maps.wait_for_change();
  while (true) {
    const Instant send_time = runtime.get_time();
    ShardCall call = router.make_call(kMinimumInterval);
    call.request.mutable_ping()->set_requests_wall_clock(true);
    if (const ShardResult reply = co_await router.call_shard(kReferenceShard, call)) {
      const Timestamp time = reply->wall_clock();
      if (is_within_maximum_lead(time, runtime.get_wall_time()) || is_within_maximum_lead(time, clock.get_wall_time()))
        clock.observe_wall_time({time, decode_clock_slew(*reply)}, send_time);
    }
    co_await sleep_for(runtime, runtime.add_jitter(compute_poll_interval(maps)));
  }
}

}  // namespace hlfs
