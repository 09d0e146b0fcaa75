// Admits the chunks of one server's large writes to the device, and provides their buffers.
#pragma once

#include <atomic>
#include <chrono>
#include <condition_variable>
#include <cstddef>
#include <cstdint>
#include <memory>
#include <mutex>
#include <span>
#include <vector>

#include "common/time.h"
#include "production/write_pacer.h"

namespace hlfs {

// Each buffer is one huge page: a write from physically contiguous memory is one DMA segment instead of one for
// each page. Thread-safe.
class ChunkScheduler {
 public:
  // A position in the pacer's window, and its buffer of the pacer's chunk size, which is aligned for O_DIRECT.
  class Slot {
   public:
    // Blocks until the window has room and the pacer's delay has passed. Threads enter in the order of their calls.
    // A transfer that `is_rate_limited` elsewhere has no delay.
    explicit Slot(ChunkScheduler& scheduler, bool is_rate_limited = false);
    Slot(const Slot&) = delete;
    Slot& operator=(const Slot&) = delete;
    ~Slot();

    std::span<char> get_buffer() const { return buffer_; }
    // Records how long the write of `chunk_bytes` took.
    void record_chunk(size_t chunk_bytes, Duration latency);

   private:
    ChunkScheduler& scheduler_;
    std::span<char> buffer_;
  };

  ChunkScheduler();

  void count_metadata_mutation() { mutation_count_.fetch_add(1, std::memory_order_relaxed); }

 private:
  static constexpr size_t kHugePageBytes = 2 << 20;
  static_assert(WritePacer::kLargeChunkBytes <= kHugePageBytes);

  struct alignas(kHugePageBytes) HugePage {
    char bytes[kHugePageBytes];
  };

  const std::unique_ptr<HugePage[]> pages_ = std::make_unique_for_overwrite<HugePage[]>(WritePacer::kMaximumWindow);
  std::atomic<uint64_t> mutation_count_ = 0;  // Since the last recorded chunk.
  std::mutex mutex_;
  std::condition_variable changed_;
  WritePacer pacer_;
  std::chrono::steady_clock::time_point last_release_time_;
  std::vector<char*> free_buffers_;
  uint64_t next_ticket_ = 0;
  uint64_t admitted_count_ = 0;
};

}  // namespace hlfs
