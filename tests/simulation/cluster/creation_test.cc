// The creation of groups happens once, and completes despite faults.
#include <gmock/gmock.h>

#include "cluster_map/map_queries.h"
#include "common/event_counter.h"
#include "simulation/cluster/three_voters.h"
#include "simulation/simulated_cluster.h"
#include "support/assertions.h"

namespace hlfs {
namespace {

// Empty servers and an administrator.
struct Machines {
  Machines(uint64_t seed, size_t server_count) : simulator(seed) {
    for (size_t index = 0; index < server_count; ++index) {
      SimulatedProcess& process = simulator.add_process(fmt::format("server{}", index));
      servers.emplace_back(process, make_simulation_server_options(), DriveOptions());
      specifications.push_back({.address = process.get_address(), .weight = 1});
    }
  }

  AdminClient& add_admin() {
    SimulatedProcess& process = simulator.add_process(fmt::format("admin{}", admins.size()), {Role::kAdministrator});
    return admins.emplace_back(process, process.get_network(), std::vector{specifications[0].address});
  }

  Simulator simulator;
  std::deque<SimulatedServer> servers;
  std::vector<ServerSpecification> specifications;
  std::deque<AdminClient> admins;
};

std::optional<proto::ReplicaStatus> get_replica_status(SimulatedServer& server, ShardId shard) {
  const ReplicaHost* host = server.find_server()->find_replica_host();
  return host == nullptr ? std::nullopt : host->get_status(shard);
}

TEST(CreationTest, RepeatedCreationCompletesAfterPowerLossAtAnyTime) {
  for (uint64_t seed = 1; seed <= 200; ++seed) {
    SCOPED_TRACE(seed);
    Machines machines(seed, 1 + seed % 5);
    Simulator& simulator = machines.simulator;
    {
      std::optional<Status> first_result;
      TaskScope first_attempt;
      first_attempt.spawn(store_result(machines.add_admin().create_cluster(machines.specifications, 2), first_result));
      simulator.run_for(simulator.generate_duration(0s, 300ms));
    }
    for (SimulatedServer& server : machines.servers) {
      if (simulator.generate_boolean(0.4)) continue;
      server.crash(CrashMode::kPowerLoss);
      if (&server == &machines.servers[1 % machines.servers.size()] && seed % 5 >= 2 && seed % 2 == 0) {
        server.get_drive().wipe();
      }
      server.start();
    }
    AdminClient& admin = machines.add_admin();
    ASSERT_OK(simulator.run_task(admin.create_cluster(machines.specifications, 2)));
    ASSERT_OK(simulator.run_task(admin.wait_until_healthy(1min)));
    EXPECT_EQ(admin.get_maps().get_newest_epoch(), 1);
  }
}

TEST(CreationTest, DisksFromTheMiddleOfAJoinNeverCreateTheShardAgain) {
  constexpr ShardId kShard{3};
  SimulatedCluster cluster({.server_count = 3});
  std::optional<Status> join_result;
  TaskScope join;
  join.spawn(store_result(cluster.add_servers(3), join_result));
  std::map<size_t, std::shared_ptr<const DriveImage>> images;
  const auto save_images = [&] {
    for (size_t index = 3; index < 6; ++index) {
      if (images.contains(index) || !get_replica_status(cluster.get_server(index), kShard)) continue;
      images[index] = cluster.get_server(index).get_drive().save_image();
    }
    return join_result.has_value();
  };
  ASSERT_TRUE(cluster.get_simulator().run_until(save_images, 1min));
  ASSERT_EQ(images.size(), 3);

  // Each stored map has the bootstrap record, and without the map group no newer map arrives.
  for (size_t index = 0; index < 6; ++index) cluster.get_server(index).crash();
  for (const auto& [index, image] : images) {
    cluster.get_server(index).get_drive().restore_image(*image);
    cluster.get_server(index).start();
  }
  cluster.get_simulator().run_for(30s);
  ASSERT_TRUE(cluster.get_server(3).find_server()->get_maps().get_map()->shards(kShard).needs_bootstrap());
  cluster.heal_faults();
  cluster.get_simulator().run_for(30s);
  for (size_t index = 3; index < 6; ++index) {
    EXPECT_EQ(get_replica_status(cluster.get_server(index), kShard)->last_index(), 0);
  }
}

TEST(CreationTest, EmptyMembersNeverCreateTheMapGroupAgain) {
  Machines machines(1, 4);
  ASSERT_OK(machines.simulator.run_task(machines.add_admin().create_cluster(machines.specifications)));
  for (size_t index = 0; index < 3; ++index) {
    machines.servers[index].crash();
    machines.servers[index].get_drive().wipe();
  }
  for (SimulatedServer& server : machines.servers) server.start();
  EXPECT_ERROR(machines.simulator.run_task(machines.add_admin().create_cluster(machines.specifications, {}, 30s)),
               ErrorCode::kTimeout);
  for (size_t index = 0; index < 3; ++index) {
    EXPECT_EQ(get_replica_status(machines.servers[index], kMapShard)->last_index(), 0);
  }
}

TEST(CreationTest, JoinCompletesWithoutAServerThatIsLostDuringIt) {
  const uint64_t initial_count = get_event_counts().at("server.bootstrap_without_failed_member");
  for (uint64_t seed = 1; seed <= 40; ++seed) {
    SCOPED_TRACE(seed);
    SimulatedClusterOptions options{.seed = seed};
    options.server.cluster.replacement_timeout = 5s;
    SimulatedCluster cluster(options);
    if (seed <= 20) use_three_voters(cluster);
    Simulator& simulator = cluster.get_simulator();
    std::optional<Status> join_result;
    TaskScope join;
    join.spawn(store_result(cluster.add_servers(3), join_result));
    ASSERT_TRUE(
        simulator.run_until([&] { return cluster.get_admin().get_maps().get_map()->servers_size() == 7; }, 1min));
    simulator.run_for(simulator.generate_duration(0s, 100ms));
    cluster.destroy_server(5);
    cluster.run_task(join.wait_until_empty());
    ASSERT_OK(*join_result);
    ASSERT_OK(cluster.run_task(cluster.get_admin().remove_servers({ServerId{5}})));
    ASSERT_OK(cluster.check_final_state());
  }
  EXPECT_GT(get_event_counts().at("server.bootstrap_without_failed_member"), initial_count);
}

TEST(CreationTest, DataDirectoryOfAnUnknownFormatIsRefused) {
  Simulator simulator(1);
  SimulatedProcess& process = simulator.add_process("server");
  SimulatedDrive drive(1);
  const std::unique_ptr<Disk> disk = drive.open_disk(process);
  proto::ServerIdentity identity;
  identity.set_format_version(5);
  ASSERT_OK(simulator.run_task(disk->write_state_file("identity", identity.SerializeAsString())));
  SimulatedWitness witness;
  DiskSet disks(process, *disk);
  Server server(process, process.get_network(), disks, witness, {.listen_address = process.get_address()});
  EXPECT_ERROR(simulator.run_task(server.wait_until_started()), ErrorCode::kUnknownVersion);
  EXPECT_THAT(drive.list_paths(), testing::ElementsAre("identity"));
}

TEST(CreationTest, DataDirectoryOfFormatOneGetsTheCurrentVersion) {
  Simulator simulator(1);
  SimulatedProcess& process = simulator.add_process("server");
  SimulatedDrive drive(1);
  const std::unique_ptr<Disk> disk = drive.open_disk(process);
  proto::ServerIdentity identity;
  identity.set_format_version(1);
  identity.set_server_id(7);
  ASSERT_OK(simulator.run_task(disk->write_state_file("identity", identity.SerializeAsString())));
  SimulatedWitness witness;
  DiskSet disks(process, *disk);
  Server server(process, process.get_network(), disks, witness, {.listen_address = process.get_address()});
  ASSERT_OK(simulator.run_task(server.wait_until_started()));
  ASSERT_TRUE(identity.ParseFromString(simulator.run_task(disk->read_state_file("identity")).value()));
  EXPECT_EQ(identity.format_version(), 4U);
  EXPECT_EQ(identity.server_id(), 7U);
}

}  // namespace
}  // namespace hlfs
