// A failed shard or a bandwidth limit must not stop the moves that could proceed.
#include <vector>

#include "client/path_client.h"
#include "simulation/cluster/three_voters.h"
#include "simulation/simulated_cluster.h"
#include "support/assertions.h"
#include "support/expected_events.h"

namespace hlfs {
namespace {

constexpr ShardId kSourceShard{0};
constexpr ShardId kDestinationShard{3};
constexpr ShardId kBirthShard{7};

class MoveProgressTest : public testing::Test {
 protected:
  MoveProgressTest() {
    cluster_.set_step_hook([this](ProtocolStep step) -> Task<> { return record_step(step); });
  }

  Task<> record_step(ProtocolStep step) {
    if (step.name == "move.committed") commit_times_.push_back(cluster_.get_simulator().get_time());
    co_return;
  }

  // Returns an unused name in the root directory that hashes to `shard`.
  EntryName generate_name(ShardId shard) {
    while (true) {
      const std::string name = std::to_string(next_name_index_++);
      if (cluster_.get_admin().get_router().make_name_reference(kRootId, name).holder_hint() == shard) {
        return {kRootId, name};
      }
    }
  }

  EntryName create_file(ShardId shard, size_t size) {
    const EntryName name = generate_name(shard);
    EXPECT_OK(cluster_.run_task(client_.create_file("/" + name.name, Buffer(std::string(size, 'x')))));
    return name;
  }

  EntryName rename_file(const EntryName& name, ShardId shard) {
    const EntryName new_name = generate_name(shard);
    EXPECT_OK(cluster_.run_task(client_.rename("/" + name.name, "/" + new_name.name)));
    return new_name;
  }

  static SimulatedClusterOptions make_options() {
    SimulatedClusterOptions options{.server_count = 9};
    options.server.shard.move_delay = 5s;
    return options;
  }

  SimulatedCluster cluster_{make_options()};
  PathClient client_{cluster_.add_client().get_client()};
  size_t next_name_index_ = 0;
  std::vector<Instant> commit_times_;
};

TEST_F(MoveProgressTest, UnreachableBirthShardBlocksOnlyItsFiles) {
  use_three_voters(cluster_);
  const ExpectedEvents events{"move.birth_shard_unreachable"};
  constexpr size_t kFileCount = 40;
  std::vector<EntryName> names;
  for (size_t index = 0; index < kFileCount; ++index) {
    names.push_back(rename_file(create_file(kBirthShard, 10), kSourceShard));
    names.push_back(create_file(kSourceShard, 10));
  }
  ASSERT_OK(cluster_.run_task(cluster_.get_admin().wait_for_rebalance(1min)));
  for (EntryName& name : names) name = rename_file(name, kDestinationShard);
  commit_times_.clear();

  ASSERT_OK_AND_ASSIGN(const ClusterMapHandle map, cluster_.fetch_map());
  for (const int index : {0, 1}) cluster_.get_server(map->shards(kBirthShard).members(index)).crash();
  cluster_.get_simulator().run_for(12s);
  EXPECT_EQ(commit_times_.size(), kFileCount);

  EXPECT_OK(cluster_.check_convergence());
  for (const EntryName& name : names) EXPECT_OK(cluster_.run_task(client_.read_file("/" + name.name)));
}

TEST_F(MoveProgressTest, BandwidthLimitSpacesMovesEvenly) {
  constexpr size_t kFileCount = 80;
  constexpr size_t kFileBytes = 2000;
  proto::ChangeClusterRequest request;
  request.set_bytes_per_second(kFileBytes);
  ASSERT_OK(cluster_.run_task(cluster_.get_admin().change_cluster(request)));
  for (size_t index = 0; index < kFileCount; ++index) {
    rename_file(create_file(kSourceShard, kFileBytes), kDestinationShard);
  }
  ASSERT_OK(cluster_.run_task(cluster_.get_admin().wait_for_rebalance(5min)));

  ASSERT_EQ(commit_times_.size(), kFileCount);
  for (size_t index = 1; index < kFileCount; ++index) {
    EXPECT_NEAR(to_seconds(commit_times_[index] - commit_times_[index - 1]), 1, 0.5) << index;
  }
  EXPECT_OK(cluster_.check_convergence());
}

}  // namespace
}  // namespace hlfs
