#include <gmock/gmock.h>

#include <array>
#include <set>

#include "unit/storage/test_machine.h"

namespace hlfs {
namespace {

using testing::ElementsAre;

template <class Machine>
class DiskTest : public testing::Test, public Machine {};
TYPED_TEST_SUITE(DiskTest, Machines);

TYPED_TEST(DiskTest, StateFileSurvivesRestartUntilRemoved) {
  EXPECT_ERROR(this->run_task(this->get_disk().read_state_file("a/b/state")), ErrorCode::kNotFound);
  const std::string content = generate_bytes(1, 10'000);
  ASSERT_OK(this->run_task(this->get_disk().write_state_file("a/b/state", "previous")));
  ASSERT_OK(this->run_task(this->get_disk().write_state_file("a/b/state", content)));
  this->restart();
  EXPECT_EQ(this->run_task(this->get_disk().read_state_file("a/b/state")).value(), content);
  EXPECT_THAT(this->run_task(this->get_disk().list_directory("a")).value(), ElementsAre("b"));

  ASSERT_OK(this->run_task(this->get_disk().remove_path("a")));
  ASSERT_OK(this->run_task(this->get_disk().remove_path("missing/too")));
  this->restart();
  EXPECT_ERROR(this->run_task(this->get_disk().list_directory("a")), ErrorCode::kNotFound);
}

TYPED_TEST(DiskTest, JobsWithOneKeyRunInOrderEvenIfTheirTasksAreDestroyed) {
  for (int index = 0; index < 20; ++index) {
    std::ignore = this->get_disk().write_state_file("state", std::to_string(index));
  }
  EXPECT_EQ(this->run_task(this->get_disk().read_state_file("state")).value(), "19");
}

TYPED_TEST(DiskTest, DestroyedDiskCallsNoCallback) {
  bool was_called = false;
  this->get_disk().submit_job(DiskQueue::kLog, "key", [](FileSystem&) {}, [&] { was_called = true; });
  this->restart();
  this->run_task(sleep_for(this->get_runtime(), 20ms));
  EXPECT_FALSE(was_called);
}

template <class Machine>
std::shared_ptr<File> open_file(Machine& machine, OpenMode mode) {
  const auto open = [mode](FileSystem& files) { return files.open_file("file", mode); };
  return machine.run_task(machine.get_disk().run_job(DiskQueue::kLog, "file", open)).value();
}

// The first write allocates blocks, which a non-blocking write cannot do. The second one overwrites them.
TYPED_TEST(DiskTest, DurableWritesArePaddedAndPrecedeLaterJobs) {
  const std::shared_ptr<File> file = open_file(*this, OpenMode::kCreateOrTruncate);
  for (const size_t size : {3 * kDiskBlockBytes, 2 * kDiskBlockBytes + 1}) {
    std::string bytes = generate_bytes(size, size);
    Task<Status> write = this->get_disk().write_durably("file", {file, kDiskBlockBytes, bytes});
    const auto read = [file](FileSystem&) { return file->read(kDiskBlockBytes, 3 * kDiskBlockBytes); };
    bytes.resize(3 * kDiskBlockBytes);
    EXPECT_EQ(this->run_task(this->get_disk().run_job(DiskQueue::kLog, "file", read)).value().get_view(), bytes);
    EXPECT_OK(this->run_task(std::move(write)));
  }
}

TEST(PosixDiskTest, DurableWriteReportsAnError) {
  PosixMachine machine;
  open_file(machine, OpenMode::kCreateOrTruncate);
  const std::shared_ptr<File> file = open_file(machine, OpenMode::kReadUncached);
  EXPECT_FALSE(machine.run_task(machine.get_disk().write_durably("file", {file, 0, "bytes"})));
}

TEST(PosixDiskTest, RefusesLockedDirectory) {
  PosixMachine machine;
  EXPECT_ERROR(open_posix_disk(machine.directory, machine.loop), ErrorCode::kBusy);
}

TEST(SimulatedDiskTest, StateFileIsAtomicInCrash) {
  std::set<std::string> outcomes;
  for (uint64_t seed = 0; seed < 300; ++seed) {
    SimulatedMachine machine(seed);
    ASSERT_OK(machine.run_task(machine.get_disk().write_state_file("state", "previous")));
    std::ignore = machine.get_disk().write_state_file("state", "next");
    machine.restart();
    outcomes.insert(machine.run_task(machine.get_disk().read_state_file("state")).value());
  }
  EXPECT_THAT(outcomes, ElementsAre("next", "previous"));
}

TEST(SimulatedDiskTest, PowerLossKeepsDropsOrTearsUnsyncedBlock) {
  const std::string written(kDiskBlockBytes, 'x');
  const auto write_without_sync = [&](FileSystem& files) -> Status {
    HLFS_TRY_ASSIGN(const auto file, files.open_file("file", OpenMode::kCreateOrTruncate));
    HLFS_TRY(file->write(0, std::array{std::string_view(written)}));
    return files.sync_directory(".");
  };
  const auto read_block = [](FileSystem& files) {
    return files.open_file("file", OpenMode::kRead).value()->read(0, kDiskBlockBytes).value();
  };
  std::set<std::string> outcomes;
  for (uint64_t seed = 0; seed < 100; ++seed) {
    SimulatedMachine machine(seed);
    ASSERT_OK(machine.run_task(machine.get_disk().run_job(DiskQueue::kLog, "file", write_without_sync)));
    machine.restart(/*loses_power=*/false);
    EXPECT_EQ(machine.run_task(machine.get_disk().run_job(DiskQueue::kLog, "file", read_block)).get_view(), written);
    machine.restart();
    const Buffer block = machine.run_task(machine.get_disk().run_job(DiskQueue::kLog, "file", read_block));
    const size_t kept_bytes = std::ranges::count(block.get_view(), 'x');
    outcomes.insert(kept_bytes == 0 ? "dropped" : kept_bytes == written.size() ? "kept" : "torn");
  }
  EXPECT_THAT(outcomes, ElementsAre("dropped", "kept", "torn"));
}

TEST(SimulatedDiskTest, RestoresOldImageAndReportsCorruption) {
  SimulatedMachine machine;
  ASSERT_OK(machine.run_task(machine.get_disk().write_state_file("state", "old")));
  const auto image = machine.drive.save_image();
  ASSERT_OK(machine.run_task(machine.get_disk().write_state_file("state", "new")));
  for (int round = 0; round < 2; ++round) {
    machine.restore_image(*image);
    EXPECT_EQ(machine.run_task(machine.get_disk().read_state_file("state")).value(), "old");
    machine.drive.corrupt_file("state", 17);
    EXPECT_ERROR(machine.run_task(machine.get_disk().read_state_file("state")), ErrorCode::kCorruption);
  }
}

TEST(PosixDiskTest, JobRunsAfterTheIdleThreadHasEnded) {
  PosixMachine machine;
  const auto get_job_thread_id = [&] {
    return machine.run_task(machine.get_disk().run_job(DiskQueue::kLog, "key", [](FileSystem&) { return gettid(); }));
  };
  const pid_t first_thread_id = get_job_thread_id();
  for (int poll_count = 0; std::filesystem::exists(fmt::format("/proc/self/task/{}", first_thread_id)); ++poll_count) {
    ASSERT_LT(poll_count, 600) << "the idle thread does not end";
    machine.run_task(sleep_for(machine.loop, 100ms));
  }
  EXPECT_NE(get_job_thread_id(), first_thread_id);
}

}  // namespace
}  // namespace hlfs
