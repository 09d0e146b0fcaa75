// Clients that keep running while all machines return to images, which include the witnesses, in the same history.
#include <gmock/gmock.h>

#include "simulation/client/client_fixture.h"
#include "simulation/cluster/three_voters.h"
#include "simulation/shard_contacts.h"

namespace hlfs {
namespace {

constexpr size_t kRestoredServerCount = 4;

class RestoredClusterTest : public ClientFixture {
 protected:
  void SetUp() override {
    ASSERT_OK(run_task(second_.write_file("/file", Buffer("backup"))));
    simulator_.run_for(1s);
    for (size_t index = 0; index < kRestoredServerCount; ++index) {
      cluster_.get_server(index).crash();
      images_.push_back(cluster_.get_server(index).get_drive().save_image());
      witnesses_.push_back(cluster_.get_server(index).get_witness());
    }
    restart_servers(/*restores=*/false);
  }

  void restart_servers(bool restores) {
    for (size_t index = 0; index < cluster_.get_server_count(); ++index) cluster_.get_server(index).crash();
    for (size_t index = 0; index < kRestoredServerCount; ++index) {
      if (restores) cluster_.get_server(index).get_drive().restore_image(*images_[index]);
      if (restores) cluster_.get_server(index).get_witness() = witnesses_[index];
      cluster_.get_server(index).start();
    }
    simulator_.run_for(5s);
  }

  void expect_quick_refusal(const std::string& path, Duration time_limit = 3s) {
    const Instant start_time = simulator_.get_time();
    const Result<Buffer> content = run_task(first_.read_file(path));
    ASSERT_TRUE(has_error(content, ErrorCode::kIoError)) << describe_content(content);
    EXPECT_THAT(content.error().message, testing::HasSubstr("restart this mount or program"));
    EXPECT_LT(simulator_.get_time() - start_time, time_limit);
  }

  void expect_refusal_for_later_shard(Duration time_limit) {
    ASSERT_OK(run_task(cluster_.add_servers(4)));
    ASSERT_OK(cluster_.check_convergence());
    Router& router = first_.get_client().get_router();
    ASSERT_OK(run_task(router.get_maps().refresh_map()));
    contact_shards(cluster_, first_.get_client());
    std::string name = "name";
    while (router.make_name_reference(kRootId, name).holder_hint() < kRestoredServerCount) name += '0';
    restart_servers(/*restores=*/true);
    expect_quick_refusal("/" + name, time_limit);
  }

  std::vector<std::shared_ptr<const DriveImage>> images_;
  std::vector<SimulatedWitness> witnesses_;
};

TEST_F(RestoredClusterTest, OnlyTheClientThatHasSeenALostChangeFails) {
  ASSERT_OK(run_task(first_.unlink("/file")));
  restart_servers(/*restores=*/true);
  // The terms and the log indexes pass those of the lost change.
  for (int round = 0; round < 3; ++round) {
    restart_servers(/*restores=*/false);
    ASSERT_OK(run_task(second_.write_file("/file", Buffer("later"))));
  }
  expect_quick_refusal("/file");
  EXPECT_ERROR(run_task(first_.write_file("/other", Buffer("x"))), ErrorCode::kIoError);
  EXPECT_EQ(describe_content(run_task(second_.read_file("/file"))), "later");
}

TEST_F(RestoredClusterTest, ClientDoesNotWaitForAShardThatTheBackupLacks) {
  use_three_voters(cluster_);
  expect_refusal_for_later_shard(3s);
}

TEST_F(RestoredClusterTest, ClientDoesNotWaitForAShardOfFiveVotersThatTheBackupLacks) {
  expect_refusal_for_later_shard(5s);
}

}  // namespace
}  // namespace hlfs
