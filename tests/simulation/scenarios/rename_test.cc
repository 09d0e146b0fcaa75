// Scenarios 4 to 6: renames.
#include "simulation/scenarios/scenario.h"

namespace hlfs::history {
namespace {

constexpr size_t kVersionBytes = 100;

TEST_P(MigrationScenario, RenameAfterOutdatedLookupSucceeds) {
  const EntryName source = find_name_on(kNewShard, "out");
  const EntryName target = find_name_on(get_third_shard(source), "out.bam");
  const FileId file_id = create_file(source);
  EXPECT_OK(execute_other(make_lookup(source)));
  reach_step(file_id);
  const uint64_t during_count = get_event_count("race.rename_during_move");
  const uint64_t after_count = get_event_count("race.rename_after_move");

  EXPECT_OK(execute_other(make_rename(source, target)));
  if (is_step_one_of({"move.selected", "move.staged"})) {
    EXPECT_EQ(get_event_count("race.rename_during_move"), during_count + 1);
  } else if (is_step_one_of({"move.locked", "move.prepared", "move.committed", "repair.started"})) {
    EXPECT_GT(get_event_count("race.rename_after_move"), after_count);
  }

  finish_rebalance();
  expect_name(target, file_id, 1);
  EXPECT_ERROR(execute(make_lookup(source)), ErrorCode::kNotFound);
}

TEST_P(MigrationScenario, OneOfTwoRenamesToDifferentNamesSucceeds) {
  const EntryName source = find_name_on(kNewShard, "out");
  const std::array targets{find_name_on(get_third_shard(source), "x"), find_name_on(get_old_shard(source), "y")};
  const FileId file_id = create_file(source);
  EXPECT_OK(execute_other(make_lookup(source)));
  reach_step(file_id);

  const std::array renames{start_operation(client_, make_rename(source, targets[0])),
                           start_operation(other_client_, make_rename(source, targets[1]))};
  while (!renames[0].is_ready() || !renames[1].is_ready()) {
    EXPECT_EQ(expect_success(make_get_attributes(file_id)).file().link_count(), 1);
  }
  const size_t winner = wait_for_outcome(renames[0]) ? 0 : 1;
  EXPECT_OK(wait_for_outcome(renames[winner]));
  EXPECT_ERROR(wait_for_outcome(renames[1 - winner]), ErrorCode::kNotFound);
  finish_rebalance();
  expect_name(targets[winner], file_id, 1);
}

TEST_P(MigrationScenario, OneOfTwoRenamesToOneNameSucceeds) {
  const EntryName source = find_name_on(kNewShard, "out");
  const EntryName target = find_name_on(get_third_shard(source), "x");
  const FileId file_id = create_file(source);
  EXPECT_OK(execute_other(make_lookup(source)));
  reach_step(file_id);

  const PendingOutcome other_rename = start_operation(other_client_, make_rename(source, target));
  const Result<Outcome> first = execute(make_rename(source, target));
  const Result<Outcome> second = wait_for_outcome(other_rename);
  EXPECT_OK(first ? first : second);
  EXPECT_ERROR(first ? second : first, ErrorCode::kNotFound);
  finish_rebalance();
  expect_name(target, file_id, 1);
}

Buffer make_version(uint8_t number) { return Buffer(std::string(kVersionBytes, static_cast<char>(number))); }

Task<Status> replace_repeatedly(Client& client, std::string path, uint8_t writer_index, size_t& running_count) {
  const ScopeGuard guard([&running_count] { --running_count; });
  PathClient paths(client);
  for (int round = 0; round < 4; ++round) {
    const std::string temporary_path = fmt::format("/scenario/temporary-{}-{}", writer_index, round);
    HLFS_CO_TRY(co_await paths.create_file(temporary_path, make_version(writer_index)));
    HLFS_CO_TRY(co_await paths.rename(temporary_path, path));
  }
  co_return Status();
}

Task<Status> read_repeatedly(Client& client, std::string path, const size_t& writer_count) {
  while (writer_count > 0) {
    HLFS_CO_TRY_ASSIGN(const Buffer content, co_await PathClient(client).read_file(path));
    EXPECT_EQ(content.get_view(), make_version(content.empty() ? 0 : content.data()[0]).get_view());
  }
  co_return Status();
}

Task<Status> rename_repeatedly(Client& client, EntryName source, EntryName target) {
  for (int round = 0; round < 30; ++round) {
    Result<Attributes> result = co_await client.rename(source, target);
    if (!has_error(result, ErrorCode::kNotFound)) HLFS_CO_TRY(std::move(result));
  }
  co_return Status();
}

// Fifty concurrent renames have too many orders for the history checker.
TEST_P(MigrationScenario, ManyWritersReplaceOneName) {
  has_complete_history_ = false;
  const EntryName latest = find_name_on(kNewShard, "latest");
  const std::string path = "/scenario/" + latest.name;
  const EntryName first = find_name_on(ShardId{0}, "p");
  const EntryName second = find_name_on(ShardId{1}, "q");
  const FileId alternating_id = create_file(first);
  ASSERT_OK_AND_ASSIGN(const Attributes initial,
                       cluster_.run_task(client_.get_client().create(latest, {}, make_version(0))));
  size_t writer_count = 50;
  std::vector<Task<Status>> tasks;
  tasks.reserve(writer_count + 4);
  for (uint8_t index = 0; index < 50; ++index) {
    tasks.push_back(replace_repeatedly(cluster_.add_client().get_client(), path, index, writer_count));
  }
  for (SimulatedClient* client : {&client_, &other_client_}) {
    tasks.push_back(read_repeatedly(client->get_client(), path, writer_count));
  }
  tasks.push_back(rename_repeatedly(client_.get_client(), first, second));
  tasks.push_back(rename_repeatedly(other_client_.get_client(), second, first));
  reach_step(hlfs::get_file_id(initial));

  run_tasks(std::move(tasks));
  finish_rebalance();
  EXPECT_EQ(expect_success(make_list(directory_id_)).entries_size(), 2);
  expect_name(execute(make_lookup(first)) ? first : second, alternating_id, 1);
}

TEST_P(OperationScenario, DirectoryRenameSurvivesCrashOfEachServer) {
  const FileId done_id = create_directory(find_name_on(ShardId{1}, "done"));
  for (size_t failing_index = 0; failing_index < kNewShard; ++failing_index) {
    const EntryName source = find_name_on(ShardId{2}, fmt::format("run{}-", failing_index));
    const EntryName target = find_name_on(ShardId{3}, source.name, done_id);
    const FileId run_id = create_directory(source);
    const FileId child_id = create_file({run_id, "child"});
    EXPECT_OK(execute_other(make_lookup(source)));
    hold_step({run_id});
    const PendingOutcome rename = start_operation(client_, make_rename(source, target));
    wait_for_step(10ms);

    interrupt_server(cluster_.get_server(failing_index));
    while (!rename.is_ready()) {
      for (const EntryName& name : {target, source}) std::ignore = execute_other(make_lookup(name));
      simulator_.run_for(20ms);
    }
    EXPECT_OK(wait_for_outcome(rename));
    EXPECT_ERROR(execute_other(make_lookup(source)), ErrorCode::kNotFound);
    expect_name(target, run_id, 1);
    expect_name({run_id, "child"}, child_id, 1);
    finish_rebalance();
  }
}

TEST_P(OperationScenario, CrossedDirectoryRenamesLeaveNoCycle) {
  const EntryName first = find_name_on(ShardId{1}, "a");
  const EntryName second = find_name_on(ShardId{2}, "c");
  const FileId first_id = create_directory(first);
  const FileId first_child_id = create_directory({first_id, "b"});
  const FileId second_child_id = create_directory({create_directory(second), "d"});
  hold_step({first_id});
  const PendingOutcome rename = start_operation(client_, make_rename(first, {second_child_id, "a"}));
  wait_for_step(1ms);

  const Result<Outcome> crossed = execute_other(make_rename(second, {first_child_id, "c"}));
  const Result<Outcome> original = wait_for_outcome(rename);
  EXPECT_OK(original ? original : crossed);
  EXPECT_ERROR(original ? crossed : original, ErrorCode::kInvalidArgument);
}

}  // namespace
}  // namespace hlfs::history
