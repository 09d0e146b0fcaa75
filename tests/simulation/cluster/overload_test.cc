// The work of a rebalance must not grow while it is slow, or an overloaded cluster never recovers.
#include <map>
#include <set>

#include "history/workload/operations.h"
#include "simulation/simulated_cluster.h"
#include "support/assertions.h"

namespace hlfs {
namespace {

TEST(OverloadTest, StalledHandoffsStayFewAndTheirIntentsAreRarelyQueried) {
  SimulatedCluster cluster;
  Simulator& simulator = cluster.get_simulator();
  SimulatedClient& client = cluster.add_client();
  for (int index = 0; index < 200; ++index) {
    const EntryName name{kRootId, std::to_string(index)};
    ASSERT_OK_AND_ASSIGN(const auto directory, cluster.execute(client, history::make_create_directory(name)));
    for (const char* file_name : {"a", "b", "c"})
      ASSERT_OK(cluster.execute(client, history::make_create({history::get_file_id(directory), file_name})));
  }
  // The directories of one transaction reach a step at the same instant.
  std::map<ShardId, std::set<Instant>> transaction_times;
  Notifier resumed;
  const auto stall_handoff = [&](ProtocolStep step) -> Task<> {
    if (step.name != "handoff.released") co_return;
    transaction_times[step.shard].insert(simulator.get_time());
    co_await resumed.wait();
  };
  cluster.set_step_hook(std::ref(stall_handoff));
  ASSERT_OK(cluster.run_task(cluster.add_servers(1)));
  simulator.run_for(10s);
  ASSERT_FALSE(transaction_times.empty());
  for (const auto& [shard, times] : transaction_times) EXPECT_LE(times.size(), 4) << shard;

  constexpr int kSecondCount = 20;
  const auto count_messages = [&] {
    const uint64_t initial_count = cluster.get_network().get_message_count();
    simulator.run_for(kSecondCount * 1s);
    return cluster.get_network().get_message_count() - initial_count;
  };
  const uint64_t stalled_message_count = count_messages();
  cluster.heal_faults();
  resumed.notify_all();
  ASSERT_OK(cluster.check_final_state());
  // At most one request and one reply per second, for each transaction and holder.
  const uint64_t participant_count = 4 * transaction_times.size() * cluster.get_options().server_count;
  EXPECT_LT(stalled_message_count, count_messages() + 2 * kSecondCount * participant_count);
}

}  // namespace
}  // namespace hlfs
