// What `cluster recover` does about the writes that it loses.
#include <gmock/gmock.h>

#include "client/path_client.h"
#include "cluster_map/map_queries.h"
#include "cluster_map/status_queries.h"
#include "fsck/rebuild.h"
#include "simulation/cluster/three_voters.h"
#include "simulation/simulated_cluster.h"
#include "support/assertions.h"

namespace hlfs {
namespace {

// Only the map can make the shard await its repair, and raise the data versions above the lost ones.
TEST(LossyRecoveryTest, ShardThatLosesWritesWaitsForTheMapGroup) {
  SimulatedCluster cluster({.server_count = 7});
  use_three_voters(cluster);
  AdminClient& admin = cluster.get_admin();
  const ClusterMapHandle map = cluster.fetch_map().value();
  const std::vector<ServerId> map_members = list_voters(map->map_group());
  const auto shard = std::ranges::find_if(map->shards(), [&](const proto::ShardRecord& record) {
    return !has_voter(record, map_members[1]) && !has_voter(record, map_members[2]);
  });
  ASSERT_NE(shard, map->shards().end());
  std::vector<ServerId> emptied_ids = list_voters(*shard);
  std::erase(emptied_ids, map_members[0]);
  emptied_ids.resize(2);
  cluster.get_simulator().run_for(1s);
  const std::vector lost_ids{map_members[1], map_members[2], emptied_ids[0], emptied_ids[1]};
  for (const ServerId id : lost_ids) cluster.get_server(id).crash();
  for (const ServerId id : emptied_ids) {
    cluster.get_server(id).get_drive().wipe();
    cluster.get_server(id).start();
  }
  cluster.get_simulator().run_for(5s);
  EXPECT_ERROR(cluster.run_task(admin.recover_without(lost_ids)), ErrorCode::kUnreachable);
  const ClusterSnapshot snapshot = cluster.run_task(admin.collect_snapshot()).value();
  ASSERT_EQ(find_leader(*shard, index_statuses(snapshot)).replica, nullptr);

  cluster.heal_faults();
  cluster.get_simulator().run_for(5s);
  ASSERT_OK(cluster.run_task(admin.recover_without(emptied_ids)));
  const ClusterMapHandle recovered_map = cluster.fetch_map().value();
  EXPECT_TRUE(recovered_map->shards(shard->id()).awaits_rebuild());
  EXPECT_GT(recovered_map->recovery_count(), 0);
}

TEST(LossyRecoveryTest, RecoveryThatWasInterruptedBeforeItsRepairCanBeRepeated) {
  SimulatedCluster cluster({.server_count = 3});
  AdminClient& admin = cluster.get_admin();
  cluster.get_simulator().run_for(1s);
  const std::vector lost_ids{ServerId{1}, ServerId{2}};
  for (const ServerId id : lost_ids) {
    cluster.get_server(id).crash();
    cluster.get_server(id).get_drive().wipe();
  }
  cluster.heal_faults();
  cluster.get_simulator().run_for(5s);
  ASSERT_OK(cluster.run_task(admin.recover_without(lost_ids)));
  cluster.get_simulator().run_for(5s);
  ASSERT_OK(cluster.run_task(admin.recover_without(lost_ids)));
  ASSERT_OK(cluster.run_task(rebuild_derived_rows(admin, {}, [](const std::string&) {})));
  ASSERT_OK(cluster.run_task(admin.wait_until_healthy(1min)));
  EXPECT_ERROR(cluster.run_task(admin.recover_without(lost_ids)), ErrorCode::kInvalidArgument);
}

// The sources wait at most 10 minutes for the member that is down.
TEST(LossyRecoveryTest, MovedFileWithoutARetainedCopyIsListed) {
  SimulatedCluster cluster({.server_count = 7});
  use_three_voters(cluster);
  AdminClient& admin = cluster.get_admin();
  proto::ChangeClusterRequest change;
  change.set_replacement_timeout_ms(1h / 1ms);
  ASSERT_OK(cluster.run_task(admin.change_cluster(change)));
  PathClient writer(cluster.add_client().get_client());
  std::vector<uint64_t> file_ids;
  for (int index = 0; index < 100; ++index) {
    ASSERT_OK(cluster.run_task(writer.write_file(fmt::format("/a{}", index), Buffer("x"))));
    file_ids.push_back(
        cluster.run_task(writer.link(fmt::format("/a{}", index), fmt::format("/b{}", index))).value().file_id());
  }
  const proto::ShardRecord shard = cluster.fetch_map().value()->shards(3);
  cluster.get_simulator().run_for(1s);
  cluster.get_server(shard.members(2)).crash();
  for (int index = 0; index < 100; ++index) ASSERT_OK(cluster.run_task(writer.unlink(fmt::format("/a{}", index))));
  for (SimulatedClient& client : cluster.get_clients()) client.crash();
  cluster.get_simulator().run_for(25min);
  const std::vector lost_ids{ServerId{shard.members(0)}, ServerId{shard.members(1)}};
  for (const ServerId id : lost_ids) {
    cluster.get_server(id).crash();
    cluster.get_server(id).get_drive().wipe();
  }
  cluster.heal_faults();
  cluster.get_simulator().run_for(5s);
  ASSERT_OK(cluster.run_task(admin.recover_without(lost_ids)));
  std::string output;
  ASSERT_OK(cluster.run_task(rebuild_derived_rows(admin, {}, [&](const std::string& line) { output += line + "\n"; })));
  PathClient reader(cluster.add_client().get_client());
  int lost_count = 0;
  for (int index = 0; index < 100; ++index) {
    const bool is_lost = !cluster.run_task(reader.read_file(fmt::format("/b{}", index)));
    lost_count += is_lost;
    EXPECT_EQ(output.find(fmt::format("missing file={:#x} path='/b{}'", file_ids[index], index)) != std::string::npos,
              is_lost)
        << index << "\n"
        << output;
  }
  EXPECT_GT(lost_count, 0);
}

TEST(LossyRecoveryTest, FilesThatARemovalHasMovedSurvive) {
  constexpr int kFileCount = 300;
  SimulatedCluster cluster({.server_count = 7});
  use_three_voters(cluster);
  AdminClient& admin = cluster.get_admin();
  PathClient writer(cluster.add_client().get_client());
  for (int index = 0; index < kFileCount; ++index)
    ASSERT_OK(cluster.run_task(writer.write_file(fmt::format("/{}", index), Buffer("x"))));
  for (SimulatedClient& client : cluster.get_clients()) client.crash();
  cluster.get_simulator().run_for(10s);
  cluster.get_server(2).crash();
  proto::ChangeClusterRequest change;
  change.add_removed_servers(6);
  ASSERT_OK(cluster.run_task(admin.change_cluster(change)));
  cluster.get_simulator().run_for(8s);
  ASSERT_GT(cluster.run_fsck(/*verify_content=*/false).value().retained_count, 0);
  const std::vector lost_ids{ServerId{0}, ServerId{1}};
  for (const ServerId id : lost_ids) {
    cluster.get_server(id).crash();
    cluster.get_server(id).get_drive().wipe();
  }
  cluster.heal_faults();
  cluster.get_simulator().run_for(5s);
  ASSERT_OK(cluster.run_task(admin.recover_without(lost_ids)));
  ASSERT_OK(cluster.run_task(cluster.rebuild_rows()));
  ASSERT_OK(cluster.check_convergence());
  PathClient reader(cluster.add_client().get_client());
  for (int index = 0; index < kFileCount; ++index)
    EXPECT_OK(cluster.run_task(reader.read_file(fmt::format("/{}", index))));
}

}  // namespace
}  // namespace hlfs
