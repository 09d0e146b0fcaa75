// Delay-based congestion control for the background payloads in one direction of a link.
// journal/rebalance-pacing.md has the measurements.
#pragma once

#include <algorithm>
#include <array>
#include <cstddef>
#include <cstdint>
#include <optional>

#include "common/time.h"
#include "rpc/link_role.h"

namespace hlfs {

// Limits the bytes of the segments in flight, so that they fill the link but not its queue. A queue on the link delays
// every segment, whereas a busy peer or thread delays only some. So the window shrinks only if few segments are fast.
// On a noisy path, few are fast at any window. So a window that shrinks amid widely varying delays probes: it is
// minimal for one adjustment, whose median delay then counts as fast.
class BackgroundWindow {
 public:
  static constexpr size_t kMinimumBytes = 128 << 10;
  static constexpr size_t kMaximumBytes = 16 << 20;

  size_t get_bytes() const { return std::max(probe_start_time_ ? kMinimumBytes : window_bytes_, reserved_bytes_); }
  size_t get_segment_bytes() const;
  bool is_minimal() const { return window_bytes_ == get_minimum_bytes(); }

  void set_role(LinkRole role);
  // Records that a segment waits for the window. An unused window does not grow.
  void record_waiting_segment() { was_limiting_ = true; }
  // Records the time from a segment's start to its completion. `base_delay` is the lowest such time of its flow.
  void record_segment(Instant now, Duration delay, Duration base_delay);
  // Records a payload of another class.
  void record_foreground_bytes(size_t byte_count);

 private:
  static constexpr size_t kSegmentsPerAdjustment = 16;

  struct Interval {
    Instant start_time;
    uint64_t foreground_bytes = 0;
    Duration total_delay = 0s;
    int64_t segment_count = 0;
  };

  size_t get_minimum_bytes() const { return role_ == LinkRole::kPrecopySource ? 4 * kMinimumBytes : kMinimumBytes; }
  // These four require sorted excess_delays_.
  Duration get_median_delay() const { return excess_delays_[kSegmentsPerAdjustment / 2 - 1]; }
  Duration get_spread() const { return excess_delays_[kSegmentsPerAdjustment - 2] - excess_delays_[1]; }
  void update_noise_delay();
  bool has_long_queue() const;
  void update_reserved_bytes(Instant now, Duration delay);

  size_t window_bytes_ = kMinimumBytes;
  size_t reserved_bytes_ = 0;
  LinkRole role_ = LinkRole::kDefault;
  Interval interval_;
  Duration noise_delay_ = 0s;  // The median excess delay at kMinimumBytes.
  std::optional<Instant> probe_start_time_;
  Instant next_probe_time_ = Instant::min();
  // Since the last adjustment of window_bytes_:
  std::array<Duration, kSegmentsPerAdjustment> excess_delays_{};
  size_t segment_count_ = 0;
  uint64_t foreground_bytes_ = 0;
  bool was_limiting_ = false;
};

}  // namespace hlfs
