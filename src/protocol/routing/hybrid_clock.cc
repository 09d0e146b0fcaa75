#include "routing/hybrid_clock.h"

#include <algorithm>
#include <utility>

namespace hlfs {
namespace {

// A clock that is ahead of the wall time keeps running, because programs such as rsync compare whole seconds. It loses
// one part in this many, which is more than the rates of two clocks differ, so that the lead ends.
constexpr int kLeadDecayDivisor = 8;
static_assert(ClockSlew::kMaximumRate < 1.0 / kLeadDecayDivisor);
// Below the duration of a write, so a step of this size reverses no file times.
constexpr Duration kNegligibleOffset = 50us;
constexpr Duration kMinimumPause = 100ms;
// The leader of shard 0 is polled more often.
constexpr Duration kMaximumPublicationInterval = 2s;

Timestamp compute_leading_advance(Duration elapsed) { return (elapsed - elapsed / kLeadDecayDivisor).count(); }

}  // namespace

Timestamp HybridClock::generate_timestamp() {
  const Timestamp wall_time = get_wall_time();
  const Instant now = runtime_.get_time();
  const Duration elapsed = now - std::exchange(generation_time_, now);
  latest_ += std::max<Timestamp>(compute_leading_advance(elapsed), 1);
  if (latest_ < wall_time || latest_ > wall_time + kMaximumLead.count()) latest_ = wall_time;
  return latest_;
}

void HybridClock::observe_timestamp(Timestamp timestamp) {
  if (timestamp <= latest_ || timestamp <= generate_timestamp()) return;
  if (timestamp <= get_wall_time() + kMaximumLead.count()) latest_ = timestamp;
}

Timestamp HybridClock::generate_request_time() {
  return request_time_ = std::max(request_time_ + 1, sample_ ? generate_timestamp() : 0);
}

WallClockReading HybridClock::Sample::extrapolate_reading(Instant now) const {
  const Duration age = now - receive_time + reply_delay;
  const ClockSlew current_slew = slew.compute_state_after(age);
  return {wall_time + (age + slew.remaining - current_slew.remaining).count(), current_slew};
}

WallClockReading HybridClock::read_wall_clock() const {
  const Timestamp local_time = runtime_.get_wall_time();
  if (!sample_) return {local_time};
  WallClockReading reading = sample_->extrapolate_reading(runtime_.get_time());
  const Timestamp minimum_time = reading.time - sample_->reply_delay.count();
  const Timestamp maximum_time = minimum_time + (sample_->receive_time - sample_->send_time).count();
  if (minimum_time <= local_time && local_time <= maximum_time) reading.time = local_time;
  return reading;
}

WallClockReading HybridClock::publish_wall_clock() {
  const Timestamp hybrid_time = generate_timestamp();
  const Instant now = runtime_.get_time();
  const Timestamp local_time = runtime_.get_wall_time();
  const Duration interval = now - std::exchange(publication_time_, now).value_or(now);
  WallClockReading reading = sample_ ? sample_->extrapolate_reading(now) : WallClockReading{local_time};
  // A difference between the rates of this machine's two clocks is no step, and applies at once.
  const Duration drift = Duration(local_time - reading.time) - reading.slew.remaining;
  if (interval < kMaximumPublicationInterval && std::chrono::abs(drift) <= interval / kClockRateTolerance) {
    reading.time += drift.count();
  }
  const Duration offset(local_time - reading.time);
  // The other machines finish a slew that they know.
  const bool is_negligible = !reading.slew.is_active() && std::chrono::abs(offset) < kNegligibleOffset;
  reading.slew.remaining = offset;
  // The other machines are at `local_time` already if this one was paused with a stopped monotonic clock.
  const bool is_catching_up = offset > 2 * kMinimumPause && Duration(local_time - hybrid_time) < kMinimumPause;
  if (is_catching_up || std::chrono::abs(offset) >= kMaximumLead || is_negligible) {
    reading = {local_time};
  }
  sample_ = Sample{reading.time, now, now, 0s, reading.slew};
  return reading;
}

void HybridClock::observe_wall_time(const WallClockReading& reading, Instant send_time, Duration lifetime) {
  if (!is_synchronized()) latest_ = 0;
  const Timestamp estimate = reading.slew.is_active() ? get_wall_time() : runtime_.get_wall_time();
  const Instant now = runtime_.get_time();
  if (publication_time_ && *publication_time_ >= send_time) return;  // The leader of shard 0 has polled itself.
  const Duration reply_delay(estimate - reading.time);
  const bool is_plausible = 0s <= reply_delay && reply_delay <= now - send_time;
  sample_ = Sample{reading.time, send_time, now, is_plausible ? reply_delay : 0s, reading.slew, lifetime};
}

}  // namespace hlfs
