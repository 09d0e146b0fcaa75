#include "rpc/background_window.h"

#include <utility>

namespace hlfs {
namespace {

constexpr size_t kSegmentsPerWindow = 8;
// A segment costs three messages and their wakeups, whatever its size. This size fits one offloaded TCP packet.
constexpr size_t kMinimumSegmentBytes = 56 << 10;
constexpr size_t kMaximumSegmentBytes = 512 << 10;
constexpr int kSegmentsPerAdjustment = 16;
constexpr int kMinimumFastSegmentCount = 2;
// A segment is fast if its delay exceeds the base delay by at most a quarter, plus this.
constexpr Duration kTargetQueueDelay = 1ms;
// For LinkRole::kPrecopyDestination. Saturated processors spread the delays widely, so it limits their median.
constexpr Duration kDestinationQueueDelay = 30ms;
constexpr int kDestinationFastSegmentCount = kSegmentsPerAdjustment / 2;
// Background work is entitled to a fifth of the link's bytes, however long other payloads make the queue.
constexpr double kReservedBytesPerForegroundByte = 0.25;
constexpr Duration kReservationInterval = 500ms;

}  // namespace

size_t BackgroundWindow::get_segment_bytes() const {
  return std::clamp(get_bytes() / kSegmentsPerWindow, kMinimumSegmentBytes, kMaximumSegmentBytes);
}

void BackgroundWindow::set_role(LinkRole role) {
  role_ = role;
  window_bytes_ = std::max(window_bytes_, get_minimum_bytes());
}

void BackgroundWindow::record_segment(Instant now, Duration delay, Duration base_delay) {
  update_reserved_bytes(now, delay);
  const bool is_destination = role_ == LinkRole::kPrecopyDestination;
  const Duration queue_delay = is_destination ? kDestinationQueueDelay : kTargetQueueDelay;
  if (delay <= base_delay + base_delay / 4 + queue_delay) ++fast_segment_count_;
  if (++segment_count_ < kSegmentsPerAdjustment) return;
  segment_count_ = 0;
  const bool was_limiting = std::exchange(was_limiting_, false);
  if (std::exchange(fast_segment_count_, 0) <
      (is_destination ? kDestinationFastSegmentCount : kMinimumFastSegmentCount)) {
    window_bytes_ = std::max(window_bytes_ - window_bytes_ / 8, get_minimum_bytes());
  } else if (was_limiting) {
    window_bytes_ = std::min(window_bytes_ + window_bytes_ / 16, kMaximumBytes);
  }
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
