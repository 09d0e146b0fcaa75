// Operations complete although their client is distant or slow, or competes with many others.
#include <set>

#include "simulation/client/client_fixture.h"
#include "simulation/cluster/three_voters.h"

namespace hlfs {
namespace {

constexpr size_t kFileCount = 600;

class ContentionTest : public ClientFixture {
 protected:
  ContentionTest() : ClientFixture({.server_count = 9}) {
    for (size_t index = 0; index < kFileCount; ++index)
      EXPECT_OK(run_task(first_.create_file(fmt::format("/{}-0", index))));
  }

  Task<> rename_repeatedly(size_t index) {
    for (int version = 0;; ++version) {
      EXPECT_OK(
          co_await second_.rename(fmt::format("/{}-{}", index, version), fmt::format("/{}-{}", index, version + 1)));
      co_await sleep_for(simulator_, 10ms);
    }
  }

  Task<> list_repeatedly(PathClient& client, Duration maximum_latency) {
    for (int round = 0; round < 4; ++round) {
      co_await sleep_for(simulator_, simulator_.generate_duration(0s, 1s));
      const Instant start_time = simulator_.get_time();
      const Result<std::vector<DirectoryEntry>> entries = co_await client.list_directory("/");
      EXPECT_OK(entries);
      if (!entries) co_return;
      EXPECT_LT(to_seconds(simulator_.get_time() - start_time), to_seconds(maximum_latency));
      std::set<FileId> file_ids;
      for (const DirectoryEntry& entry : *entries) file_ids.insert(entry.file_id);
      EXPECT_EQ(entries->size(), kFileCount);
      EXPECT_EQ(file_ids.size(), kFileCount);
    }
  }

  std::string find_path(ShardId shard, std::string name) {
    while (cluster_.get_admin().get_router().make_name_reference(kRootId, name).holder_hint() != shard) name += '0';
    return "/" + name;
  }
};

TEST_F(ContentionTest, DistantClientsListABusyDirectory) {
  std::deque<PathClient> listers;
  for (int index = 0; index < 12; ++index) {
    SimulatedClient& machine = cluster_.add_client();
    cluster_.get_network().set_send_delay(machine.get_process(), index * 30ms);
    listers.emplace_back(machine.get_client());
  }
  TaskScope renames;
  for (size_t index = 0; index < 2; ++index) renames.spawn(rename_repeatedly(index));
  TaskScope listings;
  for (PathClient& lister : listers) listings.spawn(list_repeatedly(lister, 30s));
  EXPECT_TRUE(simulator_.run_until([&] { return listings.empty(); }, 100s));
}

TEST_F(ContentionTest, SlowReaderKeepsTheSnapshotsOfAllShards) {
  ASSERT_OK_AND_ASSIGN(const auto listing, run_task(first_.get_client().open_listing(kRootId)));
  for (uint32_t shard = 0; shard < cluster_.get_server_count(); ++shard)
    ASSERT_OK(run_task(second_.create_file(find_path(ShardId{shard}, "new"))));
  simulator_.run_for(3 * cluster_.get_options().server.shard.listing_timeout);
  size_t entry_count = 0;
  while (true) {
    ASSERT_OK_AND_ASSIGN(const std::vector<DirectoryEntry> page, run_task(listing->read_page()));
    if (page.empty()) break;
    entry_count += page.size();
  }
  EXPECT_EQ(entry_count, kFileCount);
}

TEST_F(ContentionTest, UndecidedLinkBlocksOnlyItsFile) {
  use_three_voters(cluster_);
  constexpr ShardId kHome{0};
  constexpr ShardId kUnavailableShard{7};
  const std::string source = find_path(kHome, "source");
  const std::string target = find_path(kUnavailableShard, "target");
  PathClient client(cluster_.add_client({.operation_timeout = 10s}).get_client());
  ASSERT_OK(run_task(client.create_file(source)));
  ASSERT_OK_AND_ASSIGN(const ClusterMapHandle map, cluster_.fetch_map());
  for (const int index : {0, 1}) cluster_.get_server(map->shards(kUnavailableShard).members(index)).crash();
  simulator_.run_for(2s);
  Timer restart(simulator_);
  restart.start(700ms, [&] {
    cluster_.get_server(kHome).crash();
    cluster_.get_server(kHome).start();
  });
  EXPECT_ERROR(run_task(client.link(source, target)), ErrorCode::kOutcomeUnknown);

  EXPECT_OK(run_task(client.create_file(find_path(kHome, "other"))));
  EXPECT_OK(cluster_.check_convergence());
}

TEST_F(ContentionTest, RenamesOntoOneNameNeedFewRetries) {
  std::vector<Task<Result<Attributes>>> renames;
  renames.reserve(kFileCount);
  for (size_t index = 0; index < kFileCount; ++index)
    renames.push_back((index % 2 == 0 ? first_ : second_).rename(fmt::format("/{}-0", index), "/target"));
  const Instant start_time = simulator_.get_time();
  EXPECT_OK(run_task(wait_for_all_values(std::move(renames))));
  // The simulator does not charge for the processor time of a refusal.
  EXPECT_LT(count_new_events("routing.refusal_retried"), 6 * kFileCount);
  EXPECT_LT(to_seconds(simulator_.get_time() - start_time), 10);
  EXPECT_EQ(run_task(first_.list_directory("/")).value().size(), 1);
}

}  // namespace
}  // namespace hlfs
