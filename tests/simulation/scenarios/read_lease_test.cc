// A writer cannot recall a read lease: it must wait until the lease has expired.
#include "history/workload/operations.h"
#include "simulation/simulated_cluster.h"
#include "support/assertions.h"
#include "support/expected_events.h"

namespace hlfs {
namespace {

// The leases outlast a failover.
SimulatedClusterOptions make_options() {
  SimulatedClusterOptions options;
  options.client.uses_read_leases = true;
  options.client.single_file_lease_duration = options.server.shard.read_lease_duration = 10s;
  return options;
}

class UnrecalledReadLeaseTest : public testing::Test {
 protected:
  void SetUp() override {
    ASSERT_OK_AND_ASSIGN(const history::Outcome created, cluster_.execute(reader_, history::make_create(name_)));
    file_id_ = FileId{created.file().file_id()};
  }

  // The reader's cache would answer the lookup before the network heals.
  void expect_lookup_to_see_a_change() {
    ASSERT_OK(cluster_.execute(writer_, history::make_set_mode(file_id_, 0600)));
    cluster_.heal_faults();
    ASSERT_OK_AND_ASSIGN(const history::Outcome found, cluster_.execute(reader_, history::make_lookup(name_)));
    EXPECT_EQ(found.file().mode(), 0600);
    EXPECT_OK(cluster_.check_final_state());
  }

  SimulatedCluster cluster_{make_options()};
  SimulatedClient& reader_ = cluster_.add_client();
  SimulatedClient& writer_ = cluster_.add_client();
  const EntryName name_{kRootId, "file"};
  FileId file_id_;
};

TEST_F(UnrecalledReadLeaseTest, ReaderIsIsolated) {
  const ExpectedEvents events{"read_lease.waited_out"};
  cluster_.get_network().isolate(reader_.get_process());
  expect_lookup_to_see_a_change();
}

TEST_F(UnrecalledReadLeaseTest, LeaderHasCrashed) {
  const ExpectedEvents events{"read_lease.inherited_lease_waited_out"};
  cluster_.get_server(get_birth_shard(file_id_)).crash(CrashMode::kPowerLoss);
  expect_lookup_to_see_a_change();
}

}  // namespace
}  // namespace hlfs
