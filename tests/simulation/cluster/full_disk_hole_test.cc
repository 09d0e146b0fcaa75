#include "client/path_client.h"
#include "simulation/simulated_cluster.h"
#include "support/assertions.h"

namespace hlfs {
namespace {

TEST(FullDiskHoleTest, BlockThatIsDueForCompactionAcceptsHoles) {
  constexpr size_t kMebibyte = 1 << 20;
  SimulatedCluster cluster({.server_count = 1});
  PathClient client(cluster.add_client().get_client());
  std::string content(4 * kMebibyte, 'x');
  ASSERT_OK(cluster.run_task(client.write_file("/file", Buffer(std::string(content)))));
  // The reserve, a tenth of the disk, must hold the log.
  ASSERT_OK(cluster.run_task(client.write_file("/filler", Buffer(std::string(32 * kMebibyte, 'y')))));
  SimulatedDrive& drive = cluster.get_server(0).get_drive();
  drive.get_options().capacity_bytes = drive.get_used_bytes() * 111 / 100;
  ASSERT_OK_AND_ASSIGN(const auto file, cluster.run_task(client.open_file("/file")));
  const auto punch_hole = [&](size_t offset, size_t length) {
    const Status status = cluster.run_task(file->punch_hole(offset, length));
    if (status) content.replace(offset, length, length, '\0');
    return status;
  };
  EXPECT_OK(punch_hole(0, 3 * kMebibyte));  // Most of the block's blob is then unused.
  // Each of these divides an extent, and a block's number of extents stays bounded.
  for (size_t index = 1; index <= 128; ++index) ASSERT_OK(punch_hole(3 * kMebibyte + 100 * index, 1));
  EXPECT_ERROR(punch_hole(4 * kMebibyte - 100, 1), ErrorCode::kNoSpace);
  EXPECT_OK(punch_hole(4 * kMebibyte - 50, 50));
  EXPECT_TRUE(cluster.run_task(client.read_file("/file")).value().get_view() == content);
  EXPECT_OK(punch_hole(0, 4 * kMebibyte));
}

}  // namespace
}  // namespace hlfs
