// Decides when the chunks of moves, rebuilds and scrubs may use a server's disk. journal/rebalance-pacing.md has the
// measurements.
#pragma once

#include <cstddef>

#include "common/time.h"

namespace hlfs {

// Background chunks take the time that client data leaves, and a fifth of the bytes if it leaves none. While metadata
// mutations occur, they are small and few, because a log sync waits for the device's queue. Not thread-safe.
class BackgroundPacer {
 public:
  static constexpr size_t kMaximumWindow = 3;

  bool can_start_chunk(bool has_client_chunks, bool has_recent_mutations) const;
  // Returns the largest size of the chunk.
  size_t start_chunk(bool has_client_chunks, bool has_recent_mutations);
  void finish_chunk() { --running_count_; }

  // Records how long the device took for a background chunk.
  void record_latency(Duration latency);
  void record_client_chunk(size_t chunk_bytes);

 private:
  size_t running_count_ = 0;
  double window_ = 1;
  size_t reserved_bytes_ = 0;
};

}  // namespace hlfs
