// Name changes that are still in the cluster when their client has been killed.
#include "routing/router.h"
#include "simulation/client/client_fixture.h"
#include "simulation/shard_contacts.h"

namespace hlfs {
namespace {

constexpr ShardId kHome{1};

class LateNameChangeTest : public ClientFixture {
 protected:
  LateNameChangeTest() : ClientFixture({.server_count = 4, .server = {.cluster_id = 1}}) {}

  void SetUp() override {
    ASSERT_OK_AND_ASSIGN(const ClusterMapHandle map, cluster_.fetch_map());
    while (std::ranges::count(map->shards(kHome).members(), holder_) > 0) ++holder_;
    local_name_ = find_name(kHome);
    remote_name_ = find_name(ShardId{holder_});
    ASSERT_OK(run_task(second_.write_file("/" + local_name_, Buffer("first"))));
    // Acquires the holder's grant and opens the connections.
    ASSERT_OK(run_task(job_.get_client().rename({kRootId, local_name_}, {kRootId, remote_name_})));
    ASSERT_OK(run_task(job_.get_client().rename({kRootId, remote_name_}, {kRootId, local_name_})));
    simulator_.run_for(5s);
    contact_shards(cluster_, job_.get_client());
    network_.get_options().reset_after_partition_probability = 0;
  }

  std::string find_name(ShardId shard) {
    std::string name = "name";
    while (cluster_.get_admin().get_router().make_name_reference(kRootId, name).holder_hint() != shard) name += '0';
    return name;
  }

  SimulatedProcess& get_process(uint32_t server) { return cluster_.get_server(server).get_process(); }

  // Cancels `change` as a mount does for a killed process.
  template <class T>
  void abandon_change(Task<T> change) {
    Client& client = job_.get_client();
    ASSERT_FALSE(run_task(run_with_timeout(client.get_runtime(), 100ms, std::move(change))));
    run_task(client.get_router().get_request_expiry().wait_for_expiry());
  }

  // After the retry has begun to write `name`, a delayed prepare arrives and the coordinator fails.
  void retry_during_failover(const std::string& name, bool is_prepare_delayed) {
    const std::string path = "/" + name;
    TaskScope retry;
    retry.spawn(write_output(path));
    simulator_.run_for(200ms);
    if (is_prepare_delayed) {
      network_.heal_all();
      network_.partition_one_way(get_process(holder_), get_process(kHome));
    }
    simulator_.run_for(200ms);
    cluster_.get_server(kHome).crash();
    ASSERT_TRUE(simulator_.run_until([&] { return retry.empty(); }, 1min));
    simulator_.run_for(10s);
    EXPECT_EQ(describe_content(run_task(second_.read_file(path))), "retry");
  }

  Task<> write_output(std::string path) {
    if (const auto file = co_await second_.open_file(path)) {
      EXPECT_OK(co_await (*file)->write(0, Buffer("retry")));
      EXPECT_OK(co_await (*file)->close());
    } else {
      EXPECT_OK(co_await second_.write_file(path, Buffer("retry")));
    }
  }

  SimulatedNetwork& network_ = cluster_.get_network();
  SimulatedClient& job_ = cluster_.add_client();
  uint32_t holder_ = 0;  // Has no replica of kHome.
  std::string local_name_;
  std::string remote_name_;
};

TEST_F(LateNameChangeTest, RecoveryAbortsAnUnlinkThatWasPreparedAfterItsExpiry) {
  ASSERT_OK(run_task(second_.link("/" + local_name_, "/" + remote_name_)));
  simulator_.run_for(5s);
  contact_shards(cluster_, job_.get_client());
  network_.partition(get_process(kHome), get_process(holder_));
  abandon_change(job_.get_client().unlink({kRootId, remote_name_}));
  retry_during_failover(remote_name_, /*is_prepare_delayed=*/true);
}

TEST_F(LateNameChangeTest, RetryWaitsForARenameThatARecoveryCommits) {
  network_.partition_one_way(get_process(holder_), get_process(kHome));
  abandon_change(job_.get_client().rename({kRootId, local_name_}, {kRootId, remote_name_}));
  retry_during_failover(local_name_, /*is_prepare_delayed=*/false);
  EXPECT_EQ(count_new_events("transaction.recovery_committed"), 1);
}

TEST_F(LateNameChangeTest, RetryWithACachedFileIdWaitsForAnUnlinkThatARecoveryCommits) {
  ASSERT_OK(run_task(second_.link("/" + local_name_, "/" + remote_name_)));
  simulator_.run_for(5s);
  contact_shards(cluster_, job_.get_client());
  network_.partition_one_way(get_process(holder_), get_process(kHome));
  abandon_change(job_.get_client().unlink({kRootId, remote_name_}));
  retry_during_failover(remote_name_, /*is_prepare_delayed=*/false);
  EXPECT_EQ(count_new_events("transaction.recovery_committed"), 1);
}

TEST_F(LateNameChangeTest, RunningUnlinkOfACrashedClientAborts) {
  const std::string path = "/" + remote_name_;
  ASSERT_OK(run_task(second_.link("/" + local_name_, path)));
  simulator_.run_for(5s);
  contact_shards(cluster_, job_.get_client());
  network_.partition(get_process(kHome), get_process(holder_));
  Client& client = job_.get_client();
  ASSERT_FALSE(run_task(run_with_timeout(client.get_runtime(), 100ms, client.unlink({kRootId, remote_name_}))));
  job_.crash();
  run_task(write_output(path));
  network_.heal_all();
  simulator_.run_for(10s);
  EXPECT_EQ(describe_content(run_task(second_.read_file(path))), "retry");
}

}  // namespace
}  // namespace hlfs
