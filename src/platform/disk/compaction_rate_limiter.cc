#include "disk/compaction_rate_limiter.h"

#include <algorithm>
#include <thread>

namespace hlfs {

constexpr int64_t kBurstsPerSecond = 250;

int64_t CompactionRateLimiter::GetSingleBurstBytes() const { return bytes_per_second_ / kBurstsPerSecond + 1; }

void CompactionRateLimiter::Request(int64_t bytes, rocksdb::Env::IOPriority /*priority*/,
                                    rocksdb::Statistics* /*statistics*/) {
  total_bytes_ += bytes;
  ++request_count_;
  std::this_thread::sleep_until(reserve_interval(bytes));
}

CompactionRateLimiter::Clock::time_point CompactionRateLimiter::reserve_interval(int64_t bytes) {
  const std::chrono::duration<double> duration(static_cast<double>(bytes) / static_cast<double>(bytes_per_second_));
  const std::lock_guard lock(mutex_);
  const Clock::time_point start_time = std::max(reservation_end_time_, Clock::now());
  reservation_end_time_ = start_time + std::chrono::ceil<Clock::duration>(duration);
  return start_time;
}

}  // namespace hlfs
