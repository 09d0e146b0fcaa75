// Delay-based congestion control for the large client writes of a server. journal/data-path.md has the measurements.
#pragma once

#include <cstddef>
#include <cstdint>

#include "common/time.h"

namespace hlfs {

// A log sync waits for every write that the device has queued, including those of other processes, and the latency of
// a chunk measures that queue. As the latency nears a target, the window shrinks to one chunk, and beyond it a delay
// precedes each chunk. Servers that share a device thus keep it busy with a short queue, without communicating.
// The more metadata mutations the queue delays, the lower the target. Not thread-safe.
class WritePacer {
 public:
  static constexpr size_t kMaximumWindow = 4;
  static constexpr size_t kSmallChunkBytes = 256 << 10;
  static constexpr size_t kLargeChunkBytes = 2 << 20;

  // Starts with one small chunk, as if mutations were frequent.
  WritePacer();

  // Returns the largest size of the next chunk, which is proportional to the target up to kLargeChunkBytes. Large
  // chunks cost the device less, but lengthen its queue.
  size_t get_chunk_bytes() const;
  // Returns how many chunks may be in progress, including those in their delay. At least 1.
  size_t get_window() const;
  // Returns how long a chunk waits between entering the window and its write.
  Duration get_delay() const;
  // Records how long the device took for one chunk. `mutation_count` is the number of metadata mutations, whose
  // clients wait for the log, since the previous call.
  void record_chunk(size_t chunk_bytes, Duration latency, uint64_t mutation_count);

 private:
  Duration get_target_latency() const;

  Duration average_latency_;
  double mutations_per_chunk_;  // For each kSmallChunkBytes.
};

}  // namespace hlfs
