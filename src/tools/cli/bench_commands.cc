#include <fmt/format.h>

#include <ctime>
#include <filesystem>
#include <fstream>
#include <random>
#include <sstream>
#include <thread>

#include "bench/bench.h"
#include "bench/report_json.h"
#include "bench/workloads.h"
#include "cli/commands.h"
#include "cli/file_command.h"
#include "cli/output.h"
#include "cli/path_operands.h"
#include "config/config.h"
#include "network/tls_network.h"

namespace hlfs {
namespace {

using bench::BenchReport;

struct BenchArguments {
  bench::BenchOptions options{.prefix = ""};
  double seconds = 20;
  double burst_period_seconds = 5;
  double timeout_seconds = 60;
  std::string file_size = "4K";
  std::string large_size = "1M-4M";
  std::optional<std::string> reference_size;
  std::optional<std::string> preload_size;
  // The processor count excludes the one that takes the disk's interrupts.
  uint32_t thread_count = std::clamp((get_processor_count() + 1) / 4, 1U, 8U);
  uint32_t clients_per_thread = 2;
  uint32_t content_cache_mib = 64;
  std::string ready_file;
  std::string start_file;
  std::string stop_file;
  std::string verify_file;
  std::vector<std::string> merged_files;
  std::optional<int64_t> window_begin;
  std::optional<int64_t> window_end;
  bool skips_verification = false;
  bool prints_progress = false;
  bool prints_json = false;
};

Result<bench::BenchOptions> build_options(const BenchArguments& arguments) {
  bench::BenchOptions options = arguments.options;
  if (options.prefix.empty()) options.prefix = fmt::format("/bench-{:08x}", std::random_device()());
  options.verifies = !arguments.skips_verification;
  HLFS_TRY_ASSIGN(options.duration, convert_seconds(arguments.seconds, "--seconds"));
  HLFS_TRY_ASSIGN(options.burst_period, convert_seconds(arguments.burst_period_seconds, "--burst-period"));
  HLFS_TRY_ASSIGN(options.file_size, bench::parse_size_range(arguments.file_size));
  HLFS_TRY_ASSIGN(options.large_size, bench::parse_size_range(arguments.large_size));
  HLFS_TRY_ASSIGN(options.reference_size,
                  bench::parse_size_range(arguments.reference_size.value_or(arguments.file_size)));
  HLFS_TRY_ASSIGN(options.preload_size, bench::parse_size_range(arguments.preload_size.value_or(arguments.file_size)));
  return options;
}

bool is_file_present(const std::string& path) {
  std::error_code ignored_error;
  return std::filesystem::exists(path, ignored_error);
}

bench::BenchHooks build_hooks(const BenchArguments& arguments) {
  bench::BenchHooks hooks;
  hooks.on_ready = [&arguments]() -> Status {
    if (arguments.ready_file.empty() || std::ofstream(arguments.ready_file)) return {};
    return make_system_error(errno, "cannot create " + arguments.ready_file);
  };
  hooks.may_start = [&arguments] { return arguments.start_file.empty() || is_file_present(arguments.start_file); };
  hooks.should_stop = [&arguments] { return !arguments.stop_file.empty() && is_file_present(arguments.stop_file); };
  hooks.may_verify = [&arguments] { return arguments.verify_file.empty() || is_file_present(arguments.verify_file); };
  hooks.get_cpu_seconds = [] { return static_cast<double>(std::clock()) / CLOCKS_PER_SEC; };
  if (arguments.prints_progress) {
    hooks.on_progress = [](int64_t second_index, const bench::IntervalStatistics& interval) {
      print_text(stderr, "{:>4} s {}\n", second_index + 1, describe_interval(interval));
    };
  }
  return hooks;
}

void run_generator_thread(bench::Bench& run, size_t index, const Config& config, const ClientOptions& client_options,
                          uint32_t client_count) {
  EventLoop loop;
  TlsNetwork network(loop, config.credentials);
  std::deque<Client> clients;
  std::vector<Client*> client_pointers(client_count);
  for (Client*& pointer : client_pointers)
    pointer = &clients.emplace_back(loop, network, config.addresses, client_options);
  loop.run_task(run.run_generator(index, client_pointers));
  // Nothing is buffered, and a lease that is not released expires.
  for (Client& client : clients) std::ignore = loop.run_task(client.shut_down());
}

Result<BenchReport> generate_load(const std::string& config_path, const BenchArguments& arguments) {
  if (arguments.thread_count < 1 || arguments.thread_count > 256 || arguments.clients_per_thread < 1 ||
      arguments.clients_per_thread > 256) {
    return make_usage_error("--threads and --clients-per-thread must be between 1 and 256");
  }
  HLFS_TRY_ASSIGN(bench::BenchOptions options, build_options(arguments).map_error(mark_usage_error));
  if (!arguments.options.prefix.empty()) {
    HLFS_TRY_ASSIGN(const BlockingClient client, BlockingClient::connect(config_path));
    HLFS_TRY_ASSIGN(options.prefix,
                    add_path(options.prefix, PathOperands(client).resolve_path(options.prefix, SymlinkRule::kNever)));
  }
  const size_t thread_count = std::min(arguments.thread_count, options.worker_count);
  HLFS_TRY_ASSIGN(const std::unique_ptr<bench::Bench> run,
                  bench::Bench::create(options, thread_count).map_error(mark_usage_error));
  HLFS_TRY_ASSIGN(const Config config, read_client_config(config_path));
  ClientOptions client_options{.content_cache_bytes = size_t{arguments.content_cache_mib} << 20};
  HLFS_TRY_ASSIGN(client_options.operation_timeout, convert_seconds(arguments.timeout_seconds, "--timeout"));
  std::vector<std::jthread> threads(thread_count);
  for (size_t index = 0; index < thread_count; ++index) {
    threads[index] = std::jthread(
        [&, index] { run_generator_thread(*run, index, config, client_options, arguments.clients_per_thread); });
  }
  EventLoop loop;
  return loop.run_task(run->run_coordinator(loop, build_hooks(arguments)));
}

Result<BenchReport> merge_reports(const std::vector<std::string>& paths) {
  BenchReport merged;
  for (const std::string& path : paths) {
    const std::ifstream file(path);
    if (!file) return make_system_error(errno, "cannot read " + path);
    const Result<BenchReport> report = bench::decode_report((std::ostringstream() << file.rdbuf()).str());
    if (!report) return make_error(report.error().code, "{}: {}", path, report.error().message);
    merged.merge(*report);
  }
  return merged;
}

Status run_bench_command(const std::string& config_path, const BenchArguments& arguments) {
  HLFS_TRY_ASSIGN(BenchReport report, arguments.merged_files.empty() ? generate_load(config_path, arguments)
                                                                     : merge_reports(arguments.merged_files));
  if (arguments.window_begin || arguments.window_end) {
    report.restrict_to_window(arguments.window_begin.value_or(0), arguments.window_end.value_or(INT64_MAX));
  }
  print_text("{}", arguments.prints_json ? encode_report(report) + "\n" : describe_report(report));
  if (report.errors.empty() && report.wrong_answers.empty()) return {};
  return make_error(ErrorCode::kIoError, "{} errors and {} wrong answers", report.get_error_count(),
                    report.get_wrong_answer_count());
}

void add_workload_options(Command command, BenchArguments& arguments) {
  bench::BenchOptions& options = arguments.options;
  command.add_option("--workload", options.workload, fmt::format("{}", fmt::join(bench::list_workload_names(), ", ")));
  command.add_option("--workers", options.worker_count, "Workers, each with one operation in progress");
  command.add_option("--seconds", arguments.seconds, "Duration of the measurement");
  command.add_option("--operations", options.operation_limit, "End the measurement after this many (0: no limit)");
  command.add_option("--rate", options.rate,
                     "Operations per second, timed from their scheduled start (0: closed loop)");
  command.add_option("--burst-factor", options.burst_factor, "Multiplies the rate for one second in each period");
  command.add_option("--burst-period", arguments.burst_period_seconds, "Seconds from one burst to the next");
  command.add_option("--file-size", arguments.file_size, "MIN or MIN-MAX bytes of a new file; suffix K or M");
  command.add_option("--large-share", options.large_share, "Share of new files that have --large-size instead");
  command.add_option("--large-size", arguments.large_size, "Size of a large file");
  command.add_option("--reference-size", arguments.reference_size, "Size of a hard-linked file (default: --file-size)");
  command.add_option("--preload", options.preload_count, "Files or links to create before the measurement");
  command.add_option("--preload-size", arguments.preload_size, "Size of a preloaded file (default: --file-size)");
  command.add_option("--keep-runs", options.kept_run_count,
                     "A pipeline worker deletes its oldest run beyond this count");
  command.add_option("--seed", options.seed, "Random seed");
  command.add_option("--prefix", options.prefix, "New directory for all files (default: /bench-RANDOM)");
  command.add_flag("--no-verify", arguments.skips_verification, "Skip the final check of every surviving name");
}

void add_process_options(Command command, BenchArguments& arguments) {
  command.add_option("--threads", arguments.thread_count, "Event loop threads");
  command.add_option("--clients-per-thread", arguments.clients_per_thread,
                     "A worker modifies through one client of its thread, and reads through any");
  command.add_option("--content-cache-mib", arguments.content_cache_mib, "Content cache of each client");
  command.add_option("--timeout", arguments.timeout_seconds, "Seconds after which an operation is an error");
  command.add_option("--ready-file", arguments.ready_file, "Local file to create after the setup");
  command.add_option("--start-file", arguments.start_file, "Start the measurement once this local file exists");
  command.add_option("--stop-file", arguments.stop_file, "End the measurement once this local file exists");
  command.add_option("--verify-file", arguments.verify_file, "Start the final check once this local file exists");
  command.add_option("--merge", arguments.merged_files, "Combine these JSON reports instead of generating load");
  command.add_option("--window-begin", arguments.window_begin, "Report rates and latencies from this Unix second on");
  command.add_option("--window-end", arguments.window_end, "Report rates and latencies before this Unix second");
  command.add_flag("--progress", arguments.prints_progress, "Print one line per second on stderr");
  command.add_json_flag(arguments.prints_json);
}

}  // namespace

void register_bench_commands(Command root) {
  const Command command =
      root.add_subcommand("bench", "Generate load, check every answer and report latencies",
                          "hlfs bench --workers 256 --seconds 30\n"
                          "hlfs bench --workers 3000 --rate 20000 --large-share 0.05 --json >a.json\n"
                          "hlfs bench --merge a.json b.json");
  auto& arguments = command.create_state<BenchArguments>();
  add_workload_options(command, arguments);
  add_process_options(command, arguments);
  command.set_action([command, &arguments] { return run_bench_command(command.get_config_path(), arguments); });
}

}  // namespace hlfs
