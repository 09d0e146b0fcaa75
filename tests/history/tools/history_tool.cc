// Records a history against a running cluster, and checks recorded histories. docs/internals/testing.md has examples.
#include <CLI/CLI.hpp>
#include <fstream>
#include <iostream>

#include "cluster_map/snapshot_queries.h"
#include "history/checker.h"
#include "history/workload/operations.h"
#include "history/workload/random_workload.h"
#include "library/client_thread.h"
#include "routing/router.h"

namespace hlfs::history {
namespace {

struct RecordOptions {
  std::string config_path;
  std::string output_path;
  std::string directory_prefix = "history";
  int group_count = 4;
  int worker_count = 2;
  double duration_seconds = 10;
  int delay_us = 1000;
  int timeout_seconds = 60;
  bool reads_tree = false;
  std::optional<std::string> snapshot_name;
  WorkloadOptions workload{.maximum_write_bytes = 24 << 10};
};

Task<Result<FileId>> find_or_create_directory(RecordingClient& client, EntryName name) {
  Result<Outcome> result = co_await client.execute(make_create_directory(name));
  if (has_error(result, ErrorCode::kExists)) result = co_await client.execute(make_lookup(name));
  co_return result.map([](const Outcome& outcome) { return get_file_id(outcome); });
}

Task<> run_worker(RecordingClient& client, RandomWorkload& workload, const RecordOptions& options) {
  Runtime& runtime = client.get_runtime();
  const Instant start_time = runtime.get_time();
  while (to_seconds(runtime.get_time() - start_time) < options.duration_seconds) {
    co_await workload.execute_random_action(client);
    co_await sleep_for(runtime, runtime.add_jitter(std::chrono::microseconds(options.delay_us)));
  }
}

// The directory change of a killed recorder can wait for the lease of another one, and then take effect between a
// listing and a lookup. The failed lookup is in the history, so the check fails unless such a change explains it.
Task<Status> read_final_tree(RecordingClient& client, FileId directory_id, WorkloadOptions options) {
  constexpr int kMaximumAttemptCount = 5;
  for (int attempt_count = 1;; ++attempt_count) {
    const Status status = co_await read_tree(client, directory_id, options);
    if (!has_error(status, ErrorCode::kNotFound) || attempt_count == kMaximumAttemptCount) co_return status;
  }
}

// The groups use different files, so each has a RecordingClient of its own.
Task<Status> run_group(Client& client, Recorder& recorder, int group_index, const RecordOptions& options) {
  RecordingClient recording_client(client, recorder);
  const EntryName name{kRootId, fmt::format("{}-{}", options.directory_prefix, group_index)};
  HLFS_CO_TRY_ASSIGN(const FileId directory_id, co_await find_or_create_directory(recording_client, name));
  if (options.reads_tree) co_return co_await read_final_tree(recording_client, directory_id, options.workload);
  RandomWorkload workload(client.get_runtime(), directory_id, options.workload);
  TaskScope workers;
  for (int index = 0; index < options.worker_count; ++index) {
    workers.spawn(run_worker(recording_client, workload, options));
  }
  co_await workers.wait_until_empty();
  co_return Status();
}

Task<Status> run_groups(Client& client, std::ostream& output, const RecordOptions& options) {
  output << kHistoryHeader << '\n' << std::flush;
  Recorder recorder(client.get_runtime(), [&output](const Operation& operation) {
    output << format_operation(operation) << '\n' << std::flush;
  });
  std::vector<Task<Status>> groups;
  groups.reserve(options.group_count);
  for (int index = 0; index < options.group_count; ++index)
    groups.push_back(run_group(client, recorder, index, options));
  std::vector<Status> results = co_await wait_for_all(std::move(groups));
  for (Status& result : results) HLFS_CO_TRY(std::move(result));
  if (!output) co_return make_error(ErrorCode::kIoError, "cannot write {}", options.output_path);
  co_return Status();
}

// Dates the reads at the snapshot's instant, for which the map leader and the recorders must share a clock.
Task<Status> read_snapshot(Client& client, std::ostream& output, const RecordOptions& options) {
  Router& router = client.get_router();
  const proto::SnapshotRecord* snapshot = nullptr;
  while (snapshot == nullptr || !snapshot->is_complete()) {
    HLFS_CO_TRY(co_await router.get_maps().refresh_map());
    snapshot = find_snapshot(router.get_maps().get_map()->snapshot_catalog(), router.get_snapshot_id());
  }
  const Timestamp instant = snapshot->create_time();
  Recorder reads(client.get_runtime());
  RecordingClient reader(client, reads);
  HLFS_CO_TRY(co_await read_tree(reader, kRootId, options.workload));
  Recorder recorder(client.get_runtime());
  recorder.add_simultaneous_reads(instant, reads.get_history());
  output << kHistoryHeader << '\n';
  for (const Operation& operation : recorder.get_history()) output << format_operation(operation) << '\n';
  if (!output.flush()) co_return make_error(ErrorCode::kIoError, "cannot write {}", options.output_path);
  co_return Status();
}

Status record_history(const RecordOptions& options) {
  std::ofstream output(options.output_path);
  if (!output) return make_system_error(errno, options.output_path);
  const ClientOptions client_options{.snapshot_name = options.snapshot_name,
                                     .operation_timeout = std::chrono::seconds(options.timeout_seconds)};
  HLFS_TRY_ASSIGN(const auto thread, ClientThread::connect(options.config_path, client_options));
  if (options.snapshot_name) return thread->run([&] { return read_snapshot(thread->get_client(), output, options); });
  return thread->run([&] { return run_groups(thread->get_client(), output, options); });
}

Status check_files(const std::vector<std::string>& paths, int64_t clock_error_us) {
  History history;
  for (const std::string& path : paths) {
    std::ifstream input(path);
    if (!input) return make_system_error(errno, path);
    Result<History> part = parse_history(input);
    if (!part) return make_error(part.error().code, "{}: {}", path, part.error().message);
    std::ranges::move(*part, std::back_inserter(history));
  }
  std::map<Effect, size_t> counts;
  for (const Operation& operation : history) ++counts[get_effect(operation)];
  const CheckResult result = check_history(history, {.clock_error = std::chrono::microseconds(clock_error_us)});
  fmt::print("{} mutations, {} reads and failed mutations, {} unknown outcomes, {} refusals; {} states visited\n",
             counts[Effect::kWrites], counts[Effect::kReads], counts[Effect::kMayWrite], counts[Effect::kNone],
             result.visited_state_count);
  if (result.verdict != Verdict::kLinearizable) return make_error(ErrorCode::kCorruption, "{}", result.counterexample);
  fmt::print("linearizable\n");
  return {};
}

int run_tool(int argument_count, char** arguments) {
  CLI::App application("Records and checks histories of file system operations.");
  application.require_subcommand(1)->option_defaults()->always_capture_default();
  RecordOptions options;
  CLI::App* record = application.add_subcommand("record", "Run random operations and write their history");
  record->add_option("output", options.output_path, "The history file")->required();
  record->add_option("--config", options.config_path, "Client configuration; default $HLFS_CONFIG");
  record->add_option("--prefix", options.directory_prefix, "Processes with one prefix share /PREFIX-0, /PREFIX-1, ...");
  record->add_option("--groups", options.group_count, "Independent directory trees")->check(CLI::PositiveNumber);
  record->add_option("--workers", options.worker_count, "Workers for each tree")->check(CLI::PositiveNumber);
  record->add_option("--seconds", options.duration_seconds, "Duration");
  record->add_option("--delay-us", options.delay_us, "Between a worker's operations")->check(CLI::NonNegativeNumber);
  record->add_option("--timeout", options.timeout_seconds, "Seconds for one operation")->check(CLI::PositiveNumber);
  record->add_flag("--read-tree", options.reads_tree, "Only read every name and file; for the end of a test");
  record->add_option("--snapshot", options.snapshot_name, "Only read this snapshot, all of which must be recorded");
  std::vector<std::string> paths;
  int64_t clock_error_us = 0;
  CLI::App* check = application.add_subcommand("check", "Check all history files of one prefix for linearizability");
  check->add_option("files", paths, "History files")->required();
  check->add_option("--clock-error-us", clock_error_us, "Largest difference between the recorders' wall clocks");
  CLI11_PARSE(application, argument_count, arguments);

  const Status status = record->parsed() ? record_history(options) : check_files(paths, clock_error_us);
  if (!status) fmt::print(stderr, "{}\n", describe_error(status.error()));
  return status ? 0 : 1;
}

}  // namespace
}  // namespace hlfs::history

// NOLINTNEXTLINE(bugprone-exception-escape): CLI11 throws only for a wrong option definition.
int main(int argument_count, char** arguments) { return hlfs::history::run_tool(argument_count, arguments); }
