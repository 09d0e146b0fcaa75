#include "routing/request_expiry.h"

#include "runtime/synchronization.h"

namespace hlfs {
namespace {

// NTP changes the rate of a clock by at most 500 parts per million.
constexpr int kTimePerDrift = 1000;

}  // namespace

void RequestExpiry::record_reply(const proto::ShardReply& reply) {
  readings_[ShardId{reply.shard()}] = {reply.term(), reply.clock_ns(), runtime_.get_time()};
}

void RequestExpiry::set_expiry(proto::ShardRequest& request, Instant expiry) const {
  const auto found = readings_.find(ShardId{request.shard()});
  if (found == readings_.end()) return request.set_expiry_ns(0);
  const Reading& reading = found->second;
  const Duration duration = expiry - reading.receive_time;
  request.set_expiry_term(reading.term);
  request.set_expiry_ns(reading.clock_ns + (duration - duration / kTimePerDrift).count());
}

Task<> RequestExpiry::wait_for_expiry() {
  const Instant now = runtime_.get_time();
  if (abandoned_expiry_ > now) co_await sleep_for(runtime_, abandoned_expiry_ - now);
}

}  // namespace hlfs
