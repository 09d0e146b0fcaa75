// Servers with their blobs on hard disks, with the production options and a round trip of 2 ms.
#include "history/workload/operations.h"
#include "simulation/simulated_cluster.h"
#include "support/assertions.h"
#include "support/expected_events.h"

namespace hlfs {
namespace {

constexpr size_t kFileBytes = 20 << 10;

// Measures creates, renames, links and unlinks of empty files beside writers of blobs.
class MutationProbe {
 public:
  // Each of 40 writers starts a file every `write_interval`, or as soon as its previous one has ended.
  MutationProbe(int operations_per_second, Duration write_interval)
      : cluster_({.server_count = 3,
                  .server = {.cluster_id = 1},
                  .blob_drives = std::vector<DriveOptions>(4, {.operations_per_second = operations_per_second}),
                  .network = {.minimum_delay = 900us, .maximum_delay = 1100us}}),
        writer_(cluster_.add_client()),
        prober_(cluster_.add_client()) {
    for (int index = 0; index < 40; ++index) writer_.get_tasks().spawn(write_files(write_interval));
    simulator_.run_for(8s);
    for (int index = 0; index < 4; ++index) prober_.get_tasks().spawn(run_mutations());
  }

  std::vector<Duration> measure_steady_state() {
    simulator_.run_for(5s);
    return std::exchange(latencies_, {});
  }

  std::vector<Duration> measure_rebalance() {
    const ExpectedEvents events{"move.committed"};
    EXPECT_OK(cluster_.run_task(cluster_.add_servers(3)));
    return measure_steady_state();
  }

 private:
  EntryName generate_name() { return {kRootId, std::to_string(name_count_++)}; }

  Task<> write_files(Duration interval) {
    co_await sleep_for(simulator_, simulator_.generate_delay(interval));
    while (true) {
      const Instant next_time = simulator_.get_time() + interval;
      EXPECT_OK(co_await writer_.get_client().create(generate_name(), {}, Buffer(std::string(kFileBytes, '\0'))));
      co_await sleep_for(simulator_, std::max<Duration>(next_time - simulator_.get_time(), 0s));
    }
  }

  Task<> run_mutations() {
    while (true) {
      const EntryName names[] = {generate_name(), generate_name(), generate_name()};
      const history::Operation operations[] = {history::make_create(names[0]), history::make_rename(names[0], names[1]),
                                               history::make_link(names[1], names[2]), history::make_unlink(names[1]),
                                               history::make_unlink(names[2])};
      for (const history::Operation& operation : operations) {
        const Instant start_time = simulator_.get_time();
        EXPECT_OK(co_await prober_.get_recording_client().execute(operation));
        latencies_.push_back(simulator_.get_time() - start_time);
        co_await sleep_for(simulator_, simulator_.generate_delay(10ms));
      }
    }
  }

  SimulatedCluster cluster_;
  Simulator& simulator_ = cluster_.get_simulator();
  SimulatedClient& writer_;
  SimulatedClient& prober_;
  uint64_t name_count_ = 0;
  std::vector<Duration> latencies_;
};

// The counts reveal a stall, of which a closed loop takes few samples.
void expect_equal_speed(std::vector<Duration> fast, std::vector<Duration> slow) {
  std::ranges::sort(fast);
  std::ranges::sort(slow);
  EXPECT_GT(slow.size(), fast.size() * 95 / 100);
  for (const size_t percent : {50, 99}) {
    const double fast_ms = 1000 * to_seconds(fast.at(fast.size() * percent / 100));
    const double slow_ms = 1000 * to_seconds(slow.at(slow.size() * percent / 100));
    fmt::print("p{}: {:.1f} ms with fast disks, {:.1f} ms with hard disks\n", percent, fast_ms, slow_ms);
    EXPECT_LT(slow_ms, 1.3 * fast_ms);
  }
}

// The hard disks store about 200 files per second.
class HardDiskTest : public testing::TestWithParam<int> {};
INSTANTIATE_TEST_SUITE_P(FilesPerSecond, HardDiskTest, testing::Values(100, 250));

TEST_P(HardDiskTest, MutationsWithoutDataAreAsFastAsWithFastDisks) {
  MutationProbe fast(0, Duration(40s) / GetParam());
  MutationProbe slow(150, Duration(40s) / GetParam());
  expect_equal_speed(fast.measure_steady_state(), slow.measure_steady_state());
  expect_equal_speed(fast.measure_rebalance(), slow.measure_rebalance());
}

}  // namespace
}  // namespace hlfs
