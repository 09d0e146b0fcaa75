// Admits the chunks of one server's large writes to the device, and provides their buffers.
#pragma once

#include <atomic>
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

// The buffers share one huge page: a write from physically contiguous memory is one DMA segment instead of one for
// each page. Thread-safe.
class ChunkScheduler {
 public:
  static constexpr size_t kChunkBytes = 512 << 10;

  // A position in the pacer's window, and its buffer of kChunkBytes, which is aligned for O_DIRECT.
  class Slot {
   public:
    // Blocks until the window has room and the pacer's delay has passed. Threads enter in the order of their calls.
    explicit Slot(ChunkScheduler& scheduler);
    Slot(const Slot&) = delete;
    Slot& operator=(const Slot&) = delete;
    ~Slot();

    std::span<char> get_buffer() const { return {buffer_, kChunkBytes}; }
    // Records how long the write of the whole buffer took.
    void record_latency(Duration latency);

   private:
    ChunkScheduler& scheduler_;
    char* buffer_;
  };

  ChunkScheduler();

  void count_metadata_mutation() { mutation_count_.fetch_add(1, std::memory_order_relaxed); }

 private:
  static constexpr size_t kHugePageBytes = 2 << 20;
  static_assert(WritePacer::kMaximumWindow * kChunkBytes <= kHugePageBytes);

  struct alignas(kHugePageBytes) HugePage {
    char bytes[kHugePageBytes];
  };

  const std::unique_ptr<HugePage> page_ = std::make_unique_for_overwrite<HugePage>();
  std::atomic<uint64_t> mutation_count_ = 0;  // Since the last recorded chunk.
  std::mutex mutex_;
  std::condition_variable changed_;
  WritePacer pacer_;
  std::vector<char*> free_buffers_;
  uint64_t next_ticket_ = 0;
  uint64_t admitted_count_ = 0;
};

}  // namespace hlfs
