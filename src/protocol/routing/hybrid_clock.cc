#include "routing/hybrid_clock.h"

#include <algorithm>
#include <utility>

namespace hlfs {
namespace {

// A clock that is ahead of the wall time keeps running, because programs such as rsync compare whole seconds. It loses
// one part in this many, which is more than the rates of two clocks differ, so that the lead ends.
constexpr int kLeadDecayDivisor = 8;

}  // namespace

Timestamp HybridClock::generate_timestamp() {
  const Timestamp wall_time = get_wall_time();
  const Instant now = runtime_.get_time();
  const Duration elapsed = now - std::exchange(generation_time_, now);
  latest_ += std::max<Timestamp>((elapsed - elapsed / kLeadDecayDivisor).count(), 1);
  if (latest_ < wall_time || latest_ > wall_time + kMaximumLead.count()) latest_ = wall_time;
  return latest_;
}

void HybridClock::observe_timestamp(Timestamp timestamp) {
  if (timestamp <= latest_ || timestamp <= generate_timestamp()) return;
  if (timestamp <= get_wall_time() + kMaximumLead.count()) latest_ = timestamp;
}

Timestamp HybridClock::generate_request_time() {
  return request_time_ = std::max(request_time_ + 1, is_synchronized() ? generate_timestamp() : 0);
}

Timestamp HybridClock::get_wall_time() const {
  const Timestamp local_time = runtime_.get_wall_time();
  if (!sample_) return local_time;
  const Instant now = runtime_.get_time();
  const Timestamp minimum_time = sample_->wall_time + (now - sample_->receive_time).count();
  const Timestamp maximum_time = sample_->wall_time + (now - sample_->send_time).count();
  return minimum_time <= local_time && local_time <= maximum_time ? local_time : minimum_time;
}

void HybridClock::observe_wall_time(Timestamp wall_time, Instant send_time) {
  if (!sample_) latest_ = 0;
  sample_ = {wall_time, send_time, runtime_.get_time()};
}

}  // namespace hlfs
