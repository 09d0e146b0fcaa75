// The rate, the tail and the ETA of a growth, in simulated time.
#include <algorithm>
#include <vector>

#include "client/path_client.h"
#include "simulation/simulated_cluster.h"
#include "support/assertions.h"

namespace hlfs {
namespace {

constexpr size_t kOldServerCount = 6;
constexpr size_t kNewServerCount = 3;

class GrowthProgressTest : public testing::Test {
 protected:
  struct Sample {
    double seconds;  // Since the join.
    RebalanceStatus status;
  };

  Task<Status> create_directory(std::string path, int file_count, Buffer content) {
    HLFS_CO_TRY(co_await client_.create_directory(path));
    for (int index = 0; index < file_count; ++index) {
      HLFS_CO_TRY(co_await client_.create_file(fmt::format("{}/{}", path, index), content));
    }
    co_return Status{};
  }
  void create_directories(int directory_count, int files_per_directory, size_t file_bytes) {
    const Buffer content(std::string(file_bytes, 'x'));
    for (int index = 0; index < directory_count; ++index) {
      ASSERT_OK(
          cluster_.run_task(create_directory(fmt::format("/{}", directory_count_++), files_per_directory, content)));
    }
  }
  void sample_until_idle(Duration interval) {
    const Instant start_time = cluster_.get_simulator().get_time();
    while (samples_.empty() || samples_.back().status.state != "idle") {
      ASSERT_OK_AND_ASSIGN(const RebalanceStatus status,
                           cluster_.run_task(cluster_.get_admin().get_rebalance_status(interval)));
      samples_.push_back({to_seconds(cluster_.get_simulator().get_time() - start_time), status});
    }
  }
  // Returns the first sample at which `share` of the bytes have moved.
  auto find_sample(double share) const {
    return std::ranges::find_if(samples_, [&](const Sample& sample) {
      return static_cast<double>(sample.status.moved_bytes) >=
             share * static_cast<double>(samples_.back().status.moved_bytes);
    });
  }
  void check_eta() const {
    ASSERT_GT(find_sample(0.8) - find_sample(0.2), 5);
    for (auto sample = find_sample(0.2); sample != find_sample(0.8); ++sample) {
      EXPECT_NEAR(sample->status.eta_seconds.value_or(0) / (samples_.back().seconds - sample->seconds), 1, 0.25)
          << sample->seconds << " of " << samples_.back().seconds << " s";
    }
  }

  SimulatedCluster cluster_{{.server_count = kOldServerCount,
                             .server = {.cluster_id = 1},
                             .network = {.minimum_delay = 900us, .maximum_delay = 1100us}}};
  PathClient client_{cluster_.add_client().get_client()};
  int directory_count_ = 0;
  std::vector<Sample> samples_;
};

TEST_F(GrowthProgressTest, NewServersFillAtTheRateOfTheirLinks) {
  constexpr int64_t kBytesPerSecond = 10'000'000;
  create_directories(30, 100, 80'000);
  create_directories(6, 100, 100);
  // Files start to move before add_servers() returns.
  std::optional<Status> join_status;
  TaskScope join;
  join.spawn(store_result(cluster_.add_servers(kNewServerCount), join_status));
  for (size_t index = 0; index < cluster_.get_server_count(); ++index) {
    cluster_.get_network().limit_bandwidth(cluster_.get_server(index).get_process(), kBytesPerSecond);
  }
  cluster_.run_task(join.wait_until_empty());
  ASSERT_OK(*join_status);
  sample_until_idle(100ms);
  // Each of the three new servers receives a copy of every moved byte.
  const Sample& sample = *find_sample(0.95);
  EXPECT_GT(static_cast<double>(sample.status.moved_bytes) / sample.seconds, 0.7 * kBytesPerSecond);
  EXPECT_GT(sample.seconds, 0.85 * samples_.back().seconds);
  check_eta();
  EXPECT_OK(cluster_.check_convergence());
}

TEST_F(GrowthProgressTest, RemainingBytesIncludeDirectoriesWithTheOldLayout) {
  create_directories(1500, 1, 100);
  ASSERT_OK(cluster_.run_task(cluster_.add_servers(kNewServerCount)));
  sample_until_idle(10ms);
  const auto total_bytes = static_cast<double>(samples_.back().status.moved_bytes);
  ASSERT_LT(samples_.front().status.moved_bytes, 0.2 * total_bytes);
  for (const Sample& sample : samples_) {
    EXPECT_NEAR(static_cast<double>(sample.status.moved_bytes + sample.status.remaining_bytes) / total_bytes, 1, 0.15);
  }
}

}  // namespace
}  // namespace hlfs
