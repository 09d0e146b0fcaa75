// A server's reads meet damaged blocks of its rows, wherever its code reads them.
#include <gtest/gtest.h>

#include "common/event_counter.h"
#include "simulation/background_load.h"
#include "support/assertions.h"
#include "support/seed_range.h"

namespace hlfs {
namespace {

uint64_t count_closed_replicas() { return get_event_counts().at("replication.corrupt_rows_detected"); }

TEST(DamagedBlockTest, FailedReadsUnderLoadAndAGrowthCloseOnlyTheirReplicas) {
  const uint64_t initial_count = count_closed_replicas();
  for (const uint64_t seed : list_seeds(8)) {
    SCOPED_TRACE(seed);
    SimulatedClusterOptions options{.seed = seed, .server_count = 3 + seed % 3};
    // Most reads then reach the database.
    options.server.replication.store = {.buffer_bytes = 1 << 10, .resident_table_bytes = 1 << 10};
    SimulatedCluster cluster(options);
    BackgroundLoad load(cluster, kRootId, 3);
    load.populate_tree(cluster.add_client(), 100);
    for (int index = 0; index < 2; ++index) load.start_client();
    DriveOptions& drive = cluster.get_server(0).get_drive().get_options();
    drive.row_damage_probability = 0.02 / static_cast<double>(1 + seed % 8);
    ASSERT_OK(cluster.run_task(cluster.add_servers(1)));
    cluster.get_simulator().run_for(10s);
    drive.row_damage_probability = 0;
    ASSERT_OK(load.stop());
    for (const Error& error : cluster.get_server(0).get_failures()) ADD_FAILURE() << describe_error(error);
    ASSERT_OK(cluster.check_final_state());
  }
  EXPECT_GE(count_closed_replicas() - initial_count, 8);
}

}  // namespace
}  // namespace hlfs
