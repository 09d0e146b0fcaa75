// Keeps a follower's log and rows from using the end of the disk's reserve. Without that space, it could never write
// the deletions that would free more.
#pragma once

#include <algorithm>

#include "runtime/runtime.h"
#include "storage/file_system.h"

namespace hlfs {

// Whether less than a quarter of the reserve would remain after `pending_bytes` more.
inline bool is_reserve_low(const DiskSpace& space, uint64_t pending_bytes) {
  return space.free_bytes < space.get_reserved_bytes() / 4 + pending_bytes;
}

// A paused follower appends nothing. It tries to load snapshots, which lack the rows and blobs that were deleted since.
class ReserveGuard {
 public:
  explicit ReserveGuard(Runtime& runtime) : runtime_(runtime) {}

  void set_low(bool is_low) {
    is_low_ = is_low;
    if (is_low) return;
    snapshot_delay_ = kMinimumSnapshotDelay;
    snapshot_time_ = runtime_.get_time() + snapshot_delay_;
  }
  void set_needed_for_majority(bool is_needed) { is_needed_for_majority_ = is_needed; }
  bool is_needed_for_majority() const { return is_needed_for_majority_; }
  bool is_low() const { return is_low_; }
  bool is_paused() const { return is_low_ && !is_needed_for_majority_; }

  bool is_snapshot_due() const { return is_paused() && runtime_.get_time() >= snapshot_time_; }
  // Call after an attempt that took `attempt_duration`.
  void postpone_snapshot(Duration attempt_duration) {
    snapshot_time_ = runtime_.get_time() + runtime_.add_jitter(snapshot_delay_ + kIdleFactor * attempt_duration);
    snapshot_delay_ = std::min(2 * snapshot_delay_, kMaximumSnapshotDelay);
  }

 private:
  static constexpr Duration kMinimumSnapshotDelay = 2s;
  static constexpr Duration kMaximumSnapshotDelay = 20s;
  static constexpr int kIdleFactor = 10;

  Runtime& runtime_;
  bool is_low_ = false;
  bool is_needed_for_majority_ = false;
  Duration snapshot_delay_ = kMinimumSnapshotDelay;
  Instant snapshot_time_;
};

}  // namespace hlfs
