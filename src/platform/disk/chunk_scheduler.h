// Admits the chunks of one server's large transfers to the device, and provides their buffers. The log never waits
// here, client data follows a WritePacer, and background work a BackgroundPacer.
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
#include "disk/background_pacer.h"
#include "disk/write_pacer.h"

namespace hlfs {

// Each buffer is one huge page: a write from physically contiguous memory is one DMA segment instead of one for
// each page. Thread-safe.
class ChunkScheduler {
 public:
  // A position in a pacer's window, and its buffer of that pacer's chunk size, which is aligned for O_DIRECT.
  class Slot {
   public:
    // Blocks until the window has room and the pacer's delay has passed. Client chunks enter in the order of
    // their calls.
    explicit Slot(ChunkScheduler& scheduler, bool is_background = false);
    Slot(const Slot&) = delete;
    Slot& operator=(const Slot&) = delete;
    ~Slot();

    std::span<char> get_buffer() const { return buffer_; }
    // Records how long the write of `chunk_bytes` took.
    void record_chunk(size_t chunk_bytes, Duration latency);

   private:
    ChunkScheduler& scheduler_;
    const bool is_background_;
    std::span<char> buffer_;
  };

  // Without a log on the device, client chunks have the largest window and no delay. The caller then transfers
  // a whole file in one slot and one request, with a buffer of its own, because each request costs a hard disk a seek.
  explicit ChunkScheduler(bool has_log);

  bool has_log() const { return has_log_; }
  void count_metadata_mutation();

 private:
  using Clock = std::chrono::steady_clock;

  static constexpr size_t kBufferCount = WritePacer::kMaximumWindow + BackgroundPacer::kMaximumWindow;
  static constexpr size_t kHugePageBytes = 2 << 20;
  static_assert(WritePacer::kLargeChunkBytes <= kHugePageBytes);

  struct alignas(kHugePageBytes) HugePage {
    char bytes[kHugePageBytes];
  };

  // These return the largest size of the chunk.
  size_t admit_client_chunk(std::unique_lock<std::mutex>& lock);
  size_t admit_background_chunk(std::unique_lock<std::mutex>& lock);

  const bool has_log_;
  const std::unique_ptr<HugePage[]> pages_ = std::make_unique_for_overwrite<HugePage[]>(kBufferCount);
  std::atomic<uint64_t> mutation_count_ = 0;  // Since the last recorded chunk.
  std::atomic<Clock::time_point> last_mutation_time_;
  std::mutex mutex_;
  std::condition_variable changed_;
  WritePacer pacer_;
  BackgroundPacer background_pacer_;
  std::vector<char*> free_buffers_;
  // Of client chunks:
  Clock::time_point last_release_time_;
  uint64_t next_ticket_ = 0;
  uint64_t admitted_count_ = 0;
  uint64_t released_count_ = 0;
};

}  // namespace hlfs
