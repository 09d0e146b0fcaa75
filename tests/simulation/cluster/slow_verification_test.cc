// fsck verifies the blobs of many shards at once, and their replicas share a server's disk.
#include "client/path_client.h"
#include "simulation/simulated_cluster.h"
#include "support/assertions.h"

namespace hlfs {
namespace {

TEST(SlowVerificationTest, NoRequestTimesOutOnASharedSlowDisk) {
  SimulatedCluster cluster(
      {.server_count = 3, .shards_per_server = 8, .server = {.cluster_id = 1}, .blob_drives = {DriveOptions{}}});
  Client& client = cluster.add_client().get_client();
  const Buffer content(std::string(20'000, 'x'));
  // A directory uses only one shard of each server.
  for (int directory_index = 0; directory_index < 96; ++directory_index) {
    ASSERT_OK_AND_ASSIGN(const Attributes directory,
                         cluster.run_task(PathClient(client).create_directory(fmt::format("/{}", directory_index))));
    for (int index = 0; index < 32; ++index) {
      ASSERT_OK(cluster.run_task(client.create({FileId{directory.file_id()}, std::to_string(index)}, {}, content)));
    }
  }
  // With blobs of the maximum size, this is 24 MiB/s.
  cluster.get_server(0).get_drives().get_blob_drive(0).get_options().operations_per_second = 6;
  const Result<FsckReport> report = cluster.run_fsck();
  ASSERT_OK(report);
  EXPECT_EQ(report->blob_count, 3072);
  EXPECT_EQ(report->get_violation_count(), 0);
}

}  // namespace
}  // namespace hlfs
