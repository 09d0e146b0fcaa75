#include "namespace/allocation_counter.h"

#include <gtest/gtest.h>

#include <numeric>

#include "simulator/simulator.h"
#include "support/expected_events.h"
#include "support/memory_leadership.h"

namespace hlfs {
namespace {

TEST(AllocationCounterTest, CountFollowsTheWritesBetweenItsSteps) {
  constexpr FileId kFileId{7};
  constexpr int kBeginIndex = 100;
  constexpr int kEndIndex = 9000;
  Simulator simulator(1);
  MemoryLeadership leadership;
  ShardStore store(leadership, /*cache_bytes=*/1000);
  std::vector<uint64_t> lengths(10'000);
  const auto write_random_blocks = [&](int block_count) {
    Batch rows(store);
    while (block_count-- > 0) {
      const auto index = simulator.generate_integer(0, std::ssize(lengths) - 1);
      proto::Block block;
      block.add_extents()->set_length(lengths[index] = simulator.generate_integer(0, 5));
      lengths[index] == 0 ? rows.erase(make_block_key(kFileId, index))
                          : rows.put(make_block_key(kFileId, index), block);
    }
    rows.propose_writes();
    if (simulator.generate_boolean(0.5)) leadership.apply_all_entries();
  };
  write_random_blocks(20'000);

  const ExpectedEvents events{"content.allocation_counted_in_steps"};
  AllocationCounter counter(simulator, store);
  int unfinished_count = 0;
  for (int step = 0; step < 40; ++step) {
    Batch rows(store);
    if (const std::optional<uint64_t> byte_count = counter.count_bytes(rows, kFileId, kBeginIndex, kEndIndex)) {
      ASSERT_EQ(*byte_count, std::reduce(lengths.begin() + kBeginIndex, lengths.begin() + kEndIndex)) << step;
    } else {
      ++unfinished_count;
    }
    write_random_blocks(2000);
  }
  // About 7,000 rows, in pages of 256.
  EXPECT_GE(unfinished_count, 25);
  EXPECT_LE(unfinished_count, 31);
}

}  // namespace
}  // namespace hlfs
