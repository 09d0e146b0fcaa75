// Forces the timing of races that a kernel produces too rarely. The tests play the kernel's part.
#include "fuse/session/file_system.h"

#include <fcntl.h>
#include <sys/syscall.h>

#include "simulation/fuse/fake_kernel_cache.h"
#include "simulation/fuse/fake_process_inspector.h"
#include "simulation/simulated_cluster.h"
#include "support/assertions.h"
#include "support/expected_events.h"

namespace hlfs {
namespace {

Caller make_caller(uint32_t user_id = 0) { return {.user_id = user_id, .thread_id = 100}; }

class FileSystemTest : public testing::Test {
 protected:
  void SetUp() override {
    active_file_system_ = &file_system_;
    ASSERT_OK(cluster_.run_task(other_.set_attributes(kRootId, {.mode = 0777})));
    ASSERT_OK(cluster_.run_task(other_.create({kRootId, "directory"}, {proto::FILE_TYPE_DIRECTORY, 0755})));
    ASSERT_OK(cluster_.run_task(other_.create({kRootId, "file"}, {}, Buffer("content"))));
  }

  SimulatedClusterOptions make_options() {
    SimulatedClusterOptions options;
    options.server.shard.directory_lease_duration = ShardOptions().directory_lease_duration;
    MountedFileSystem::set_client_hooks(options.client, active_file_system_);
    options.client.retains_read_content = false;
    return options;
  }

  NodeEntry lookup(const std::string& name) {
    return cluster_.run_task(file_system_.get_name_lookup().lookup(make_caller(), kRootNodeId, name)).value();
  }

  MountedFileSystem* active_file_system_ = nullptr;
  SimulatedCluster cluster_{make_options()};
  SimulatedClient& mount_ = cluster_.add_client();
  Client& other_ = cluster_.add_client().get_client();
  FakeKernelCache kernel_cache_;
  FakeProcessInspector processes_;
  MountedFileSystem file_system_{mount_.get_client(), kernel_cache_, processes_, {}};
};

TEST_F(FileSystemTest, CreateThatLosesARaceChecksAndTruncatesTheExistingFile) {
  const ExpectedEvents events{"fuse.create_lost_race"};
  const auto create_file = [this](uint32_t user_id, int flags) {
    return cluster_.run_task(file_system_.get_open_operations().create_file(make_caller(user_id), kRootNodeId, "file",
                                                                            {}, O_WRONLY | flags));
  };
  EXPECT_ERROR(create_file(0, O_EXCL), ErrorCode::kExists);
  EXPECT_ERROR(create_file(1000, O_TRUNC), ErrorCode::kAccessDenied);
  EXPECT_EQ(lookup("file").attributes.size(), 7);
  ASSERT_OK_AND_ASSIGN(const CreatedFile file, create_file(0, O_TRUNC));
  EXPECT_EQ(file.entry.node_id, lookup("file").node_id);
  EXPECT_EQ(file.entry.attributes.size(), 0);
}

// The callers hold the lock of the directory, which the drop waits for. ESTALE would take a rename's only repetition.
TEST_F(FileSystemTest, BlockedDropOfAnEntryRefusesNoLookup) {
  lookup("file");
  ASSERT_OK(cluster_.run_task(other_.unlink({kRootId, "file"})));
  ASSERT_OK(cluster_.run_task(other_.create({kRootId, "file"}, {})));
  ASSERT_TRUE(
      cluster_.get_simulator().run_until([this] { return kernel_cache_.invalidated_names.contains("file"); }, 1min));
  for (const int call_number : {SYS_mkdirat, SYS_mkdirat, SYS_renameat, SYS_renameat, SYS_openat, SYS_openat}) {
    processes_.call = {call_number};
    EXPECT_OK(cluster_.run_task(file_system_.get_name_lookup().lookup(make_caller(), kRootNodeId, "file")));
  }
}

TEST_F(FileSystemTest, DropOfAnEntryKeepsTheNextEntryOfItsName) {
  processes_.call = {SYS_faccessat};
  std::map<std::string, Result<NodeEntry>> replies;
  kernel_cache_.revalidate_name = [&](NodeId parent_id, std::string name) -> Task<> {
    NameLookup& lookups = file_system_.get_name_lookup();
    if (name == "file") EXPECT_OK(co_await lookups.lookup(make_caller(), parent_id, name));
    replies.emplace(name, co_await lookups.lookup({.thread_id = FakeKernelCache::kResolvingThreadId}, parent_id, name));
  };
  for (const char* name : {"file", "directory"}) {
    const Attributes file = lookup(name).attributes;
    ASSERT_OK(cluster_.run_task(other_.remove_entry({kRootId, name}, is_directory(file), {}, nullptr)));
  }
  ASSERT_OK(cluster_.run_task(other_.create({kRootId, "file"}, {})));
  ASSERT_TRUE(cluster_.get_simulator().run_until([&] { return replies.size() == 2; }, 1min));
  EXPECT_ERROR(replies.at("directory"), ErrorCode::kNotFound);
  EXPECT_ERROR(replies.at("file"), ErrorCode::kOutOfMemory);
  EXPECT_TRUE(kernel_cache_.invalidated_names.empty());
}

TEST_F(FileSystemTest, PageCacheIsKeptOnlyAfterAnOpenIsKnownToHaveDroppedIt) {
  const NodeId node_id = lookup("file").node_id;
  const auto open_file = [&] {
    return cluster_.run_task(file_system_.get_open_operations().open_file(make_caller(), node_id, O_RDONLY)).value();
  };
  FileHandle* first_handle = open_file();
  EXPECT_FALSE(open_file()->keeps_page_cache);
  ASSERT_OK(cluster_.run_task(file_system_.get_open_files().read(*first_handle, 0, 1)));
  EXPECT_TRUE(open_file()->keeps_page_cache);
  ASSERT_OK(cluster_.run_task(other_.set_attributes(first_handle->open_node.node.file_id, {.size = 1})));
  EXPECT_FALSE(open_file()->keeps_page_cache);
}

TEST_F(FileSystemTest, PageThatWasReadAgainBeforeTheRequestOfAWriteDoesNotUndoIt) {
  const NodeId node_id = lookup("file").node_id;
  OpenFileTable& files = file_system_.get_open_files();
  FileHandle& handle =
      *cluster_.run_task(file_system_.get_open_operations().open_file(make_caller(), node_id, O_RDWR)).value();
  ASSERT_OK(cluster_.run_task(files.read(handle, 0, get_page_size(), TransferMode::kPageCache, /*thread_id=*/101)));
  ASSERT_OK(cluster_.run_task(files.write(make_caller(), handle, 0, Buffer("W"), O_RDWR, TransferMode::kPageCache)));
  ASSERT_OK(cluster_.run_task(handle.get_page_cache().write_back(*handle.file, 0, Buffer("contenM"))));
  EXPECT_EQ(cluster_.run_task(handle.file->read(0, 7)).value().get_view(), "WontenM");
}

class LargeReadTest : public FileSystemTest {
 protected:
  static constexpr size_t kFileBytes = 1 << 20;

  NodeId create_large_file() {
    const std::string name = "large" + std::to_string(++file_count_);
    EXPECT_OK(cluster_.run_task(other_.create({kRootId, name}, {}, Buffer(std::string(kFileBytes, 'x')))));
    return lookup(name).node_id;
  }

  FileHandle& open_file(NodeId node_id, int flags = O_RDONLY) {
    return *cluster_.run_task(file_system_.get_open_operations().open_file(make_caller(), node_id, flags)).value();
  }

  std::string read_content(FileHandle& handle, size_t length) {
    return std::string(
        concatenate_buffers(cluster_.run_task(file_system_.get_open_files().read(handle, 0, length)).value())
            .get_view());
  }

  int file_count_ = 0;
};

TEST_F(LargeReadTest, NoReadOnlyOpenBypassesThePageCache) {
  for (int count = 0; count < 16; ++count) read_content(open_file(create_large_file()), 128 << 10);
  EXPECT_FALSE(open_file(create_large_file()).bypasses_page_cache);
  EXPECT_FALSE(open_file(lookup("file").node_id).bypasses_page_cache);
}

TEST_F(LargeReadTest, LockDropsTheMappedPagesOfAnAppendingDescriptor) {
  for (const NodeId node_id : {lookup("file").node_id, create_large_file()}) {
    FileHandle& handle = open_file(node_id, O_RDWR | O_APPEND);
    ASSERT_OK(cluster_.run_task(other_.set_attributes(handle.open_node.node.file_id, {.size = 1})));
    ASSERT_OK(cluster_.run_task(file_system_.get_open_files().change_lock(handle, {proto::LOCK_MODE_SHARED}, {})));
    EXPECT_TRUE(kernel_cache_.nodes_with_dropped_pages.contains(node_id));
  }
}

TEST_F(LargeReadTest, ContentStaysInTheClientOnlyIfTheFileHasSeveralNames) {
  FileHandle& handle = open_file(create_large_file());
  const auto count_fetches_of_two_reads = [&] {
    const uint64_t initial_count = get_event_counts().at("client.content_fetched");
    for (int count = 0; count < 2; ++count)
      EXPECT_TRUE(read_content(handle, kFileBytes) == std::string(kFileBytes, 'x'));
    return get_event_counts().at("client.content_fetched") - initial_count;
  };
  EXPECT_EQ(count_fetches_of_two_reads(), 2);
  ASSERT_OK(cluster_.run_task(
      file_system_.get_name_changes().link(make_caller(), handle.open_node.node.id, kRootNodeId, "link")));
  EXPECT_EQ(count_fetches_of_two_reads(), 1);
}

TEST_F(FileSystemTest, ListingOutlivesTheSnapshotsOfTheServers) {
  constexpr size_t kFileCount = 200;
  for (size_t index = 0; index < kFileCount; ++index) {
    ASSERT_OK(cluster_.run_task(other_.create({kRootId, std::to_string(index)}, {})));
  }
  DirectoryStream stream(mount_.get_client(), kRootId);
  ASSERT_OK(cluster_.run_task(stream.read_entries(0, [](const DirectoryEntry&, uint64_t) { return false; })));
  cluster_.get_simulator().run_for(2 * cluster_.get_options().server.shard.listing_timeout);
  size_t entry_count = 0;
  ASSERT_OK(cluster_.run_task(stream.read_entries(2, [&](const DirectoryEntry&, uint64_t) { return ++entry_count; })));
  EXPECT_EQ(entry_count, kFileCount + 2);
}

// The owner of the directory replaces the caller's file at every time between the permission check and the removal.
TEST_F(FileSystemTest, StickyBitProtectsAFileThatReplacesTheCheckedOne) {
  constexpr uint32_t kUserId = 1000;
  ASSERT_OK(cluster_.run_task(other_.set_attributes(kRootId, {.mode = 01777})));
  const Caller caller = make_caller(kUserId);
  const std::vector<std::function<Task<Status>()>> removals = {
      [&] { return file_system_.get_name_changes().unlink(caller, kRootNodeId, "name"); },
      [&] { return file_system_.get_name_changes().rename(caller, kRootNodeId, "name", kRootNodeId, "moved", 0); },
      [&] { return file_system_.get_name_changes().rename(caller, kRootNodeId, "own", kRootNodeId, "name", 0); }};
  for (const auto& start_removal : removals) {
    std::set<bool> outcomes;
    for (Duration delay = 0ns; delay < 18ms; delay += 100us) {
      for (const char* name : {"name", "own"}) {
        std::ignore = cluster_.run_task(other_.unlink({kRootId, name}));
        ASSERT_OK(cluster_.run_task(other_.create({kRootId, name}, {.user_id = kUserId})));
      }
      ASSERT_OK_AND_ASSIGN(const Attributes protected_file, cluster_.run_task(other_.create({kRootId, "new"}, {})));
      const auto remove_after_delay = [&]() -> Task<Status> {
        co_await sleep_for(mount_.get_client().get_runtime(), delay);
        co_return co_await start_removal();
      };
      const auto replace_file = [&]() -> Task<Status> {
        co_await sleep_for(other_.get_runtime(), 10ms);
        HLFS_CO_TRY(co_await other_.rename({kRootId, "new"}, {kRootId, "name"}));
        co_return {};
      };
      std::vector<Task<Status>> tasks;
      tasks.push_back(remove_after_delay());
      tasks.push_back(replace_file());
      const std::vector<Status> statuses = cluster_.run_task(wait_for_all(std::move(tasks)));
      if (!statuses[0]) EXPECT_ERROR(statuses[0], ErrorCode::kNotPermitted);
      ASSERT_OK(statuses[1]);
      outcomes.insert(statuses[0].has_value());
      ASSERT_OK_AND_ASSIGN(const Attributes file, cluster_.run_task(other_.lookup({kRootId, "name"})));
      ASSERT_EQ(file.file_id(), protected_file.file_id());
    }
    EXPECT_EQ(outcomes.size(), 2);
  }
}

TEST_F(FileSystemTest, EvictionToALimitOfZeroEndsWithTheLastNode) {
  MountedFileSystem file_system(mount_.get_client(), kernel_cache_, processes_, {.maximum_node_count = 0});
  ASSERT_OK_AND_ASSIGN(const NodeEntry entry, cluster_.run_task(file_system.get_name_lookup().lookup(
                                                  make_caller(), kRootNodeId, "directory")));
  file_system.get_state().nodes.forget_lookups(entry.node_id, 1);
  cluster_.get_simulator().run_for(3s);
  EXPECT_TRUE(kernel_cache_.invalidated_names.empty());
}

TEST_F(FileSystemTest, EvictionSkipsAnExistingDirectory) {
  const ExpectedEvents events{"fuse.node_evicted"};
  MountedFileSystem file_system(mount_.get_client(), kernel_cache_, processes_, {.maximum_node_count = 1});
  for (const char* name : {"directory", "file"}) {
    ASSERT_OK(cluster_.run_task(file_system.get_name_lookup().lookup(make_caller(), kRootNodeId, name)));
  }
  cluster_.get_simulator().run_for(5s);
  EXPECT_EQ(kernel_cache_.invalidated_names, std::set<std::string>{"file"});
}

}  // namespace
}  // namespace hlfs
