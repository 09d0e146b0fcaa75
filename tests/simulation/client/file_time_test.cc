// File times under wrong wall clocks.
#include "simulation/client/client_fixture.h"

namespace hlfs {
namespace {

// The parameter is the index of the server whose clock is wrong.
class FileTimeTest : public ClientFixture, public testing::WithParamInterface<uint32_t> {
 protected:
  explicit FileTimeTest(SimulatedClusterOptions options = {}) : ClientFixture(std::move(options)) {}

  SimulatedProcess& get_wrong_server() { return cluster_.get_server(GetParam()).get_process(); }

  // Returns a path on the shard that is `shard_offset` after that of the wrong server.
  std::string find_shard_path(uint32_t shard_offset) {
    std::string name = "0";
    const uint32_t shard = (GetParam() + shard_offset) % cluster_.get_server_count();
    while (cluster_.get_admin().get_router().make_name_reference(kRootId, name).holder_hint() != shard) name += '0';
    return "/" + name;
  }

  // Returns the new modify_time.
  Duration rewrite_file(PathClient& client, uint32_t shard_offset) {
    const std::string path = find_shard_path(shard_offset);
    EXPECT_OK(run_task(client.write_file(path, Buffer("content"))));
    return Duration(run_task(client.get_attributes(path)).value().modify_time());
  }

  void expect_true_times() {
    for (uint32_t index = 0; index < 8; ++index) {
      const Duration time = rewrite_file(index % 3 == 0 ? first_ : second_, index);
      EXPECT_NEAR(to_seconds(time - Duration(simulator_.get_wall_time())), 0, 0.5) << index;
      simulator_.run_for(1s);
    }
  }

  // The writers alternate, and no message passes between them.
  void expect_advancing_times() {
    Duration previous_time = rewrite_file(first_, 0);
    for (uint32_t index = 1; index < 8; ++index) {
      simulator_.run_for(3s);
      const Duration time = rewrite_file(index % 2 == 0 ? first_ : second_, index);
      EXPECT_NEAR(to_seconds(time - std::exchange(previous_time, time)), 3, 1) << index;
    }
  }

  // `first_` buffers a write, and `second_` sets modify_time 50 ms before or after it.
  void expect_later_change_sets_modify_time() {
    for (int index = 0; index < 24; ++index) {
      const bool is_write_first = index % 2 == 0;
      const std::string path = fmt::format("/file-{}", index);
      ASSERT_OK(run_task(first_.write_file(path, Buffer("x"))));
      ASSERT_OK_AND_ASSIGN(const auto file, run_task(first_.open_file(path)));
      for (const bool is_write : {is_write_first, !is_write_first}) {
        if (is_write) {
          ASSERT_OK(run_task(file->write(0, Buffer("y"))));
        } else {
          ASSERT_OK(run_task(second_.get_client().set_attributes(file->get_file_id(), {.modify_time = 1})));
        }
        simulator_.run_for(50ms);
      }
      ASSERT_OK(run_task(file->close()));
      EXPECT_EQ(run_task(second_.get_attributes(path)).value().modify_time() == 1, is_write_first) << path;
    }
  }
};

// Server 0 leads the shard whose clock the others follow.
// The age of a buffered write orders it with another client's call only to within the drift during that age.
class WriteAgeTest : public FileTimeTest {
 protected:
  WriteAgeTest() : FileTimeTest({.maximum_clock_drift_ppm = kNtpClockDriftPpm}) {}
};

INSTANTIATE_TEST_SUITE_P(, FileTimeTest, testing::Values(0, 2));
INSTANTIATE_TEST_SUITE_P(, WriteAgeTest, testing::Values(0, 2));

TEST_P(FileTimeTest, FastClientClockChangesNoFileTime) {
  first_machine_.get_process().step_wall_clock(10min);
  expect_true_times();
}

TEST_P(FileTimeTest, TimesAreTrueAfterALargeStepIsCorrected) {
  get_wrong_server().step_wall_clock(2h);
  simulator_.run_for(3s);
  rewrite_file(first_, 0);
  get_wrong_server().step_wall_clock(-2h);
  simulator_.run_for(5s);
  expect_true_times();
}

TEST_P(FileTimeTest, TimesAdvanceAfterASmallStepIsCorrected) {
  get_wrong_server().step_wall_clock(10min);
  simulator_.run_for(3s);
  const Duration time = rewrite_file(first_, 0);
  get_wrong_server().step_wall_clock(-10min);
  simulator_.run_for(5s);
  EXPECT_GT(rewrite_file(second_, 1), time);
  expect_advancing_times();
}

TEST_P(FileTimeTest, DirectoryTimeAdvancesAfterAChangeOnAServerThatIsFarAhead) {
  get_wrong_server().step_wall_clock(24h);
  simulator_.run_for(3s);
  Timestamp previous_time = 0;
  for (uint32_t shard_offset = 0; shard_offset < 4; ++shard_offset) {
    rewrite_file(first_, shard_offset);
    const Timestamp time = run_task(second_.get_attributes("/")).value().modify_time();
    EXPECT_GT(time, std::exchange(previous_time, time));
  }
}

TEST_P(FileTimeTest, UnrelatedWritersGetOrderedTimesDespiteSkew) {
  get_wrong_server().step_wall_clock(30s);
  simulator_.run_for(3s);
  expect_advancing_times();
}

TEST_P(FileTimeTest, TimesStayOrderedAfterTheFastServerFails) {
  get_wrong_server().step_wall_clock(5min);
  simulator_.run_for(3s);
  const Duration time = rewrite_file(first_, 0);
  get_wrong_server().crash();
  simulator_.run_for(10s);
  EXPECT_GT(rewrite_file(second_, 1), time);
  expect_advancing_times();
}

// The writer only renews its handle until after the step. The rounds cover the phases of that renewal.
TEST_P(FileTimeTest, IdleWriterFollowsAStep) {
  PathClient writer(cluster_.add_client(ClientOptions()).get_client());  // With the default renewal interval.
  rewrite_file(writer, 1);
  const std::string path = find_shard_path(1);
  ASSERT_OK_AND_ASSIGN(const auto file, run_task(writer.open_file(path)));
  for (int index = 0; index < 40; ++index) {
    simulator_.run_for(3s + index * 50ms);
    cluster_.get_server(0).get_process().step_wall_clock(30s);
    Duration earlier_time{};
    for (int write_count = 0; write_count < 150; ++write_count) {
      simulator_.run_for(20ms);
      earlier_time = rewrite_file(second_, 0);
    }
    simulator_.run_for(100ms);  // More than the clocks drift between two renewals.
    ASSERT_OK(run_task(file->write(0, Buffer("y"))));
    ASSERT_OK(run_task(file->flush()));
    EXPECT_GT(run_task(second_.get_attributes(path)).value().modify_time(), earlier_time.count()) << index;
  }
}

TEST_P(FileTimeTest, IsolatedWriterStaysOrderedAfterAStep) {
  rewrite_file(first_, 1);
  ASSERT_OK_AND_ASSIGN(const auto file, run_task(first_.open_file(find_shard_path(1))));
  simulator_.get_network().isolate(first_machine_.get_process());
  get_wrong_server().step_wall_clock(30s);
  simulator_.run_for(5s);
  const Duration earlier_time = rewrite_file(second_, 0);
  simulator_.run_for(200ms);  // More than the isolated clock has drifted.
  Timer reconnection(simulator_);
  reconnection.start(1s, [this] { simulator_.get_network().heal_all(); });
  ASSERT_OK(run_task(file->write(0, Buffer("y"))));
  ASSERT_OK(run_task(file->flush()));
  EXPECT_GT(run_task(second_.get_attributes(find_shard_path(1))).value().modify_time(), earlier_time.count());
}

TEST_P(FileTimeTest, CorrectionSurvivesAFailoverAndAnIdleClient) {
  rewrite_file(first_, 0);
  for (uint32_t index = 0; index < cluster_.get_server_count(); ++index)
    cluster_.get_server(index).get_process().step_wall_clock(-30s);
  Duration previous_time{};
  for (uint32_t index = 0; index < 120; ++index) {
    if (index == 40) get_wrong_server().crash();
    simulator_.run_for(10s);
    const Duration time = rewrite_file(second_, index);
    if (index > 0) EXPECT_NEAR(to_seconds(time - previous_time), 10, 1) << index;
    previous_time = time;
  }
  EXPECT_NEAR(to_seconds(rewrite_file(first_, 0) - Duration(simulator_.get_wall_time())), -30, 0.5);
}

TEST_P(FileTimeTest, CorrectionSurvivesARollingRestart) {
  for (uint32_t index = 0; index < cluster_.get_server_count(); ++index)
    cluster_.get_server(index).get_process().step_wall_clock(10min);
  Duration previous_time = rewrite_file(second_, 0);
  for (uint32_t index = 0; index < 24; ++index) {
    auto& server = cluster_.get_server((GetParam() + index) % cluster_.get_server_count());
    server.crash();
    simulator_.run_for(index / 4 * 200ms);
    server.start();
    simulator_.run_for(20s - index / 4 * 200ms);
    const Duration time = rewrite_file(second_, index);
    ASSERT_NEAR(to_seconds(time - std::exchange(previous_time, time)), 20, 2) << index;
  }
}

TEST_P(FileTimeTest, ExplicitTimeIsOrderedWithABufferedWriteDespiteSkew) {
  for (const Duration step : {-10s, 20s}) {
    get_wrong_server().step_wall_clock(step);
    simulator_.run_for(3s);
    expect_later_change_sets_modify_time();
  }
}

TEST_P(WriteAgeTest, SlowFlushKeepsALaterExplicitTime) {
  ASSERT_OK(run_task(first_.write_file("/file", Buffer("x"))));
  ASSERT_OK_AND_ASSIGN(const auto file, run_task(first_.open_file("/file")));
  simulator_.get_network().limit_bandwidth(first_machine_.get_process(), 10 << 20);
  ASSERT_OK(run_task(file->write(0, Buffer(std::string(3 << 20, 'y')))));
  simulator_.run_for(2ms);
  ASSERT_OK(run_task(second_.get_client().set_attributes(file->get_file_id(), {.modify_time = 1})));
  ASSERT_OK(run_task(file->close()));
  EXPECT_EQ(run_task(second_.get_attributes("/file")).value().modify_time(), 1);
}

TEST_P(WriteAgeTest, WriterThatHasNotObservedALeadReplacesAnExplicitTime) {
  ASSERT_OK(run_task(first_.write_file("/file", Buffer("x"))));
  ASSERT_OK_AND_ASSIGN(const auto file, run_task(first_.open_file("/file")));
  first_machine_.get_process().pause();
  for (const Duration step : {10min, -10min}) {
    get_wrong_server().step_wall_clock(step);
    simulator_.run_for(2s);
    ASSERT_OK(run_task(second_.get_client().set_attributes(file->get_file_id(), {.modify_time = 1})));
  }
  simulator_.run_for(20ms);
  first_machine_.get_process().resume();
  ASSERT_OK(run_task(file->write(0, Buffer("y"))));
  simulator_.run_for(500ms);
  ASSERT_OK(run_task(file->close()));
  EXPECT_NE(run_task(second_.get_attributes("/file")).value().modify_time(), 1);
}

TEST_P(FileTimeTest, TimesOfAFileIncreaseAfterACorrectionAndARestart) {
  get_wrong_server().step_wall_clock(10min);
  simulator_.run_for(3s);
  const Duration initial_time = rewrite_file(first_, 0);
  get_wrong_server().step_wall_clock(-10min);
  // A running client would restore the lead of the hybrid clocks.
  first_machine_.get_process().pause();
  for (uint32_t index = 0; index < cluster_.get_server_count(); ++index) cluster_.get_server(index).crash();
  for (uint32_t index = 0; index < cluster_.get_server_count(); ++index) cluster_.get_server(index).start();
  simulator_.run_for(10s);
  Duration previous_time = initial_time;
  for (int index = 0; index < 4; ++index) {
    const Duration time = rewrite_file(second_, 0);
    EXPECT_GE(to_seconds(time - initial_time), 1) << index;
    EXPECT_GT(time, std::exchange(previous_time, time)) << index;
    simulator_.run_for(200ms);
  }
  first_machine_.get_process().resume();
}

class PartitionedClockTest : public ClientFixture {
 protected:
  PartitionedClockTest() : ClientFixture(make_options()) {}

  static SimulatedClusterOptions make_options() {
    SimulatedClusterOptions options{.shards_per_server = 4};
    options.server.partitions = {.partition_count = 32, .minimum_parallel_event_count = SIZE_MAX};
    options.server.partitions.run_jobs = [](size_t /*job_count*/, const auto& /*job*/) { FAIL(); };
    return options;
  }

  uint64_t count_pings() {
    uint64_t ping_count = 0;
    for (size_t index = 0; index < cluster_.get_server_count(); ++index) {
      const proto::ServerMetrics metrics = cluster_.get_server(index).find_server()->get_metrics();
      for (const auto& latency : metrics.latencies()) ping_count += latency.operation() == "ping" ? latency.count() : 0;
    }
    return ping_count;
  }
};

TEST_F(PartitionedClockTest, OnePollPerServerSynchronizesAllPartitions) {
  for (uint32_t index = 0; index < cluster_.get_server_count(); ++index)
    cluster_.get_server(index).get_process().step_wall_clock(index == 0 ? 10s : 1min);
  const uint64_t initial_count = count_pings();
  simulator_.run_for(15min);
  EXPECT_LT(count_pings() - initial_count, cluster_.get_server_count() * 2 * 900);
  for (int index = 0; index < 64; ++index) {
    ASSERT_OK_AND_ASSIGN(const Attributes file, run_task(first_.create_file(fmt::format("/{}", index))));
    EXPECT_NEAR(to_seconds(Duration(file.modify_time() - simulator_.get_wall_time())), 10, 0.5) << index;
  }
}

}  // namespace
}  // namespace hlfs
