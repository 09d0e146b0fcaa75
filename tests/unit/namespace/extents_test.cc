#include "namespace/extents.h"

#include <gmock/gmock.h>

#include "simulator/simulator.h"
#include "support/memory_leadership.h"

namespace hlfs {
namespace {

proto::Extent make_blob_extent(uint32_t offset, uint32_t length, uint64_t sequence) {
  proto::Extent extent;
  extent.set_offset(offset);
  extent.set_length(length);
  extent.mutable_blob()->mutable_id()->set_sequence(sequence);
  extent.mutable_blob()->set_size(length);
  return extent;
}

proto::Block write_extent(const proto::Block& block, const proto::Extent& extent) {
  return replace_extents(block, extent.offset(), get_end(extent), &extent);
}

TEST(ExtentsTest, HoleSplitsExtentIntoTwoReferencesOfOneBlob) {
  const proto::Block block = replace_extents(write_extent({}, make_blob_extent(100, 50, 1)), 110, 120, nullptr);
  ASSERT_EQ(block.extents_size(), 2);
  EXPECT_EQ(get_end(block.extents(0)), 110);
  EXPECT_EQ(block.extents(1).offset(), 120);
  EXPECT_EQ(block.extents(1).blob_offset(), 20);
  EXPECT_EQ(count_allocated_bytes(block), 40);
  EXPECT_EQ(count_inline_bytes(block), 0);
  EXPECT_EQ(collect_blobs(block).size(), 1);
}

TEST(ExtentsTest, SaveDeletesBlobWithItsLastExtent) {
  MemoryLeadership leadership;
  ShardStore store(leadership, /*cache_bytes=*/1000);
  Batch rows(store);
  const auto list_deleted_blobs = [&](const proto::Block& old_block, const proto::Block& new_block) {
    save_block(rows, "block", old_block, new_block);
    rows.propose_writes();
    std::vector<uint64_t> sequences;
    for (const proto::BlobId& id : leadership.commands.back().deleted_blobs()) sequences.push_back(id.sequence());
    return sequences;
  };
  const proto::Block first = write_extent({}, make_blob_extent(0, 100, 1));
  const proto::Block second = write_extent(first, make_blob_extent(40, 20, 2));
  EXPECT_THAT(list_deleted_blobs(first, second), testing::IsEmpty());
  EXPECT_THAT(list_deleted_blobs(second, replace_extents(second, 0, 60, nullptr)), testing::ElementsAre(2));
  EXPECT_THAT(list_deleted_blobs(second, {}), testing::ElementsAre(1, 2));
  EXPECT_FALSE(rows.contains("block"));
}

TEST(ExtentsTest, RandomWritesAndHolesMatchByteArray) {
  constexpr uint32_t kSize = 64;
  Simulator random(1);
  std::vector<std::string> blobs;  // By sequence.
  std::string expected(kSize, '\0');
  proto::Block block;
  for (int step = 0; step < 3000; ++step) {
    const auto begin = static_cast<uint32_t>(random.generate_integer(0, kSize - 1));
    const auto end = static_cast<uint32_t>(random.generate_integer(begin + 1, std::min(begin + 16, kSize)));
    std::string data(end - begin, '\0');
    if (random.generate_boolean(0.3)) {
      block = replace_extents(block, begin, end, nullptr);
    } else {
      for (char& byte : data) byte = static_cast<char>(random.generate_integer('a', 'z'));
      proto::Extent extent = make_blob_extent(begin, end - begin, blobs.size());
      if (random.generate_boolean(0.5)) extent.set_inline_data(data);
      blobs.push_back(data);
      block = write_extent(block, extent);
    }
    expected.replace(begin, data.size(), data);

    std::string actual;
    for (const proto::Extent& extent : block.extents()) {
      ASSERT_GT(extent.length(), 0) << "step " << step;
      ASSERT_GE(extent.offset(), actual.size()) << "step " << step;
      actual.resize(extent.offset());
      actual += extent.has_blob()
                    ? blobs.at(extent.blob().id().sequence()).substr(extent.blob_offset(), extent.length())
                    : extent.inline_data();
    }
    actual.resize(kSize);
    ASSERT_EQ(actual, expected) << "step " << step;
    ASSERT_EQ(count_allocated_bytes(block), kSize - std::ranges::count(expected, '\0')) << "step " << step;
  }
}

}  // namespace
}  // namespace hlfs
