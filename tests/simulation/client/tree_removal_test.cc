// A recursive removal beside the rename of one of its directories.
#include "client/tree_removal.h"

#include "simulation/client/client_fixture.h"

namespace hlfs {
namespace {

constexpr size_t kFileCount = 1500;

class TreeRemovalTest : public ClientFixture {
 protected:
  explicit TreeRemovalTest(uint64_t seed = 1)
      : ClientFixture({.seed = seed, .server_count = 5, .server = {.cluster_id = 1}}) {}

  // The renames leave most files on another shard than their names.
  void create_files(const std::string& directory, size_t file_count) {
    ASSERT_OK(run_task(second_.create_directories(directory)));
    std::vector<Task<Result<Attributes>>> creations;
    std::vector<Task<Result<Attributes>>> renames;
    for (size_t index = 0; index < file_count; ++index) {
      creations.push_back(second_.create_file(fmt::format("/new{}", index)));
      renames.push_back(second_.rename(fmt::format("/new{}", index), fmt::format("{}/{}", directory, index)));
    }
    ASSERT_OK(run_task(wait_for_all_values(std::move(creations))));
    ASSERT_OK(run_task(wait_for_all_values(std::move(renames))));
  }

  void start_removal() {
    create_files("/trash/run", kFileCount);
    tasks_.spawn(store_result(remove_tree(first_, "/trash", removed_count_), status_));
    ASSERT_TRUE(simulator_.run_until([&] { return removed_count_ > 0; }, 1min));
  }

  size_t count_rescued_files() { return run_task(second_.list_directory("/rescued")).value().size(); }

  void expect_no_removal_after_rename(const std::function<void()>& end_fault) {
    ASSERT_OK(run_task(second_.rename("/trash/run", "/rescued")));
    const size_t listed_count = count_rescued_files();
    ASSERT_GT(listed_count, 0);
    end_fault();
    ASSERT_TRUE(simulator_.run_until([&] { return status_.has_value(); }, 5min));
    EXPECT_OK(*status_);
    EXPECT_EQ(count_rescued_files(), listed_count);
    EXPECT_ERROR(run_task(second_.get_attributes("/trash")), ErrorCode::kNotFound);
  }

  std::atomic<uint64_t> removed_count_ = 0;
  std::optional<Status> status_;
  TaskScope tasks_;
};

class RenamedTreeTest : public TreeRemovalTest, public testing::WithParamInterface<uint64_t> {
 protected:
  RenamedTreeTest() : TreeRemovalTest(GetParam()) {}
};
INSTANTIATE_TEST_SUITE_P(Seeds, RenamedTreeTest, testing::Range<uint64_t>(0, 3));

TEST_P(RenamedTreeTest, DelayedRequestsRemoveNothing) {
  start_removal();
  cluster_.get_network().partition(first_machine_.get_process(), cluster_.get_server(GetParam()).get_process());
  expect_no_removal_after_rename([&] { cluster_.heal_faults(); });
}

TEST_P(RenamedTreeTest, PausedClientRemovesNothing) {
  start_removal();
  first_machine_.get_process().pause(GetParam() == 0 ? PauseMode::kStoppedClocks : PauseMode::kRunningClocks);
  expect_no_removal_after_rename([&] { first_machine_.get_process().resume(); });
}

TEST_P(RenamedTreeTest, PausedServerRemovesNothing) {
  start_removal();
  cluster_.get_server(GetParam()).get_process().pause();
  expect_no_removal_after_rename([&] { cluster_.heal_faults(); });
}

TEST_P(RenamedTreeTest, DelayedRemovalsOfSingleEntriesRemoveNothing) {
  create_files("/trash/run", 50);
  const FileId directory_id = run_task(first_.resolve_directory("/trash/run")).value();
  std::vector<Task<Status>> removals;
  const std::vector<DirectoryEntry> entries = run_task(first_.list_directory("/trash/run")).value();
  removals.reserve(entries.size());
  for (const DirectoryEntry& entry : entries) {
    removals.push_back(remove_entry_in_place(first_, "/trash/run", directory_id, entry));
  }
  ASSERT_OK(run_task(std::move(removals.back())));
  removals.pop_back();
  cluster_.get_network().partition(first_machine_.get_process(), cluster_.get_server(GetParam()).get_process());
  std::optional<std::vector<Status>> statuses;
  tasks_.spawn(store_result(wait_for_all(std::move(removals)), statuses));
  ASSERT_OK(run_task(second_.rename("/trash/run", "/rescued")));
  const size_t listed_count = count_rescued_files();
  ASSERT_GT(listed_count, 0);
  cluster_.heal_faults();
  ASSERT_TRUE(simulator_.run_until([&] { return statuses.has_value(); }, 5min));
  EXPECT_EQ(count_rescued_files(), listed_count);
  EXPECT_ERROR(run_task(remove_entry_in_place(first_, "/trash/run", directory_id, entries.front())),
               ErrorCode::kNotFound);
}

TEST_F(TreeRemovalTest, DeepTreeIsRemovedWithRoundTripsOfHalfASecond) {
  create_files("/trash/a/b/c/d/e/f/g/h", 100);
  cluster_.get_network().set_send_delay(first_machine_.get_process(), 500ms);
  EXPECT_OK(run_task(remove_tree(first_, "/trash", removed_count_)));
  EXPECT_EQ(removed_count_, 109);
}

TEST_F(TreeRemovalTest, TreeIsRemovedOverALinkThatQueuesRequestsForSeconds) {
  create_files("/trash/run", kFileCount);
  cluster_.get_network().limit_bandwidth(first_machine_.get_process(), 32 << 10);
  EXPECT_OK(run_task(remove_tree(first_, "/trash", removed_count_)));
  EXPECT_EQ(removed_count_, kFileCount + 2);
}

}  // namespace
}  // namespace hlfs
