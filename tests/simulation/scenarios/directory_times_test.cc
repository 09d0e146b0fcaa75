// A directory's times are exact in every stat. The history check at the end of each scenario compares them too.
#include "simulation/scenarios/scenario.h"
#include "support/expected_events.h"

namespace hlfs::history {
namespace {

class DirectoryTimesScenario : public Scenario {
 protected:
  Timestamp read_modify_time() {
    return execute_other(make_get_attributes(directory_id_)).value().file().modify_time();
  }
  ShardId get_other_shard(uint32_t offset) const {
    return ShardId((get_birth_shard(directory_id_) + offset) % kNewShard);
  }
  SimulatedProcess& get_process(ShardId shard) { return cluster_.get_server(shard).get_process(); }
};

INSTANTIATE_TEST_SUITE_P(, DirectoryTimesScenario,
                         testing::Values(Timing{.step = "forced"}, Timing{.step = "forced", .has_lazy_grants = true}),
                         get_timing_name);

TEST_P(DirectoryTimesScenario, EachChangeAdvancesTheTimeOnceAlthoughClocksDiffer) {
  get_process(get_other_shard(1)).step_wall_clock(24h);
  Timestamp previous_time = read_modify_time();
  for (uint32_t index = 0; index < 12; ++index) {
    create_file(find_name_on(get_other_shard(index), fmt::format("file-{}-", index)));
    const Timestamp time = read_modify_time();
    EXPECT_GT(time, std::exchange(previous_time, time));
    simulator_.run_for(1s);
    EXPECT_EQ(read_modify_time(), time);
  }
}

TEST_P(DirectoryTimesScenario, TimeIsThatOfTheChangeAndNotThatOfTheStat) {
  const Outcome file = expect_success(make_create(find_name_on(get_other_shard(1), "file")));
  simulator_.run_for(1min);
  expect_success(make_set_mode(directory_id_, 0700));
  EXPECT_EQ(read_modify_time(), file.file().modify_time());
}

TEST_P(DirectoryTimesScenario, FirstStatOfAClientHasTheTimeOfTheLatestChange) {
  create_file(find_name_on(get_other_shard(1), "earlier"));
  const Outcome file = expect_success(make_create(find_name_on(get_other_shard(0), "later")));
  const Outcome directory = cluster_.execute(cluster_.add_client(), make_get_attributes(directory_id_)).value();
  EXPECT_EQ(directory.file().modify_time(), file.file().modify_time());
}

TEST_P(DirectoryTimesScenario, ExplicitTimeReplacesOnlyEarlierChanges) {
  get_process(get_other_shard(1)).step_wall_clock(24h);
  create_file(find_name_on(get_other_shard(1), "earlier"));
  expect_success(make_set_modify_time(directory_id_, 12345));
  EXPECT_EQ(read_modify_time(), 12345);
  create_file(find_name_on(get_other_shard(2), "later"));
  EXPECT_NE(read_modify_time(), 12345);
}

TEST_P(DirectoryTimesScenario, AcknowledgedLinkCountsBeforeItsResolution) {
  const EntryName source = find_name_on(get_other_shard(1), "source", kRootId);
  const EntryName target = find_name_on(get_other_shard(2), "target");
  create_file(source);
  create_file(find_name_on(get_other_shard(2), "grant"));
  const Timestamp old_time = read_modify_time();
  on_step_ = [this](const ProtocolStep& step) {
    if (step.name != "operation.prepared") return;
    cluster_.get_network().partition_one_way(get_process(get_other_shard(1)), get_process(get_other_shard(2)));
  };
  expect_success(make_link(source, target));
  Timer healing(simulator_);
  healing.start(
      100ms, [this] { cluster_.get_network().heal(get_process(get_other_shard(1)), get_process(get_other_shard(2))); });
  const ExpectedEvents events{"lock.waited"};
  EXPECT_GT(read_modify_time(), old_time);
}

TEST_P(DirectoryTimesScenario, ResolutionThatANewLeaderRepeatsCountsOnce) {
  const EntryName source = find_name_on(get_other_shard(1), "source", kRootId);
  create_file(source);
  create_file(find_name_on(get_other_shard(2), "grant"));
  std::ignore = read_modify_time();
  // The holder gets the resolution, but cannot replicate it.
  on_step_ = [this](const ProtocolStep& step) {
    if (step.name != "operation.prepared") return;
    for (const uint32_t offset : {0, 1, 3})
      cluster_.get_network().partition_one_way(get_process(get_other_shard(2)), get_process(get_other_shard(offset)));
  };
  expect_success(make_link(source, find_name_on(get_other_shard(2), "target")));
  Timer crash(simulator_);
  crash.start(100ms, [this] { interrupt_server(cluster_.get_server(get_other_shard(2))); });
  const Timestamp time = read_modify_time();
  simulator_.run_for(10s);
  EXPECT_EQ(read_modify_time(), time);
}

TEST_P(DirectoryTimesScenario, HolderThatLosesItsGrantPassesItsTimeOn) {
  const ShardId holder = get_other_shard(1);
  const Outcome file = expect_success(make_create(find_name_on(holder, "file")));
  ASSERT_OK(cluster_.run_task(cluster_.get_admin().remove_servers({ServerId{holder.value}})));
  finish_rebalance();
  EXPECT_EQ(read_modify_time(), file.file().modify_time());
}

TEST_P(MigrationScenario, DirectoryTimesStayExact) {
  const auto read_modify_time = [this] {
    return execute_other(make_get_attributes(directory_id_)).value().file().modify_time();
  };
  const Outcome file = expect_success(make_create(find_name_on(kNewShard, "moving"), 1000));
  reach_step(get_file_id(file));
  EXPECT_EQ(read_modify_time(), file.file().modify_time());
  expect_success(make_set_modify_time(directory_id_, 12345));
  interrupt_server(get_held_server());
  finish_rebalance();
  EXPECT_EQ(read_modify_time(), 12345);
  create_file(find_name_on(kNewShard, "later"));
  EXPECT_GT(read_modify_time(), file.file().modify_time());
}

}  // namespace
}  // namespace hlfs::history
