#include "rpc/background_window.h"

#include <utility>

#include "common/event_counter.h"

namespace hlfs {
namespace {

constexpr size_t kSegmentsPerWindow = 8;
// A segment costs three messages and their wakeups, whatever its size. This size fits one offloaded TCP packet.
constexpr size_t kMinimumSegmentBytes = 56 << 10;
constexpr size_t kMaximumSegmentBytes = 512 << 10;
// The excess delay of a segment is the part above 1.25 times its base delay. The window limits that of the second
// fastest segment of an adjustment to this, or to the noise if that is higher.
constexpr Duration kTargetQueueDelay = 1ms;
constexpr Duration kMinimumProbedSpread = 2 * kTargetQueueDelay;
constexpr Duration kMinimumProbeInterval = 1s;
// A probe lasts for about 8 delays.
constexpr int kDelaysPerProbeInterval = 128;
// For LinkRole::kPrecopyDestination. Saturated processors spread the delays widely, so it limits their median.
constexpr Duration kDestinationQueueDelay = 30ms;
// From the minimum, its window would need hundreds of round trips to fill the link.
constexpr size_t kInitialDestinationBytes = 2 << 20;
// Background work is entitled to a fifth of the link's bytes, however long other payloads make the queue.
constexpr double kReservedBytesPerForegroundByte = 0.25;
constexpr Duration kReservationInterval = 500ms;

}  // namespace

size_t BackgroundWindow::get_segment_bytes() const {
  return std::clamp(get_bytes() / kSegmentsPerWindow, kMinimumSegmentBytes, kMaximumSegmentBytes);
}

void BackgroundWindow::set_role(LinkRole role) {
  if (std::exchange(role_, role) != role && role == LinkRole::kPrecopyDestination) {
    window_bytes_ = std::max(window_bytes_, kInitialDestinationBytes);
  }
  window_bytes_ = std::max(window_bytes_, get_minimum_bytes());
}

void BackgroundWindow::record_segment(Instant now, Duration delay, Duration base_delay) {
  update_reserved_bytes(now, delay);
  if (probe_start_time_ && now - delay < *probe_start_time_) return;
  excess_delays_.at(segment_count_) = delay - base_delay - base_delay / 4;
  if (++segment_count_ < kSegmentsPerAdjustment) return;
  segment_count_ = 0;
  std::ranges::sort(excess_delays_);
  update_noise_delay();
  const bool was_limiting = std::exchange(was_limiting_, false);
  if (std::exchange(probe_start_time_, std::nullopt)) return;
  if (!has_long_queue()) {
    if (was_limiting) window_bytes_ = std::min(window_bytes_ + window_bytes_ / 16, kMaximumBytes);
    return;
  }
  window_bytes_ = std::max(window_bytes_ - window_bytes_ / 8, get_minimum_bytes());
  if (role_ == LinkRole::kDefault && !is_minimal() && get_spread() > kMinimumProbedSpread && now >= next_probe_time_) {
    count_event<"flow.background_noise_probed">();
    probe_start_time_ = now;
    next_probe_time_ = now + std::max(kMinimumProbeInterval, kDelaysPerProbeInterval * delay);
  }
}

void BackgroundWindow::record_foreground_bytes(size_t byte_count) {
  interval_.foreground_bytes += byte_count;
  foreground_bytes_ += byte_count;
}

void BackgroundWindow::update_noise_delay() {
  // The queue of other payloads is no noise.
  const bool is_link_shared = std::exchange(foreground_bytes_, 0) > kSegmentsPerAdjustment * kMinimumSegmentBytes;
  if (get_bytes() == kMinimumBytes && !is_link_shared) noise_delay_ += (get_median_delay() - noise_delay_) / 2;
}

bool BackgroundWindow::has_long_queue() const {
  if (role_ == LinkRole::kPrecopyDestination) return get_median_delay() > kDestinationQueueDelay;
  // A queue delays all segments equally, so the spread also limits a noise_delay_ that is outdated.
  return excess_delays_[1] > std::max(kTargetQueueDelay, std::min(noise_delay_, get_spread()));
}

// By Little's law, a rate needs a window of that rate times the mean delay.
void BackgroundWindow::update_reserved_bytes(Instant now, Duration delay) {
  interval_.total_delay += delay;
  ++interval_.segment_count;
  const Duration elapsed = now - interval_.start_time;
  if (elapsed < kReservationInterval) return;
  const double bytes_per_second =
      kReservedBytesPerForegroundByte * static_cast<double>(interval_.foreground_bytes) / to_seconds(elapsed);
  const double byte_count = bytes_per_second * to_seconds(interval_.total_delay / interval_.segment_count);
  reserved_bytes_ = std::min(static_cast<size_t>(byte_count), kMaximumBytes);
  interval_ = {.start_time = now};
}

}  // namespace hlfs
