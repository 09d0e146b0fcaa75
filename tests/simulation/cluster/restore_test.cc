// `hlfs cluster restore` under faults, and the servers of the histories that it abandons.
#include <gmock/gmock.h>

#include "admin/cluster_restore.h"
#include "client/path_client.h"
#include "cluster_map/map_queries.h"
#include "fsck/rebuild.h"
#include "fsck/view_transaction.h"
#include "history/workload/operations.h"
#include "replication/replica_context.h"
#include "routing/map_identity.h"
#include "simulation/cluster/three_voters.h"
#include "simulation/simulated_cluster.h"
#include "support/assertions.h"
#include "support/expected_events.h"

namespace hlfs {
namespace {

using Images = std::vector<std::shared_ptr<const DriveImage>>;

class RestoreTest : public testing::Test {
 protected:
  void create_cluster(size_t server_count, uint64_t seed = 1) {
    admins_.clear();
    cluster_.emplace(SimulatedClusterOptions{.seed = seed, .server_count = server_count});
    create_recorded_files();
  }
  // The final check requires these files.
  void create_recorded_files() {
    SimulatedClient& client = cluster_->add_client();
    for (const uint64_t end = file_count_ + 20; file_count_ < end; ++file_count_) {
      ASSERT_OK(
          cluster_->execute(client, history::make_create({kRootId, std::to_string(file_count_)}, 2000, file_count_)));
    }
    client.crash();
  }
  // The final check fails if one of these files exists.
  void create_abandoned_files() {
    SimulatedClient& client = cluster_->add_client();
    for (int index = 0; index < 40; ++index) {
      ASSERT_OK(
          cluster_->run_task(PathClient(client.get_client()).write_file(fmt::format("/x{}", index), Buffer("x"))));
    }
    client.crash();
    run_for(1s);
  }
  SimulatedServer& get_server(size_t index) { return cluster_->get_server(index); }
  void run_for(Duration duration) { cluster_->get_simulator().run_for(duration); }
  Images save_images() {
    Images images;
    for (size_t index = 0; index < cluster_->get_server_count(); ++index) {
      images.push_back(get_server(index).get_drive().save_image());
    }
    return images;
  }
  // The servers without an image stay down.
  void restore_images(const Images& images) {
    for (size_t index = 0; index < cluster_->get_server_count(); ++index) get_server(index).crash();
    for (size_t index = 0; index < images.size(); ++index) {
      get_server(index).get_drive().restore_image(*images[index]);
      get_server(index).start();
    }
  }
  // Each command has its own process.
  Task<Result<RestoreSummary>> start_command(RestoreOptions options = {}) {
    SimulatedProcess& process = cluster_->get_simulator().add_process(fmt::format("restore{}", admins_.size()));
    AdminClient& admin =
        admins_.emplace_back(process, process.get_network(), std::vector{get_server(0).get_process().get_address()});
    return restore_cluster(process, admin, options);
  }
  void restore_without_consent(const Images& images) {
    restore_images(images);
    ASSERT_OK(cluster_->run_task(start_command()));
    ASSERT_OK(cluster_->run_task(cluster_->rebuild_rows()));
    ASSERT_OK(cluster_->check_convergence());
  }
  // The rebuild accepts missing files, and stores its output in `report_`.
  void restore_with_report(const Images& images) {
    restore_images(images);
    ASSERT_OK(cluster_->run_task(start_command()));
    ASSERT_OK(cluster_->run_task(rebuild_derived_rows(admins_.back(), {.accepts_missing_files = true},
                                                      [this](const std::string& line) { report_ += line + "\n"; })));
  }
  bool is_reported(const std::string& text) const { return report_.find(text) != std::string::npos; }
  // Leaves two of five voters.
  void exclude_three_servers(const std::array<uint32_t, 3>& ids) {
    const auto stop_server = [&](size_t index) {
      get_server(ids[index]).crash();
      if (index > 0) run_for(15s);
    };
    for (const size_t index : {0, 1}) stop_server(index);
    exclude_third_server(*cluster_, [&] { stop_server(2); });
  }
  // All copies in these tests are from one instant, so the rebuild changes nothing.
  void finish_restore() {
    ASSERT_OK(cluster_->run_task(cluster_->get_admin().wait_until_serving(1min)));
    const Result<uint64_t> change_count = cluster_->run_task(cluster_->rebuild_rows());
    ASSERT_OK(change_count);
    ASSERT_EQ(*change_count, 0);
  }
  void expect_one_intact_history() {
    finish_restore();
    ASSERT_OK(cluster_->run_task(cluster_->get_admin().wait_until_healthy(1min)));
    create_recorded_files();
    ASSERT_OK(cluster_->check_final_state());
  }

  std::optional<SimulatedCluster> cluster_;
  std::deque<AdminClient> admins_;
  uint64_t file_count_ = 0;
  std::string report_;
};

TEST_F(RestoreTest, SecondUpgradeServesOnlyIfTheFormerReleaseHasRunOnTheCopies) {
  const auto stop_with_format = [this](uint32_t format_version) {
    for (size_t index = 0; index < 3; ++index) {
      get_server(index).crash();
      const std::unique_ptr<Disk> disk = get_server(index).get_drive().open_disk(cluster_->get_simulator());
      proto::ServerIdentity identity;
      ASSERT_TRUE(identity.ParseFromString(cluster_->run_task(disk->read_state_file(kIdentityPath)).value()));
      identity.set_format_version(format_version);
      ASSERT_OK(cluster_->run_task(disk->write_state_file(kIdentityPath, identity.SerializeAsString())));
    }
  };
  const auto count_restored_servers = [this](const Images& images) {
    restore_images(images);
    run_for(5s);
    return std::ranges::count_if(std::array{0, 1, 2}, [this](size_t index) {
      return get_server(index).find_server()->get_status(false).is_restored();
    });
  };
  create_cluster(3);
  stop_with_format(2);
  const Images copies = save_images();
  // Release 0.2.0 continues these copies after the rollback. It leaves no trace in the witness.
  stop_with_format(kDiskFormatVersion);
  ASSERT_EQ(count_restored_servers(save_images()), 0);
  stop_with_format(2);
  const Images continued_copies = save_images();
  for (size_t index = 0; index < 3; ++index) get_server(index).get_witness().erase_progress();

  ASSERT_EQ(count_restored_servers(copies), 0);
  create_abandoned_files();
  const Images upgraded_copies = save_images();
  EXPECT_EQ(count_restored_servers(copies), 3);
  EXPECT_EQ(count_restored_servers(continued_copies), 0);
  ASSERT_OK(cluster_->check_final_state());
  EXPECT_EQ(count_restored_servers(upgraded_copies), 3);
  EXPECT_EQ(count_restored_servers(continued_copies), 3);
}

TEST_F(RestoreTest, CopiesElectNoLeaderBeforeTheCommand) {
  const ExpectedEvents events{"server.restored_directory_detected", "server.restore_plan_applied"};
  for (const size_t server_count : {1, 2, 3, 5}) {
    SCOPED_TRACE(server_count);
    create_cluster(server_count);
    const Images images = save_images();
    create_abandoned_files();
    restore_images(images);
    for (int round = 0; round < 20; ++round) {
      run_for(3s);
      for (size_t index = 0; index < server_count; ++index) {
        ASSERT_FALSE(get_server(index).find_server()->find_replica_host()->knows_leader());
      }
      get_server(round % server_count).crash(CrashMode::kPowerLoss);
      get_server(round % server_count).start();
    }
    ASSERT_OK(cluster_->run_task(start_command()));
    expect_one_intact_history();
  }
}

TEST_F(RestoreTest, NewerCopyOfMetadataMemberDoesNotReferenceMissingBlobs) {
  create_cluster(5);
  PathClient paths(cluster_->add_client().get_client());
  const std::string old_content(2000, 'a');
  ASSERT_OK_AND_ASSIGN(const Attributes file, cluster_->run_task(paths.write_file("/file", Buffer(old_content))));
  run_for(1s);
  Images images = save_images();
  ASSERT_OK_AND_ASSIGN(const Attributes rewritten,
                       cluster_->run_task(paths.write_file("/file", Buffer(std::string(2000, 'b')))));
  ASSERT_EQ(get_birth_shard(FileId{rewritten.file_id()}), get_birth_shard(FileId{file.file_id()}));
  run_for(1s);
  ASSERT_OK_AND_ASSIGN(const ClusterMapHandle map, cluster_->fetch_map());
  for (const uint32_t id : map->shards(get_birth_shard(FileId{file.file_id()})).metadata_members()) {
    images[id] = get_server(id).get_drive().save_image();
  }
  restore_images(images);
  ASSERT_OK(cluster_->run_task(start_command()));
  ASSERT_OK(cluster_->run_task(cluster_->rebuild_rows()));
  ASSERT_OK(cluster_->run_task(cluster_->get_admin().wait_until_healthy(1min)));
  PathClient new_paths(cluster_->add_client().get_client());
  ASSERT_OK_AND_ASSIGN(const Buffer content, cluster_->run_task(new_paths.read_file("/file")));
  EXPECT_EQ(content.get_view(), old_content);
}

// Its answer would make a blob holder skip the blob, and a reader repeat its read until the timeout.
TEST_F(RestoreTest, AbandonedLogOfMetadataMemberProvesNoDeletion) {
  create_cluster(5);
  PathClient paths(cluster_->add_client().get_client());
  ASSERT_OK_AND_ASSIGN(const Attributes file,
                       cluster_->run_task(paths.write_file("/file", Buffer(std::string(2000, 'a')))));
  const ShardId shard = get_birth_shard(FileId{file.file_id()});
  run_for(1s);
  Images images = save_images();
  for (int count = 0; count < 20; ++count) {
    ASSERT_OK(cluster_->run_task(paths.write_file("/file", Buffer(std::string(2000, 'b')))));
  }
  run_for(1s);
  ASSERT_OK_AND_ASSIGN(const ClusterMapHandle map, cluster_->fetch_map());
  for (const uint32_t id : map->shards(shard).metadata_members()) images[id] = get_server(id).get_drive().save_image();
  restore_images(images);
  ASSERT_OK(cluster_->run_task(start_command()));
  for (const uint32_t id : map->shards(shard).members()) {
    SimulatedDrive& drive = get_server(id).get_drive();
    for (const std::string& path : drive.list_paths(get_replica_directory(shard) + "/blobs/"))
      drive.corrupt_file(path, 100);
  }
  Router& router = admins_.back().get_router();
  ShardCall call = fsck::make_fsck_call(router);
  call.request.mutable_read()->set_file_id(file.file_id());
  call.request.mutable_read()->set_length(2000);
  const ShardResult reply = cluster_->run_task(router.call_shard(shard, call));
  ASSERT_FALSE(reply);
  EXPECT_EQ(reply.error().code, ErrorCode::kCorruption) << describe_error(reply.error());
}

// The copy of one server is from just after it became a blob holder, and the others predate the shard's last blobs.
TEST_F(RestoreTest, NewerCopyOfNewBlobHolderDoesNotReferenceMissingBlobs) {
  create_cluster(6);
  run_for(1s);
  Images images = save_images();
  PathClient paths(cluster_->add_client().get_client());
  for (int index = 0; index < 100; ++index) {
    ASSERT_OK(cluster_->run_task(paths.write_file(fmt::format("/x{}", index), Buffer(std::string(2000, 'x')))));
  }
  for (size_t index = 0; index < 6; ++index) get_server(index).get_drive().get_options().job_latency = 100ms;
  ASSERT_OK_AND_ASSIGN(const ClusterMapHandle map, cluster_->fetch_map());
  proto::ChangeClusterRequest change;
  change.set_is_paused(true);
  change.mutable_server_change()->set_server_id(0);
  change.mutable_server_change()->set_weight(3);
  ASSERT_OK(cluster_->run_task(cluster_->get_admin().change_cluster(change)));
  const auto has_become_holder = [&](const proto::ShardRecord& shard) {
    if (!contains_id(shard.metadata_members(), 0)) return false;
    const auto status = get_server(0).find_server()->find_replica_host()->get_status(ShardId{shard.id()});
    return status && !contains_id(status->metadata_members(), 0);
  };
  ASSERT_TRUE(
      cluster_->get_simulator().run_until([&] { return std::ranges::any_of(map->shards(), has_become_holder); }, 5min));
  run_for(20ms);
  images[0] = get_server(0).get_drive().save_image();
  for (size_t index = 0; index < 6; ++index) get_server(index).get_drive().get_options() = {};
  restore_images(images);
  ASSERT_OK(cluster_->run_task(start_command()));
  ASSERT_OK(cluster_->run_task(
      rebuild_derived_rows(admins_.back(), {.accepts_missing_files = true}, [](const std::string& /*line*/) {})));
  change.Clear();
  change.set_is_paused(false);
  ASSERT_OK(cluster_->run_task(admins_.back().change_cluster(change)));
  EXPECT_OK(cluster_->check_convergence());
}

// The latest configuration has five voters again, of which the two with the files are no quorum.
TEST_F(RestoreTest, WritesOfTwoVotersSurviveTheReturnOfTheOthersBetweenTheCopies) {
  constexpr int kFileCount = 60;
  create_cluster(5);
  const proto::ShardRecord shard = cluster_->fetch_map().value()->shards(0);
  run_for(1s);
  exclude_three_servers({shard.members(0), shard.members(1), shard.members(2)});
  request_voter_count(*cluster_, 5);
  run_for(5s);
  PathClient writer(cluster_->add_client().get_client());
  for (int index = 0; index < kFileCount; ++index)
    ASSERT_OK(cluster_->run_task(writer.write_file(fmt::format("/old{}", index), Buffer("inline"))));
  Images images = save_images();
  cluster_->heal_faults();
  ASSERT_OK(cluster_->run_task(cluster_->get_admin().wait_until_healthy(1min)));
  for (int index = 0; index < kFileCount; ++index)
    ASSERT_OK(cluster_->run_task(writer.write_file(fmt::format("/new{}", index), Buffer(std::string(2000, 'x')))));
  run_for(1s);
  for (const uint32_t id : shard.metadata_members()) images[id] = get_server(id).get_drive().save_image();
  ASSERT_NO_FATAL_FAILURE(restore_with_report(images));
  PathClient reader(cluster_->add_client().get_client());
  for (int index = 0; index < kFileCount; ++index)
    EXPECT_OK(cluster_->run_task(reader.read_file(fmt::format("/old{}", index))));
  EXPECT_TRUE(is_reported("path='/new")) << report_;
}

TEST_F(RestoreTest, InterruptedCommandLosesNothing) {
  const ExpectedEvents events{"server.history_change_resumed"};
  for (uint64_t seed = 1; seed <= 100; ++seed) {
    SCOPED_TRACE(seed);
    create_cluster(1 + seed % 5, seed);
    Simulator& simulator = cluster_->get_simulator();
    std::optional<Result<RestoreSummary>> result;
    TaskScope command;
    command.spawn(store_result(start_command(), result));
    const auto has_reached_step = [&] {
      Server& server = *get_server(0).find_server();
      return seed % 2 == 0 ? server.get_maps().get_map()->history_id() != 0 : server.get_status(false).is_suspended();
    };
    ASSERT_TRUE(simulator.run_until(has_reached_step, 10s));
    run_for(simulator.generate_duration(0s, seed % 3 == 0 ? 1500ms : seed % 3 == 1 ? 10ms : 1ms));
    command.cancel_all();
    for (size_t index = 0; index < cluster_->get_server_count(); ++index) {
      if (simulator.generate_boolean(0.6)) get_server(index).crash(CrashMode::kPowerLoss);
    }
    cluster_->heal_faults();
    run_for(simulator.generate_duration(0s, 3s));
    ASSERT_OK(cluster_->run_task(start_command()));
    ASSERT_NO_FATAL_FAILURE(expect_one_intact_history());
  }
}

TEST_F(RestoreTest, ConcurrentCommandsLoseNothing) {
  for (uint64_t seed = 1; seed <= 40; ++seed) {
    SCOPED_TRACE(seed);
    create_cluster(4, seed);
    std::array<std::optional<Result<RestoreSummary>>, 2> results;
    TaskScope commands;
    for (auto& result : results) {
      commands.spawn(store_result(start_command({.timeout = 20s}), result));
      run_for(cluster_->get_simulator().generate_duration(0s, seed * 500us));
    }
    cluster_->run_task(commands.wait_until_empty());
    if (!*results[0] && !*results[1]) ASSERT_OK(cluster_->run_task(start_command()));
    ASSERT_NO_FATAL_FAILURE(expect_one_intact_history());
  }
}

TEST_F(RestoreTest, DiskOfEachAbandonedHistoryCatchesUp) {
  create_cluster(3);
  const Images first_images = save_images();
  std::vector<Images> abandoned_images;
  for (int count = 0; count < 2; ++count) {
    create_abandoned_files();
    abandoned_images.push_back(save_images());
    restore_images(first_images);
    ASSERT_OK(cluster_->run_task(start_command()));
    finish_restore();
  }
  for (const Images& images : abandoned_images) {
    const ExpectedEvents events{"server.abandoned_history_discarded"};
    expect_one_intact_history();
    for (size_t index = 0; index < 3; ++index) get_server(index).crash();
    get_server(1).get_drive().restore_image(*images[1]);
    cluster_->heal_faults();
    expect_one_intact_history();
  }
}

TEST_F(RestoreTest, ImportedFilesKeepTheirBlocksHolesAndAttributes) {
  const ExpectedEvents events{"restore.file_imported"};
  constexpr int kFileCount = 40;
  const std::map<uint64_t, size_t> write_lengths{
      {0, 3000}, {1000, 10}, {8000, 2000}, {4 << 20, 5}, {(8 << 20) - 900, 2000}};
  const auto make_part = [](int index, uint64_t offset, size_t length) {
    return std::string(length, static_cast<char>(1 + index + offset % 7));
  };
  create_cluster(4);
  PathClient writer(cluster_->add_client().get_client());
  for (int index = 0; index < kFileCount; ++index) {
    const std::string path = fmt::format("/first{}", index);
    const auto file = cluster_->run_task(writer.open_file(path, {.must_create = true})).value();
    const Attributes attributes = cluster_->run_task(writer.link(path, fmt::format("/second{}", index))).value();
    ASSERT_OK(cluster_->run_task(writer.get_client().set_xattr(FileId{attributes.file_id()}, "user.path", path)));
    for (const auto& [offset, length] : write_lengths) {
      ASSERT_OK(cluster_->run_task(file->write(offset, Buffer(make_part(index, offset, length)))));
      ASSERT_OK(cluster_->run_task(file->flush()));
    }
    ASSERT_OK(cluster_->run_task(file->close()));
  }
  Images images = save_images();
  for (int index = 0; index < kFileCount; ++index)
    ASSERT_OK(cluster_->run_task(writer.unlink(fmt::format("/first{}", index))));
  for (SimulatedClient& client : cluster_->get_clients()) client.crash();
  ASSERT_OK(cluster_->check_convergence());
  run_for(2min);  // The sources release their retained copies.
  images[3] = save_images()[3];
  create_abandoned_files();
  restore_images(images);
  ASSERT_OK(cluster_->run_task(start_command()));
  run_for(10s);
  ASSERT_OK(cluster_->run_task(cluster_->rebuild_rows()));
  ASSERT_OK(cluster_->check_convergence());

  PathClient reader(cluster_->add_client().get_client());
  for (int index = 0; index < kFileCount; ++index) {
    std::string expected((8 << 20) + 1100, '\0');
    for (const auto& [offset, length] : write_lengths)
      expected.replace(offset, length, make_part(index, offset, length));
    const std::string path = fmt::format("/second{}", index);
    EXPECT_TRUE(cluster_->run_task(reader.read_file(path)).value().get_view() == expected) << path;
    const FileId file_id{cluster_->run_task(reader.get_attributes(path))->file_id()};
    EXPECT_EQ(cluster_->run_task(reader.get_client().get_xattr(file_id, "user.path")).value(),
              fmt::format("/first{}", index));
  }
}

TEST_F(RestoreTest, ImportFromALaggingCopyIsListed) {
  constexpr int kFileCount = 100;
  cluster_.emplace(SimulatedClusterOptions{.server_count = 4});
  PathClient writer(cluster_->add_client().get_client());
  const auto write_files = [&](char byte) {
    for (int index = 0; index < kFileCount; ++index)
      ASSERT_OK(cluster_->run_task(writer.write_file(fmt::format("/a{}", index), Buffer(std::string(2000, byte)))));
    run_for(1s);
  };
  write_files('o');
  for (int index = 0; index < kFileCount; ++index)
    ASSERT_OK(cluster_->run_task(writer.link(fmt::format("/a{}", index), fmt::format("/b{}", index))));
  get_server(0).crash();
  write_files('n');
  Images images = save_images();
  for (int index = 0; index < kFileCount; ++index)
    ASSERT_OK(cluster_->run_task(writer.unlink(fmt::format("/a{}", index))));
  run_for(3min);  // The sources release their retained copies.
  images[3] = save_images()[3];
  restore_images(images);
  for (const size_t index : {1, 2}) {
    SimulatedDrive& drive = get_server(index).get_drive();
    for (const std::string& path : drive.list_paths(kReplicasDirectory)) {
      if (path.find("/blobs/") != std::string::npos) drive.corrupt_file(path, 100);
    }
  }
  ASSERT_NO_FATAL_FAILURE(restore_with_report(save_images()));
  PathClient reader(cluster_->add_client({.operation_timeout = 1s}).get_client());
  int outdated_count = 0;
  for (int index = 0; index < kFileCount; ++index) {
    const std::string path = fmt::format("/b{}", index);
    const Result<Buffer> content = cluster_->run_task(reader.read_file(path));
    if (!content || content->get_view().starts_with('n')) continue;
    ++outdated_count;
    const uint64_t file_id = cluster_->run_task(reader.get_attributes(path)).value().file_id();
    EXPECT_TRUE(is_reported(fmt::format("missing file={:#x}", file_id))) << path;
  }
  EXPECT_GT(outdated_count, 0);
}

// The files move before the first copy and again before the last one, which has released their second retained copies.
TEST_F(RestoreTest, RetainedCopyOfAnEarlierMoveDoesNotReplaceALaterVersion) {
  constexpr int kFileCount = 200;
  SimulatedClusterOptions options{.server_count = 6};
  options.server.shard.retention_interval = 1min;
  cluster_.emplace(options);
  use_three_voters(*cluster_);
  PathClient writer(cluster_->add_client().get_client());
  const auto get_path = [](int name, int index) { return fmt::format("/{}-{}", name, index); };
  const auto unlink_and_move = [&](int name) {
    for (int index = 0; index < kFileCount; ++index)
      ASSERT_OK(cluster_->run_task(writer.unlink(get_path(name, index))));
    ASSERT_OK(cluster_->run_task(cluster_->get_admin().wait_for_rebalance(1min)));
  };
  for (int index = 0; index < kFileCount; ++index) {
    ASSERT_OK(cluster_->run_task(writer.write_file(get_path(0, index), Buffer(std::string(2000, 'a')))));
    ASSERT_OK(cluster_->run_task(writer.link(get_path(0, index), get_path(1, index))));
  }
  unlink_and_move(0);
  for (int index = 0; index < kFileCount; ++index) {
    ASSERT_OK(cluster_->run_task(writer.link(get_path(1, index), get_path(2, index))));
    const auto file = cluster_->run_task(writer.open_file(get_path(1, index), {})).value();
    ASSERT_OK(cluster_->run_task(file->write(2000, Buffer("b"))));
    ASSERT_OK(cluster_->run_task(file->close()));
  }
  run_for(1s);
  Images images = save_images();
  unlink_and_move(1);
  run_for(5min);
  images[5] = save_images()[5];
  ASSERT_NO_FATAL_FAILURE(restore_without_consent(images));
  PathClient reader(cluster_->add_client().get_client());
  for (int index = 0; index < kFileCount; ++index) {
    ASSERT_OK_AND_ASSIGN(const Buffer content, cluster_->run_task(reader.read_file(get_path(2, index))));
    EXPECT_EQ(content.size(), 2001) << index;
  }
}

class ReplacedNameTest : public RestoreTest, public testing::WithParamInterface<bool> {};
INSTANTIATE_TEST_SUITE_P(HasExcludedServer, ReplacedNameTest, testing::Bool());

TEST_P(ReplacedNameTest, NameThatWasReplacedBetweenTheCopiesKeepsOneOfItsFiles) {
  constexpr int kFileCount = 100;
  create_cluster(6);
  use_three_voters(*cluster_);
  if (GetParam()) get_server(1).crash();
  PathClient writer(cluster_->add_client().get_client());
  const auto get_path = [](const char* prefix, int index) { return fmt::format("/{}{}", prefix, index); };
  for (int index = 0; index < kFileCount; ++index) {
    for (const char* prefix : {"old", "new"})
      ASSERT_OK(cluster_->run_task(writer.write_file(get_path(prefix, index), Buffer(get_path(prefix, index)))));
    ASSERT_OK(cluster_->run_task(writer.link(get_path("old", index), get_path("current", index))));
  }
  run_for(1s);
  Images images = save_images();
  for (int index = 0; index < kFileCount; ++index) {
    ASSERT_OK(cluster_->run_task(writer.link(get_path("new", index), get_path("temporary", index))));
    ASSERT_OK(cluster_->run_task(writer.rename(get_path("temporary", index), get_path("current", index))));
  }
  run_for(1s);
  images[5] = save_images()[5];
  ASSERT_NO_FATAL_FAILURE(restore_without_consent(images));
  PathClient reader(cluster_->add_client().get_client());
  for (int index = 0; index < kFileCount; ++index) {
    ASSERT_OK_AND_ASSIGN(const Buffer content, cluster_->run_task(reader.read_file(get_path("current", index))));
    EXPECT_THAT(content.get_view(), testing::AnyOf(get_path("old", index), get_path("new", index)));
  }
}

// A server outside the map group stores a map up to a second after its replicas have acted on it.
TEST_F(RestoreTest, CopyThatIsAheadOfEveryStoredMapContinues) {
  create_cluster(7);
  use_three_voters(*cluster_);
  ASSERT_OK(cluster_->check_convergence());
  run_for(2s);
  Images images = save_images();
  const ClusterMapHandle map = cluster_->fetch_map().value();
  ASSERT_FALSE(has_voter(map->map_group(), 6));
  SimulatedDrive& drive = get_server(6).get_drive();
  proto::ChangeClusterRequest change;
  change.mutable_server_change()->set_server_id(0);
  change.mutable_server_change()->set_weight(2);
  change.set_is_paused(true);
  ASSERT_OK(cluster_->run_task(cluster_->get_admin().change_cluster(change)));
  run_for(2s);
  ASSERT_GT(cluster_->fetch_map().value()->tables_size(), map->tables_size());
  get_server(6).crash();
  drive.corrupt_file("cluster_map", 20);  // It then takes the older one from a peer.
  images[6] = drive.save_image();
  restore_images(images);
  ASSERT_OK(cluster_->run_task(start_command({.accepts_data_loss = true})));
  ASSERT_OK(cluster_->run_task(cluster_->rebuild_rows()));
  EXPECT_GT(cluster_->fetch_map().value()->tables_size(), map->tables_size() + 1);
  create_recorded_files();
  EXPECT_OK(cluster_->check_final_state());
}

// All copies of some shards precede all copies of others.
class DisjointCopiesTest : public RestoreTest {
 protected:
  static constexpr int kFileCount = 300;

  void SetUp() override {
    SimulatedClusterOptions options{.server_count = 9};
    options.server.shard.retention_interval = 1min;
    cluster_.emplace(options);
    if (!has_five_voters()) use_three_voters(*cluster_);
    writer_.emplace(cluster_->add_client().get_client());
  }
  virtual bool has_five_voters() const { return false; }
  static std::string get_path(const char* prefix, int index) { return fmt::format("/{}{}", prefix, index); }
  // The members of shard 0 have copies from before `change_files`.
  void restore_around(const std::function<void()>& change_files) {
    run_for(1s);
    const Images early_images = save_images();
    change_files();
    run_for(3min);
    Images images = save_images();
    const ClusterMapHandle map = cluster_->fetch_map().value();
    for (const uint32_t id : list_voters(map->shards(0))) images[id] = early_images[id];
    ASSERT_NO_FATAL_FAILURE(restore_with_report(images));
    ASSERT_OK(cluster_->check_convergence());
    writer_.emplace(cluster_->add_client().get_client());
  }

  std::optional<PathClient> writer_;
};

class OutdatedVersionTest : public DisjointCopiesTest, public testing::WithParamInterface<int> {
 protected:
  bool has_five_voters() const override { return GetParam() == 3; }
};
INSTANTIATE_TEST_SUITE_P(ExcludedServerCount, OutdatedVersionTest, testing::Values(0, 1, 3));

TEST_P(OutdatedVersionTest, VersionFromBeforeTheBackupIsListed) {
  for (int index = 0; index < kFileCount; ++index) {
    ASSERT_OK(cluster_->run_task(writer_->write_file(get_path("a", index), Buffer("old"))));
    ASSERT_OK(cluster_->run_task(writer_->link(get_path("a", index), get_path("b", index))));
  }
  run_for(1s);
  const proto::ShardRecord shard = cluster_->fetch_map().value()->shards(0);
  if (GetParam() == 1) get_server(shard.members(2)).crash();
  if (GetParam() == 3) exclude_three_servers({shard.members(2), shard.metadata_members(0), shard.metadata_members(1)});
  for (int index = 0; index < kFileCount; ++index) ASSERT_OK(cluster_->run_task(writer_->unlink(get_path("a", index))));
  run_for(10s);
  std::vector<uint64_t> file_ids;
  for (int index = 0; index < kFileCount; ++index) {
    const auto file = cluster_->run_task(writer_->open_file(get_path("b", index), {})).value();
    ASSERT_OK(cluster_->run_task(file->write(0, Buffer("new"))));
    ASSERT_OK(cluster_->run_task(file->close()));
    file_ids.push_back(cluster_->run_task(writer_->get_attributes(get_path("b", index))).value().file_id());
  }
  ASSERT_NO_FATAL_FAILURE(restore_around([this] {
    for (int index = 0; index < kFileCount; ++index)
      ASSERT_OK(cluster_->run_task(writer_->unlink(get_path("b", index))));
  }));
  int outdated_count = 0;
  for (int index = 0; index < kFileCount; ++index) {
    const Result<Buffer> content = cluster_->run_task(writer_->read_file(get_path("b", index)));
    if (!content || content->get_view() == "new") continue;
    ++outdated_count;
    EXPECT_TRUE(is_reported(fmt::format("missing file={:#x}", file_ids[index]))) << index;
  }
  EXPECT_GT(outdated_count, 0);
}

TEST_F(DisjointCopiesTest, NameThatARenameHasReplacedRemains) {
  for (int index = 0; index < kFileCount; ++index) {
    for (const char* prefix : {"new", "current"})
      ASSERT_OK(cluster_->run_task(writer_->write_file(get_path(prefix, index), Buffer("x"))));
    ASSERT_OK(cluster_->run_task(writer_->link(get_path("new", index), get_path("staged", index))));
  }
  ASSERT_NO_FATAL_FAILURE(restore_around([this] {
    for (int index = 0; index < kFileCount; ++index)
      ASSERT_OK(cluster_->run_task(writer_->rename(get_path("staged", index), get_path("current", index))));
  }));
  for (int index = 0; index < kFileCount; ++index) {
    const std::string path = get_path("current", index);
    EXPECT_TRUE(cluster_->run_task(writer_->read_file(path)) || is_reported(fmt::format("path='{}'", path))) << path;
  }
}

TEST_F(RestoreTest, OlderCopyWithDroppedLayoutTableIsRebuilt) {
  const ExpectedEvents events{"range.dropped_table_replaced"};
  constexpr int kDirectoryCount = 40;
  SimulatedClusterOptions options;
  options.server.shard.grant_all_shard_count = 0;
  cluster_.emplace(options);
  const auto set_weight = [this](uint64_t weight) {
    proto::ChangeClusterRequest change;
    change.mutable_server_change()->set_server_id(0);
    change.mutable_server_change()->set_weight(weight);
    ASSERT_OK(cluster_->run_task(cluster_->get_admin().change_cluster(change)));
    ASSERT_OK(cluster_->check_convergence());
  };
  set_weight(2);  // The first table is never dropped.
  PathClient writer(cluster_->add_client().get_client());
  for (int index = 0; index < kDirectoryCount; ++index)
    ASSERT_OK(cluster_->run_task(writer.create_directory(fmt::format("/directory{}", index))));
  ASSERT_OK(cluster_->check_convergence());
  Images images = save_images();
  for (const uint64_t weight : {1, 2, 1, 2}) set_weight(weight);
  std::map<std::string, ShardId> homes;
  for (int index = 0; index < 4 * kDirectoryCount; ++index) {
    const std::string path = fmt::format("/directory{}/{}", index % kDirectoryCount, index);
    homes[path] = get_birth_shard(FileId{cluster_->run_task(writer.write_file(path, Buffer(path))).value().file_id()});
  }
  run_for(1s);
  images[3] = save_images()[3];
  ASSERT_OK_AND_ASSIGN(const ClusterMapHandle map, cluster_->fetch_map());
  restore_images(images);
  ASSERT_OK(cluster_->run_task(start_command()));
  ASSERT_OK(cluster_->run_task(
      rebuild_derived_rows(admins_.back(), {.accepts_missing_files = true}, [](const std::string& /*line*/) {})));
  ASSERT_OK(cluster_->check_convergence());
  PathClient reader(cluster_->add_client().get_client());
  for (const auto& [path, home] : homes) {
    if (!contains_id(map->shards(home).members(), 3)) continue;
    ASSERT_OK_AND_ASSIGN(const Buffer content, cluster_->run_task(reader.read_file(path)));
    EXPECT_EQ(content.get_view(), path);
  }
}

// A repair that has begun before the rebuild may already have passed an entry that is still outdated.
class RunningRepairTest : public RestoreTest {
 protected:
  // Moves a file with many names, and delays its repair.
  void SetUp() override {
    create_cluster(4);
    cluster_->set_step_hook([&](ProtocolStep step) {
      is_repair_held_ |= step.name == "repair.started";
      return sleep_for(cluster_->get_simulator(), step.name == "repair.started" ? 30s : 0s);
    });
    PathClient paths(cluster_->add_client().get_client());
    ASSERT_OK(cluster_->run_task(paths.write_file("/file", Buffer("content"))));
    Router& router = cluster_->get_admin().get_router();
    const auto get_holder = [&](const std::string& name) {
      return router.make_name_reference(kRootId, name).holder_hint();
    };
    for (int index = 0; index < 20; ++index) {
      const std::string name = fmt::format("link{}", index);
      if (get_holder(name) != get_holder("file")) ASSERT_OK(cluster_->run_task(paths.link("/file", "/" + name)));
    }
    ASSERT_OK(cluster_->run_task(paths.unlink("/file")));
    ASSERT_TRUE(cluster_->get_simulator().run_until([&] { return is_repair_held_; }, 1min));
    run_for(1s);
  }

  // Returns the number of changes of a rebuild that all shards await.
  uint64_t force_rebuild() {
    proto::ChangeClusterRequest change;
    for (uint32_t shard = 0; shard < 4; ++shard) change.add_shards_to_rebuild(shard);
    EXPECT_OK(cluster_->run_task(cluster_->get_admin().change_cluster(change)));
    return cluster_->run_task(cluster_->rebuild_rows()).value();
  }

  bool is_repair_held_ = false;
};

TEST_F(RunningRepairTest, RebuildReliesOnNoRunningRepair) {
  EXPECT_EQ(cluster_->run_task(cluster_->rebuild_rows()).value(), 0);
  EXPECT_GT(force_rebuild(), 0);
  cluster_->set_step_hook({});
  EXPECT_OK(cluster_->check_convergence());
}

TEST_F(RunningRepairTest, RebuildOfServingShardsReliesOnNoRepairAfterItsFirstChange) {
  const ReportedName name{kRootId, "other"};
  PathClient paths(cluster_->add_client().get_client());
  ASSERT_OK(cluster_->run_task(paths.write_file("/other", Buffer("content"))));
  Router& router = cluster_->get_admin().get_router();
  const ShardId holder{router.make_name_reference(kRootId, name.name).holder_hint()};
  fsck::ViewTransaction damage(router);
  ASSERT_OK_AND_ASSIGN(const fsck::LocatedView entries,
                       cluster_->run_task(damage.read_view(holder, fsck::make_query(FileId{}, {&name, 1}))));
  entries.view->mutable_names(0)->clear_entry();
  ASSERT_OK(cluster_->run_task(damage.commit_changes()));

  EXPECT_EQ(cluster_->run_task(cluster_->rebuild_rows()).value(), 1);
  EXPECT_EQ(force_rebuild(), 0);  // No outdated entry is left.
  cluster_->set_step_hook({});
  EXPECT_OK(cluster_->check_convergence());
}

// The survivor's stored map may still be one from before the creation of the shards.
TEST_F(RestoreTest, LossOfTwoDisksSoonAfterTheCreationIsReported) {
  for (uint64_t seed = 1; seed <= 60; ++seed) {
    SCOPED_TRACE(seed);
    cluster_.emplace(
        SimulatedClusterOptions{.seed = seed, .server_count = 3, .drive = {.job_latency = seed % 4 * 40ms + 2ms}});
    ASSERT_OK(cluster_->run_task(cluster_->get_admin().wait_until_healthy(1min)));
    run_for(seed % 5 * 50ms);
    for (size_t index = 0; index < 3; ++index) get_server(index).crash();
    for (size_t index = 1; index < 3; ++index) get_server((seed + index) % 3).get_drive().wipe();
    cluster_->heal_faults();
    run_for(15s);
    ASSERT_THAT(cluster_->run_task(cluster_->get_admin().get_status())->problems,
                testing::Contains(testing::Field(&Problem::code, "SHARD_LOGS_LOST")))
        << cluster_->describe_state();
    ASSERT_OK(cluster_->run_task(
        cluster_->get_admin().recover_without({ServerId((seed + 1) % 3), ServerId((seed + 2) % 3)})));
    ASSERT_OK(cluster_->run_task(cluster_->rebuild_rows()));
    ASSERT_OK(cluster_->check_final_state());
  }
}

// Two of four servers run with empty directories, and catch up in the groups that have only one of them.
class EmptyStartTest : public RestoreTest {
 protected:
  void SetUp() override {
    create_cluster(4);
    run_for(1s);
    backup_images_ = save_images();
    create_recorded_files();
    run_for(1s);
    for (const size_t index : {1, 2}) get_server(index).crash();
    latest_images_ = save_images();
    start_with_empty_drives();
  }
  void start_with_empty_drives() {
    for (const size_t index : {1, 2}) {
      get_server(index).crash();
      get_server(index).get_drive().wipe();
    }
    cluster_->heal_faults();
    run_for(10s);
    for (const size_t index : {1, 2}) ASSERT_TRUE(get_server(index).find_server()->find_replica_host()->knows_leader());
    ASSERT_TRUE(are_logs_lost());
  }
  void start_with_images(const Images& images) {
    for (const size_t index : {1, 2}) {
      get_server(index).crash();
      get_server(index).get_drive().restore_image(*images[index]);
    }
    cluster_->heal_faults();
  }
  bool are_logs_lost() {
    const ClusterStatus status = cluster_->run_task(cluster_->get_admin().get_status()).value();
    return std::ranges::count(status.problems, "SHARD_LOGS_LOST", &Problem::code) > 0;
  }

  Images backup_images_;
  Images latest_images_;
};

TEST_F(EmptyStartTest, LatestDirectoriesReturnWithoutACommand) {
  start_with_images(latest_images_);
  EXPECT_OK(cluster_->check_final_state());
}

TEST_F(EmptyStartTest, LatestDirectoriesReturnAfterRestartsAndASecondEmptyStart) {
  start_with_images(save_images());
  run_for(10s);
  ASSERT_NO_FATAL_FAILURE(start_with_empty_drives());
  for (const size_t index : {0, 3}) get_server(index).crash();
  start_with_images(latest_images_);
  for (const size_t index : {0, 3}) get_server(index).crash();
  run_for(10s);
  start_with_images(save_images());
  EXPECT_OK(cluster_->check_final_state());
}

TEST_F(EmptyStartTest, BackupsCountAsRestored) {
  start_with_images(backup_images_);
  run_for(20s);
  EXPECT_TRUE(are_logs_lost());
}

TEST_F(EmptyStartTest, LatestDirectoriesCountAsRestoredAfterARecovery) {
  ASSERT_OK(cluster_->run_task(cluster_->get_admin().recover_without({ServerId{1}, ServerId{2}})));
  ASSERT_OK(cluster_->run_task(cluster_->rebuild_rows()));
  create_recorded_files();
  run_for(1s);
  start_with_images(latest_images_);
  run_for(20s);
  EXPECT_TRUE(are_logs_lost());
}

TEST_F(RestoreTest, ServersThatJoinedAfterTheCopiesStopServing) {
  const ExpectedEvents events{"server.excluded_by_restore"};
  create_cluster(3);
  const Images images = save_images();
  ASSERT_OK(cluster_->run_task(cluster_->add_servers(5)));
  ASSERT_OK(cluster_->check_convergence());
  restore_images(images);
  ASSERT_OK(cluster_->run_task(start_command()));
  cluster_->heal_faults();
  run_for(5s);
  for (size_t index = 3; index < 8; ++index) {
    EXPECT_TRUE(get_server(index).find_server()->get_status(false).is_suspended());
  }
  expect_one_intact_history();
}

}  // namespace
}  // namespace hlfs
