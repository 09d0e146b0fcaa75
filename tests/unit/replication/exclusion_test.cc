// What the exclusion of a member does to blobs, and to the availability under two overlapping faults.
#include <gmock/gmock.h>

#include "replica_cluster.h"
#include "support/assertions.h"

namespace hlfs {
namespace {

using testing::ElementsAre;

constexpr Duration kSamplingInterval = 250ms;

enum class FirstFault : uint8_t { kProcessExit, kPowerLoss, kPartition };

// The first fault hits `server`. After a crash, which is permanent, the next server restarts at `offset`. After a
// partition, which ends at `duration`, the next server fails permanently at `offset`.
bool is_group_blocked(Duration exclusion_delay, FirstFault fault, uint32_t server, Duration duration, Duration offset) {
  ReplicaClusterOptions options{.seed = static_cast<uint64_t>(1 + offset / kSamplingInterval)};
  options.replication.raft.exclusion_delay = exclusion_delay;
  ReplicaCluster cluster(options);
  Simulator& simulator = cluster.get_simulator();
  simulator.run_for(1s);
  Timer heal_timer(simulator);
  if (fault == FirstFault::kPartition) {
    cluster.get_network().isolate(cluster.get_server(server).process);
    heal_timer.start(duration, [&] { cluster.get_network().heal_all(); });
  } else {
    cluster.crash_server(server, fault == FirstFault::kPowerLoss ? CrashMode::kPowerLoss : CrashMode::kProcessExit);
  }
  simulator.run_for(offset);
  cluster.crash_server((server + 1) % 3, CrashMode::kPowerLoss);
  if (fault != FirstFault::kPartition) cluster.start_server((server + 1) % 3);
  simulator.run_for(duration - offset + 15s);
  return !cluster.find_leader();
}

// Returns for how many seconds a second fault blocks the group, as the mean over the three servers.
double measure_blocking_window(Duration exclusion_delay, FirstFault fault, Duration duration) {
  int blocked_count = 0;
  const Duration end = fault == FirstFault::kPartition ? duration + 5s : duration;
  for (Duration offset = kSamplingInterval / 2; offset < end; offset += kSamplingInterval) {
    for (const uint32_t server : {0, 1, 2}) {
      if (is_group_blocked(exclusion_delay, fault, server, duration, offset)) ++blocked_count;
    }
  }
  return blocked_count * to_seconds(kSamplingInterval) / 3;
}

TEST(ExclusionTest, DefaultDelayCoversRestartsAndShortPartitions) {
  const Duration delay = RaftOptions().exclusion_delay;
  for (const uint32_t server : {0, 1, 2}) {
    EXPECT_FALSE(is_group_blocked(delay, FirstFault::kProcessExit, server, 2s, 2s));
    EXPECT_FALSE(is_group_blocked(delay, FirstFault::kPowerLoss, server, 8s, 8s));
    EXPECT_TRUE(is_group_blocked(delay, FirstFault::kPowerLoss, server, 2s, 2s));
  }
  EXPECT_EQ(measure_blocking_window(delay, FirstFault::kPartition, 3s), 0);
}

// Prints the table of journal/member-exclusion.md.
TEST(ExclusionTest, DISABLED_LongerDelayTradesOneDoubleFaultForTheOther) {
  double previous_window = 0;
  for (const Duration delay : std::initializer_list<Duration>{1s, 2s, 5s, 8s, 1h}) {
    const double window = measure_blocking_window(delay, FirstFault::kPowerLoss, 30s);
    EXPECT_GT(window, std::exchange(previous_window, window));
    fmt::print("| {} s | {:.1f} | {:.1f} |", to_seconds(delay),
               measure_blocking_window(delay, FirstFault::kProcessExit, 30s), window);
    for (const Duration duration : {2s, 4s, 10s, 30s}) {
      fmt::print(" {:.1f} |", measure_blocking_window(delay, FirstFault::kPartition, duration));
    }
    fmt::print("\n");
  }
}

TEST(ExclusionTest, VoterStaysUntilItsUploadIsOnBothOtherVoters) {
  ReplicaCluster cluster({});
  Simulator& simulator = cluster.get_simulator();
  ASSERT_EQ(cluster.wait_for_convergence(), "");
  cluster.get_network().isolate(cluster.get_server(1).process);
  simulator.run_for(1500ms);
  CheckedService& service = *cluster.find_service(0);
  {
    ASSERT_OK_AND_ASSIGN(const Upload upload, simulator.run_task(service.get_leadership().upload_blob(
                                                  Buffer("content"), /*is_move=*/false)));
    cluster.get_network().heal_all();
    simulator.run_for(5s);
    cluster.crash_server(2);
    simulator.run_for(10s);
    ASSERT_EQ(cluster.count_blob_files(1), 0);
    ASSERT_THAT(cluster.get_status(0)->voters(), ElementsAre(0, 1, 2));
    proto::Command command;
    *command.add_added_blobs() = upload.blob;
    simulator.run_task(service.get_leadership().wait_until_applied(service.propose_command(command)));
  }
  simulator.run_for(1s);
  EXPECT_THAT(cluster.get_status(0)->excluded_learners(), ElementsAre(2));
  ASSERT_OK(simulator.run_task(service.add_blob(5000)));
  EXPECT_EQ(cluster.count_blob_files(1), 2);

  cluster.start_server(2);
  ASSERT_TRUE(simulator.run_until([&] { return cluster.get_status(0)->voters_size() == 3; }, 5s));
  EXPECT_EQ(cluster.count_blob_files(2), 2);
}

TEST(ExclusionTest, UploadBesideAFullFollowerLacksSpaceOnlyAfterALongOutage) {
  constexpr size_t kBlobBytes = 256 << 10;
  ReplicaCluster cluster({});
  Simulator& simulator = cluster.get_simulator();
  ASSERT_EQ(cluster.wait_for_convergence(), "");
  const auto add_blob = [&] { return simulator.run_task(cluster.find_service(0)->add_blob(kBlobBytes)); };
  SimulatedDrive& drive = cluster.get_server(1).drive;
  const auto fill_follower = [&] { drive.get_options().capacity_bytes = drive.get_used_bytes() * 109 / 100; };
  ASSERT_OK(add_blob());
  ASSERT_OK(add_blob());
  simulator.run_for(2s);
  const uint64_t capacity_bytes = drive.get_options().capacity_bytes;

  fill_follower();
  cluster.crash_server(2);
  simulator.run_for(230s);
  EXPECT_ERROR(add_blob(), ErrorCode::kUnreachable);
  simulator.run_for(20s);
  EXPECT_ERROR(add_blob(), ErrorCode::kNoSpace);

  // The outage alone is no lack of space.
  drive.get_options().capacity_bytes = capacity_bytes;
  simulator.run_for(5s);
  EXPECT_OK(add_blob());

  // The member's return ends the failures, and its next outage is measured from its start.
  simulator.run_for(2s);
  fill_follower();
  cluster.start_server(2);
  ASSERT_TRUE(simulator.run_until([&] { return cluster.get_status(0)->voters_size() == 3; }, 10s));
  EXPECT_OK(add_blob());
  cluster.crash_server(2);
  simulator.run_for(10s);
  EXPECT_ERROR(add_blob(), ErrorCode::kUnreachable);
}

}  // namespace
}  // namespace hlfs
