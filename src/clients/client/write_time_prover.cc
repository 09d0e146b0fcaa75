#include "client/write_time_prover.h"

namespace hlfs {
namespace {

constexpr Duration kPingInterval = 50ms;
constexpr int kMaximumBurstCount = 4;

}  // namespace

Task<> WriteTimeProver::prove_stamps(FileId file_id) {
  if (timer_.is_running()) co_return;
  Runtime& runtime = session_.get_runtime();
  if (const Duration delay = budget_time_ - runtime.get_time(); delay > 0s) {
    timer_.start(delay, [this, file_id] { start_ping(file_id); });
    co_return;
  }
  start_ping(file_id);
  co_await sleep_for(runtime, 0s);  // The event loop sends its messages before it runs timers.
}

void WriteTimeProver::start_ping(FileId file_id) {
  const Instant now = session_.get_runtime().get_time();
  budget_time_ = std::max(budget_time_, now - (kMaximumBurstCount - 1) * kPingInterval) + kPingInterval;
  pings_.spawn(send_ping(session_.get_router().guess_home(file_id)));
}

Task<> WriteTimeProver::send_ping(ShardId shard) {
  ShardCall call = session_.get_router().make_call(kRequestLifetime, Delivery::kAtMostOnce);
  call.request.mutable_ping();
  std::ignore = co_await session_.get_router().call_shard(shard, call);
}

}  // namespace hlfs
