#include "bench/bench.h"

#include <gmock/gmock.h>

#include "bench/report_json.h"
#include "bench/workloads.h"
#include "simulation/simulated_cluster.h"
#include "support/assertions.h"

namespace hlfs::bench {
namespace {

Task<> grow_and_crash(SimulatedCluster& cluster, const bool& is_measuring) {
  while (!is_measuring) co_await sleep_for(cluster.get_simulator(), 10ms);
  co_await sleep_for(cluster.get_simulator(), 1s);
  EXPECT_OK(co_await cluster.add_servers(2));
  cluster.get_server(1).crash(CrashMode::kPowerLoss);
  co_await sleep_for(cluster.get_simulator(), 500ms);
  cluster.get_server(1).start();
}

// Runs `options` on two clients while the cluster grows and one server loses power.
Result<BenchReport> run_with_faults(const BenchOptions& options) {
  SimulatedCluster cluster({.seed = 3});
  SimulatedProcess& process = cluster.get_simulator().add_process("bench", {.role = Role::kClient});
  const std::vector<Address> addresses = {cluster.get_server(0).get_process().get_address()};
  Client first_client(process, process.get_network(), addresses, cluster.get_options().client);
  Client second_client(process, process.get_network(), addresses, cluster.get_options().client);
  bool is_measuring = false;
  TaskScope faults;
  faults.spawn(grow_and_crash(cluster, is_measuring));
  const BenchHooks hooks{.may_start = [&] { return is_measuring = true; },
                         .may_verify = [&] { return faults.empty(); }};
  HLFS_TRY_ASSIGN(BenchReport report, cluster.run_task(run_bench(options, {&first_client, &second_client}, hooks)));
  HLFS_TRY(cluster.check_convergence());
  return report;
}

BenchOptions make_options(const std::string& workload) {
  return {.workload = workload,
          .worker_count = 8,
          .duration = 5s,
          .rate = 400,
          .drain_timeout = 1min,
          .large_share = 0.05,
          .large_size = {70'000, 90'000},
          .preload_count = 256};
}

class WorkloadTest : public testing::TestWithParam<std::string> {};

TEST_P(WorkloadTest, HasNoWrongAnswerDuringGrowthAndPowerLoss) {
  ASSERT_OK_AND_ASSIGN(const BenchReport report, run_with_faults(make_options(GetParam())));
  EXPECT_THAT(report.examples, testing::IsEmpty());
  // The delete workload ends after its 256 files and 8 directories.
  EXPECT_EQ(report.get_totals().success_count, GetParam() == "delete" ? 264 : 2000);
}

INSTANTIATE_TEST_SUITE_P(All, WorkloadTest, testing::ValuesIn(list_workload_names()));

TEST(BenchTest, SameSeedGivesSameReport) {
  ASSERT_OK_AND_ASSIGN(const BenchReport first, run_with_faults(make_options("pipeline")));
  ASSERT_OK_AND_ASSIGN(const BenchReport second, run_with_faults(make_options("pipeline")));
  EXPECT_EQ(encode_report(first), encode_report(second));
  EXPECT_EQ(first.tracked_file_count, 256);
}

}  // namespace
}  // namespace hlfs::bench
