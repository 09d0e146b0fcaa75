#include "layout/narrow_layout.h"

#include <gtest/gtest.h>

#include "layout/layout_table.h"

namespace hlfs {
namespace {

proto::LayoutTable create_table(const proto::LayoutTable& previous, uint32_t server_count) {
  ServerWeights weights;
  for (uint32_t server = 0; server < server_count; ++server) weights[ServerId{server}] = 1;
  return create_next_table(previous, weights);
}

proto::LayoutTable add_shards(proto::LayoutTable table, uint32_t server_count, uint32_t shards_per_server) {
  table.set_shards_per_server(shards_per_server);
  for (uint32_t shard = 0; shard < server_count * shards_per_server; ++shard) table.add_shards(shard);
  return table;
}

TEST(NarrowLayoutTest, WideDirectoryUsesOneOrdinalOnAllServers) {
  const proto::LayoutTable table = add_shards(create_table(create_table({}, 12), 16), 16, 8);
  std::vector<uint32_t> ordinals;
  for (uint64_t directory_id = 1; directory_id <= 10; ++directory_id) {
    proto::Attributes directory;
    directory.set_file_id(directory_id);
    const proto::LayoutTable directory_table = make_directory_table(table, directory);
    ordinals.push_back(directory_table.run_owners(0) % 8);
    for (Bucket bucket = 0; bucket < kBucketCount; ++bucket) {
      ASSERT_EQ(find_owner(directory_table, bucket), find_owner(table, bucket) + ordinals.back());
      ASSERT_EQ(find_owner(directory_table, bucket), find_wide_owner(table, FileId{directory_id}, bucket));
    }
  }
  // The selection is part of the disk format.
  EXPECT_EQ(ordinals, (std::vector<uint32_t>{5, 4, 1, 1, 6, 1, 2, 0, 2, 3}));
  EXPECT_EQ(find_narrow_owner(table, kRootId, 1003, 0), find_owner(table, 1003) + 3);
}

TEST(NarrowLayoutTest, ShardLosesNamesToNewServersAndToNewShards) {
  const proto::LayoutTable table = add_shards(create_table({}, 12), 12, 2);
  EXPECT_NEAR(compute_lost_fraction(table, add_shards(create_table(table, 16), 16, 2), ShardId{1}), 0.25, 0.001);
  EXPECT_NEAR(compute_lost_fraction(table, add_shards(create_table(table, 12), 12, 8), ShardId{1}), 0.75, 0.001);
  EXPECT_EQ(compute_lost_fraction(table, add_shards(create_table(table, 11), 11, 2), ShardId{23}), 1);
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
    EXPECT_EQ(directory_table.run_owners().size() <= int{kPartitionCount}, is_narrow(directory));
    for (Bucket bucket = 0; bucket < kBucketCount; ++bucket) {
      ASSERT_EQ(find_owner(directory_table, bucket), narrow_buckets.contains(bucket)
                                                         ? find_narrow_owner(table, directory_id, std::nullopt, bucket)
                                                         : find_owner(table, bucket));
    }
  }
}

TEST(NarrowLayoutTest, OwnerOfTheAnchorOwnsAllNarrowBuckets) {
  const proto::LayoutTable table = create_table(create_table({}, 120), 160);
  for (const Bucket anchor_bucket : {0U, 40'000U}) {
    for (const BucketSet& narrow_buckets : {BucketSet(16'383, 50'000), BucketSet(0, kBucketCount)}) {
      proto::Attributes directory;
      directory.set_anchor_bucket(anchor_bucket);
      *directory.mutable_narrow_buckets() = narrow_buckets.to_proto();
      const proto::LayoutTable directory_table = make_directory_table(table, directory);
      for (Bucket bucket = 0; bucket < kBucketCount; ++bucket) {
        ASSERT_EQ(find_owner(directory_table, bucket),
                  find_owner(table, narrow_buckets.contains(bucket) ? anchor_bucket : bucket));
      }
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
    for (Bucket bucket = 0; bucket < kBucketCount; bucket += kBucketCount / kPartitionCount) {
      const ShardId owner = find_narrow_owner(after, directory_id, std::nullopt, bucket);
      shares[owner] += 1.0 / kDirectoryCount / kPartitionCount;
      if (owner == find_narrow_owner(before, directory_id, std::nullopt, bucket)) continue;
      ASSERT_GE(owner, 120U);
      moved_share += 1.0 / kDirectoryCount / kPartitionCount;
    }
  }
  EXPECT_NEAR(moved_share, 0.25, 0.002);
  for (const double share : shares) EXPECT_NEAR(share * 160, 1, 0.04);
}

}  // namespace
}  // namespace hlfs
