#include "disk/compaction_rate_limiter.h"

#include <gtest/gtest.h>

#include <thread>
#include <vector>

#include "common/time.h"

namespace hlfs {
namespace {

using rocksdb::Env;

TEST(CompactionRateLimiterTest, ServesRequestThatWasSizedBeforeTheRateWasLowered) {
  CompactionRateLimiter limiter(256 << 20);
  const int64_t request_bytes = limiter.GetSingleBurstBytes();
  limiter.SetBytesPerSecond(16 << 20);
  ASSERT_GT(request_bytes, limiter.GetSingleBurstBytes());
  const auto start_time = std::chrono::steady_clock::now();
  limiter.Request(request_bytes, Env::IO_HIGH, nullptr);
  limiter.Request(1, Env::IO_HIGH, nullptr);
  EXPECT_GE(std::chrono::steady_clock::now() - start_time, 64ms);
}

// RocksDB's limiter leaves a waiter without a timer when the thread that should wake it makes its last request.
TEST(CompactionRateLimiterTest, RequestsFinishAfterOtherThreadsHaveStopped) {
  CompactionRateLimiter limiter(16 << 20);
  std::atomic<int64_t> granted_bytes = 0;
  for (int round = 0; round < 50; ++round) {
    std::vector<std::jthread> threads;
    for (const Env::IOPriority priority : {Env::IO_LOW, Env::IO_LOW, Env::IO_HIGH}) {
      threads.emplace_back([&, priority] {
        granted_bytes += limiter.RequestToken(128 << 10, 0, priority, nullptr, rocksdb::RateLimiter::OpType::kWrite);
      });
    }
    limiter.SetBytesPerSecond(round % 2 == 0 ? int64_t{4} << 30 : 16 << 20);
  }
  EXPECT_EQ(limiter.GetTotalRequests(Env::IO_TOTAL), 150);
  EXPECT_EQ(limiter.GetTotalBytesThrough(Env::IO_TOTAL), granted_bytes);
}

}  // namespace
}  // namespace hlfs
