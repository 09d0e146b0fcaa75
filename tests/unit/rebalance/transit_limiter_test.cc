#include "rebalance/transit_limiter.h"

#include <gtest/gtest.h>

#include <deque>

#include "simulator/simulator.h"

namespace hlfs {
namespace {

constexpr size_t kBlobBytes = 4 << 20;

class TransitLimiterTest : public testing::Test {
 protected:
  // Sends blobs that take 10 ms each, as many at a time as its limiter admits.
  struct Sender {
    Sender(Runtime& runtime, size_t& active_shard_count) : limiter(active_shard_count) {
      for (int index = 0; index < 20; ++index) tasks.spawn(send_blobs(runtime));
    }

    Task<> send_blobs(Runtime& runtime) {
      while (true) {
        const ScopeGuard transfer = co_await limiter.acquire_bytes(kBlobBytes);
        ++blob_count;
        co_await sleep_for(runtime, 10ms);
        --blob_count;
      }
    }

    TransitLimiter limiter;
    size_t blob_count = 0;
    TaskScope tasks;
  };

  // Returns the number of blobs that the first sender then has in transit.
  size_t measure_blob_count(size_t sender_count) {
    while (senders_.size() < sender_count) senders_.emplace_back(process_, active_shard_count_);
    while (senders_.size() > sender_count) senders_.pop_back();
    simulator_.run_for(105ms);
    return senders_.front().blob_count;
  }

  Simulator simulator_{1};
  SimulatedProcess& process_ = simulator_.add_process("server");
  size_t active_shard_count_ = 0;
  std::deque<Sender> senders_;
};

TEST_F(TransitLimiterTest, ActiveShardsDivideTheLimitOfTheServer) {
  EXPECT_EQ(measure_blob_count(1), 8);
  EXPECT_EQ(measure_blob_count(2), 4);
  EXPECT_EQ(measure_blob_count(8), 2);
  EXPECT_EQ(measure_blob_count(1), 8);
  senders_.clear();
  EXPECT_EQ(active_shard_count_, 0);
}

TEST_F(TransitLimiterTest, TransferAboveTheLimitRunsAlone) {
  TransitLimiter limiter(active_shard_count_);
  const ScopeGuard transfer = simulator_.run_task(limiter.acquire_bytes(2 * TransitLimiter::kServerBytes));
  EXPECT_FALSE(simulator_.run_task(run_with_timeout(process_, 1s, limiter.acquire_bytes(1))));
}

}  // namespace
}  // namespace hlfs
