#include <map>
#include <set>

#include "client/orphan_feed.h"
#include "routing/orphan_blocks.h"
#include "simulation/simulated_cluster.h"
#include "support/assertions.h"

namespace hlfs {
namespace {

SimulatedClusterOptions make_options(size_t server_count) {
  SimulatedClusterOptions options{.server_count = server_count};
  options.server.shard.handle_timeout = ShardOptions().handle_timeout;
  return options;
}

using FileTimes = std::map<FileId, Instant>;

// Polls like an OrphanKeeper, and records the first arrival of each file.
Task<> poll_feed(Router& router, Duration start_delay, FileTimes& arrival_times) {
  OrphanFeed feed(router);
  for (Duration delay = start_delay;; delay = feed.get_poll_interval()) {
    co_await sleep_for(router.get_runtime(), delay);
    for (const FileId file_id : co_await feed.fetch_orphans()) {
      arrival_times.emplace(file_id, router.get_runtime().get_time());
    }
  }
}

Task<> create_and_unlink(Client& client, EntryName name, FileTimes& unlink_times) {
  const auto file = co_await client.create(name, {});
  if (file && co_await client.unlink(name)) unlink_times[get_file_id(*file)] = client.get_runtime().get_time();
}

TEST(OrphanRelayTest, EveryMountCanRenewInTimeWhenARelayLosesItsMajority) {
  for (const uint32_t relay : {0, 8}) {
    SimulatedCluster cluster(make_options(14));
    Client& client = cluster.add_client().get_client();
    const ClusterMapHandle map = cluster.fetch_map().value();
    const std::set<uint32_t> failed_servers = {map->shards(relay).members(0), map->shards(relay).members(1)};
    const auto is_failed = [&](uint32_t server) { return failed_servers.contains(server); };
    FileTimes unlink_times;
    std::vector<FileTimes> arrival_times(20);
    TaskScope tasks;
    for (int index = 0; index < 20; ++index)
      tasks.spawn(poll_feed(client.get_router(), index * 100ms, arrival_times[index]));
    for (int index = 0; index < 600; ++index) {
      tasks.spawn(create_and_unlink(client, {kRootId, std::to_string(index)}, unlink_times));
      cluster.get_simulator().run_for(20ms);
      if (index != 400) continue;
      for (const uint32_t server : failed_servers) cluster.get_server(server).crash(CrashMode::kPowerLoss);
    }
    cluster.get_simulator().run_for(12s);
    ASSERT_GT(unlink_times.size(), 390);
    for (const auto& [file_id, unlink_time] : unlink_times) {
      if (std::ranges::count_if(map->shards(get_birth_shard(file_id)).members(), is_failed) == 2) continue;
      for (const FileTimes& times : arrival_times) {
        ASSERT_TRUE(times.contains(file_id));
        ASSERT_LT(to_seconds(times.at(file_id) - unlink_time), 9) << "relay=" << relay;
      }
    }
  }
}

TEST(OrphanRelayTest, EachShardIsListedByOneRelay) {
  SimulatedCluster cluster(make_options(40));
  std::vector<OrphanFeed> feeds(20, OrphanFeed(cluster.add_client().get_client().get_router()));
  constexpr uint64_t kRoundCount = 5;
  for (uint64_t round = 0; round < kRoundCount; ++round) {
    for (OrphanFeed& feed : feeds) ASSERT_TRUE(cluster.run_task(feed.fetch_orphans()).empty());
    cluster.get_simulator().run_for(feeds[0].get_poll_interval());
  }
  for (size_t index = 0; index < cluster.get_server_count(); ++index) {
    const proto::ServerMetrics metrics = cluster.get_server(index).find_server()->get_metrics();
    const auto listings = std::ranges::find(metrics.latencies(), "list_orphans", &proto::OperationLatency::operation);
    ASSERT_NE(listings, metrics.latencies().end());
    EXPECT_GE(listings->count(), 2 * kRoundCount - 1);
    EXPECT_LE(listings->count(), 2 * kRoundCount + 2);
  }
}

}  // namespace
}  // namespace hlfs
