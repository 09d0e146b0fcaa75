#include <gmock/gmock.h>

#include "client/path_client.h"
#include "simulation/simulated_cluster.h"
#include "support/assertions.h"
#include "support/expected_events.h"

namespace hlfs {
namespace {

constexpr size_t kFileCount = 300;

void fill_drives(SimulatedCluster& cluster, size_t full_count) {
  for (size_t index = 0; index < full_count; ++index) {
    SimulatedDrive& drive = cluster.get_server(index).get_drive();
    drive.get_options().capacity_bytes = drive.get_used_bytes() * 111 / 100;  // The reserve is a tenth.
  }
  cluster.get_simulator().run_for(5s);
}

void write_files_and_fill_drives(SimulatedCluster& cluster, size_t full_count) {
  PathClient client(cluster.add_client().get_client());
  for (size_t index = 0; index < kFileCount; ++index) {
    const Buffer content(fmt::format("file={:x<199995}", index));
    ASSERT_OK(cluster.run_task(client.write_file(fmt::format("/{}", index), content)));
  }
  fill_drives(cluster, full_count);
}

// The parameter is the number of shards per server.
class FullAdopterTest : public testing::TestWithParam<uint32_t> {};

INSTANTIATE_TEST_SUITE_P(, FullAdopterTest, testing::Values(1, 8));

// The weight change gives buckets to full shards, and the join leaves some of them there.
TEST_P(FullAdopterTest, JoinRelievesAFullClusterAfterAWeightChange) {
  SimulatedCluster cluster({.server_count = 3, .shards_per_server = GetParam(), .server = {.cluster_id = 1}});
  ASSERT_NO_FATAL_FAILURE(write_files_and_fill_drives(cluster, 3));
  proto::ChangeClusterRequest request;
  request.mutable_server_change()->set_server_id(0);
  request.mutable_server_change()->set_weight(cluster.fetch_map().value()->servers(0).weight() * 2);
  ASSERT_OK(cluster.run_task(cluster.get_admin().change_cluster(request)));
  ASSERT_FALSE(cluster.run_task(cluster.get_admin().wait_for_rebalance(10s)));

  ASSERT_OK(cluster.run_task(cluster.add_servers(3)));
  EXPECT_OK(cluster.run_task(cluster.get_admin().wait_for_rebalance(2min)));
  EXPECT_OK(cluster.check_convergence());
  EXPECT_EQ(cluster.run_fsck().value().file_count, kFileCount);
}

// Each directory exceeds the limit at which it widens. The final check requires that they have all reached their
// owners.
TEST_P(FullAdopterTest, NewDirectoriesUseTheSpaceOfJoinedServers) {
  const ExpectedEvents events{"range.interim_holder_selected"};
  SimulatedClusterOptions options{
      .server_count = 3, .shards_per_server = GetParam(), .creates_wide_directories = false};
  options.server.shard.widening_entry_count = 2;
  SimulatedCluster cluster(options);
  ASSERT_NO_FATAL_FAILURE(write_files_and_fill_drives(cluster, 3));
  fill_drives(cluster, 3);  // The flushes have freed some space.
  PathClient client(cluster.add_client().get_client());
  EXPECT_ERROR(cluster.run_task(client.create_directory("/refused")), ErrorCode::kNoSpace);
  const auto set_bandwidth = [&](uint64_t bytes_per_second) {
    proto::ChangeClusterRequest request;
    request.set_bytes_per_second(bytes_per_second);
    return cluster.run_task(cluster.get_admin().change_cluster(request));
  };
  ASSERT_OK(set_bandwidth(1 << 10));
  ASSERT_OK(cluster.run_task(cluster.add_servers(6)));
  constexpr size_t kNewFileCount = 60;
  for (size_t index = 0; index < kNewFileCount; ++index) {
    const std::string directory = fmt::format("/new{}", index / 6);
    if (index % 6 == 0) ASSERT_OK(cluster.run_task(client.create_directory(directory)));
    const Buffer content(std::string(200'000, 'x'));
    ASSERT_OK(cluster.run_task(client.write_file(fmt::format("{}/{}", directory, index), content)));
    cluster.get_simulator().run_for(100ms);
  }
  ASSERT_OK(set_bandwidth(0));
  EXPECT_OK(cluster.run_task(cluster.get_admin().wait_for_rebalance(2min)));
  EXPECT_OK(cluster.check_convergence());
  EXPECT_EQ(cluster.run_fsck().value().file_count, kFileCount + kNewFileCount);
}

// The new shard has one of the full servers, and only the moves to it give space to the other one.
TEST_P(FullAdopterTest, JoinOfOneServerRelievesTwoFullOnes) {
  SimulatedCluster cluster({.server_count = 3, .shards_per_server = GetParam(), .server = {.cluster_id = 1}});
  ASSERT_NO_FATAL_FAILURE(write_files_and_fill_drives(cluster, 2));
  ASSERT_OK(cluster.run_task(cluster.add_servers(1)));
  EXPECT_OK(cluster.run_task(cluster.get_admin().wait_for_rebalance(2min)));
}

// With more shards, the moves of replicas give the full server enough space.
TEST(FullHolderTest, FilesOfARemovedServerWaitForTheSpaceOfTheirThirdCopy) {
  SimulatedCluster cluster({.server_count = 4, .shards_per_server = 1, .server = {.cluster_id = 1}});
  ASSERT_NO_FATAL_FAILURE(write_files_and_fill_drives(cluster, 1));
  ASSERT_OK(cluster.run_task(cluster.get_admin().remove_servers({ServerId{3}})));
  cluster.get_simulator().run_for(2min);
  EXPECT_THAT(cluster.run_task(cluster.get_admin().get_rebalance_status(1s)).value().blocked_reasons,
              testing::Contains(testing::HasSubstr("no free space for its copy")));
  std::map<std::string, std::set<size_t>> servers_by_content;
  for (size_t index = 0; index < 4; ++index) {
    const SimulatedDrive& drive = cluster.get_server(index).get_drive();
    for (const std::string& path : drive.list_paths("replicas/")) {
      if (path.find("/blobs/") == std::string::npos) continue;
      const std::string content = drive.read_durable_file(path).value_or("");
      if (const size_t offset = content.find("file="); offset != std::string::npos)
        servers_by_content[content.substr(offset, 10)].insert(index);
    }
  }
  EXPECT_EQ(servers_by_content.size(), kFileCount);
  for (const auto& [content, servers] : servers_by_content) EXPECT_GE(servers.size(), 3) << content;
  cluster.get_server(0).get_drive().get_options() = cluster.get_server(1).get_drive().get_options();
  EXPECT_OK(cluster.run_task(cluster.get_admin().wait_for_rebalance(2min)));
  EXPECT_OK(cluster.check_convergence());
}

}  // namespace
}  // namespace hlfs
