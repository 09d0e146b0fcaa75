// Operator commands that start during a restart or an election.
#include <gmock/gmock.h>

#include "admin/cluster_restore.h"
#include "simulation/cluster/three_voters.h"
#include "simulation/simulated_cluster.h"
#include "support/assertions.h"

namespace hlfs {
namespace {

proto::ChangeClusterRequest make_weight_change(uint64_t weight) {
  proto::ChangeClusterRequest request;
  request.mutable_server_change()->set_server_id(3);
  request.mutable_server_change()->set_weight(weight);
  return request;
}

Task<> crash_after_delay(Runtime& runtime, SimulatedServer& server, Duration delay) {
  co_await sleep_for(runtime, delay);
  server.crash();
}

TEST(OperatorCommandTest, RecoverySucceedsAtAnyTimeAfterTheStartOfTwoEmptyServers) {
  for (const size_t server_count : {3, 6}) {
    for (Duration delay = 100us; delay < 4s; delay = delay * 3 / 2) {
      SCOPED_TRACE(fmt::format("{} servers, {} us", server_count, delay / 1us));
      SimulatedCluster cluster({.server_count = server_count});
      if (server_count >= 5) use_three_voters(cluster);
      const std::vector ids{ServerId{0}, ServerId{1}};
      for (const ServerId id : ids) {
        cluster.get_server(id).crash();
        cluster.get_server(id).get_drive().wipe();
      }
      cluster.heal_faults();
      cluster.get_simulator().run_for(delay);
      ASSERT_OK(cluster.run_task(cluster.get_admin().recover_without(ids)));
      ASSERT_OK(cluster.run_task(cluster.rebuild_rows()));
      ASSERT_OK(cluster.run_task(cluster.get_admin().wait_until_healthy(1min)));
    }
  }
}

TEST(OperatorCommandTest, ChangeFinishesAfterACrashOfTheMapLeaderAtAnyTime) {
  for (Duration delay = 10us; delay < 100ms; delay = delay * 5 / 4) {
    SCOPED_TRACE(delay / 1us);
    SimulatedCluster cluster;
    TaskScope tasks;
    tasks.spawn(crash_after_delay(cluster.get_server(3).get_process(), cluster.get_server(0), delay));
    ASSERT_OK(cluster.run_task(cluster.get_admin().change_cluster(make_weight_change(77))));
    EXPECT_EQ(cluster.fetch_map().value()->servers(3).weight(), 77);
  }
}

TEST(OperatorCommandTest, ShardCountIsCheckedAgainstTheLastDescriptorLimitOfAServerThatIsDown) {
  uint64_t descriptor_limit = 1024;
  SimulatedClusterOptions options;
  options.server.get_descriptor_limit = [&descriptor_limit] { return descriptor_limit; };
  SimulatedCluster cluster(options);
  descriptor_limit = 256;
  cluster.get_simulator().run_for(2s);
  cluster.get_server(3).crash();
  descriptor_limit = 1024;
  cluster.get_simulator().run_for(2s);
  proto::ChangeClusterRequest request;
  request.set_shards_per_server(5);
  const Status status = cluster.run_task(cluster.get_admin().change_cluster(request));
  ASSERT_TRUE(has_error(status, ErrorCode::kInvalidArgument));
  EXPECT_THAT(status.error().message, testing::StartsWith("server 3: the server's limit of open files is 256"));
  request.set_shards_per_server(4);
  EXPECT_OK(cluster.run_task(cluster.get_admin().change_cluster(request)));
}

TEST(OperatorCommandTest, RemovalIsRefusedIfTheOtherServersLackDescriptorsForItsShards) {
  SimulatedClusterOptions options{.server_count = 7, .shards_per_server = 2};
  options.server.get_descriptor_limit = [] { return uint64_t{256}; };
  SimulatedCluster cluster(options);
  ASSERT_OK(cluster.run_task(cluster.get_admin().remove_servers({ServerId{4}, ServerId{5}, ServerId{6}})));
  const Status status = cluster.run_task(cluster.get_admin().remove_servers({ServerId{3}}));
  ASSERT_TRUE(has_error(status, ErrorCode::kInvalidArgument));
  EXPECT_THAT(status.error().message, testing::HasSubstr("needs at least 320"));
}

TEST(OperatorCommandTest, StatusNamesTheRecoveryForRestoredServersBesideAnEmptyOne) {
  SimulatedCluster cluster({.server_count = 3});
  cluster.get_simulator().run_for(3s);
  const std::array images{cluster.get_server(0).get_drive().save_image(),
                          cluster.get_server(1).get_drive().save_image()};
  proto::ChangeClusterRequest request;
  request.set_bytes_per_second(1 << 20);
  ASSERT_OK(cluster.run_task(cluster.get_admin().change_cluster(request)));
  cluster.get_simulator().run_for(3s);
  for (const size_t index : {0, 1, 2}) cluster.get_server(index).crash();
  for (const size_t index : {0, 1}) cluster.get_server(index).get_drive().restore_image(*images[index]);
  cluster.get_server(2).get_drive().wipe();
  cluster.heal_faults();
  cluster.get_simulator().run_for(10s);

  const std::vector<Problem> problems = cluster.run_task(cluster.get_admin().get_status()).value().problems;
  ASSERT_FALSE(problems.empty());
  EXPECT_THAT(problems[0].cause, testing::HasSubstr("server 0 has a restored data directory"));
  EXPECT_THAT(problems[0].remedy, testing::HasSubstr("hlfs cluster restore"));
  EXPECT_ERROR(cluster.run_task(cluster.get_admin().recover_without({ServerId{2}})), ErrorCode::kInvalidArgument);
  ASSERT_OK(cluster.run_task(restore_cluster(cluster.get_simulator(), cluster.get_admin())));
  ASSERT_OK(cluster.run_task(cluster.rebuild_rows()));
  EXPECT_OK(cluster.run_task(cluster.get_admin().wait_until_healthy(1min)));
}

TEST(OperatorCommandTest, UnconfirmedChangeNamesTheServerThatDoesNotAnswer) {
  SimulatedCluster cluster;
  for (const size_t index : {0, 1}) cluster.get_server(index).get_process().pause();
  const Status status = cluster.run_task(cluster.get_admin().change_cluster(make_weight_change(77), 1s));
  ASSERT_TRUE(has_error(status, ErrorCode::kTimeout));
  EXPECT_THAT(status.error().message, testing::HasSubstr("(server 0: "));
}

}  // namespace
}  // namespace hlfs
