#include "production/interrupt_affinity.h"

#include <gtest/gtest.h>

#include <sstream>
#include <string>

namespace hlfs {
namespace {

std::optional<int> find_processor(const std::string& block_row) {
  std::istringstream softirqs("CPU0 CPU1 CPU2\n NET_RX: 9000 1 1\n" + block_row + "\n IRQ_POLL: 1 1 9000\n");
  return find_disk_interrupt_processor(softirqs);
}

TEST(InterruptAffinityTest, FindsProcessorWithMostOfTheBlockInterrupts) {
  EXPECT_EQ(find_processor("BLOCK: 10 21 10"), 1);
}

TEST(InterruptAffinityTest, FindsNoProcessorWithoutMajority) {
  for (const char* row : {"BLOCK: 10 20 10", "BLOCK: 0 0 0", "BLOCK:", ""}) {
    EXPECT_EQ(find_processor(row), std::nullopt) << row;
  }
}

}  // namespace
}  // namespace hlfs
