// Reads of a healthy shard while it coordinates name changes whose participant has no majority.
#include "routing/router.h"
#include "simulation/client/client_fixture.h"
#include "simulation/cluster/three_voters.h"
#include "simulation/shard_contacts.h"

namespace hlfs {
namespace {

constexpr ShardId kHealthyShard{0};
constexpr ShardId kUnavailableShard{3};
constexpr size_t kFileCount = 8;

// The parameter is the home of the renamed files, which coordinates their renames.
class UnavailableParticipantTest : public ClientFixture, public testing::WithParamInterface<ShardId> {
 protected:
  UnavailableParticipantTest() : ClientFixture({.server_count = 9, .server = {.cluster_id = 1}}) {}

  // Returns another name in each call.
  std::string generate_name(FileId directory_id, ShardId shard) {
    while (true) {
      std::string name = std::to_string(next_name_index_++);
      if (cluster_.get_admin().get_router().make_name_reference(directory_id, name).holder_hint() == shard) return name;
    }
  }

  void create_source(const std::string& path) {
    const std::string first_path = GetParam() == kHealthyShard ? path : "/" + generate_name(kRootId, GetParam());
    ASSERT_OK(run_task(first_.create_file(first_path)));
    if (first_path != path) ASSERT_OK(run_task(first_.link(first_path, path)));
  }

  Task<> rename_file(std::string source, std::string target) { EXPECT_OK(co_await first_.rename(source, target)); }

  int next_name_index_ = 0;
};

TEST_P(UnavailableParticipantTest, RetriedRenamesDoNotBlockReadsOfTheSourceDirectory) {
  use_three_voters(cluster_);
  const std::string directory = "/" + generate_name(kRootId, kHealthyShard);
  ASSERT_OK_AND_ASSIGN(const Attributes attributes, run_task(first_.create_directory(directory)));
  std::vector<std::string> sources;
  std::vector<std::string> targets;
  for (size_t index = 0; index < kFileCount; ++index) {
    sources.push_back(directory + "/" + generate_name(get_file_id(attributes), kHealthyShard));
    targets.push_back("/" + generate_name(kRootId, kUnavailableShard));
    create_source(sources.back());
  }
  ASSERT_OK_AND_ASSIGN(const ClusterMapHandle map, cluster_.fetch_map());
  const auto& members = map->shards(kUnavailableShard).members();
  for (const int index : {0, 1}) cluster_.get_network().isolate(cluster_.get_server(members[index]).get_process());
  TaskScope renames;
  for (size_t index = 0; index < kFileCount; ++index) {
    renames.spawn(rename_file(sources[index], targets[index]));
    simulator_.run_for(370ms);
  }
  simulator_.run_for(5s);  // The first attempt of each rename ends.

  const Instant start_time = simulator_.get_time();
  EXPECT_OK(run_task(second_.get_attributes(directory)));
  EXPECT_OK(run_task(second_.get_attributes(sources[0])));
  ASSERT_OK_AND_ASSIGN(const auto entries, run_task(second_.list_directory(directory)));
  EXPECT_EQ(entries.size(), kFileCount);
  EXPECT_LT(to_seconds(simulator_.get_time() - start_time), 0.5);

  cluster_.get_network().heal_all();
  ASSERT_TRUE(simulator_.run_until([&] { return renames.empty(); }, 1min));
  create_source(sources[0]);
  const auto parallel_commit_count = count_new_events("transaction.committed_in_parallel");
  contact_shards(cluster_, first_.get_client());
  run_task(rename_file(sources[0], "/" + generate_name(kRootId, kUnavailableShard)));
  EXPECT_EQ(count_new_events("transaction.committed_in_parallel"), parallel_commit_count + 1);
}

INSTANTIATE_TEST_SUITE_P(Homes, UnavailableParticipantTest, testing::Values(kHealthyShard, ShardId{1}));

}  // namespace
}  // namespace hlfs
