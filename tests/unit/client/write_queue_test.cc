#include "client/write_queue.h"

#include <gtest/gtest.h>

#include <algorithm>
#include <random>

#include "client/types.h"

namespace hlfs {
namespace {

void add_all(WriteQueue& queue, std::optional<uint64_t> offset, Buffer data) {
  while (!data.empty()) {
    const size_t length = queue.add_write(offset, data, {});
    data = data.get_slice(length);
    if (offset) *offset += length;
  }
}

void apply_write(std::string& file, std::optional<uint64_t> offset, std::string_view data) {
  const size_t position = offset.value_or(file.size());
  file.resize(std::max(file.size(), position + data.size()));
  file.replace(position, data.size(), data);
}

TEST(WriteQueueTest, SequentialWritesBecomeAlignedBlocks) {
  WriteQueue queue;
  const Buffer piece(std::string(1'000'000, 'x'));
  for (int index = 0; index < 9; ++index) add_all(queue, index * piece.size(), piece);

  const std::vector<const PendingWrite*> writes = queue.take_sendable_writes(/*file_size=*/0);
  ASSERT_EQ(writes.size(), 2);
  EXPECT_EQ(writes[1]->offset, kTransferBlockBytes);
  EXPECT_EQ(writes[1]->data.size(), kTransferBlockBytes);
  EXPECT_EQ(queue.get_write_count(), 3);
  EXPECT_EQ(queue.get_byte_count(), 9'000'000);
}

TEST(WriteQueueTest, WholeBlockIsNotCopied) {
  WriteQueue queue;
  const Buffer block(std::string(kTransferBlockBytes, 'x'));
  add_all(queue, 0, block);
  EXPECT_EQ(queue.take_sendable_writes(/*file_size=*/0).at(0)->data.data(), block.data());
}

TEST(WriteQueueTest, AppendIsNotSplitAcrossRequests) {
  WriteQueue queue;
  add_all(queue, std::nullopt, Buffer(std::string(kTransferBlockBytes - 1, 'x')));
  add_all(queue, std::nullopt, Buffer("record"));
  queue.seal_writes();

  const std::vector<const PendingWrite*> first_writes = queue.take_sendable_writes(/*file_size=*/0);
  ASSERT_EQ(first_writes.size(), 1);
  queue.remove_write(first_writes[0]->sequence);
  EXPECT_EQ(queue.take_sendable_writes(/*file_size=*/0).at(0)->data.get_view(), "record");
}

TEST(WriteQueueTest, SizeThatIncludesAnUnansweredAppendDoesNotCountItTwice) {
  WriteQueue queue;
  add_all(queue, std::nullopt, Buffer("first"));
  queue.seal_writes();
  ASSERT_EQ(queue.take_sendable_writes(/*file_size=*/100).size(), 1);
  add_all(queue, std::nullopt, Buffer("second"));

  EXPECT_EQ(queue.compute_final_size(100), 111);
  EXPECT_EQ(queue.compute_final_size(105), 111);
}

TEST(WriteQueueTest, AnyCompletionOrderGivesTheContentOfProgramOrder) {
  for (uint32_t seed = 0; seed < 20; ++seed) {
    std::mt19937 generator(seed);
    WriteQueue queue;
    std::string expected_file(kTransferBlockBytes - 50, '-');
    std::string file = expected_file;
    std::vector<const PendingWrite*> sent_writes;
    for (int step = 0; step < 500 || queue.get_write_count() > 0; ++step) {
      if (step < 500) {
        const std::string data(1 + generator() % 40, static_cast<char>('a' + step % 26));
        std::optional<uint64_t> offset;
        if (generator() % 8 != 0) offset = kTransferBlockBytes - 100 + generator() % 200;
        apply_write(expected_file, offset, data);
        add_all(queue, offset, Buffer(data));
      }
      if (generator() % 10 == 0) queue.seal_writes();
      std::ranges::copy(queue.take_sendable_writes(file.size()), std::back_inserter(sent_writes));
      std::ranges::shuffle(sent_writes, generator);
      for (; !sent_writes.empty() && generator() % 2 == 0; sent_writes.pop_back()) {
        apply_write(file, sent_writes.back()->offset, sent_writes.back()->data.get_view());
        queue.remove_write(sent_writes.back()->sequence);
      }
      ASSERT_EQ(queue.compute_final_size(file.size()), expected_file.size()) << "seed=" << seed;
    }
    ASSERT_TRUE(file == expected_file) << "seed=" << seed;
    EXPECT_EQ(queue.get_byte_count(), 0);
  }
}

}  // namespace
}  // namespace hlfs
