// Detects a disk that has stopped completing the jobs that clients wait for.
#pragma once

#include <array>
#include <optional>

#include "storage/disk.h"

namespace hlfs {

class DiskWatchdog {
 public:
  explicit DiskWatchdog(const Disk& disk) : disk_(disk) {}

  // Returns for how long one job has been running. The time is counted in calls, which are `tick_interval` apart, so a
  // pause of the process adds nothing.
  Duration measure_stall(Duration tick_interval) {
    Duration longest_duration{};
    for (QueueState& state : states_) {
      const std::optional<uint64_t> job_id = disk_.find_oldest_job(state.queue);
      state.duration = job_id && job_id == state.job_id ? state.duration + tick_interval : 0s;
      state.job_id = job_id;
      longest_duration = std::max(longest_duration, state.duration);
    }
    return longest_duration;
  }

 private:
  struct QueueState {
    DiskQueue queue;
    std::optional<uint64_t> job_id;
    Duration duration{};
  };

  const Disk& disk_;
  // The jobs of the other queues are paced or large.
  std::array<QueueState, 3> states_{{{DiskQueue::kLog}, {DiskQueue::kBlobRead}, {DiskQueue::kBlobWrite}}};
};

}  // namespace hlfs
