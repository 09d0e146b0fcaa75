#include "production/chunk_scheduler.h"

#include <sys/mman.h>

#include <thread>

namespace hlfs {

// After this long without a chunk, the pacer's averages are outdated and it starts again.
constexpr Duration kIdleDuration = 100ms;

ChunkScheduler::ChunkScheduler() {
  for (HugePage& page : std::span(pages_.get(), WritePacer::kMaximumWindow)) {
    // Without huge pages writes are only slower, so the results are ignored. Recycled memory has small pages mapped.
    madvise(page.bytes, kHugePageBytes, MADV_HUGEPAGE);
    madvise(page.bytes, kHugePageBytes, MADV_DONTNEED);
    free_buffers_.push_back(page.bytes);
  }
}

ChunkScheduler::Slot::Slot(ChunkScheduler& scheduler, bool is_rate_limited) : scheduler_(scheduler) {
  std::unique_lock lock(scheduler.mutex_);
  if (scheduler.free_buffers_.size() == WritePacer::kMaximumWindow &&
      std::chrono::steady_clock::now() - scheduler.last_release_time_ > kIdleDuration) {
    scheduler.pacer_ = {};
  }
  const uint64_t ticket = scheduler.next_ticket_++;
  scheduler.changed_.wait(lock, [&] {
    const size_t used_count = WritePacer::kMaximumWindow - scheduler.free_buffers_.size();
    return ticket == scheduler.admitted_count_ && used_count < scheduler.pacer_.get_window();
  });
  ++scheduler.admitted_count_;
  buffer_ = {scheduler.free_buffers_.back(), scheduler.pacer_.get_chunk_bytes(is_rate_limited)};
  scheduler.free_buffers_.pop_back();
  const Duration delay = is_rate_limited ? 0s : scheduler.pacer_.get_delay();
  const bool has_room = scheduler.pacer_.get_window() > 1;
  lock.unlock();
  if (has_room) scheduler.changed_.notify_all();
  std::this_thread::sleep_for(delay);
}

ChunkScheduler::Slot::~Slot() {
  {
    const std::lock_guard lock(scheduler_.mutex_);
    scheduler_.free_buffers_.push_back(buffer_.data());
    scheduler_.last_release_time_ = std::chrono::steady_clock::now();
  }
  scheduler_.changed_.notify_all();
}

void ChunkScheduler::Slot::record_chunk(size_t chunk_bytes, Duration latency) {
  const std::lock_guard lock(scheduler_.mutex_);
  scheduler_.pacer_.record_chunk(chunk_bytes, latency, scheduler_.mutation_count_.exchange(0));
}

}  // namespace hlfs
