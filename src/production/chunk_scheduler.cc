#include "production/chunk_scheduler.h"

#include <sys/mman.h>

#include <thread>

namespace hlfs {

ChunkScheduler::ChunkScheduler() {
  // Without huge pages writes are only slower, so the results are ignored. Recycled memory has small pages mapped.
  madvise(page_->bytes, kHugePageBytes, MADV_HUGEPAGE);
  madvise(page_->bytes, kHugePageBytes, MADV_DONTNEED);
  for (size_t index = 0; index < WritePacer::kMaximumWindow; ++index) {
    free_buffers_.push_back(&page_->bytes[index * kChunkBytes]);
  }
}

ChunkScheduler::Slot::Slot(ChunkScheduler& scheduler) : scheduler_(scheduler) {
  std::unique_lock lock(scheduler.mutex_);
  const uint64_t ticket = scheduler.next_ticket_++;
  scheduler.changed_.wait(lock, [&] {
    const size_t used_count = WritePacer::kMaximumWindow - scheduler.free_buffers_.size();
    return ticket == scheduler.admitted_count_ && used_count < scheduler.pacer_.get_window();
  });
  ++scheduler.admitted_count_;
  buffer_ = scheduler.free_buffers_.back();
  scheduler.free_buffers_.pop_back();
  const Duration delay = scheduler.pacer_.get_delay();
  const bool has_room = scheduler.pacer_.get_window() > 1;
  lock.unlock();
  if (has_room) scheduler.changed_.notify_all();
  std::this_thread::sleep_for(delay);
}

ChunkScheduler::Slot::~Slot() {
  {
    const std::lock_guard lock(scheduler_.mutex_);
    scheduler_.free_buffers_.push_back(buffer_);
  }
  scheduler_.changed_.notify_all();
}

void ChunkScheduler::Slot::record_latency(Duration latency) {
  const std::lock_guard lock(scheduler_.mutex_);
  scheduler_.pacer_.record_chunk(latency, scheduler_.mutation_count_.exchange(0));
}

}  // namespace hlfs
