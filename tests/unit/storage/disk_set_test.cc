#include "storage/disk_set.h"

#include <array>

#include "simulator/simulated_drive_set.h"
#include "simulator/simulator.h"
#include "support/assertions.h"

namespace hlfs {
namespace {

constexpr uint64_t kMebibyte = 1 << 20;

class DiskSetTest : public testing::Test {
 protected:
  void SetUp() override { restart(); }
  void restart() {
    drives_.close_disks();
    disks_ = &drives_.open_disks(simulator_);
    ASSERT_OK(simulator_.run_task(disks_->open_blob_disks({1, ServerId{0}})));
    simulator_.run_for(1s);
  }

  Simulator simulator_{1};
  SimulatedDriveSet drives_{1, {}, {{kMebibyte}, {kMebibyte}, {2 * kMebibyte}}};
  DiskSet* disks_ = nullptr;
};

TEST_F(DiskSetTest, DisksReceiveBlobsInProportionToTheirCapacities) {
  std::array<int, 3> counts{};
  for (uint64_t hash = 0; hash < 40'000; ++hash) ++counts.at(disks_->rank_disks(hash).front());
  EXPECT_NEAR(counts[0], 10'000, 300);
  EXPECT_NEAR(counts[1], 10'000, 300);
}

TEST_F(DiskSetTest, FailureKeepsTheOrderOfTheOtherDisks) {
  std::vector<DiskSet::Indexes> rankings(100);
  for (size_t hash = 0; hash < rankings.size(); ++hash) rankings[hash] = disks_->rank_disks(hash);
  drives_.get_blob_drive(1).get_options().error_probability = 1;
  simulator_.run_for(1s);
  for (size_t hash = 0; hash < rankings.size(); ++hash) {
    rankings[hash].erase(std::find(rankings[hash].begin(), rankings[hash].end(), 1));
    EXPECT_EQ(disks_->rank_disks(hash), rankings[hash]);
  }
}

TEST_F(DiskSetTest, UnavailableDiskCountsForTheWeightUntilTheOthersAreNearlyFull) {
  for (const size_t index : {1, 2}) drives_.get_blob_drive(index).get_options().is_mounted = false;
  restart();
  EXPECT_EQ(disks_->get_nominal_capacity_bytes(), 4 * kMebibyte);
  EXPECT_EQ(disks_->get_blob_space().capacity_bytes, kMebibyte);
  ASSERT_OK(simulator_.run_task(disks_->get_disk(0).write_state_file("filler", std::string(800 << 10, 'x'))));
  simulator_.run_for(2s);
  EXPECT_EQ(disks_->get_nominal_capacity_bytes(), kMebibyte);
}

TEST_F(DiskSetTest, DiskOfAnotherClusterIsUnavailable) {
  drives_.close_disks();
  disks_ = &drives_.open_disks(simulator_);
  ASSERT_OK(simulator_.run_task(disks_->open_blob_disks({2, ServerId{0}})));
  EXPECT_EQ(disks_->count_receiving_disks(), 0);
}

}  // namespace
}  // namespace hlfs
