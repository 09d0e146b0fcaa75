// Grows a simulated cluster with the production options under the pipeline mix. The simulator models network and disk
// delays, so the latencies show the protocol's round trips and waits alone. CPU time is measured, but delays nothing.
#include <CLI/CLI.hpp>
#include <unordered_map>

#include "bench/bench.h"
#include "client/path_client.h"
#include "common/event_counter.h"
#include "simulation/simulated_cluster.h"
#include "simulation/simulation_log.h"

namespace hlfs {
namespace {

constexpr Duration kWarmupDuration = 2s;
constexpr Duration kSteadyDuration = 3s;
constexpr DriveOptions kSlowDrive{.log_latency = 30ms, .job_latency = 200ms};
constexpr size_t kFilesPerArchiveDirectory = 8;
constexpr int64_t kMaximumArchiveFileBytes = 4 << 20;

struct GrowthOptions {
  uint64_t seed = 1;
  size_t server_count = 750;
  size_t added_server_count = 250;
  uint32_t shards_per_server = 8;
  size_t client_count = 100;
  size_t slow_server_count = 0;
  int64_t archive_mb = 0;
  int64_t machine_mb_per_second = 0;
  std::vector<size_t> starved_server_indexes;
  NetworkOptions network;
  ClusterOptions cluster;
  ShardOptions shard;
  bench::BenchOptions bench{.worker_count = 10'000,
                            .duration = 1h,
                            .rate = 200'000,
                            .file_size = {64, 64},
                            .reference_size = {64, 64},
                            .preload_size = {64, 64},
                            .preload_count = 160'000};
};

struct ProcessUsage {
  Duration total{};
  Duration longest_event{};
  uint64_t received_message_count = 0;
};

struct Checkpoint {
  int64_t unix_second = 0;
  std::map<std::string, uint64_t> event_counts;
  std::vector<ProcessUsage> server_usages;  // Since the previous checkpoint.
  std::vector<ProcessUsage> client_usages;
  uint64_t map_version = 0;
  uint64_t sent_bytes = 0;
  size_t connection_count = 0;
};

std::string describe_message_rates(std::vector<ProcessUsage> usages, double seconds) {
  constexpr auto kCount = &ProcessUsage::received_message_count;
  const auto busiest_index = std::ranges::max_element(usages, {}, kCount) - usages.begin();
  std::ranges::sort(usages, {}, kCount);
  const ProcessUsage& median = usages[usages.size() / 2];
  return fmt::format("median {:.0f}, maximum {:.0f} (index {})", static_cast<double>(median.*kCount) / seconds,
                     static_cast<double>(usages.back().*kCount) / seconds, busiest_index);
}

class GrowthRun {
 public:
  explicit GrowthRun(const GrowthOptions& options)
      : options_(options),
        cluster_({.seed = options.seed,
                  .server_count = options.server_count,
                  .shards_per_server = options.shards_per_server,
                  .server = {.cluster_id = 1, .shard = options.shard, .cluster = options.cluster},
                  .network = options.network,
                  .creates_wide_directories = options.shard.creates_wide_directories}),
        coordinator_(cluster_.get_simulator().add_process("coordinator", {.role = Role::kClient})) {}

  Status execute() {
    cluster_.get_simulator().set_cpu_observer([this](const SimulatedProcess& process, Duration duration) {
      ProcessUsage& usage = usages_[&process];
      const uint64_t message_count = cluster_.get_network().get_message_count();
      usage = {usage.total + duration, std::max(usage.longest_event, duration),
               usage.received_message_count + message_count - std::exchange(observed_message_count_, message_count)};
    });
    HLFS_TRY(create_archive());
    HLFS_TRY_ASSIGN(bench_, bench::Bench::create(options_.bench, options_.client_count));
    for (size_t index = 0; index < options_.client_count; ++index) start_generator(index);
    bench::BenchHooks hooks;
    hooks.on_ready = [this] {
      tasks_.spawn(store_result(grow_cluster(), growth_status_));
      return Status();
    };
    hooks.may_start = [this] { return may_start_; };
    hooks.should_stop = [this] { return growth_status_.has_value(); };
    HLFS_TRY_ASSIGN(const bench::BenchReport report, cluster_.run_task(bench_->run_coordinator(coordinator_, hooks)));
    HLFS_TRY(growth_status_.value_or(make_error(ErrorCode::kTimeout, "the rebalance outlasted the load")));
    print_window("before", report, steady_start_, join_start_);
    print_window("during", report, join_start_, rebalance_end_);
    print_phases();
    fmt::print("whole run:\n{}", describe_report(report));
    for (const auto& [name, count] : rebalance_end_.event_counts) {
      if (name.starts_with("race.")) fmt::print("{} {}\n", name, count - join_start_.event_counts[name]);
    }
    if (!report.examples.empty()) return make_error(ErrorCode::kIoError, "{}", report.examples.front());
    return cluster_.check_convergence();
  }

 private:
  struct Sample {
    double seconds;  // Since the join.
    RebalanceStatus status;
  };

  // The files contain zeros, which take no memory on a simulated drive.
  Task<Status> create_archive_part(PathClient& client, std::string root, Buffer zeros) {
    HLFS_CO_TRY(co_await client.create_directory(root));
    for (int index = 0; archive_bytes_ < options_.archive_mb * 1'000'000; ++index) {
      HLFS_CO_TRY(co_await client.create_directory(fmt::format("{}/{}", root, index)));
      for (size_t file_index = 0; file_index < kFilesPerArchiveDirectory; ++file_index) {
        const int64_t size =
            cluster_.get_simulator().generate_integer(kMaximumArchiveFileBytes / 4, kMaximumArchiveFileBytes);
        archive_bytes_ += size;
        const std::string path = fmt::format("{}/{}/{}", root, index, file_index);
        HLFS_CO_TRY(co_await client.create_file(path, zeros.get_slice(0, size)));
      }
    }
    co_return Status{};
  }

  Status create_archive() {
    if (options_.archive_mb == 0) return {};
    PathClient client(cluster_.add_client().get_client());
    const Buffer zeros(std::string(kMaximumArchiveFileBytes, '\0'));
    std::vector<Task<Status>> parts;
    parts.reserve(options_.server_count);
    for (size_t index = 0; index < options_.server_count; ++index) {
      parts.push_back(create_archive_part(client, fmt::format("/archive{}", index), zeros));
    }
    for (const Status& status : cluster_.run_task(wait_for_all(std::move(parts)))) HLFS_TRY(status);
    return {};
  }

  void limit_machines() {
    for (size_t index = 0; options_.machine_mb_per_second > 0 && index < cluster_.get_server_count(); ++index) {
      const SimulatedProcess& process = cluster_.get_server(index).get_process();
      const bool is_starved = std::ranges::count(options_.starved_server_indexes, index) > 0;
      cluster_.get_network().limit_total_bandwidth(process,
                                                   options_.machine_mb_per_second * (is_starved ? 500'000 : 1'000'000));
      if (is_starved) cluster_.get_network().set_send_delay(process, 2 * options_.network.maximum_delay);
    }
  }

  // Unlike those of SimulatedCluster::add_client, these processes have exact clocks, which the bench requires.
  void start_generator(size_t index) {
    SimulatedProcess& process =
        cluster_.get_simulator().add_process(fmt::format("generator{}", index), {.role = Role::kClient});
    client_processes_.push_back(&process);
    const Address seed_address = cluster_.get_server(index % options_.server_count).get_process().get_address();
    Client& client = clients_.emplace_back(process, process.get_network(), std::vector{seed_address}, ClientOptions{});
    tasks_.spawn(bench_->run_generator(index, {&client}));
  }

  Task<Checkpoint> wait_for_next_second() {
    const int64_t second = coordinator_.get_wall_time() / kNanosecondsPerSecond + 1;
    co_await sleep_for(coordinator_, Duration(second * kNanosecondsPerSecond - coordinator_.get_wall_time()));
    Checkpoint checkpoint{.unix_second = second,
                          .event_counts = get_event_counts(),
                          .map_version = cluster_.get_server(0).find_server()->get_maps().get_map()->version(),
                          .sent_bytes = cluster_.get_network().get_sent_bytes(),
                          .connection_count = cluster_.get_network().get_connection_count()};
    for (size_t index = 0; index < cluster_.get_server_count(); ++index) {
      checkpoint.server_usages.push_back(std::exchange(usages_[&cluster_.get_server(index).get_process()], {}));
    }
    for (const SimulatedProcess* process : client_processes_)
      checkpoint.client_usages.push_back(std::exchange(usages_[process], {}));
    co_return checkpoint;
  }

  Task<Status> grow_cluster() {
    const Status setup_status = co_await cluster_.get_admin().wait_for_rebalance(5min);
    limit_machines();
    may_start_ = true;
    HLFS_CO_TRY(setup_status);
    co_await sleep_for(coordinator_, kWarmupDuration);
    steady_start_ = co_await wait_for_next_second();
    co_await sleep_for(coordinator_, kSteadyDuration - 500ms);
    join_start_ = co_await wait_for_next_second();
    const Instant join_time = coordinator_.get_time();
    std::optional<Status> join_status;
    TaskScope join;
    join.spawn(store_result(cluster_.add_servers(options_.added_server_count), join_status));
    limit_machines();
    co_await join.wait_until_empty();
    HLFS_CO_TRY(*join_status);
    for (size_t index = 0; index < std::min(options_.slow_server_count, options_.added_server_count); ++index) {
      cluster_.get_server(options_.server_count + index).get_drive().get_options() = kSlowDrive;
    }
    for (bool is_idle = false; !is_idle;) {
      HLFS_CO_TRY_ASSIGN(const RebalanceStatus status, co_await cluster_.get_admin().get_rebalance_status());
      samples_.push_back({to_seconds(coordinator_.get_time() - join_time), status});
      is_idle = status.state == "idle";
    }
    rebalance_end_ = co_await wait_for_next_second();
    co_return Status();
  }

  void print_phases() const {
    const auto find_seconds = [this](auto predicate) {
      return std::ranges::find_if(samples_, predicate, &Sample::status)->seconds;
    };
    const RebalanceStatus& last = samples_.back().status;
    const double tail_start = find_seconds([&last](const RebalanceStatus& status) {
      return status.precopied_bytes + (status.is_precopying ? 0 : status.moved_bytes) >= last.moved_bytes / 100 * 95;
    });
    fmt::print(
        "growth: {} files and {} MB; table published after {:.1f} s, 95% of the bytes after {:.1f} s, idle after "
        "{:.1f} s\n\n",
        last.moved_file_count, last.moved_bytes / 1'000'000,
        find_seconds([&last](const RebalanceStatus& status) { return status.epoch == last.epoch; }), tail_start,
        samples_.back().seconds);
  }

  static void print_window(std::string_view name, bench::BenchReport report, const Checkpoint& begin,
                           const Checkpoint& end) {
    report.restrict_to_window(begin.unix_second, end.unix_second);
    const auto count_per_operation = [&](const std::string& event) {
      return static_cast<double>(end.event_counts.at(event) - begin.event_counts.at(event)) /
             static_cast<double>(report.get_totals().success_count);
    };
    fmt::print("{}: {:.2f} messages and {:.2f} log writes per operation\n{}\n", name,
               count_per_operation("rpc.message_received"), count_per_operation("log.synced"), describe_report(report));
    print_costs(begin, end);
  }

  static void print_costs(const Checkpoint& begin, const Checkpoint& end) {
    std::vector<ProcessUsage> usages = end.server_usages;
    const auto seconds = static_cast<double>(end.unix_second - begin.unix_second);
    const auto server_count = static_cast<double>(usages.size());
    const auto describe_servers = [&usages](Duration ProcessUsage::* field, double factor) {
      std::ranges::sort(usages, {}, field);
      return fmt::format("median {:.1f}, maximum {:.1f}", to_seconds(usages[usages.size() / 2].*field) * factor,
                         to_seconds(usages.back().*field) * factor);
    };
    fmt::print("a server's CPU time, % of a core: {}; its longest event, ms: {}\n",
               describe_servers(&ProcessUsage::total, 100 / seconds),
               describe_servers(&ProcessUsage::longest_event, 1000));
    fmt::print("received messages per second, of a server: {}; of a client: {}\n",
               describe_message_rates(end.server_usages, seconds), describe_message_rates(end.client_usages, seconds));
    fmt::print("{:.0f} kB/s and {:.0f} connections per server; {} map versions; {} elections\n\n",
               static_cast<double>(end.sent_bytes - begin.sent_bytes) / 1000 / seconds / server_count,
               static_cast<double>(end.connection_count) / server_count, end.map_version - begin.map_version,
               end.event_counts.at("raft.leader_elected") - begin.event_counts.at("raft.leader_elected"));
    std::fflush(stdout);
  }

  GrowthOptions options_;
  std::unordered_map<const SimulatedProcess*, ProcessUsage> usages_;
  uint64_t observed_message_count_ = 0;
  std::vector<const SimulatedProcess*> client_processes_;
  SimulatedCluster cluster_;
  SimulatedProcess& coordinator_;
  std::deque<Client> clients_;
  std::unique_ptr<bench::Bench> bench_;
  bool may_start_ = false;
  std::optional<Status> growth_status_;
  int64_t archive_bytes_ = 0;
  std::vector<Sample> samples_;
  Checkpoint steady_start_;
  Checkpoint join_start_;
  Checkpoint rebalance_end_;
  TaskScope tasks_;
};

int run_command(int argument_count, char** arguments) {
  CLI::App application("Adds servers to a simulated cluster under an open loop, and checks every answer.");
  application.option_defaults()->always_capture_default();
  GrowthOptions options;
  application.add_option("--seed", options.seed);
  application.add_option("--servers", options.server_count)->check(CLI::PositiveNumber);
  application.add_option("--added-servers", options.added_server_count)->check(CLI::PositiveNumber);
  application.add_option("--shards-per-server", options.shards_per_server)->check(CLI::PositiveNumber);
  application.add_option("--clients", options.client_count)->check(CLI::PositiveNumber);
  application.add_option("--workers", options.bench.worker_count);
  application.add_option("--rate", options.bench.rate, "Operations per simulated second");
  application.add_option("--preload", options.bench.preload_count, "Archived files");
  application.add_option("--preload-bytes", options.bench.preload_size.minimum, "The size of an archived file");
  application.add_option("--slow-servers", options.slow_server_count, "Added servers with a 100 times slower disk");
  application.add_option("--archive-mb", options.archive_mb, "Further archived files, of 1-4 MiB");
  application.add_option("--large-share", options.bench.large_share, "Of the new files, which then have 1-4 MiB");
  application.add_option("--minimum-precopy-bytes", options.cluster.minimum_precopy_bytes);
  application.add_option("--machine-mb-per-second", options.machine_mb_per_second,
                         "What a server sends plus what it receives; 0 is unlimited");
  application.add_option("--starved-servers", options.starved_server_indexes,
                         "The indexes of servers with half of that rate, and longer delays");
  std::pair<int64_t, int64_t> delay_us{options.network.minimum_delay / 1us, options.network.maximum_delay / 1us};
  application.add_option("--delay-us", delay_us, "The minimum and the maximum one-way delay of a message");
  application.add_option("--grant-all-shards", options.shard.grant_all_shard_count);
  application.add_flag("--wide-directories", options.shard.creates_wide_directories);
  CLI11_PARSE(application, argument_count, arguments);
  options.bench.preload_size.maximum = options.bench.preload_size.minimum;
  options.network.minimum_delay = delay_us.first * 1us;
  options.network.maximum_delay = delay_us.second * 1us;

  enable_simulation_log(spdlog::level::warn);
  const Status status = GrowthRun(options).execute();
  fmt::print("{}\n", status ? "fsck is clean" : describe_error(status.error()));
  return status ? 0 : 1;
}

}  // namespace
}  // namespace hlfs

// NOLINTNEXTLINE(bugprone-exception-escape): CLI11 throws only for a wrong option definition.
int main(int argument_count, char** arguments) { return hlfs::run_command(argument_count, arguments); }
