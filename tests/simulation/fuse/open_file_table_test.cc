// Open and held files of a mount that another client uses too. The tests play the kernel's part.
#include "fuse/content/open_file_table.h"

#include <fcntl.h>
#include <sys/syscall.h>

#include "fuse/nodes/orphan_keeper.h"
#include "simulation/client/client_fixture.h"
#include "simulation/fuse/fake_kernel_cache.h"
#include "simulation/fuse/fake_process_inspector.h"
#include "support/expected_events.h"

namespace hlfs {
namespace {

// `first_` is the client of the mount, which keeps only checksums of page bases.
class OpenFileTableTest : public ClientFixture {
 protected:
  OpenFileTableTest() : ClientFixture({.client = {.handle_renewal_interval = 500ms, .write_back_delay = 1min}}) {}

  Node& create_file(const std::string& name, NewFile file = {}) {
    const Buffer content(file.type == proto::FILE_TYPE_REGULAR ? "...." : "");
    const Attributes attributes = run_task(first_.get_client().create({kRootId, name}, file, content)).value();
    Node& node = nodes_.add_lookup(nodes_.get_node(kRootNodeId), name, attributes);
    node.content.size_bounds = SizeBounds(attributes.size());
    return node;
  }

  FileHandle& open_file(Node& node) {
    return *run_task(
        open_files_.open_handle(node, run_task(first_.get_client().open_file(node.file_id)).value(), O_RDWR));
  }

  std::string read_page(FileHandle& handle) {
    return describe_content(run_task(open_files_.read(handle, 0, get_page_size())).map(concatenate_buffers));
  }

  Status write_back(FileHandle& handle, const char* content) {
    return run_task(handle.get_page_cache().write_back(*handle.file, 0, Buffer(content)));
  }

  NodeTable nodes_;
  FakeKernelCache kernel_cache_;
  FakeProcessInspector processes_;
  OpenFileTable open_files_{first_.get_client(), kernel_cache_, processes_, nodes_, /*page_base_bytes=*/0};
};

TEST_F(OpenFileTableTest, ConflictWaitsForAReleaseThatTheKernelHasQueued) {
  FileHandle& handle = open_file(create_file("file"));
  ASSERT_OK(run_task(open_files_.change_lock(handle, {.is_flock = true}, {})));
  ASSERT_OK_AND_ASSIGN(const auto other_file, run_task(second_.open_file("/file")));
  EXPECT_ERROR(run_task(other_file->change_lock({.is_flock = true})), ErrorCode::kWouldBlock);

  kernel_cache_.queued_request_count = 1;
  kernel_cache_.queue_poll_count = 0;
  std::optional<Status> locked;
  TaskScope scope;
  scope.spawn(store_result(other_file->change_lock({.is_flock = true}), locked));
  while (!locked && kernel_cache_.queue_poll_count < 10) simulator_.run_for(10us);
  kernel_cache_.queued_request_count = 0;
  ASSERT_OK(run_task(open_files_.release_file(handle)));
  run_task(scope.wait_until_empty());
  EXPECT_OK(*locked);
}

TEST_F(OpenFileTableTest, OnlyTheFirstReadWriteOpenDropsOlderPages) {
  Node& node = create_file("file");
  for (const size_t expected_drop_count : {0, 1, 1}) {
    FileHandle& first_handle = open_file(node);
    EXPECT_EQ(kernel_cache_.nodes_with_dropped_pages.erase(node.id), expected_drop_count);
    FileHandle& second_handle = open_file(node);
    EXPECT_FALSE(kernel_cache_.nodes_with_dropped_pages.contains(node.id));
    for (FileHandle* handle : {&first_handle, &second_handle}) {
      EXPECT_TRUE(handle->keeps_page_cache);
      ASSERT_OK(run_task(open_files_.release_file(*handle)));
    }
  }
}

TEST_F(OpenFileTableTest, OpenKeepsMappedPagesOnlyWhileTheyAreCurrent) {
  Node& node = create_file("file");
  FileHandle& handle = open_file(node);
  read_page(handle);
  EXPECT_TRUE(open_file(node).keeps_page_cache);

  ASSERT_OK(run_task(second_.write_file("/file", Buffer("new."))));
  EXPECT_TRUE(!open_file(node).keeps_page_cache || kernel_cache_.nodes_with_dropped_pages.contains(node.id));
  EXPECT_ERROR(write_back(handle, "...m"), ErrorCode::kIoError);
  EXPECT_FALSE(open_file(node).keeps_page_cache);
}

TEST_F(OpenFileTableTest, OpenDropsThePagesOfAFailedWrite) {
  Node& node = create_file("file");
  FileHandle& handle = open_file(node);
  ASSERT_OK(run_task(open_files_.write({}, handle, 0, Buffer("w"), O_RDWR, TransferMode::kPageCache)));
  cluster_.get_network().isolate(first_machine_.get_process());
  ASSERT_FALSE(run_task(handle.file->flush_and_keep_error()));
  cluster_.heal_faults();
  EXPECT_FALSE(open_file(node).keeps_page_cache);
}

TEST_F(OpenFileTableTest, CanceledOpenDoesNotConfirmThatOlderPagesAreDropped) {
  Node& node = create_file("file");
  const auto open_handle = [&] {
    return open_files_.open_handle(node, run_task(first_.get_client().open_file(node.file_id)).value(), O_RDONLY);
  };
  ASSERT_OK(run_task(second_.write_file("/file", Buffer("longer"))));
  node.content.size_bounds.record_assignment(/*thread_id=*/100, 4);
  kernel_cache_.locked_node_ids.insert(node.id);
  ASSERT_FALSE(run_task(run_with_timeout(first_.get_client().get_runtime(), 100ms, open_handle())));
  kernel_cache_.locked_node_ids.clear();
  EXPECT_FALSE(run_task(open_handle())->keeps_page_cache);
}

TEST_F(OpenFileTableTest, ShortReadEndsWhileATruncationAndAnUpdateAreBlocked) {
  FileHandle& handle = open_file(create_file("file"));
  processes_.scheduling_state = {.is_runnable = true};  // The update waits for this reader instead of a page.
  ASSERT_OK(run_task(open_files_.get_handle_attributes(/*thread_id=*/100, handle)));
  ASSERT_OK(run_task(second_.write_file("/file", Buffer("longer"))));
  simulator_.run_for(1s);
  run_task(handle.open_node.size_updater.prepare_truncation(/*thread_id=*/101, /*truncated_size=*/6));
  ASSERT_OK(run_task(second_.write_file("/file", Buffer("s"))));
  simulator_.run_for(1s);
  EXPECT_TRUE(run_task(
      run_with_timeout(first_.get_client().get_runtime(), 1min, open_files_.read(handle, 0, get_page_size()))));
}

// A write at offset 8 has its reply, but its caller has not zeroed the bytes from the former size 4 yet.
class ExtendedFileTest : public OpenFileTableTest {
 protected:
  void SetUp() override {
    ASSERT_OK(run_task(second_.write_file("/file", Buffer("....rrrr"))));
    kernel_cache_.locked_node_ids.insert(handle_.open_node.node.id);
    processes_.call = {.number = SYS_pwrite64};
    ASSERT_OK(run_task(open_files_.write({}, handle_, 8, Buffer("w"), O_RDWR, TransferMode::kPageCache)));
    ASSERT_EQ(handle_.file->get_changes().get_foreign_count(), 0);
  }

  // Returns the file's content after a READ and a writeback with zeros in place of the other client's bytes.
  std::string write_back_zeros() {
    EXPECT_EQ(read_page(handle_), "....rrrrw");
    EXPECT_OK(run_task(handle_.get_page_cache().write_back(*handle_.file, 0, Buffer(zeroed_page_))));
    return read_page(handle_);
  }

  const std::string zeroed_page_{"m...\0\0\0\0w", 9};
  FileHandle& handle_ = open_file(create_file("file"));
};

TEST_F(ExtendedFileTest, ZerosOfTheKernelKeepAForeignWriteThatWasUnknownAtTheReply) {
  EXPECT_EQ(write_back_zeros(), "m...rrrrw");
}

TEST_F(ExtendedFileTest, ZerosInAPageThatWasReadAfterTheCallAreStores) {
  processes_.call = {.number = SYS_msync};
  EXPECT_EQ(write_back_zeros(), zeroed_page_);
}

TEST_F(ExtendedFileTest, ReadaheadFailsWhileTheCallIsBlocked) {
  EXPECT_ERROR(run_task(open_files_.read(handle_, 0, 2 * get_page_size())), ErrorCode::kCanceled);
}

TEST_F(OpenFileTableTest, ErrorOfADividedAppendStaysUntilFsync) {
  constexpr int kFlags = O_WRONLY | O_APPEND | O_SYNC;
  Node& node = create_file("file");
  FileHandle& handle =
      *run_task(open_files_.open_handle(node, run_task(first_.get_client().open_file(node.file_id)).value(), kFlags));
  const auto write_part = [&](uint64_t offset) {
    return run_task(open_files_.serve_write({}, handle, offset, Buffer("x"), kFlags, TransferMode::kDirect));
  };
  ASSERT_OK(run_task(second_.get_client().set_attributes(node.file_id, {.size = INT64_MAX})));
  kernel_cache_.locked_node_ids.insert(node.id);
  processes_.call = {SYS_write, {0, 0, 2}};
  ASSERT_OK(write_part(4));
  EXPECT_ERROR(write_part(5), ErrorCode::kFileTooLarge);

  ASSERT_OK(run_task(second_.get_client().set_attributes(node.file_id, {.size = 0})));
  EXPECT_ERROR(write_part(5), ErrorCode::kFileTooLarge);
  EXPECT_ERROR(run_task(open_files_.flush(handle, /*lock_owner=*/1)), ErrorCode::kFileTooLarge);
  EXPECT_ERROR(run_task(open_files_.sync_file(handle)), ErrorCode::kFileTooLarge);
  EXPECT_OK(run_task(open_files_.flush(handle, /*lock_owner=*/1)));
}

// Each of 80 files gets the first byte of a write of 4 MiB, whose caller keeps the inode's lock.
class CollectedWriteTest : public OpenFileTableTest {
 protected:
  // 16 reservations, and two copies of each further write in the client's 256 MiB.
  static constexpr size_t kAdmittedCount = 16 + 32;

  CollectedWriteTest() {
    for (size_t index = 0; index < statuses_.size(); ++index) {
      Node& node = create_file(std::to_string(index));
      handles_.push_back(&open_file(node));
      kernel_cache_.locked_node_ids.insert(node.id);
    }
    processes_.call = {SYS_write, {0, 0, kTransferBlockBytes}};
    for (size_t index = 0; index < statuses_.size(); ++index) {
      writes_.spawn(
          store_result(open_files_.serve_write({}, *handles_[index], 0, Buffer("x"), O_RDWR, TransferMode::kPageCache),
                       statuses_[index]));
    }
  }

  size_t count_collected_writes() const {
    return std::ranges::count_if(handles_, [](FileHandle* handle) { return !!handle->open_node.divided_append; });
  }

  std::vector<FileHandle*> handles_;
  std::array<std::optional<Status>, 80> statuses_;
  TaskScope writes_;
};

TEST_F(CollectedWriteTest, MemoryIsBoundedWhileAWriteWaitsForTheClusterBesideAnEmptyBuffer) {
  cluster_.get_network().isolate(first_machine_.get_process());
  simulator_.run_for(kDeadlockTimeout * 3 / 2);
  EXPECT_EQ(count_collected_writes(), kAdmittedCount);
  simulator_.run_for(kDeadlockTimeout / 4);
  handles_.front()->file->require_delegation(proto::DELEGATION_MODE_BUFFERING);  // Without it, the write must commit.
  writes_.spawn(handles_.front()->open_node.finish_divided_append());
  simulator_.run_for(3 * kDeadlockTimeout);
  EXPECT_EQ(count_collected_writes(), kAdmittedCount);
}

TEST_F(CollectedWriteTest, OneWritePerTimeoutContinuesWhileAllOthersWaitForTheKernel) {
  simulator_.run_for(kDeadlockTimeout * 7 / 2);
  EXPECT_EQ(count_collected_writes(), kAdmittedCount + 2);
}

TEST_F(OpenFileTableTest, AllocationDoesNotWaitForALowerSize) {
  FileHandle& handle = open_file(create_file("file"));
  kernel_cache_.cached_size = 4;
  ASSERT_OK(run_task(second_.write_file("/file", Buffer("s"))));
  const auto status =
      run_task(run_with_timeout(first_.get_client().get_runtime(), 1s, open_files_.allocate({}, handle, 0, 0, 2)));
  ASSERT_TRUE(status);
  EXPECT_OK(*status);
}

TEST_F(OpenFileTableTest, AllocationDoesNotPromiseThatItHadNoEffect) {
  FileHandle& handle = open_file(create_file("file"));
  cluster_.get_network().isolate(first_machine_.get_process());
  cluster_.get_network().reset_connections(first_machine_.get_process());
  simulator_.run_for(1min);
  for (const int mode : {0, FALLOC_FL_PUNCH_HOLE | FALLOC_FL_KEEP_SIZE})
    EXPECT_ERROR(run_task(open_files_.allocate({}, handle, mode, 0, 100)), ErrorCode::kOutcomeUnknown);
}

TEST_F(OpenFileTableTest, SizeIsRaisedOnlyAfterTheKernelHasAppliedASetattrReply) {
  FileHandle& handle = open_file(create_file("file"));
  SizeUpdater& updater = handle.open_node.size_updater;
  EXPECT_EQ(run_task(updater.prepare_assignment(/*thread_id=*/100)), 4);
  kernel_cache_.locked_node_ids.insert(handle.open_node.node.id);
  ASSERT_OK(run_task(second_.write_file("/file", Buffer("longer"))));
  simulator_.run_for(1s);
  EXPECT_TRUE(kernel_cache_.raised_sizes.empty());
  EXPECT_EQ(run_task(updater.prepare_assignment(/*thread_id=*/101)), 6);
  EXPECT_EQ(kernel_cache_.raised_sizes, std::vector<uint64_t>{6});
}

TEST_F(OpenFileTableTest, SizeIsRaisedOnlyAfterAReaderOfTheLastPageHasBlocked) {
  FileHandle& handle = open_file(create_file("file"));
  processes_.scheduling_state = {.is_runnable = true};
  ASSERT_OK(run_task(open_files_.get_handle_attributes(/*thread_id=*/100, handle)));
  ASSERT_OK(run_task(second_.write_file("/file", Buffer("longer"))));
  simulator_.run_for(10s);
  EXPECT_TRUE(kernel_cache_.raised_sizes.empty());
  processes_.scheduling_state = {.is_runnable = true, .voluntary_switch_count = 1};
  simulator_.run_for(10ms);
  EXPECT_EQ(kernel_cache_.raised_sizes, std::vector<uint64_t>{6});
}

TEST_F(OpenFileTableTest, ReaderThatComputesDelaysOnlyOneExtendingWrite) {
  FileHandle& handle = open_file(create_file("file"));
  const auto write_byte = [&](uint64_t offset) {
    return open_files_.write({.thread_id = 101}, handle, offset, Buffer("w"), O_RDWR, TransferMode::kDirect);
  };
  processes_.scheduling_state = {.is_runnable = true};
  ASSERT_OK(run_task(open_files_.read(handle, 0, get_page_size(), TransferMode::kPageCache, /*thread_id=*/100)));
  ASSERT_OK(run_task(write_byte(3)));
  std::optional<Status> status;
  TaskScope scope;
  scope.spawn(store_result(write_byte(4), status));
  simulator_.run_for(10s);
  EXPECT_FALSE(status);
  processes_.processor_time.user = 20ms;
  simulator_.run_for(10ms);
  EXPECT_TRUE(std::exchange(status, {}));
  scope.spawn(store_result(write_byte(5), status));
  EXPECT_TRUE(status);
}

TEST_F(OpenFileTableTest, ShortReadWaitsUntilTheKernelHasLoweredTheSize) {
  FileHandle& handle = open_file(create_file("file"));
  kernel_cache_.cached_size = 4;
  ASSERT_OK(run_task(second_.write_file("/file", Buffer("ab"))));
  ASSERT_OK(run_task(first_.get_client().get_attributes(handle.file->get_file_id())));
  EXPECT_ERROR(run_task(open_files_.read(handle, 0, get_page_size())), ErrorCode::kCanceled);
  std::optional<Result<BufferList>> data;
  TaskScope scope;
  scope.spawn(store_result(open_files_.read(handle, 0, get_page_size()), data));
  simulator_.run_for(3ms);
  EXPECT_FALSE(data);
  kernel_cache_.cached_size = 2;
  simulator_.run_for(100ms);
  ASSERT_TRUE(data);
  EXPECT_EQ(describe_content(data->map(concatenate_buffers)), "ab");
}

TEST_F(OpenFileTableTest, WriteDropsAPageThatAnotherThreadMayHaveReadWithoutItsData) {
  FileHandle& handle = open_file(create_file("file"));
  for (const uint32_t reader_id : {100, 101}) {
    ASSERT_OK(run_task(open_files_.read(handle, 0, get_page_size(), TransferMode::kPageCache, reader_id)));
    ASSERT_OK(
        run_task(open_files_.write({.thread_id = 100}, handle, 0, Buffer("w"), O_RDWR, TransferMode::kPageCache)));
    EXPECT_EQ(kernel_cache_.nodes_with_dropped_pages.empty(), reader_id == 100);
  }
}

TEST_F(OpenFileTableTest, StoreWhoseBaseWasEvictedFailsOnlyAfterAForeignChangeOfItsPage) {
  const ExpectedEvents events{"fuse.mapped_write_refused"};
  FileHandle& handle = open_file(create_file("file"));
  ASSERT_EQ(read_page(handle), "....");
  ASSERT_OK(write_back(handle, "M..."));
  ASSERT_OK(run_task(handle.file->flush()));
  EXPECT_EQ(describe_content(run_task(second_.read_file("/file"))), "M...");
  ASSERT_OK(run_task(second_.write_file("/file", Buffer("M..F"))));
  simulator_.run_for(1s);
  EXPECT_ERROR(write_back(handle, "MM.."), ErrorCode::kIoError);
}

TEST_F(OpenFileTableTest, ExitWithLockedSharedMemoryDoesNotWaitForOtherFiles) {
  FileHandle& index = open_file(create_file("index"));
  FileHandle& log = open_file(create_file("log"));
  ASSERT_OK(run_task(open_files_.change_lock(index, {.owner = 1}, {})));
  ASSERT_OK(write_back(index, "1..."));
  ASSERT_OK(run_task(open_files_.sync_file(index)));
  cluster_.get_network().isolate(first_machine_.get_process());
  ASSERT_OK(run_task(open_files_.write({}, log, 0, Buffer("mine"), O_RDWR, TransferMode::kPageCache)));
  const Instant start_time = simulator_.get_time();
  EXPECT_OK(run_task(open_files_.flush(index, /*lock_owner=*/1, /*is_exit=*/true)));
  EXPECT_LT(simulator_.get_time() - start_time, 1s);
}

TEST_F(OpenFileTableTest, LocksOfSharedMemoryCoverTheOtherFilesOfTheDatabase) {
  FileHandle& index = open_file(create_file("index"));
  FileHandle& log = open_file(create_file("log"));
  FileLock lock{.first_offset = 100, .last_offset = 100};
  ASSERT_OK(run_task(open_files_.change_lock(index, lock, {})));
  ASSERT_OK(run_task(open_files_.write({}, log, 0, Buffer("mine"), O_RDWR, TransferMode::kPageCache)));
  ASSERT_OK(write_back(index, "1..."));
  ASSERT_OK(run_task(open_files_.change_lock(index, {.mode = proto::LOCK_MODE_UNLOCKED}, {})));
  EXPECT_EQ(describe_content(run_task(second_.read_file("/log"))), "mine");

  for (const char* path : {"/log", "/index"}) ASSERT_OK(run_task(second_.write_file(path, Buffer("next"))));
  ASSERT_OK(run_task(open_files_.change_lock(index, lock, {})));
  EXPECT_TRUE(kernel_cache_.nodes_with_dropped_pages.contains(log.open_node.node.id));
}

TEST_F(OpenFileTableTest, FileWithoutNamesLastsUntilTheKernelForgetsIt) {
  const ExpectedEvents events{"fuse.orphan_renewed"};
  const Duration handle_timeout = cluster_.get_options().server.shard.handle_timeout;
  const OrphanKeeper keeper(first_.get_client(), nodes_, kernel_cache_);
  const std::array nodes = {&create_file("file"), &create_file("directory", {proto::FILE_TYPE_DIRECTORY})};
  ASSERT_OK(run_task(second_.unlink("/file")));
  ASSERT_OK(run_task(second_.get_client().remove_directory({kRootId, "directory"})));
  for (const Node* node : nodes) {
    const FileId file_id = node->file_id;
    simulator_.run_for(5 * handle_timeout);
    EXPECT_OK(run_task(second_.get_client().get_attributes(file_id)));
    nodes_.forget_lookups(node->id, 1);
    simulator_.run_for(3 * handle_timeout);
    EXPECT_ERROR(run_task(second_.get_client().get_attributes(file_id)), ErrorCode::kFileDeleted);
  }
}

}  // namespace
}  // namespace hlfs
