// The removal of a large tree is background work of the servers.
#include <list>

#include "client/path_client.h"
#include "client/tree_removal.h"
#include "rebalance/rebalance_limits.h"
#include "simulation/simulated_cluster.h"
#include "support/assertions.h"
#include "support/expected_events.h"

namespace hlfs {
namespace {

constexpr size_t kFileCount = 5000;
constexpr uint64_t kForegroundRemovalCount = 1024;

Task<> create_tree(PathClient& client, std::string path = "/tree", size_t file_count = kFileCount) {
  EXPECT_OK(co_await client.create_directory(path));
  std::vector<Task<Result<Attributes>>> creations;
  creations.reserve(file_count);
  for (size_t index = 0; index < file_count; ++index)
    creations.push_back(client.create_file(fmt::format("{}/{}", path, index)));
  for (const auto& result : co_await wait_for_all(std::move(creations))) EXPECT_OK(result);
}

Task<> remove_all_files(PathClient& client, std::atomic<uint64_t>& removed_count, std::string path = "/tree") {
  EXPECT_OK(co_await remove_tree(client, path, removed_count));
}

TEST(BulkRemovalTest, FewRemovalsPrecedeEachMutationOfAnotherClient) {
  SimulatedCluster cluster({.server_count = 1, .server = {.cluster_id = 1}});
  PathClient remover(cluster.add_client().get_client());
  PathClient writer(cluster.add_client().get_client());
  cluster.run_task(create_tree(remover));
  ASSERT_OK(cluster.run_task(writer.create_file("/first")));
  std::atomic<uint64_t> removed_count = 0;
  TaskScope tasks;
  tasks.spawn(remove_all_files(remover, removed_count));
  uint64_t maximum_count = 0;
  for (size_t index = 0; !tasks.empty(); ++index) {
    const uint64_t initial_count = removed_count;
    ASSERT_OK(cluster.run_task(writer.create_file(fmt::format("/{}", index))));
    if (initial_count > kForegroundRemovalCount) maximum_count = std::max(maximum_count, removed_count - initial_count);
  }
  EXPECT_EQ(removed_count, kFileCount + 1);
  // A mutation can overlap three consecutive windows.
  EXPECT_GT(maximum_count, 0);
  EXPECT_LE(maximum_count, 3 * kRemovalSchedulerSettings.maximum_window * kRebalanceBatchSize);
}

TEST(BulkRemovalTest, ConcurrentRemovalsDoNotExpireInTheQueue) {
  constexpr size_t kTreeCount = 6;
  SimulatedCluster cluster({.server_count = 1, .server = {.cluster_id = 1}});
  PathClient writer(cluster.add_client().get_client());
  std::list<PathClient> removers;
  for (size_t index = 0; index < kTreeCount; ++index) {
    removers.emplace_back(cluster.add_client().get_client());
    cluster.run_task(create_tree(writer, fmt::format("/tree{}", index), 2 * kForegroundRemovalCount));
  }
  cluster.get_simulator().run_for(1min);
  std::atomic<uint64_t> removed_count = 0;
  TaskScope tasks;
  size_t tree_index = 0;
  for (PathClient& remover : removers)
    tasks.spawn(remove_all_files(remover, removed_count, fmt::format("/tree{}", tree_index++)));
  cluster.get_server(0).get_drive().get_options().log_latency = 30ms;
  const ExpectedEvents events{"removal.admission_timed_out"};
  const Instant deadline = cluster.get_simulator().get_time() + 15s;
  for (size_t index = 0; !tasks.empty() && cluster.get_simulator().get_time() < deadline; ++index)
    ASSERT_OK(cluster.run_task(writer.create_file(fmt::format("/{}", index))));
  EXPECT_TRUE(tasks.empty());
  tasks.cancel_all();
}

}  // namespace
}  // namespace hlfs
