#include "simulation/client/client_fixture.h"

namespace hlfs {
namespace {

class WriteOrderTest : public ClientFixture {
 protected:
  WriteOrderTest() : ClientFixture({.server = {.cluster_id = 1}}) {}

  // Writes as a mount does, in parts of 1 MiB.
  static Task<Status> write_sequentially(OpenFile& file, size_t file_bytes) {
    for (size_t offset = 0; offset < file_bytes; offset += 1 << 20) {
      HLFS_CO_TRY(
          co_await file.write(offset, Buffer(std::string(std::min<size_t>(1 << 20, file_bytes - offset), 'x'))));
    }
    co_return co_await file.flush();
  }
};

// The parameter is the file's size.
class WriterCrashTest : public WriteOrderTest, public testing::WithParamInterface<size_t> {};

INSTANTIATE_TEST_SUITE_P(, WriterCrashTest,
                         testing::Values((1 << 20) + 100, (3 << 20) + 50'000, (4 << 20) + 100, (8 << 20) + 300'000));

TEST_P(WriterCrashTest, SequentialWriterLeavesNoHole) {
  ASSERT_OK_AND_ASSIGN(const auto file, run_task(first_.open_file("/file", {.must_create = true})));
  std::optional<Status> status;
  TaskScope writer;
  writer.spawn(store_result(write_sequentially(*file, GetParam()), status));
  while (run_task(second_.get_attributes("/file")).value().size() < GetParam()) continue;
  first_machine_.get_process().pause();
  cluster_.get_network().reset_connections(first_machine_.get_process());
  for (const Duration delay : {0s, 10s}) {
    simulator_.run_for(delay);
    ASSERT_OK_AND_ASSIGN(const Buffer content, run_task(second_.read_file("/file")));
    EXPECT_EQ(std::ranges::count(content.get_view(), '\0'), 0) << "delay=" << to_seconds(delay);
  }
}

TEST_F(WriteOrderTest, WriteAfterGapExtendsTheFileAfterTheEarlierWrites) {
  constexpr uint64_t kOffset = kTransferBlockBytes - 1;
  ASSERT_OK_AND_ASSIGN(const auto file, run_task(first_.open_file("/file", {.must_create = true})));
  ASSERT_OK(run_task(write_sequentially(*file, 1)));
  cluster_.get_network().limit_bandwidth(first_machine_.get_process(), 200'000);
  // The first write is slow, the second one stays open for merging, and the third one ends its block.
  ASSERT_OK(run_task(file->write(100, Buffer(std::string(900'000, 'x')))));
  ASSERT_OK(run_task(file->write(kOffset - 100, Buffer(std::string("x")))));
  ASSERT_OK(run_task(file->write(kTransferBlockBytes + kOffset, Buffer(std::string("x")))));
  while (run_task(second_.get_attributes("/file")).value().size() <= kTransferBlockBytes) simulator_.run_for(10ms);
  first_machine_.get_process().pause();
  cluster_.get_network().reset_connections(first_machine_.get_process());
  ASSERT_OK_AND_ASSIGN(const Buffer content, run_task(second_.read_file("/file")));
  EXPECT_EQ(std::ranges::count(content.get_view(), 'x'), 900'003);
}

TEST_F(WriteOrderTest, WritesWithinTheSizeBecomeVisibleInOrder) {
  ASSERT_OK_AND_ASSIGN(const auto file, run_task(first_.open_file("/file", {.must_create = true})));
  ASSERT_OK(run_task(file->truncate(2 * kTransferBlockBytes)));
  cluster_.get_network().limit_bandwidth(first_machine_.get_process(), 200'000);
  // The second write is slow, and the third one adjoins the first.
  ASSERT_OK(run_task(file->write(0, Buffer(std::string("x")))));
  ASSERT_OK(run_task(file->write(kTransferBlockBytes, Buffer(std::string(900'000, 'y')))));
  ASSERT_OK(run_task(file->write(1, Buffer(std::string("z")))));
  Buffer content;
  while (content.get_view().substr(0, 2) != "xz") {
    simulator_.run_for(500ms);
    ASSERT_OK_AND_ASSIGN(content, run_task(second_.read_file("/file")));
  }
  EXPECT_EQ(std::ranges::count(content.get_view(), 'y'), 900'000);
}

TEST_F(WriteOrderTest, ShortWriteAwaitsItsSlowPredecessorWithoutRepetition) {
  ASSERT_OK_AND_ASSIGN(const auto file, run_task(first_.open_file("/file", {.must_create = true})));
  for (size_t index = 0; index < cluster_.get_options().server_count; ++index) {
    cluster_.get_network().limit_bandwidth(cluster_.get_server(index).get_process(), 1'000'000);
  }
  EXPECT_OK(run_task(write_sequentially(*file, (8 << 20) + 100)));
  EXPECT_GT(count_new_events("content.write_waited_for_predecessor"), 0);
  EXPECT_EQ(count_new_events("client.write_repeated_after_predecessor"), 0);
}

TEST_F(WriteOrderTest, WritesSucceedAlthoughAnotherClientTruncatesTheirPredecessors) {
  constexpr size_t kFileBytes = 3 * kTransferBlockBytes;
  ASSERT_OK_AND_ASSIGN(const auto file, run_task(first_.open_file("/file", {.must_create = true})));
  ASSERT_OK(run_task(write_sequentially(*file, kFileBytes)));  // Opens the connections.
  ASSERT_OK(run_task(first_.get_client().set_attributes(file->get_file_id(), {.size = 0})));
  cluster_.get_network().limit_bandwidth(first_machine_.get_process(), 2'000'000);
  std::optional<Status> status;
  TaskScope writer;
  writer.spawn(store_result(write_sequentially(*file, kFileBytes), status));
  while (run_task(second_.get_attributes("/file")).value().size() == 0) simulator_.run_for(10ms);
  ASSERT_OK(run_task(second_.get_client().set_attributes(file->get_file_id(), {.size = 0})));
  run_task(writer.wait_until_empty());
  EXPECT_OK(status.value());
  EXPECT_EQ(run_task(second_.get_attributes("/file")).value().size(), kFileBytes);
  EXPECT_GT(count_new_events("client.write_repeated_after_predecessor"), 0);
}

}  // namespace
}  // namespace hlfs
