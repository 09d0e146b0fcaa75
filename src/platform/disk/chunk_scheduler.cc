#include "disk/chunk_scheduler.h"

#include <sys/mman.h>

#include <thread>

namespace hlfs {

// After this long without a chunk, the pacer's averages are outdated and it starts again.
constexpr Duration kIdleDuration = 100ms;
constexpr Duration kRecentMutationDuration = 2s;

ChunkScheduler::ChunkScheduler(bool has_log) : has_log_(has_log) {
  for (HugePage& page : std::span(pages_.get(), kBufferCount)) {
    // Without huge pages writes are only slower, so the results are ignored. Recycled memory has small pages mapped.
    madvise(page.bytes, kHugePageBytes, MADV_HUGEPAGE);
    madvise(page.bytes, kHugePageBytes, MADV_DONTNEED);
    free_buffers_.push_back(page.bytes);
  }
}

void ChunkScheduler::count_metadata_mutation() {
  mutation_count_.fetch_add(1, std::memory_order_relaxed);
  last_mutation_time_.store(Clock::now(), std::memory_order_relaxed);
}

size_t ChunkScheduler::admit_client_chunk(std::unique_lock<std::mutex>& lock) {
  if (released_count_ == next_ticket_ && Clock::now() - last_release_time_ > kIdleDuration) pacer_ = {};
  const uint64_t ticket = next_ticket_++;
  const auto get_window = [this] { return has_log_ ? pacer_.get_window() : WritePacer::kMaximumWindow; };
  changed_.wait(lock, [&] { return ticket == admitted_count_ && ticket - released_count_ < get_window(); });
  ++admitted_count_;
  if (admitted_count_ < next_ticket_ && get_window() > 1) changed_.notify_all();
  return pacer_.get_chunk_bytes();
}

size_t ChunkScheduler::admit_background_chunk(std::unique_lock<std::mutex>& lock) {
  const bool has_recent_mutations =
      Clock::now() - last_mutation_time_.load(std::memory_order_relaxed) < kRecentMutationDuration;
  const auto has_client_chunks = [this] { return released_count_ < next_ticket_; };
  changed_.wait(lock, [&] { return background_pacer_.can_start_chunk(has_client_chunks(), has_recent_mutations); });
  return background_pacer_.start_chunk(has_client_chunks(), has_recent_mutations);
}

ChunkScheduler::Slot::Slot(ChunkScheduler& scheduler, bool is_background)
    : scheduler_(scheduler), is_background_(is_background) {
  std::unique_lock lock(scheduler.mutex_);
  const size_t chunk_bytes =
      is_background ? scheduler.admit_background_chunk(lock) : scheduler.admit_client_chunk(lock);
  buffer_ = {scheduler.free_buffers_.back(), chunk_bytes};
  scheduler.free_buffers_.pop_back();
  const Duration delay = is_background || !scheduler.has_log_ ? 0s : scheduler.pacer_.get_delay();
  lock.unlock();
  std::this_thread::sleep_for(delay);
}

ChunkScheduler::Slot::~Slot() {
  {
    const std::lock_guard lock(scheduler_.mutex_);
    scheduler_.free_buffers_.push_back(buffer_.data());
    if (is_background_) {
      scheduler_.background_pacer_.finish_chunk();
    } else {
      ++scheduler_.released_count_;
      scheduler_.last_release_time_ = Clock::now();
    }
  }
  scheduler_.changed_.notify_all();
}

void ChunkScheduler::Slot::record_chunk(size_t chunk_bytes, Duration latency) {
  const std::lock_guard lock(scheduler_.mutex_);
  if (is_background_) return scheduler_.background_pacer_.record_latency(latency);
  scheduler_.background_pacer_.record_client_chunk(chunk_bytes);
  scheduler_.pacer_.record_chunk(chunk_bytes, latency, scheduler_.mutation_count_.exchange(0));
}

}  // namespace hlfs
