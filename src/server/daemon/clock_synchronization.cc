#include "daemon/clock_synchronization.h"

namespace hlfs {
namespace {

constexpr ShardId kReferenceShard{0};
constexpr Duration kMinimumInterval = 1s;
constexpr Duration kIntervalPerShard = 5ms;  // Bounds the request rate of the reference shard.

bool is_within_maximum_lead(Timestamp left, Timestamp right) {
  return std::chrono::abs(Duration(left - right)) < HybridClock::kMaximumLead;
}

}  // namespace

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
        clock.observe_wall_time(time, send_time);
    }
    const Duration interval = std::max(kMinimumInterval, kIntervalPerShard * maps.get_map()->shards_size());
    co_await sleep_for(runtime, runtime.add_jitter(interval));
  }
}

}  // namespace hlfs
