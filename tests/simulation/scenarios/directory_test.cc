// Scenarios 11 and 12: listing and removal of directories.
#include <set>

#include "simulation/scenarios/scenario.h"

namespace hlfs::history {
namespace {

constexpr size_t kConcurrentTaskCount = 32;

// Names whose index is at least `file_count` are directories.
Task<Status> create_entries(Client& client, FileId directory_id, size_t first_index, size_t file_count,
                            size_t entry_count) {
  for (size_t index = first_index; index < entry_count; index += kConcurrentTaskCount) {
    const NewFile file{.type = index < file_count ? proto::FILE_TYPE_REGULAR : proto::FILE_TYPE_DIRECTORY};
    HLFS_CO_TRY(co_await client.create({directory_id, std::to_string(index)}, file));
  }
  co_return Status();
}

Task<Result<std::multiset<std::string>>> list_slowly(Client& client, FileId directory_id, Duration page_delay) {
  HLFS_CO_TRY_ASSIGN(const auto listing, co_await client.open_listing(directory_id));
  std::multiset<std::string> names;
  while (true) {
    HLFS_CO_TRY_ASSIGN(const std::vector<DirectoryEntry> page, co_await listing->read_page());
    if (page.empty()) co_return names;
    for (const DirectoryEntry& entry : page) names.insert(entry.name);
    co_await sleep_for(client.get_runtime(), page_delay);
  }
}

// A listing may fail when a leader changes. It may never succeed with other names.
Task<Status> check_listing(Client& client, FileId directory_id, std::multiset<std::string> expected_names) {
  while (true) {
    auto names = co_await list_slowly(client, directory_id, 50ms);
    if (has_error(names, ErrorCode::kSnapshotExpired)) continue;
    if (!names) co_return Failure(names.error());
    EXPECT_TRUE(*names == expected_names) << names->size() << " names, expected " << expected_names.size();
    co_return Status();
  }
}

}  // namespace

void Scenario::list_during_rebalance(size_t file_count, size_t directory_count) {
  has_complete_history_ = false;
  const EntryName moving = find_name_on(kNewShard, "moving");
  const FileId file_id = create_file(moving);
  std::multiset<std::string> names{moving.name};
  for (size_t index = 0; index < file_count + directory_count; ++index) names.insert(std::to_string(index));
  std::vector<Task<Status>> tasks;
  tasks.reserve(kConcurrentTaskCount);
  for (size_t index = 0; index < kConcurrentTaskCount; ++index) {
    tasks.push_back(
        create_entries(client_.get_client(), directory_id_, index, file_count, file_count + directory_count));
  }
  run_tasks(std::move(tasks));

  std::array<std::optional<Status>, 3> results;
  TaskScope listings;
  const auto start_listing = [&](size_t index) {
    listings.spawn(store_result(check_listing(other_client_.get_client(), directory_id_, names), results[index]));
  };
  start_listing(0);
  reach_step(file_id);
  start_listing(1);
  finish_rebalance();
  // The removal moves entries in the other direction.
  start_listing(2);
  EXPECT_OK(cluster_.run_task(cluster_.get_admin().remove_servers({ServerId{1}})));
  cluster_.run_task(listings.wait_until_empty());
  for (const std::optional<Status>& result : results) EXPECT_OK(*result);
}

void Scenario::remove_tree_during_rebalance(size_t file_count) {
  const EntryName run = find_name_on(kNewShard, "run");
  const FileId run_id = create_directory(run);
  const FileId reference_id = create_file({directory_id_, "reference"});
  for (size_t index = 0; index < file_count; ++index) {
    const EntryName name{run_id, std::to_string(index)};
    create_file({run_id, "new"}, 100);
    expect_success(make_rename({run_id, "new"}, name));
    expect_success(make_link(reference_id, {run_id, name.name + ".ref"}));
  }
  reach_step(run_id);
  const uint64_t failed_move_count = get_event_count("move.failed");

  const Outcome listing = expect_success(make_list(run_id));
  for (const ListedEntry& entry : listing.entries()) {
    const PendingOutcome lookup = start_operation(other_client_, make_lookup({run_id, entry.name()}));
    expect_success(make_unlink({run_id, entry.name()}));
    std::ignore = wait_for_outcome(lookup);
  }
  expect_success(make_remove_directory(run));

  finish_rebalance();
  EXPECT_ERROR(execute_other(make_lookup(run)), ErrorCode::kNotFound);
  EXPECT_ERROR(execute_other(make_create({run_id, "late"})), ErrorCode::kNotFound);
  expect_name({directory_id_, "reference"}, reference_id, 1);
  EXPECT_EQ(get_event_count("move.failed"), failed_move_count);
}

namespace {

TEST_P(MigrationScenario, ListingReturnsEachNameOnce) { list_during_rebalance(300, 20); }
TEST_P(LargeScenario, ListingOfHundredThousandFilesReturnsEachNameOnce) { list_during_rebalance(100'000, 1000); }

TEST_P(MigrationScenario, ListingWaitsForUnreachableShard) {
  const FileId file_id = create_file(find_name_on(kNewShard, "moving"));
  for (int index = 0; index < 50; ++index) create_file({directory_id_, std::to_string(index)}, 0);
  reach_step(file_id);
  const ShardId unreachable_shard = get_third_shard({kRootId, "scenario"});
  for (const uint32_t member : cluster_.get_admin().get_maps().get_map()->shards(unreachable_shard).members()) {
    cluster_.get_network().partition(other_client_.get_process(), cluster_.get_server(member).get_process());
  }
  const PendingOutcome listing = start_operation(other_client_, make_list(directory_id_));
  simulator_.run_for(3s);
  cluster_.get_network().heal_all();
  ASSERT_OK_AND_ASSIGN(const Outcome outcome, wait_for_outcome(listing));
  EXPECT_EQ(outcome.entries_size(), 51);
}

TEST_P(MigrationScenario, BulkDeleteSucceedsInOnePass) { remove_tree_during_rebalance(40); }
TEST_P(LargeScenario, BulkDeleteOfThousandsOfNamesSucceedsInOnePass) { remove_tree_during_rebalance(2000); }

TEST_P(OperationScenario, ExactlyOneOfRemoveDirectoryAndCreateSucceeds) {
  for (int round = 0; round < 8; ++round) {
    const EntryName name = find_name_on(ShardId{1}, fmt::format("d{}-", round));
    const FileId removed_id = create_directory(name);
    const EntryName child = find_name_on(ShardId{2}, "f", removed_id);
    if (round % 2 == 0) {  // The child's shard then has its grant already.
      create_file(child);
      expect_success(make_unlink(child));
    }
    hold_step({removed_id});
    const PendingOutcome pending_removal = start_operation(client_, make_remove_directory(name));
    wait_for_step(1ms);
    const Result<Outcome> creation = execute_other(make_create(child));
    const Result<Outcome> removal = wait_for_outcome(pending_removal);
    EXPECT_OK(creation ? creation : removal);
    EXPECT_ERROR(creation ? removal : creation, creation ? ErrorCode::kNotEmpty : ErrorCode::kNotFound);
  }
}

class InheritedLeaseScenario : public Scenario {
 protected:
  InheritedLeaseScenario() : Scenario(make_options()) {}

  // A lease outlasts an election.
  static SimulatedClusterOptions make_options() {
    SimulatedClusterOptions options;
    options.server.shard.directory_lease_duration = 2s;
    return options;
  }
};

INSTANTIATE_TEST_SUITE_P(, InheritedLeaseScenario, testing::Values(Timing{.step = "forced"}), get_timing_name);

TEST_P(InheritedLeaseScenario, NewLeaderWaitsOutTheLeaseOfDirectoryThatItKnowsOnlyFromAnIntent) {
  const ShardId source_shard = get_birth_shard(directory_id_);
  const ShardId empty_shard{source_shard == 1 ? 2U : 1U};
  const EntryName source = find_name_on(source_shard, "source");
  const EntryName target = find_name_on(empty_shard, "target");
  const FileId moved_id = create_directory(source);
  bool has_moved = false;
  on_step_ = [&](const ProtocolStep& step) { has_moved |= step.name == "move.committed" && step.file_id == moved_id; };
  expect_success(make_rename(source, target));
  ASSERT_TRUE(simulator_.run_until([&] { return has_moved; }, 1min));
  // The lookup gets a lease before the destination has written the resolution of its intent.
  simulator_.run_for(2ms);
  expect_success(make_lookup(target));
  interrupt_server(cluster_.get_server(empty_shard));
  EXPECT_OK(execute_other(make_remove_directory(target)));
  EXPECT_ERROR(execute(make_lookup(target)), ErrorCode::kNotFound);
}

}  // namespace
}  // namespace hlfs::history
