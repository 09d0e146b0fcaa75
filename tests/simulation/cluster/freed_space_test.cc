#include "client/path_client.h"
#include "simulation/simulated_cluster.h"
#include "support/assertions.h"
#include "support/expected_events.h"

namespace hlfs {
namespace {

TEST(FreedSpaceTest, CreateSucceedsAsSoonAsTheDisksHaveSpace) {
  SimulatedCluster cluster({.server_count = 3, .server = {.cluster_id = 1}});
  PathClient client(cluster.add_client().get_client());
  // The reserve, a tenth of the disk, must hold the log.
  ASSERT_OK(cluster.run_task(client.write_file("/filler", Buffer(std::string(128 << 20, 'y')))));
  // A follower that lacked space for a blob stays full until its next attempt, so all of them store the filler first.
  cluster.get_simulator().run_for(5s);
  const auto set_capacities = [&](uint64_t percent_of_usage) {
    for (size_t index = 0; index < cluster.get_server_count(); ++index) {
      SimulatedDrive& drive = cluster.get_server(index).get_drive();
      drive.get_options().capacity_bytes = drive.get_used_bytes() * percent_of_usage / 100;
    }
  };
  const ExpectedEvents events{"shard.outdated_space_report_detected"};
  // The space appears at different phases of the heartbeat interval.
  for (int round = 0; round < 10; ++round) {
    const std::string path = fmt::format("/file-{}", round);
    set_capacities(110);
    cluster.get_simulator().run_for(2s + round * 37ms);
    EXPECT_ERROR(cluster.run_task(client.write_file(path, Buffer())), ErrorCode::kNoSpace);
    set_capacities(1000);
    ASSERT_OK(cluster.run_task(client.write_file(path, Buffer())));
  }
}

}  // namespace
}  // namespace hlfs
