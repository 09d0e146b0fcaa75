// Runs seeds of the simulation campaign in parallel processes, or replays one with its log.
#include <fmt/ranges.h>
#include <spdlog/spdlog.h>
#include <sys/mman.h>
#include <sys/resource.h>
#include <sys/wait.h>
#include <unistd.h>

#include <CLI/CLI.hpp>
#include <atomic>
#include <charconv>
#include <fstream>
#include <thread>

#include "common/check.h"
#include "common/event_counter.h"
#include "simulation/campaign/seed_run.h"
#include "simulation/simulation_log.h"

namespace hlfs {
namespace {

struct CampaignOptions {
  uint64_t first_seed = 1;
  uint64_t seed_count = 100;
  std::string seed_file;
  std::string directed_counter_file;
  size_t job_count = std::thread::hardware_concurrency();
  size_t maximum_failure_count = 20;
  // Ends an infinite loop. The sanitizers slow a seed down tenfold.
  rlim_t cpu_seconds_per_seed = __has_feature(address_sanitizer) ? 1200 : 120;
  bool prints_counters = false;
};

// In memory that the processes of all seeds share.
struct Totals {
  std::atomic<uint64_t> event_count;
  std::atomic<uint64_t> operation_count;
  std::atomic<uint64_t> simulated_ms;
  std::array<std::atomic<uint64_t>, 1024> event_counts;  // In the order of get_event_counts().
};

int run_child(uint64_t seed, const CampaignOptions& options, Totals& totals) {
  const rlimit limit{options.cpu_seconds_per_seed, options.cpu_seconds_per_seed};
  HLFS_CHECK(setrlimit(RLIMIT_CPU, &limit) == 0);
  const SeedResult result = run_seed(seed);
  totals.event_count += result.event_count;
  totals.operation_count += result.history.size();
  totals.simulated_ms += result.simulated_time / 1ms;
  size_t index = 0;
  for (const auto& [name, count] : get_event_counts()) totals.event_counts.at(index++) += count;
  if (result.status) return 0;
  fmt::print("seed {}: {}\n", seed, describe_error(result.status.error()).substr(0, 600));
  return 1;
}

Result<std::vector<uint64_t>> list_seeds(const CampaignOptions& options) {
  std::vector<uint64_t> seeds;
  if (options.seed_file.empty()) {
    for (uint64_t index = 0; index < options.seed_count; ++index) seeds.push_back(options.first_seed + index);
    return seeds;
  }
  std::ifstream input(options.seed_file);
  for (std::string line; std::getline(input, line);) {
    uint64_t seed = 0;
    if (line.starts_with('#')) continue;
    if (std::from_chars(line.data(), line.data() + line.size(), seed).ec != std::errc()) {
      return make_error(ErrorCode::kInvalidArgument, "{}: no seed at the start of \"{}\"", options.seed_file, line);
    }
    seeds.push_back(seed);
  }
  return seeds;
}

// Returns the counters that stayed at zero and that no line of the file `path` starts with.
std::vector<std::string> list_uncovered_counters(const Totals& totals, const std::string& path) {
  std::set<std::string> directed_names;
  std::ifstream input(path);
  for (std::string line; std::getline(input, line);) directed_names.insert(line.substr(0, line.find(' ')));
  std::vector<std::string> names;
  size_t index = 0;
  for (const auto& [name, unused_count] : get_event_counts()) {
    if (totals.event_counts.at(index++) == 0 && !directed_names.contains(name)) names.push_back(name);
  }
  return names;
}

void print_totals(const Totals& totals, size_t seed_count, bool prints_counters) {
  std::vector<std::string> zero_counters;
  size_t index = 0;
  for (const auto& [name, unused_count] : get_event_counts()) {
    const uint64_t count = totals.event_counts.at(index++);
    if (count == 0) zero_counters.push_back(name);
    if (count != 0 && prints_counters) fmt::print("{:>12} {}\n", count, name);
  }
  fmt::print("{} of {} event counters stayed at zero: {}\n", zero_counters.size(), index,
             fmt::join(zero_counters, " "));
  rusage usage{};
  getrusage(RUSAGE_CHILDREN, &usage);
  const auto get_seconds = [](timeval time) { return time.tv_sec + time.tv_usec / 1e6; };
  fmt::print("per seed: {:.3f} CPU seconds, {:.1f} simulated seconds, {} events, {} operations\n",
             (get_seconds(usage.ru_utime) + get_seconds(usage.ru_stime)) / seed_count,
             totals.simulated_ms / 1e3 / seed_count, totals.event_count / seed_count,
             totals.operation_count / seed_count);
}

// Each seed has a process of its own, so a failed assertion ends only that seed.
int run_campaign(const std::vector<uint64_t>& seeds, const CampaignOptions& options) {
  void* memory = mmap(nullptr, sizeof(Totals), PROT_READ | PROT_WRITE, MAP_SHARED | MAP_ANONYMOUS, -1, 0);
  HLFS_CHECK(memory != MAP_FAILED);
  Totals& totals = *new (memory) Totals();
  std::map<pid_t, uint64_t> running_seeds;
  std::set<uint64_t> failed_seeds;
  size_t started_count = 0;
  while (true) {
    const bool has_next = started_count < seeds.size() && failed_seeds.size() < options.maximum_failure_count;
    if (has_next && running_seeds.size() < options.job_count) {
      const uint64_t seed = seeds[started_count++];
      std::fflush(stdout);
      const pid_t child = fork();
      HLFS_CHECK(child >= 0, "fork failed with errno={}", errno);
      if (child == 0) return run_child(seed, options, totals);
      running_seeds[child] = seed;
      continue;
    }
    if (running_seeds.empty()) break;
    int status = 0;
    const uint64_t seed = running_seeds.extract(wait(&status)).mapped();
    if (WIFSIGNALED(status)) fmt::print("seed {}: {}\n", seed, strsignal(WTERMSIG(status)));
    if (status != 0) failed_seeds.insert(seed);
  }
  print_totals(totals, std::max<size_t>(started_count, 1), options.prints_counters);
  fmt::print("{} of {} seeds failed: {}\n", failed_seeds.size(), started_count, fmt::join(failed_seeds, " "));
  if (options.directed_counter_file.empty()) return failed_seeds.empty() ? 0 : 1;
  const std::vector<std::string> uncovered_names = list_uncovered_counters(totals, options.directed_counter_file);
  fmt::print("{} event counters have neither a seed nor a directed test: {}\n", uncovered_names.size(),
             fmt::join(uncovered_names, " "));
  return failed_seeds.empty() && uncovered_names.empty() ? 0 : 1;
}

int replay_seed(uint64_t seed, const std::string& history_path) {
  const SeedResult result = run_seed(seed);
  if (!history_path.empty()) {
    std::ofstream output(history_path);
    output << history::kHistoryHeader << '\n';
    for (const history::Operation& operation : result.history) output << history::format_operation(operation) << '\n';
  }
  fmt::print("seed {}: trace {:016x}: {}\n", seed, result.trace_hash,
             result.status ? "passed" : describe_error(result.status.error()));
  return result.status ? 0 : 1;
}

int run_command(int argument_count, char** arguments) {
  CLI::App application("Runs random clusters, workloads and faults on the simulator, and checks every promise.");
  application.option_defaults()->always_capture_default();
  CampaignOptions options;
  std::optional<uint64_t> replayed_seed;
  std::string history_path;
  std::string log_level = "debug";
  application.add_option("--first", options.first_seed, "The first seed");
  application.add_option("--count", options.seed_count, "The number of seeds");
  application.add_option("--seed-file", options.seed_file, "Run the seed at the start of each line instead")
      ->check(CLI::ExistingFile);
  application.add_option("--jobs", options.job_count, "Parallel processes")->check(CLI::PositiveNumber);
  application.add_option("--max-failures", options.maximum_failure_count, "Start no seed after this many failures");
  application.add_flag("--counters", options.prints_counters, "Print the total of every event counter");
  application
      .add_option("--require-coverage", options.directed_counter_file,
                  "Fail if an event counter stays at zero and this file names no test for it")
      ->check(CLI::ExistingFile);
  application.add_option("--replay", replayed_seed, "Run one seed in this process, with its log");
  application.add_option("--log-level", log_level, "For --replay");
  application.add_option("--history", history_path, "For --replay: write the history to this file");
  CLI11_PARSE(application, argument_count, arguments);

  enable_simulation_log(replayed_seed ? spdlog::level::from_str(log_level) : spdlog::level::critical);
  if (replayed_seed) return replay_seed(*replayed_seed, history_path);
  const Result<std::vector<uint64_t>> seeds = list_seeds(options);
  if (seeds) return run_campaign(*seeds, options);
  fmt::print(stderr, "{}\n", describe_error(seeds.error()));
  return 2;
}

}  // namespace
}  // namespace hlfs

// NOLINTNEXTLINE(bugprone-exception-escape): CLI11 throws only for a wrong option definition.
int main(int argument_count, char** arguments) { return hlfs::run_command(argument_count, arguments); }
