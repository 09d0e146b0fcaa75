#pragma once

#include <rocksdb/rate_limiter.h>

#include <atomic>
#include <chrono>
#include <cstdint>
#include <mutex>

namespace hlfs {

// Replaces RocksDB 7.8's GenericRateLimiter, which can lose a wakeup, and fails an assertion if the rate is lowered
// during a request (journal/key-value-store.md). Each request reserves an interval and sleeps until its start, so no
// thread depends on another one. Thread-safe.
class CompactionRateLimiter final : public rocksdb::RateLimiter {
 public:
  explicit CompactionRateLimiter(int64_t bytes_per_second) : bytes_per_second_(bytes_per_second) {}

  // `bytes_per_second` is positive, and applies to later requests.
  void SetBytesPerSecond(int64_t bytes_per_second) override { bytes_per_second_ = bytes_per_second; }
  int64_t GetBytesPerSecond() const override { return bytes_per_second_; }
  // RocksDB divides its writes into requests of this size.
  int64_t GetSingleBurstBytes() const override;

  using RateLimiter::Request;
  // Accepts any `bytes`. Requests are served in the order of their arrival.
  void Request(int64_t bytes, rocksdb::Env::IOPriority priority, rocksdb::Statistics* statistics) override;

  // The totals cover all priorities.
  int64_t GetTotalBytesThrough(rocksdb::Env::IOPriority /*priority*/) const override { return total_bytes_; }
  int64_t GetTotalRequests(rocksdb::Env::IOPriority /*priority*/) const override { return request_count_; }

 private:
  using Clock = std::chrono::steady_clock;

  // Returns the start of the interval.
  Clock::time_point reserve_interval(int64_t bytes);

  std::atomic<int64_t> bytes_per_second_;
  std::atomic<int64_t> total_bytes_ = 0;
  std::atomic<int64_t> request_count_ = 0;
  std::mutex mutex_;
  Clock::time_point reservation_end_time_;  // Guarded by mutex_.
};

}  // namespace hlfs
