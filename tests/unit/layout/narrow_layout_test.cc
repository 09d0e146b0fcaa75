#include "layout/narrow_layout.h"

#include <gtest/gtest.h>

#include "layout/layout_table.h"

namespace hlfs {
namespace {

proto::LayoutTable create_table(const proto::LayoutTable& previous, uint32_t shard_count) {
  ShardWeights weights;
  for (uint32_t shard = 0; shard < shard_count; ++shard) weights[ShardId{shard}] = 1;
  return create_next_table(previous, weights);
}

TEST(NarrowLayoutTest, OnlyNarrowBucketsDepartFromTheTable) {
  const proto::LayoutTable table = create_table(create_table({}, 120), 160);
  const FileId directory_id{42};
  const BucketSet some_buckets = BucketSet(0, 1) | BucketSet(16'383, 16'385) | BucketSet(65'535, kBucketCount);
  for (const BucketSet& narrow_buckets : {BucketSet(), some_buckets, BucketSet(0, kBucketCount)}) {
    proto::Attributes directory;
    directory.set_file_id(directory_id);
    *directory.mutable_narrow_buckets() = narrow_buckets.to_proto();
    const proto::LayoutTable directory_table = make_directory_table(table, directory);
    EXPECT_EQ(directory_table.run_shards().size() <= int{kNarrowWidth}, is_narrow(directory));
    for (Bucket bucket = 0; bucket < kBucketCount; ++bucket) {
      ASSERT_EQ(find_owner(directory_table, bucket), narrow_buckets.contains(bucket)
                                                         ? find_narrow_owner(table, directory_id, bucket)
                                                         : find_owner(table, bucket));
    }
  }
}

TEST(NarrowLayoutTest, PartitionsSpreadEvenlyAndAQuarterMovesToNewShards) {
  constexpr uint64_t kDirectoryCount = 400'000;
  const proto::LayoutTable before = create_table({}, 120);
  const proto::LayoutTable after = create_table(before, 160);
  std::vector<double> shares(160);
  double moved_share = 0;
  for (uint64_t index = 0; index < kDirectoryCount; ++index) {
    const FileId directory_id = make_file_id(ShardId(index % 120), index);
    for (Bucket bucket = 0; bucket < kBucketCount; bucket += kBucketCount / kNarrowWidth) {
      const ShardId owner = find_narrow_owner(after, directory_id, bucket);
      shares[owner] += 1.0 / kDirectoryCount / kNarrowWidth;
      if (owner == find_narrow_owner(before, directory_id, bucket)) continue;
      ASSERT_GE(owner, 120U);
      moved_share += 1.0 / kDirectoryCount / kNarrowWidth;
    }
  }
  EXPECT_NEAR(moved_share, 0.25, 0.002);
  for (const double share : shares) EXPECT_NEAR(share * 160, 1, 0.04);
}

}  // namespace
}  // namespace hlfs
