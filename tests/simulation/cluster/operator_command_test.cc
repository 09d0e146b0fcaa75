// Operator commands that start during a restart or an election.
#include <gmock/gmock.h>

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
      const std::vector ids{ServerId{0}, ServerId{1}};
      for (const ServerId id : ids) {
        cluster.get_server(id).crash();
        cluster.get_server(id).get_drive().wipe();
      }
      cluster.heal_faults();
      cluster.get_simulator().run_for(delay);
      ASSERT_OK(cluster.run_task(cluster.get_admin().recover_without(ids)));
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

TEST(OperatorCommandTest, UnconfirmedChangeNamesTheServerThatDoesNotAnswer) {
  SimulatedCluster cluster;
  for (const size_t index : {0, 1}) cluster.get_server(index).get_process().pause();
  const Status status = cluster.run_task(cluster.get_admin().change_cluster(make_weight_change(77), 1s));
  ASSERT_TRUE(has_error(status, ErrorCode::kTimeout));
  EXPECT_THAT(status.error().message, testing::HasSubstr("(server 0: "));
}

}  // namespace
}  // namespace hlfs
