// Restarts with an old disk, and restarts beside a server that is down.
#include <gmock/gmock.h>

#include "admin/stop_check.h"
#include "history/workload/operations.h"
#include "layout/layout_table.h"
#include "layout/name_hash.h"
#include "simulation/cluster/three_voters.h"
#include "simulation/simulated_cluster.h"
#include "support/assertions.h"
#include "support/expected_events.h"

namespace hlfs {
namespace {

using testing::Contains;
using testing::Field;

class RestartTest : public testing::Test {
 protected:
  void create_cluster(size_t server_count, uint64_t seed = 1) {
    cluster_.emplace(SimulatedClusterOptions{.seed = seed, .server_count = server_count});
    create_files();
    run_for(1s);
  }
  void create_files() {
    SimulatedClient& client = cluster_->add_client();
    for (const uint64_t end = file_count_ + 20; file_count_ < end; ++file_count_) {
      ASSERT_OK(
          cluster_->execute(client, history::make_create({kRootId, std::to_string(file_count_)}, 200, file_count_)));
    }
  }
  SimulatedServer& get_server(size_t index) { return cluster_->get_server(index); }
  AdminClient& get_admin() { return cluster_->get_admin(); }
  void run_for(Duration duration) { cluster_->get_simulator().run_for(duration); }
  Status check_stop_of(const std::vector<uint32_t>& ids) {
    return check_stop(cluster_->run_task(get_admin().collect_snapshot()).value(), ids);
  }
  void expect_problem(const char* code) {
    EXPECT_THAT(cluster_->run_task(get_admin().get_status())->problems, Contains(Field(&Problem::code, code)));
  }
  void stop_server(size_t index) {
    get_server(index).request_stop();
    ASSERT_TRUE(cluster_->get_simulator().run_until([&] { return !get_server(index).is_running(); }, 2s));
  }
  void add_servers(size_t count) {
    ASSERT_OK(cluster_->run_task(cluster_->add_servers(count)));
    ASSERT_OK(cluster_->run_task(get_admin().wait_for_rebalance(1min)));
  }

  // Starts server 0 from `image`, with no connection to any other server.
  void expect_isolated_image_not_to_serve(const DriveImage& image) {
    create_files();
    get_server(0).crash();
    get_server(0).get_drive().restore_image(image);
    get_server(0).get_witness().erase_progress();  // That record can lag, so the witnessed version must suffice.
    cluster_->get_network().isolate(get_server(0).get_process());
    get_server(0).start();
    for (int count = 0; count < 60; ++count) {
      run_for(1s);
      const proto::ServerStatus status = get_server(0).find_server()->get_status(/*includes_reports=*/false);
      ASSERT_GE(status.replicas_size(), 2);
      for (const proto::ReplicaStatus& replica : status.replicas()) {
        ASSERT_EQ(replica.role(), proto::REPLICA_RECOVERING) << replica.ShortDebugString();
      }
    }
    EXPECT_OK(cluster_->check_final_state());
  }

  std::optional<SimulatedCluster> cluster_;
  uint64_t file_count_ = 0;
};

TEST_F(RestartTest, IsolatedOldDiskNeverServes) {
  const ExpectedEvents events{"server.outdated_map_detected_by_witness"};
  for (const size_t initial_count : {1, 2, 3}) {
    for (const bool replaces_all_members : {false, true}) {
      SCOPED_TRACE(fmt::format("initial_count={} replaces_all_members={}", initial_count, replaces_all_members));
      create_cluster(initial_count);
      const auto image = get_server(0).get_drive().save_image();
      add_servers(3);
      for (uint32_t id = 0; replaces_all_members && id < initial_count; ++id) {
        ASSERT_OK(cluster_->run_task(get_admin().remove_servers({ServerId{id}})));
      }
      ASSERT_OK(cluster_->run_task(get_admin().wait_for_rebalance(1min)));
      expect_isolated_image_not_to_serve(*image);
    }
  }
}

TEST_F(RestartTest, DiskFromAnyInstantOfTheFirstJoinNeverServesAlone) {
  for (Duration delay = 0ms; delay <= 600ms; delay += 40ms) {
    SCOPED_TRACE(to_seconds(delay));
    create_cluster(1);
    std::optional<Status> join_status;
    TaskScope scope;
    scope.spawn(store_result(cluster_->add_servers(2), join_status));
    run_for(delay);
    const auto image = get_server(0).get_drive().save_image();
    cluster_->run_task(scope.wait_until_empty());
    ASSERT_OK(*join_status);
    ASSERT_OK(cluster_->run_task(get_admin().wait_for_rebalance(1min)));
    expect_isolated_image_not_to_serve(*image);
  }
}

TEST_F(RestartTest, SoleServerSurvivesPowerLossAtAnyInstantOfTheFirstJoin) {
  for (Duration delay = 0ms; delay <= 600ms; delay += delay / 2 + 2ms) {
    SCOPED_TRACE(to_seconds(delay));
    create_cluster(1);
    std::optional<Status> join_status;
    TaskScope scope;
    scope.spawn(store_result(cluster_->add_servers(2), join_status));
    run_for(delay);
    get_server(0).crash(CrashMode::kPowerLoss);
    get_server(0).start();
    cluster_->run_task(scope.wait_until_empty());
    ASSERT_OK(*join_status);
    ASSERT_OK(cluster_->check_final_state());
  }
}

TEST_F(RestartTest, SoleVoterAddsNoMemberBeforeItsWitnessIsWritten) {
  create_cluster(1);
  get_server(0).get_witness().maximum_writable_version = 0;
  ASSERT_OK(cluster_->run_task(cluster_->add_servers(2)));
  run_for(10s);
  EXPECT_THAT(get_server(0).find_server()->find_replica_host()->get_status(kMapShard)->voters(),
              testing::ElementsAre(0));
  get_server(0).get_witness().maximum_writable_version = UINT64_MAX;
  EXPECT_OK(cluster_->check_final_state());
}

TEST_F(RestartTest, EveryServerRestartsWhileOneIsDown) {
  for (const std::string_view fault : {"stop", "kill", "power loss"}) {
    SCOPED_TRACE(fault);
    const ExpectedEvents events{"raft.recovered_without_excluded_learner"};
    create_cluster(5);
    use_three_voters(*cluster_);
    if (fault == "stop") {
      stop_server(0);
    } else {
      get_server(0).crash(fault == "kill" ? CrashMode::kProcessExit : CrashMode::kPowerLoss);
      run_for(fault == "kill" ? 2s : 10s);
    }
    for (size_t index = 1; index < 5; ++index) {
      get_server(index).crash(CrashMode::kPowerLoss);
      if (index % 2 == 0) get_server(index).get_drive().wipe();
      get_server(index).start();
      run_for(5s);
      ASSERT_OK(cluster_->run_task(get_admin().change_cluster({}, 5s)));
      create_files();
    }
    expect_problem("REPLICA_EXCLUDED");
    ASSERT_OK(cluster_->check_final_state());
  }
}

TEST_F(RestartTest, StopCheckFollowsTheVoters) {
  create_cluster(3);
  EXPECT_OK(check_stop_of({1}));
  EXPECT_ERROR(check_stop_of({1, 2}), ErrorCode::kBusy);
  EXPECT_ERROR(check_stop_of({3}), ErrorCode::kNotFound);
  get_server(2).crash(CrashMode::kPowerLoss);
  for (int count = 0; count < 2; ++count, run_for(10s)) {
    EXPECT_ERROR(check_stop_of({1}), ErrorCode::kBusy);
    if (count > 0) EXPECT_OK(check_stop_of({2}));
  }
  get_server(2).start();
  EXPECT_ERROR(check_stop_of({1}), ErrorCode::kBusy);
  ASSERT_OK(cluster_->run_task(get_admin().wait_until_healthy(10s)));
  run_for(1s);
  EXPECT_OK(check_stop_of({1}));
}

TEST_F(RestartTest, OperatorContinuesWithSurvivingVoterAndExcludedMember) {
  const ExpectedEvents events{"raft.promotion_forced"};
  for (uint64_t seed = 1; seed <= 4; ++seed) {
    SCOPED_TRACE(seed);
    create_cluster(4, seed);
    stop_server(2);
    create_files();
    cluster_->destroy_server(0);
    if (seed % 2 == 0) get_server(1).crash(CrashMode::kPowerLoss);
    cluster_->heal_faults();
    run_for(10s);
    expect_problem("SHARD_BLOCKED");
    ASSERT_OK(cluster_->run_task(get_admin().recover_without({ServerId{0}})));
    create_files();
    ASSERT_OK(cluster_->run_task(get_admin().remove_servers({ServerId{0}})));
    ASSERT_OK(cluster_->check_final_state());
  }
}

// Each forced recovery starts from the same old disks, which do not have the term that the participant has fenced.
TEST_F(RestartTest, ForcedRecoveryExceedsTheFencedTermOfAnEarlierOne) {
  create_cluster(9);
  use_three_voters(*cluster_);
  const ClusterMapHandle map = cluster_->fetch_map().value();
  const ShardId participant = get_birth_shard(kRootId);
  const auto coordinator = std::ranges::find_if(map->shards(), [&](const proto::ShardRecord& shard) {
    return std::ranges::find_first_of(shard.members(), map->shards(participant).members()) == shard.members().end();
  });
  ASSERT_NE(coordinator, map->shards().end());
  const ShardId shard{coordinator->id()};
  const ServerId lost_server{coordinator->members(2)};
  const auto find_name_on = [&](ShardId holder) {
    EntryName name{kRootId, "name"};
    while (find_owner(map->tables(0), get_bucket(hash_name(kRootId, name.name))) != holder) name.name += 'x';
    return name;
  };
  const history::Operation link = history::make_link(find_name_on(shard), find_name_on(participant));
  ASSERT_OK(cluster_->execute(cluster_->add_client(), history::make_create(find_name_on(shard))));
  run_for(1s);
  std::map<uint32_t, std::shared_ptr<const DriveImage>> images;
  for (const uint32_t member : coordinator->members()) {
    get_server(member).crash();
    if (member != lost_server) images[member] = get_server(member).get_drive().save_image();
  }
  const auto recover_from_images = [&] {
    for (const auto& [member, image] : images) {
      get_server(member).get_drive().restore_image(*image);
      get_server(member).get_witness().erase_progress();
      get_server(member).start();
    }
    run_for(2s);
    for (const auto& [member, image] : images) {
      EXPECT_TRUE(get_server(member).find_server()->find_replica_host()->force_recovery(shard, {lost_server}));
    }
    run_for(10s);
  };
  const auto restart_members = [&] {
    for (const auto& [member, image] : images) {
      get_server(member).crash();
      get_server(member).start();
    }
    run_for(5s);
  };

  recover_from_images();
  for (int count = 0; count < 3; ++count) restart_members();  // Each restart adds a term.
  SimulatedClient& client = cluster_->add_client();
  for (const auto& [member, image] : images) {
    cluster_->get_network().partition(get_server(member).get_process(), get_server(participant).get_process());
  }
  std::optional<Result<history::Outcome>> outcome;
  client.get_tasks().spawn(store_result(client.get_recording_client().execute(link), outcome));
  run_for(1s);
  client.crash();
  {
    const ExpectedEvents events{"transaction.term_fenced"};
    restart_members();
    cluster_->get_network().reset_connections(get_server(participant).get_process());
    cluster_->get_network().heal_all();
    run_for(10s);
  }

  for (const auto& [member, image] : images) get_server(member).crash();
  recover_from_images();
  EXPECT_OK(cluster_->execute(cluster_->add_client(), link));
  EXPECT_OK(cluster_->check_final_state());
}

}  // namespace
}  // namespace hlfs
