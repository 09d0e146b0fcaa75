// Disks of another cluster or from before a removal, and clients from before a table was dropped.
#include <gmock/gmock.h>

#include "history/workload/operations.h"
#include "simulation/simulated_cluster.h"
#include "support/assertions.h"

namespace hlfs {
namespace {

void create_files(SimulatedCluster& cluster, SimulatedClient& client, std::string_view prefix) {
  for (int index = 0; index < 20; ++index) {
    ASSERT_OK(cluster.execute(client, history::make_create({kRootId, fmt::format("{}{}", prefix, index)})));
  }
}

void expect_no_leader(SimulatedCluster& cluster, const std::vector<size_t>& indexes) {
  for (int count = 0; count < 100; ++count) {
    cluster.get_simulator().run_for(100ms);
    for (const size_t index : indexes) {
      const proto::ServerStatus status = cluster.get_server(index).find_server()->get_status(false);
      for (const proto::ReplicaStatus& replica : status.replicas()) ASSERT_FALSE(replica.has_leader());
    }
  }
}

// With two old disks, only the witness of the emptied server distinguishes this from the loss of one disk.
TEST(IdentityTest, OldDisksAndEmptiedServersFormNoSecondCluster) {
  for (const size_t old_disk_count : {1, 2}) {
    SCOPED_TRACE(old_disk_count);
    SimulatedCluster cluster({.server_count = 3});
    create_files(cluster, cluster.add_client(), "before");
    cluster.get_simulator().run_for(2s);
    const std::array images{cluster.get_server(0).get_drive().save_image(),
                            cluster.get_server(1).get_drive().save_image()};
    ASSERT_OK(cluster.run_task(cluster.add_servers(3)));
    ASSERT_OK(cluster.run_task(cluster.get_admin().remove_servers({ServerId{0}, ServerId{1}, ServerId{2}})));
    ASSERT_OK(cluster.run_task(cluster.get_admin().wait_for_rebalance(1min)));
    create_files(cluster, cluster.add_client(), "after");
    cluster.get_simulator().run_for(2s);
    for (size_t index = 0; index < 6; ++index) cluster.get_server(index).crash();
    for (size_t index = 0; index < 3; ++index) {
      SimulatedServer& server = cluster.get_server(index);
      index < old_disk_count ? server.get_drive().restore_image(*images[index]) : server.get_drive().wipe();
      if (old_disk_count == 1 || index < old_disk_count) server.get_witness().version = 0;
      server.get_witness().erase_progress();
      server.start();
    }
    expect_no_leader(cluster, {0, 1, 2});
    EXPECT_OK(cluster.check_final_state());
  }
}

TEST(IdentityTest, ServerWithoutALeaderDelaysTheAdoptionOfAnEmptyOne) {
  SimulatedCluster cluster({.server_count = 3});
  cluster.get_simulator().run_for(2s);
  for (size_t index = 0; index < 3; ++index) cluster.get_server(index).crash();
  cluster.get_server(1).get_drive().wipe();
  cluster.heal_faults();
  cluster.get_simulator().run_for(1500ms);
  EXPECT_EQ(cluster.get_server(1).find_server()->get_id(), std::nullopt);
  EXPECT_OK(cluster.check_final_state());
}

TEST(IdentityTest, IdleClientContinuesAfterItsTableWasDropped) {
  SimulatedCluster cluster;
  const auto set_weight = [&](uint64_t weight) {
    proto::ChangeClusterRequest request;
    request.mutable_server_change()->set_server_id(weight % 4);
    request.mutable_server_change()->set_weight(weight);
    ASSERT_OK(cluster.run_task(cluster.get_admin().change_cluster(request)));
    ASSERT_OK(cluster.run_task(cluster.get_admin().wait_for_rebalance(1min)));
    cluster.get_simulator().run_for(3s);
  };
  set_weight(2);
  SimulatedClient& client = cluster.add_client();
  create_files(cluster, client, "before");
  for (uint64_t weight = 3; weight < 8; ++weight) set_weight(weight);
  ASSERT_EQ(cluster.fetch_map().value()->tables(1).ByteSizeLong(), 0);
  create_files(cluster, client, "after");
  EXPECT_OK(cluster.check_final_state());
}

}  // namespace
}  // namespace hlfs
