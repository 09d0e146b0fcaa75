#include "workflow/distributions.h"

#include <gtest/gtest.h>

#include <algorithm>
#include <numeric>
#include <set>
#include <vector>

#include "workflow/shared_tree.h"

namespace hlfs::workflow {
namespace {

constexpr size_t kSampleCount = 10'000;

TEST(DistributionsTest, MixedProfileHasManySmallFilesAndMostBytesInLargeOnes) {
  Random random;
  size_t empty_count = 0, small_count = 0, total_bytes = 0, large_file_bytes = 0;
  for (size_t index = 0; index < kSampleCount; ++index) {
    const size_t size = draw_content(random, SizeProfile::kMixed).size();
    empty_count += size == 0;
    small_count += size <= kSmallFileBytes;
    total_bytes += size;
    if (size >= 1 << 20) large_file_bytes += size;
  }
  EXPECT_GT(empty_count, 0);
  EXPECT_LT(small_count, kSampleCount * 3 / 4);
  EXPECT_GT(large_file_bytes, total_bytes * 2 / 3);
}

TEST(DistributionsTest, LargeProfileHasOneToFourMebibytes) {
  Random random;
  for (size_t index = 0; index < kSampleCount; ++index) {
    const size_t size = draw_content(random, SizeProfile::kLarge).size();
    ASSERT_GE(size, 1 << 20);
    ASSERT_LE(size, 4 << 20);
  }
}

TEST(DistributionsTest, ArchiveReadsAreUnevenAndWidespread) {
  constexpr size_t kDirectoryCount = 50'000;
  Random random;
  std::vector<size_t> counts(kDirectoryCount);
  for (size_t index = 0; index < 2 * kDirectoryCount; ++index) ++counts.at(draw_sample_index(random, kDirectoryCount));
  EXPECT_LT(std::ranges::count(counts, 0), kDirectoryCount * 3 / 4);
  std::ranges::sort(counts);
  // Half of the reads are in the most frequent 1%.
  EXPECT_GT(std::accumulate(counts.end() - kDirectoryCount / 100, counts.end(), size_t{0}), kDirectoryCount);
}

TEST(DistributionsTest, TasksHaveDepthsSixToTen) {
  Random random;
  std::set<size_t> depths;
  for (size_t index = 0; index < kProjectCount; ++index) {
    depths.insert(std::ranges::count("/prefix" + draw_parent_path(random, index, "work") + "/task", '/'));
  }
  EXPECT_EQ(depths, (std::set<size_t>{6, 7, 8, 9, 10}));
}

}  // namespace
}  // namespace hlfs::workflow
