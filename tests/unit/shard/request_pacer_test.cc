#include "shard/request_pacer.h"

#include <gmock/gmock.h>

#include "simulator/simulator.h"
#include "support/expected_events.h"
#include "support/memory_leadership.h"

namespace hlfs {
namespace {

class RequestPacerTest : public testing::Test {
 protected:
  // Each request reads one row of `row_bytes`.
  void start_requests(size_t request_count, size_t row_bytes) {
    leadership_.rows.values["row"] = std::string(row_bytes, 'v');
    for (size_t index = 0; index < request_count; ++index) {
      proto::ShardRequest message;
      message.set_client_id(index);
      pacer_.start_request(std::move(message), IncomingCall(nullptr, 0, {}, {}));
    }
  }

  Simulator simulator_{1};
  MemoryLeadership leadership_;
  ShardStore store_{leadership_, /*cache_bytes=*/1000};
  std::vector<uint64_t> started_ids_;
  RequestPacer pacer_{simulator_, store_, {}, [this](proto::ShardRequest&& message, IncomingCall&& /*call*/) {
                        Batch(store_).get_bytes("row");
                        started_ids_.push_back(message.client_id());
                      }};
};

TEST_F(RequestPacerTest, CheapRequestsStartAtOnce) {
  start_requests(1000, 100);
  EXPECT_EQ(started_ids_.size(), 1000);
}

TEST_F(RequestPacerTest, ExpensiveRequestsStartInOrderAndLetOtherTimersRun) {
  const ExpectedEvents events{"shard.request_postponed"};
  start_requests(40, 256 << 10);
  for (size_t expected_count = 4; expected_count < 40; expected_count += 4) {
    ASSERT_EQ(started_ids_.size(), expected_count);
    ASSERT_TRUE(simulator_.run_until([&] { return started_ids_.size() > expected_count; }, 1s));
  }
  EXPECT_EQ(started_ids_.size(), 40);
  EXPECT_TRUE(std::ranges::is_sorted(started_ids_));
}

}  // namespace
}  // namespace hlfs
