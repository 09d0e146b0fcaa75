// A flush, whose failure would end the process, competes with the log and with compactions for the last free space.
#include <sys/mount.h>

#include <fstream>
#include <future>
#include <thread>

#include "common/event_counter.h"
#include "disk/disk_space.h"
#include "disk/posix_file_system.h"
#include "disk/rocksdb_environment.h"
#include "storage/log_segments.h"
#include "unit/storage/test_machine.h"

namespace hlfs {
namespace {

class FullDatabaseDiskTest : public testing::Test {
 protected:
  void SetUp() override {
    std::filesystem::create_directory(directory_);
    if (mount("tmpfs", directory_.c_str(), "tmpfs", 0, "size=160m") != 0) SKIP_OUTSIDE_CI("cannot mount a tmpfs");
    ASSERT_OK(files_->open_root());
  }
  void TearDown() override { umount2(directory_.c_str(), MNT_DETACH); }

  std::unique_ptr<Database> create_database(const std::string& name) {
    EXPECT_OK(files_->create_directory(name));
    return files_->open_database(name, /*may_create=*/true).value();
  }

  void fill_disk(uint64_t remaining_bytes) {
    std::ofstream(directory_ / "filler") << std::string(read_disk_space(directory_).free_bytes - remaining_bytes, 'x');
  }

  const PosixMachine machine_;
  const std::filesystem::path directory_ = machine_.directory / "disk";
  std::unique_ptr<FileSystem> files_ =
      create_posix_file_system(directory_, std::make_shared<ChunkScheduler>(/*has_log=*/true));
};

TEST_F(FullDatabaseDiskTest, CompactionThatDoesNotFitLeavesSpaceWhileItRepeats) {
  const auto database = create_database("rows");
  const auto count_failures = [] { return get_event_counts().at("store.compaction_without_space"); };
  const uint64_t initial_count = count_failures();
  // The fourth file starts a compaction of 8 MiB. The common key makes the files overlap.
  for (int index = 0; index < 4; ++index) {
    if (index == 3) fill_disk(8 << 20);
    const std::string key = std::to_string(index);
    ASSERT_OK(database->write(std::array{RowChange{key, generate_bytes(index, 2 << 20)}, RowChange{"common", ""}}));
    ASSERT_OK(database->flush());
  }
  // Each failed attempt keeps its output for a second.
  for (uint64_t failure_count = 1; true; ++failure_count) {
    ASSERT_LE(failure_count, 5);
    while (count_failures() < initial_count + failure_count) std::this_thread::sleep_for(1ms);
    if (read_disk_space(directory_).free_bytes >= 3 << 20) break;
  }
}

TEST_F(FullDatabaseDiskTest, LogSegmentsLeaveTheSpaceOfARunningFlush) {
  const auto database = create_database("rows");
  ASSERT_OK(files_->create_directory(kLogDirectory));
  ASSERT_OK(database->write(std::array{RowChange{"key", generate_bytes(1, 4 << 20)}}));
  fill_disk(12 << 20);
  // This occupies the thread for flushes, so the flush waits after its check of the free space.
  rocksdb::Env& environment = *get_rocksdb_environment();
  std::promise<void> disk_filled;
  std::future<void> disk_is_full = disk_filled.get_future();
  environment.Schedule([](void* future) { static_cast<std::future<void>*>(future)->wait(); }, &disk_is_full,
                       rocksdb::Env::HIGH);
  while (environment.GetThreadPoolQueueLen(rocksdb::Env::HIGH) > 0) std::this_thread::sleep_for(1ms);
  std::future<Status> flush_status = std::async(std::launch::async, [&] { return database->flush(); });
  while (environment.GetThreadPoolQueueLen(rocksdb::Env::HIGH) == 0) std::this_thread::sleep_for(1ms);

  uint64_t segment_count = 0;
  while (create_log_segment(*files_, segment_count + 1, 1 << 20)) ++segment_count;
  disk_filled.set_value();
  EXPECT_GT(segment_count, 0);
  EXPECT_OK(flush_status.get());
}

TEST_F(FullDatabaseDiskTest, ManifestAcceptsRecordsWithoutFreeSpace) {
  std::unique_ptr<rocksdb::WritableFile> manifest;
  ASSERT_TRUE(get_rocksdb_environment()->NewWritableFile(directory_ / "MANIFEST-000005", &manifest, {}).ok());
  ASSERT_TRUE(manifest->Append("first record").ok());
  fill_disk(0);
  for (int index = 0; index < 10; ++index) ASSERT_TRUE(manifest->Append(std::string(1000, 'x')).ok()) << index;
}

}  // namespace
}  // namespace hlfs
