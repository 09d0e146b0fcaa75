#include <gtest/gtest.h>

#include <set>

#include "layout/layout_table.h"
#include "support/assertions.h"

namespace hlfs {
namespace {

ServerWeights make_equal_weights(uint32_t server_count) {
  ServerWeights weights;
  for (uint32_t server = 0; server < server_count; ++server) weights[ServerId{server}] = 1;
  return weights;
}

TEST(LayoutTableTest, GrowthMovesTheMinimumAndOnlyToNewShards) {
  for (const auto& [old_count, new_count] : {std::pair{12U, 16U}, {120U, 160U}, {120U, 121U}, {750U, 1000U}}) {
    const proto::LayoutTable before = create_next_table({}, make_equal_weights(old_count));
    const proto::LayoutTable after = create_next_table(before, make_equal_weights(new_count));
    double moved_count = 0;
    for (Bucket bucket = 0; bucket < kBucketCount; ++bucket) {
      if (find_owner(before, bucket) == find_owner(after, bucket)) continue;
      ++moved_count;
      ASSERT_GE(find_owner(after, bucket), old_count);
    }
    EXPECT_NEAR(moved_count / kBucketCount, 1 - static_cast<double>(old_count) / new_count, 0.003);
    EXPECT_EQ(after.epoch(), 2);
  }
}

TEST(LayoutTableTest, NewShardGetsItsShareFromManySources) {
  const proto::LayoutTable before = create_next_table({}, make_equal_weights(120));
  const proto::LayoutTable after = create_next_table(before, make_equal_weights(160));
  std::map<ShardId, std::set<ShardId>> sources;
  for (Bucket bucket = 0; bucket < kBucketCount; ++bucket) {
    sources[find_owner(after, bucket)].insert(find_owner(before, bucket));
  }
  for (uint32_t shard = 120; shard < 160; ++shard) {
    EXPECT_GE(sources[ShardId{shard}].size(), 12);
    EXPECT_NEAR(get_owned_buckets(after, ShardId{shard}).get_bucket_count(), kBucketCount / 160.0, 1);
  }
  EXPECT_EQ(before.run_owners_size(), 120);
  EXPECT_LT(after.run_owners_size(), 800);
}

TEST(LayoutTableTest, SharesFollowWeights) {
  const proto::LayoutTable table = create_next_table(create_next_table({}, make_equal_weights(3)),
                                                     {{ServerId{0}, 0}, {ServerId{1}, 1}, {ServerId{2}, 3}});
  EXPECT_TRUE(get_owned_buckets(table, ShardId{0}).empty());
  EXPECT_EQ(get_owned_buckets(table, ShardId{1}).get_bucket_count(), kBucketCount / 4);
  EXPECT_EQ(get_owned_buckets(table, ShardId{2}).get_bucket_count(), kBucketCount / 4 * 3);
}

TEST(BucketSetTest, OperatorsMergeAndSplitRuns) {
  EXPECT_EQ(BucketSet(0, 5) | BucketSet(5, 9), BucketSet(0, 9));
  EXPECT_EQ(BucketSet(0, 9) - BucketSet(3, 5), BucketSet(0, 3) | BucketSet(5, 9));
  EXPECT_EQ(BucketSet(0, 5) & BucketSet(3, 9), BucketSet(3, 5));
  EXPECT_FALSE(BucketSet(3, 5).contains(5));
}

TEST(NameHashTest, HashKeyStripsOnlyTemporaryAffixes) {
  for (const char* name : {"out.bam", "out.bam.tmp", "out.bam.part", ".out.bam.Xa3b9Z", ".out.bam.tmp.Xa3b9Z"}) {
    EXPECT_EQ(get_hash_key(name), "out.bam");
  }
  for (const char* name : {".tmp", "tmpXa3b9Z", ".tmp.Xa3b9Z", ".chunk.000017", "out.Xa3b9Z"}) {
    EXPECT_EQ(get_hash_key(name), name);
  }
}

TEST(NameHashTest, InvalidNamesAreRefused) {
  EXPECT_OK(validate_name(std::string(255, '\xff')));
  EXPECT_ERROR(validate_name(std::string(256, 'a')), ErrorCode::kNameTooLong);
  for (const std::string& name : {std::string(), std::string(".."), std::string("a/b"), std::string("a\0b", 3)}) {
    EXPECT_ERROR(validate_name(name), ErrorCode::kInvalidArgument);
  }
}

}  // namespace
}  // namespace hlfs
