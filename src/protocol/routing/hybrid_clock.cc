#include "routing/hybrid_clock.h"

#include <algorithm>
#include <utility>

namespace hlfs {
namespace {

// A clock that is ahead of the wall time keeps running, because programs such as rsync compare whole seconds. It loses
// one part in this many, which is more than the rates of two clocks differ, so that the lead ends.
constexpr int kLeadDecayDivisor = 8;
// A smaller difference between the reference clock and the cluster's wall time counts as drift, and applies at once.
constexpr Duration kMinimumAnnouncedStep = 100ms;

Timestamp compute_leading_advance(Duration elapsed) { return (elapsed - elapsed / kLeadDecayDivisor).count(); }

}  // namespace

Timestamp HybridClock::generate_timestamp() {
  const Timestamp wall_time = get_wall_time();
  const Instant now = runtime_.get_time();
  const Duration elapsed = now - std::exchange(generation_time_, now);
  latest_ += std::max<Timestamp>(compute_leading_advance(elapsed), 1);
  if (sample_ && sample_->step) {
    // After a backward step, the lead decays from the same time on every machine, however long it was idle.
    const Duration step_age(sample_->extrapolate_time(now) - sample_->step->time);
    if (step_age >= 0s) latest_ = std::max(latest_, sample_->step->time + compute_leading_advance(step_age));
  }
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

WallClockReading HybridClock::read_wall_clock() const {
  const Timestamp local_time = runtime_.get_wall_time();
  if (!sample_) return {local_time, std::nullopt};
  WallClockReading reading{sample_->extrapolate_time(runtime_.get_time()), sample_->step};
  if (sample_->step && reading.time >= sample_->step->time)
    reading = {reading.time + sample_->step->amount.count(), std::nullopt};
  const Timestamp minimum_time = reading.time - sample_->reply_delay.count();
  const Timestamp maximum_time = minimum_time + (sample_->receive_time - sample_->send_time).count();
  if (minimum_time <= local_time && local_time <= maximum_time) reading.time = local_time;
  return reading;
}

WallClockReading HybridClock::publish_wall_clock(Duration step_delay) {
  const Timestamp hybrid_time = generate_timestamp();
  const Timestamp start_time = runtime_.get_wall_time();
  const WallClockReading reading = read_wall_clock();
  const Timestamp local_time = runtime_.get_wall_time();
  const Duration amount(local_time - reading.time);
  // The other machines are at `local_time` already if this one was paused with a stopped monotonic clock.
  const bool is_catching_up =
      amount > kMinimumAnnouncedStep && Duration(local_time - hybrid_time) < kMinimumAnnouncedStep;
  if (!sample_ || is_catching_up || std::chrono::abs(amount) >= kMaximumLead) return {local_time, std::nullopt};
  if (reading.pending_step) return reading;
  const Duration read_duration = std::max(Duration(local_time - start_time), 0ns);
  if (std::chrono::abs(amount) <= kMinimumAnnouncedStep + read_duration) return {local_time, std::nullopt};
  if (sample_->step) sample_->wall_time += sample_->step->amount.count();
  sample_->step = {reading.time + step_delay.count(), amount};
  return {reading.time, sample_->step};
}

void HybridClock::observe_wall_time(const WallClockReading& reading, Instant send_time) {
  if (!sample_) latest_ = 0;
  if (sample_ && sample_->step) generate_timestamp();  // Keeps the lead from a backward step.
  const Timestamp estimate = reading.pending_step ? get_wall_time() : runtime_.get_wall_time();
  const Instant now = runtime_.get_time();
  const Duration reply_delay(estimate - reading.time);
  const bool is_plausible = 0s <= reply_delay && reply_delay <= now - send_time;
  sample_ = {reading.time, send_time, now, is_plausible ? reply_delay : 0s, reading.pending_step};
  if (reading.pending_step) step_observed_.notify_all();
}

}  // namespace hlfs
