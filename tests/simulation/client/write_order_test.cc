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
  // The second write is slow, and the third one cannot be merged into the first.
  ASSERT_OK(run_task(file->write(0, Buffer(std::string("x")))));
  ASSERT_OK(run_task(file->write(kTransferBlockBytes, Buffer(std::string(900'000, 'y')))));
  ASSERT_OK(run_task(file->write(2, Buffer(std::string("z")))));
  Buffer content;
  while (content.get_view().find('z') == std::string::npos) {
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

constexpr size_t kRecordCount = 60;
constexpr uint64_t kRecordDistance = 256 << 10;

// Record i has the length `record_lengths[i % record_lengths.size()]`, and adjoins no other.
struct WritePattern {
  std::vector<size_t> record_lengths;
  uint64_t offset_step = 1;  // In units of kRecordDistance, modulo kRecordCount.

  uint64_t get_offset(size_t index) const { return index * offset_step % kRecordCount * kRecordDistance; }
  friend void PrintTo(const WritePattern& pattern, std::ostream* output) {
    *output << "record_lengths=" << testing::PrintToString(pattern.record_lengths)
            << " offset_step=" << pattern.offset_step;
  }
};

class WritePatternTest : public WriteOrderTest, public testing::WithParamInterface<WritePattern> {
 protected:
  static constexpr Duration kRoundTrip = 200ms;

  void SetUp() override {
    ASSERT_OK_AND_ASSIGN(file_, run_task(first_.open_file("/file", {.must_create = true})));
    ASSERT_OK(run_task(write_records(1)));  // Opens the connections.
    ASSERT_OK(run_task(file_->truncate(0)));
    cluster_.get_network().set_send_delay(first_machine_.get_process(), kRoundTrip);
  }

  Task<Status> write_records(char value) {
    const std::vector<size_t>& lengths = GetParam().record_lengths;
    for (size_t index = 0; index < kRecordCount; ++index) {
      HLFS_CO_TRY(co_await file_->write(GetParam().get_offset(index),
                                        Buffer(std::string(lengths[index % lengths.size()], value))));
    }
    co_return co_await file_->flush();
  }

  // Returns the number of records with `value`, and requires that they are the first ones.
  size_t count_visible_records(FileId file_id, char value) {
    size_t record_count = 0;
    for (size_t index = kRecordCount; index-- > 0;) {
      const auto file = run_task(second_.get_client().open_file(file_id, /*expects_read=*/false));
      const Result<Buffer> content = run_task(file.value()->read(GetParam().get_offset(index), 1));
      const bool is_visible = content.value().get_view() == std::string(1, value);
      EXPECT_TRUE(is_visible || record_count == 0) << "index=" << index << " record_count=" << record_count;
      if (is_visible) record_count = std::max(record_count, index + 1);
    }
    return record_count;
  }

  std::unique_ptr<OpenFile> file_;
  std::optional<Status> status_;
  TaskScope writer_;
};

INSTANTIATE_TEST_SUITE_P(, WritePatternTest,
                         testing::Values(WritePattern{{4096}}, WritePattern{{4096}, 7}, WritePattern{{100'000}},
                                         WritePattern{{100'000}, 7}, WritePattern{{100, 30'000, 200'000}, 7}));

TEST_P(WritePatternTest, WritesShareTheirRoundTrips) {
  const Instant start_time = simulator_.get_time();
  ASSERT_OK(run_task(write_records(2)));
  EXPECT_LE((simulator_.get_time() - start_time) / kRoundTrip, 6);
  EXPECT_EQ(count_new_events("client.write_repeated_after_predecessor"), 0);
}

TEST_P(WritePatternTest, WritesBesideAReaderShareTheirConfirmations) {
  const Instant start_time = simulator_.get_time();
  writer_.spawn(store_result(write_records(2), status_));
  while (!status_) ASSERT_OK(run_task(second_.get_attributes("/file")));
  EXPECT_OK(*status_);
  EXPECT_GT(count_new_events("sender.confirmed"), 0);
  EXPECT_LE((simulator_.get_time() - start_time) / kRoundTrip, 8);
}

TEST_P(WritePatternTest, WritesKeepTheirOrderDuringFailoversAndMoves) {
  cluster_.get_network().limit_bandwidth(first_machine_.get_process(), 20'000'000);
  std::string name = "file";
  for (char value = 2; value < 26; ++value) {
    status_.reset();
    const ShardId home = run_task(second_.get_client().locate_file({kRootId, name})).value().home;
    writer_.spawn(store_result(write_records(value), status_));
    simulator_.run_for(kRoundTrip * (value + 6) / 12);
    if (value % 3 == 0) {
      cluster_.get_server(home).crash(CrashMode::kPowerLoss);
    } else if (value % 3 == 1) {
      cluster_.get_network().reset_connections(first_machine_.get_process());
    } else {
      const std::string old_name = std::exchange(name, name + '0');
      ASSERT_OK(run_task(second_.get_client().rename({kRootId, old_name}, {kRootId, name})));
    }
    while (!status_) count_visible_records(file_->get_file_id(), value);
    ASSERT_OK(*status_);
    ASSERT_EQ(count_visible_records(file_->get_file_id(), value), kRecordCount);
    cluster_.heal_faults();
    cluster_.get_network().set_send_delay(first_machine_.get_process(), kRoundTrip);
    cluster_.get_network().limit_bandwidth(first_machine_.get_process(), 20'000'000);
    simulator_.run_for(5s);
  }
  EXPECT_GT(count_new_events("move.committed"), 0);
}

}  // namespace
}  // namespace hlfs
