// Generates the pipeline workload on one or more mount points of one file system and prints JSON.
//
// One operation is one of the following, with the system calls that it comprises:
//   mkdir, link, rename, stat, unlink, rmdir   that single system call
//   create   open(O_CREAT|O_EXCL), write of the whole content, fsync, fstat, close
//   read     open, read until end of file, close
//   list     open, getdents64 until end of directory, close
// One run is 167 operations: 1 mkdir, 8 link, 16 create, 16 rename, 50 stat, 50 read, 1 list, and
// 24 unlink and 1 rmdir for the oldest run. stat and read are 59.9% of them.
// Only successful operations count toward operations_per_second; latencies include failed ones.
// Exit status: 0 without errors and wrong answers, 1 with either, more after a usage or setup failure.

#include <sys/resource.h>
#include <sys/stat.h>
#include <CLI/CLI.hpp>
#include <algorithm>
#include <cmath>
#include <fstream>
#include <iostream>
#include <nlohmann/json.hpp>
#include <thread>

#include "worker.h"

namespace hlfs::pipeline {

namespace {

size_t parse_size(std::string text) {
  if (std::string error = CLI::AsSizeValue(false)(text); !error.empty())
    throw CLI::ValidationError("--file-size", error);
  return std::stoull(text);
}

void set_size_range(const std::string& text) {
  size_t separator = text.find('-');
  options.minimum_size = parse_size(text.substr(0, separator));
  options.maximum_size = separator == std::string::npos ? options.minimum_size : parse_size(text.substr(separator + 1));
  if (options.minimum_size > options.maximum_size)
    throw CLI::ValidationError("--file-size", text + " is an empty range");
}

void add_options(CLI::App& app) {
  app.add_option("mounts", options.mounts, "Worker i modifies through mount i modulo their count")
      ->required()
      ->check(CLI::ExistingDirectory);
  app.option_defaults()->always_capture_default();
  app.add_option("--threads", options.thread_count)->check(CLI::Range(1, 10'000));
  app.add_option("--seconds", options.seconds, "Duration of the measurement")->check(CLI::Range(0.0, 1e6));
  app.add_option_function<std::string>("--file-size", set_size_range,
                                       "A size or a uniform range, such as 17K-128K; default 4K");
  app.add_option("--seed", options.seed);
  app.add_option("--preload", options.preload_count, "Files that are created first and never deleted")
      ->check(CLI::Range(0, 100'000'000));
  app.add_option("--keep-runs", options.keep_runs,
                 "A worker creates this many runs first, and deletes its oldest when it has more")
      ->check(CLI::NonNegativeNumber);
  app.add_option("--rate", options.rate, "Operations per second of an open loop; 0 is a closed loop")
      ->check(CLI::NonNegativeNumber);
  app.add_flag("!--read-own-mount", options.read_any_mount, "Read through the worker's mount, not a random one");
  app.add_option("--prefix", options.prefix, "The top-level directory, which must not exist");
  app.add_option("--ready-file", options.ready_file, "Created after the setup");
  app.add_option("--start-file", options.start_file, "The measurement starts when this file exists");
  app.add_option("--stop-file", options.stop_file, "The measurement ends early when this file exists");
  app.add_option("--verify-file", options.verify_file, "The final verification starts when this file exists");
}

// Returns false after timeout_seconds if `path` is empty or does not exist.
bool wait_for_file(const std::string& path, double timeout_seconds) {
  for (auto deadline = Clock::now() + to_duration(timeout_seconds); Clock::now() < deadline; usleep(10000))
    if (!path.empty() && access(path.c_str(), F_OK) == 0) return true;
  return false;
}

// The threads are joined when the result is destroyed.
std::vector<std::jthread> start_threads(std::vector<Worker>& workers, void (Worker::*method)()) {
  std::vector<std::jthread> threads;
  threads.reserve(workers.size());
  for (Worker& worker : workers) threads.emplace_back([&worker, method] { (worker.*method)(); });
  return threads;
}

double get_cpu_seconds() {
  rusage usage{};
  getrusage(RUSAGE_SELF, &usage);
  return usage.ru_utime.tv_sec + usage.ru_stime.tv_sec + (usage.ru_utime.tv_usec + usage.ru_stime.tv_usec) / 1e6;
}

nlohmann::json format_latencies(std::vector<float> values) {
  std::ranges::sort(values);
  auto get_quantile = [&](double quantile) {
    return values.empty() ? 0.0 : values[static_cast<size_t>(std::ceil(quantile * values.size())) - 1];
  };
  return {{"count", values.size()},
          {"p50_ms", get_quantile(0.5)},
          {"p99_ms", get_quantile(0.99)},
          {"p999_ms", get_quantile(0.999)},
          {"max_ms", get_quantile(1)}};
}

nlohmann::json format_report(const std::vector<Worker>& workers, double seconds, double cpu_seconds) {
  long success_count = 0, bytes_written = 0, bytes_read = 0, verified_name_count = 0;
  std::map<std::string, std::vector<float>> latencies_by_class;
  for (const Worker& worker : workers) {
    success_count += worker.success_count;
    bytes_written += worker.bytes_written;
    bytes_read += worker.bytes_read;
    verified_name_count += worker.verified_name_count;
    for (int operation = 0; operation < kOperationCount; ++operation) {
      for (const char* name : {kOperationNames[operation], "overall"}) {
        std::ranges::copy(worker.latencies_ms[operation], std::back_inserter(latencies_by_class[name]));
      }
    }
  }
  nlohmann::json report = {{"seconds", seconds},
                           {"operations_per_second", success_count / seconds},
                           {"write_mb_per_second", bytes_written / seconds / 1e6},
                           {"read_mb_per_second", bytes_read / seconds / 1e6},
                           {"load_cpu_seconds", cpu_seconds},
                           {"verified_name_count", verified_name_count},
                           {"errors", errors},
                           {"wrong_answers", wrong_answers},
                           {"examples", examples}};
  for (auto& [name, values] : latencies_by_class) report["latency"][name] = format_latencies(std::move(values));
  return report;
}

void wait_for_optional_file(const std::string& path) {
  if (!path.empty() && !wait_for_file(path, 3600)) exit_with_error(path + " was not created within 3600 s");
}

int run_load() {
  std::string root = options.mounts[0] + "/" + options.prefix;
  std::vector<std::string> directories = {root, root + "/references"};
  for (int index = 0; index < kProjectCount; ++index) directories.push_back(root + "/project" + std::to_string(index));
  for (const std::string& path : directories)
    if (mkdir(path.c_str(), 0755)) exit_with_error("mkdir " + path + ": " + get_errno_name(errno));
  std::vector<Worker> workers;
  workers.reserve(options.thread_count);
  for (int index = 0; index < options.thread_count; ++index) workers.emplace_back(index);
  start_threads(workers, &Worker::create_references);
  start_threads(workers, &Worker::preload_runs);
  if (!options.ready_file.empty() && !std::ofstream(options.ready_file))
    exit_with_error("cannot create " + options.ready_file);
  wait_for_optional_file(options.start_file);

  phase = Phase::kMeasure;
  stop_requested = options.seconds <= 0;
  double cpu_seconds = get_cpu_seconds();
  start_time = Clock::now();
  auto threads = start_threads(workers, &Worker::run_workload);
  wait_for_file(options.stop_file, options.seconds);
  stop_requested = true;
  threads.clear();
  double seconds = to_seconds(Clock::now() - start_time);
  cpu_seconds = get_cpu_seconds() - cpu_seconds;

  wait_for_optional_file(options.verify_file);
  sleep(2);  // Attribute caches with a timeout of 1 s expire, so the final verification reports persistent state.
  phase = Phase::kVerify;
  start_threads(workers, &Worker::verify_files);
  std::cout
      << format_report(workers, seconds, cpu_seconds).dump(-1, ' ', false, nlohmann::json::error_handler_t::replace)
      << '\n';
  return examples.empty() ? 0 : 1;
}

}  // namespace
}  // namespace hlfs::pipeline

int main(int argc, char** argv) try {
  CLI::App app("Generates the pipeline mix on the mounts of any file system, checks each result, and prints JSON");
  hlfs::pipeline::add_options(app);
  CLI11_PARSE(app, argc, argv);
  return hlfs::pipeline::run_load();
} catch (const std::exception& error) {
  std::cerr << "pipeline_load: " << error.what() << '\n';
  return 2;
}
