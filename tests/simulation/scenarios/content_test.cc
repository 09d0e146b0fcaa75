// Scenarios 13 to 16: content and attributes.
#include "history/content.h"
#include "admin/snapshot_admin.h"
#include "cluster_map/map_queries.h"

#include "shard/shard.h"
#include "simulation/scenarios/scenario.h"
#include "support/expected_events.h"

namespace hlfs::history {
namespace {

constexpr uint64_t kGibibyte = uint64_t{1} << 30;

Task<Status> write_and_flush(OpenFile& file, uint64_t offset, std::string data) {
  HLFS_CO_TRY(co_await file.write(offset, Buffer(std::move(data))));
  co_return co_await file.flush();
}

// Writes 60 bytes at the start of each block.
Task<Status> write_blocks(OpenFile& file, uint64_t block_count) {
  for (uint64_t index = 0; index < block_count; ++index) {
    HLFS_CO_TRY(co_await file.write(index * kTransferBlockBytes, Buffer(generate_content(1, 60))));
  }
  co_return co_await file.flush();
}

TEST_P(MigrationScenario, OpenFileIsModifiedDuringMove) {
  has_complete_history_ = false;
  const EntryName name = find_name_on(kNewShard, "open");
  const std::string path = "/scenario/" + name.name;
  PathClient paths(client_.get_client());
  PathClient other_paths(other_client_.get_client());
  std::string expected = generate_content(1, 3000);
  ASSERT_OK(cluster_.run_task(paths.create_file(path, Buffer(expected))));
  ASSERT_OK_AND_ASSIGN(const auto file, cluster_.run_task(paths.open_file(path)));
  reach_step(file->get_file_id());

  ASSERT_OK(cluster_.run_task(write_and_flush(*file, 100, std::string(200, 'a'))));
  ASSERT_OK(cluster_.run_task(file->append(Buffer(std::string(500, 'b')))));
  ASSERT_OK(cluster_.run_task(file->truncate(3200)));
  ASSERT_OK_AND_ASSIGN(const auto other_file, cluster_.run_task(other_paths.open_file(path)));
  ASSERT_OK(cluster_.run_task(write_and_flush(*other_file, 1000, std::string(100, 'c'))));
  expected.replace(100, 200, 200, 'a').append(200, 'b').replace(1000, 100, 100, 'c');
  EXPECT_EQ(cluster_.run_task(paths.read_file(path)).value_or(Buffer()).get_view(), expected);

  finish_rebalance();
  ASSERT_OK(cluster_.run_task(write_and_flush(*file, 0, "d")));
  expected[0] = 'd';
  EXPECT_EQ(cluster_.run_task(other_paths.read_file(path)).value_or(Buffer()).get_view(), expected);
}

TEST_P(MigrationScenario, TruncationThatTakesSeveralLogEntriesRacesMove) {
  has_complete_history_ = false;
  const EntryName name = find_name_on(kNewShard, "sparse");
  const FileId file_id = create_file(name, 0);
  const std::string data = generate_content(1, 60);
  ASSERT_OK_AND_ASSIGN(const auto file, cluster_.run_task(client_.get_client().open_file(file_id)));
  ASSERT_OK(cluster_.run_task(write_blocks(*file, 2000)));
  reach_step(file_id);
  const ExpectedEvents events{"content.truncated_blocks_deleted"};

  ASSERT_OK(cluster_.run_task(file->truncate(40)));
  finish_rebalance();
  EXPECT_EQ(locate_file(name).attributes.allocated_bytes(), 40);
  EXPECT_EQ(cluster_.run_task(file->read(0, 100)).value_or(Buffer()).get_view(), data.substr(0, 40));
}

TEST_P(MigrationScenario, HoleThatTakesSeveralLogEntriesRacesMove) {
  has_complete_history_ = false;
  const EntryName name = find_name_on(kNewShard, "sparse");
  const FileId file_id = create_file(name, 0);
  ASSERT_OK_AND_ASSIGN(const auto file, cluster_.run_task(client_.get_client().open_file(file_id)));
  ASSERT_OK(cluster_.run_task(write_blocks(*file, 2000)));
  reach_step(file_id);
  const ExpectedEvents events{"content.removal_split"};

  ASSERT_OK(cluster_.run_task(file->punch_hole(40, 2000 * kTransferBlockBytes)));
  finish_rebalance();
  EXPECT_EQ(locate_file(name).attributes.allocated_bytes(), 40);
  EXPECT_EQ(cluster_.run_task(file->read(0, 60)).value_or(Buffer()).get_view(),
            generate_content(1, 60).substr(0, 40) + std::string(20, '\0'));
}

// A file whose blocks take many log entries to delete.
class TruncationScenario : public Scenario {
 protected:
  static constexpr uint64_t kBlockCount = 8000;
  static constexpr uint64_t kOldSize = (kBlockCount - 1) * kTransferBlockBytes + 60;
  static constexpr uint64_t kNewSize = kTransferBlockBytes + 5000;  // In a hole: those have whole blocks of 4 KiB.

  void SetUp() override {
    has_complete_history_ = false;
    ASSERT_OK_AND_ASSIGN(const auto file, cluster_.run_task(client_.get_client().open_file(file_id_)));
    ASSERT_OK(cluster_.run_task(write_blocks(*file, kBlockCount)));
  }
  Attributes get_attributes() { return cluster_.run_task(other_client_.get_client().get_attributes(file_id_)).value(); }

  const FileId file_id_ = create_file(find_name_on(ShardId{1}, "sparse"), 0);
};

TEST_P(TruncationScenario, OtherClientAndNewLeaderSeeNoIntermediateSize) {
  const PendingOutcome truncation = start_operation(client_, make_truncate(file_id_, kNewSize));
  Attributes attributes = get_attributes();
  while (attributes.size() == kOldSize) attributes = get_attributes();
  EXPECT_EQ(attributes.size(), kNewSize);
  EXPECT_EQ(attributes.allocated_bytes(), 120);
  interrupt_server(cluster_.get_server(1));
  EXPECT_EQ(get_attributes().size(), kNewSize);
  EXPECT_OK(wait_for_outcome(truncation));
}

TEST_P(TruncationScenario, TruncatedBlocksAreNeverVisibleAgain) {
  ASSERT_OK_AND_ASSIGN(const auto file, cluster_.run_task(client_.get_client().open_file(file_id_)));
  ASSERT_OK(cluster_.run_task(file->truncate(kNewSize)));
  EXPECT_ERROR(cluster_.run_task(file->seek(kNewSize - 1, SeekTarget::kData)), ErrorCode::kPastEndOfFile);
  const uint64_t step_count = get_event_count("content.truncated_blocks_deleted");
  ASSERT_OK(cluster_.run_task(write_and_flush(*file, kOldSize, "a")));
  EXPECT_GT(get_event_count("content.truncated_blocks_deleted"), step_count);
  EXPECT_EQ(cluster_.run_task(file->seek(kNewSize, SeekTarget::kData)).value_or(0), kOldSize - 60);
  EXPECT_EQ(get_attributes().allocated_bytes(), 121);
}

// The simulation ends at a scan of more than kScanRowLimit rows.
TEST_P(TruncationScenario, HolePunchTakesBoundedSteps) {
  ASSERT_OK_AND_ASSIGN(const auto file, cluster_.run_task(client_.get_client().open_file(file_id_)));
  ASSERT_OK(cluster_.run_task(file->punch_hole(40, kOldSize - 50)));
  EXPECT_EQ(get_attributes().allocated_bytes(), 50);
  EXPECT_EQ(get_attributes().size(), kOldSize);
}

TEST_P(TruncationScenario, TruncationsCountAllocatedBytesInBoundedSteps) {
  const ExpectedEvents events{"content.allocation_counted_in_steps"};
  ASSERT_OK_AND_ASSIGN(const auto file, cluster_.run_task(client_.get_client().open_file(file_id_)));
  // The first counts the removed blocks, and the second the kept ones.
  for (const uint64_t block_count : {6500, 1500}) {
    ASSERT_OK(cluster_.run_task(file->truncate(block_count * kTransferBlockBytes + 25)));
    EXPECT_EQ(get_attributes().allocated_bytes(), block_count * 60 + 25);
  }
}

TEST_P(TruncationScenario, SeekInSnapshotPassesLaterBlocksInBoundedSteps) {
  ASSERT_OK_AND_ASSIGN(const auto file, cluster_.run_task(client_.get_client().open_file(file_id_)));
  ASSERT_OK(cluster_.run_task(file->punch_hole(0, kOldSize - 60)));
  ASSERT_OK(cluster_.run_task(create_snapshot(cluster_.get_admin(), "sparse")));
  ASSERT_OK(cluster_.run_task(write_blocks(*file, kScanRowLimit + 1)));
  Client& reader = cluster_.add_client({.snapshot_name = "sparse"}).get_client();
  ASSERT_OK_AND_ASSIGN(const auto old_file, cluster_.run_task(reader.open_file(file_id_)));
  EXPECT_EQ(cluster_.run_task(old_file->seek(0, SeekTarget::kData)).value_or(0), kOldSize - 60);
}

TEST_P(TruncationScenario, ViewDigestsAllBlocksInBoundedSteps) {
  const auto read_digest = [this] {
    Router& router = cluster_.get_admin().get_router();
    ShardCall call = router.make_call(kPeerTimeout);
    call.request.mutable_read_view()->set_file_id(file_id_);
    call.request.mutable_read_view()->set_includes_content(true);
    return cluster_.run_task(router.call_shard(ShardId{1}, call)).value().view().copy().content_digest();
  };
  const uint64_t digest = read_digest();
  EXPECT_EQ(read_digest(), digest);
  expect_success(make_write(file_id_, kOldSize - 10, 10, 2));
  EXPECT_NE(read_digest(), digest);
}

INSTANTIATE_TEST_SUITE_P(, TruncationScenario, testing::Values(Timing{.step = "move.staged"}), get_timing_name);

Task<> write_continuously(RecordingClient& client, FileId file_id, const bool& is_stopping) {
  uint64_t seed = 0;
  while (!is_stopping) {
    ++seed;
    EXPECT_OK(co_await client.execute(make_write(file_id, seed * 37 % 1400, 100, seed)));
  }
}

TEST_P(MigrationScenario, FileUnderContinuousWritesFinishesMoving) {
  const EntryName name = find_name_on(kNewShard, "busy");
  const FileId file_id = create_file(name);
  bool is_stopping = false;
  TaskScope writers;
  for (SimulatedClient* client : {&client_, &other_client_}) {
    writers.spawn(write_continuously(client->get_recording_client(), file_id, is_stopping));
  }
  reach_step(file_id);
  finish_rebalance();
  EXPECT_EQ(locate_file(name).home, kNewShard);
  is_stopping = true;
  cluster_.run_task(writers.wait_until_empty());
}

TEST_P(MigrationScenario, MoveKeepsHolesAndAttributes) {
  Client& client = client_.get_client();
  const EntryName sparse_name = find_name_on(kNewShard, "sparse");
  const FileId sparse_id = create_file(sparse_name, 0);
  expect_success(make_write(sparse_id, kGibibyte, 1 << 20, 1));
  expect_success(make_truncate(sparse_id, 100 * kGibibyte));
  const FileId hole_id = create_file(find_name_on(kNewShard, "hole"), 0);
  expect_success(make_truncate(hole_id, kGibibyte));
  const std::vector<std::pair<FileId, uint32_t>> modes{
      {hole_id, 0600},
      {create_file(find_name_on(kNewShard, "empty"), 0), 01000},
      {create_file(find_name_on(kNewShard, "setgid")), 03755},
      {get_file_id(expect_success(make_create_symlink(find_name_on(kNewShard, "symlink")))), 0777}};
  std::map<FileId, std::string> expected_attributes;
  for (const auto& [file_id, mode] : modes) {
    ASSERT_OK(cluster_.run_task(client.set_attributes(file_id, {.user_id = 1000, .group_id = 2000})));
    expect_success(make_set_mode(file_id, mode));
    expect_success(make_set_xattr(file_id, "user.a", "value"));
    expect_success(make_set_modify_time(file_id, 1'234'567'890'123'456'789));
    expected_attributes[file_id] = cluster_.run_task(client.get_attributes(file_id)).value().DebugString();
  }
  reach_step(sparse_id);

  expect_success(make_set_mode(sparse_id, 01644));
  expect_success(make_set_modify_time(sparse_id, 987'654'321));
  expect_success(make_set_xattr(sparse_id, "user.b", "during the move"));
  expected_attributes[sparse_id] = cluster_.run_task(client.get_attributes(sparse_id)).value().DebugString();
  interrupt_server(get_held_server());

  finish_rebalance();
  EXPECT_EQ(locate_file(sparse_name).home, kNewShard);
  EXPECT_EQ(locate_file(sparse_name).attributes.allocated_bytes(), 1 << 20);
  EXPECT_LT(cluster_.get_server(kNewShard).get_drive().get_used_bytes(), 64 << 20);
  for (const auto& [file_id, attributes] : expected_attributes) {
    EXPECT_EQ(cluster_.run_task(client.get_attributes(file_id)).value().DebugString(), attributes);
  }
  expect_success(make_read(sparse_id, kGibibyte, 2 << 20));
  ASSERT_OK_AND_ASSIGN(const auto file, cluster_.run_task(client.open_file(sparse_id)));
  EXPECT_EQ(cluster_.run_task(file->seek(0, SeekTarget::kData)).value_or(0), kGibibyte);
  EXPECT_EQ(cluster_.run_task(file->seek(kGibibyte, SeekTarget::kHole)).value_or(0), kGibibyte + (1 << 20));
}

// A shard accepts data while a majority of its replicas has space, so all of the destination's disks fill up.
TEST_P(MigrationScenario, FullDestinationBlocksOnlyItsMovesUntilSpaceReturns) {
  const EntryName name = find_name_on(kNewShard, "large");
  const EntryName deleted_name = find_name_on(kNewShard, "deleted");
  const FileId file_id = create_file(name, 1 << 20);
  create_file(deleted_name);
  reach_step(file_id);
  const ClusterMapHandle map = cluster_.fetch_map().value();
  for (const uint32_t member : list_voters(map->shards(kNewShard))) {
    SimulatedDrive& drive = cluster_.get_server(member).get_drive();
    drive.get_options().capacity_bytes = drive.get_used_bytes() + (512 << 10);
  }
  simulator_.run_for(5s);

  EXPECT_EQ(expect_success(make_read(file_id, 0, 1 << 20)).length(), 1 << 20);
  expect_success(make_unlink(deleted_name));
  RebalanceStatus status;
  const auto names_full_disk = testing::Contains(testing::ContainsRegex("full|space"));
  // The first attempt of a move that has begun late may still be running, and a full leader may be handing over.
  for (const Instant deadline = simulator_.get_time() + (is_forced() ? 0s : kPeerTimeout);; simulator_.run_for(100ms)) {
    ASSERT_OK_AND_ASSIGN(status, cluster_.run_task(cluster_.get_admin().get_rebalance_status()));
    if (testing::Value(status.blocked_reasons, names_full_disk) || simulator_.get_time() >= deadline) break;
  }
  if (is_step_one_of({"handoff.switched", "handoff.released", "handoff.committed", "move.selected"})) {
    EXPECT_NE(locate_file(name).home, kNewShard);
  }
  if (locate_file(name).home != kNewShard) {
    EXPECT_NE(status.state, "idle");
    EXPECT_THAT(status.blocked_reasons, names_full_disk);
  }

  DriveOptions& destination_drive = cluster_.get_server(kNewShard).get_drive().get_options();
  destination_drive.error_probability = 1;
  for (const uint32_t member : list_voters(map->shards(kNewShard))) {
    cluster_.get_server(member).get_drive().get_options().capacity_bytes = DriveOptions().capacity_bytes;
  }
  simulator_.run_for(3s);
  expect_success(make_read(file_id, 0, 1 << 20));
  destination_drive.error_probability = 0;
  finish_rebalance();
  EXPECT_EQ(locate_file(name).home, kNewShard);
}

TEST_P(MigrationScenario, WorkflowSeesRenameOrderedTimesAndUnchangedAttributes) {
  const EntryName input = find_name_on(ShardId{0}, "input");
  const EntryName temporary = find_name_on(ShardId{1}, "out.tmp");
  const EntryName output = find_name(directory_id_, "out.bam", [this](const EntryName& name) {
    return get_old_shard(name) == ShardId{1} && get_new_shard(name) == kNewShard;
  });
  const EntryName index = find_name_on(ShardId{2}, "out.bam.bai");
  cluster_.get_server(0).get_process().step_wall_clock(400ms);
  cluster_.get_server(2).get_process().step_wall_clock(-400ms);
  EXPECT_ERROR(execute_other(make_lookup(output)), ErrorCode::kNotFound);
  create_file(input);
  const FileId output_id = create_file(temporary);
  EXPECT_OK(execute_other(make_lookup(temporary)));
  expect_success(make_rename(temporary, output));
  create_file(index);

  Client& scheduler = other_client_.get_client();
  const auto read_attributes = [&] {
    std::vector<Attributes> attributes;
    for (const EntryName& name : {input, output, index, EntryName{kRootId, "scenario"}}) {
      attributes.push_back(cluster_.run_task(scheduler.lookup(name, {.needs_directory_times = true})).value());
      attributes.back().clear_layout_epoch();
    }
    return attributes;
  };
  EXPECT_OK(execute_other(make_lookup(output)));
  EXPECT_ERROR(execute_other(make_lookup(temporary)), ErrorCode::kNotFound);
  EXPECT_OK(execute_other(make_list(directory_id_)));
  const std::vector<Attributes> before = read_attributes();
  EXPECT_LT(before[0].modify_time(), before[1].modify_time());
  EXPECT_LT(before[1].modify_time(), before[2].modify_time());

  const auto expect_unchanged = [&] {
    const std::vector<Attributes> after = read_attributes();
    for (size_t index = 0; index < after.size(); ++index)
      EXPECT_EQ(after[index].DebugString(), before[index].DebugString());
  };
  reach_step(output_id);
  expect_unchanged();
  EXPECT_OK(cluster_.run_task(read_tree(other_client_.get_recording_client(), directory_id_)));
  finish_rebalance();
  expect_unchanged();
}

}  // namespace
}  // namespace hlfs::history
