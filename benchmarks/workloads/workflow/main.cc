// Generates the system calls of a workflow engine on any POSIX file system. See docs/internals/benchmarks.md.

#include <CLI/CLI.hpp>
#include <exception>
#include <iostream>
#include <map>
#include <stdexcept>
#include <string>

#include "load_process.h"

namespace hlfs::workflow {
namespace {

template <typename Enum>
void add_enum_option(CLI::App& app, const std::string& name, Enum& value, const std::map<std::string, Enum>& choices,
                     const std::string& description) {
  app.add_option_function<std::string>(
         name, [&value, choices](const std::string& key) { value = choices.at(key); }, description)
      ->check(CLI::IsMember(choices));
}

void add_options(CLI::App& app, Options& options) {
  app.add_option("mounts", options.mounts, "Mount points of one file system")
      ->required()
      ->check(CLI::ExistingDirectory);
  app.option_defaults()->always_capture_default();
  app.add_option("--prefix", options.prefix, "The name of the run's directory, which must not exist");
  app.add_option("--process-index", options.process_index, "Unique in the run; all other options must be equal");
  app.add_option("--process-count", options.process_count)->check(CLI::Range(1, 10'000));
  app.add_option("--workers", options.worker_count, "Threads of this process")->check(CLI::Range(1, 10'000));
  app.add_option("--rate", options.operations_per_second, "System calls per second of this process")
      ->check(CLI::Range(0.01, 1e7));
  app.add_option("--seconds", options.seconds, "Creating PREFIX/control/stop ends the run earlier")
      ->check(CLI::Range(0.0, 1e6));
  app.add_option("--preload-mb", options.preload_mb, "Megabytes of archived files that this process writes first")
      ->check(CLI::Range(0, 10'000'000));
  app.add_option("--archive-directories", options.sample_count,
                 "Of all processes. Unless 0, each task also reads 4 of them, and calls realpath and mkdir -p")
      ->check(CLI::Range(size_t{0}, kMaximumSampleCount));
  app.add_option("--seed", options.seed);
  add_enum_option(app, "--sizes", options.size_profile,
                  {{"mixed", SizeProfile::kMixed}, {"large", SizeProfile::kLarge}},
                  "mixed (default): empty to 4 MiB; large: 1-4 MiB");
  add_enum_option(app, "--temporary-names", options.temporary_names,
                  {{"both", TemporaryNames::kBoth},
                   {"same-directory", TemporaryNames::kSameDirectory},
                   {"other-directory", TemporaryNames::kOtherDirectory}},
                  "Where files are written before their rename; default both");
  app.add_flag("!--no-directory-renames", options.renames_directories, "Create each task at its final path");
  app.add_flag("!--no-reads", options.reads_content, "Read content only in the final verification");
}

void print_line(const nlohmann::json& value) {
  std::cout << value.dump(-1, ' ', false, nlohmann::json::error_handler_t::replace) << '\n' << std::flush;
}

int run_load(const Options& options) {
  if (options.process_index >= options.process_count) {
    throw std::invalid_argument("--process-index must be below --process-count");
  }
  LoadProcess process(options);
  process.prepare_files();
  process.measure_load();
  // The measurement is usable even if the verification never ends.
  print_line({{"process_count", options.process_count},
              {"timeline", process.format_timeline()},
              {"service_timeline", process.format_service_timeline()},
              {"problems", process.get_problem_log().format_problems()}});
  process.verify_files();
  print_line({{"is_verified", true}, {"problems", process.get_problem_log().format_problems()}});
  return process.get_problem_log().has_errors_or_wrong_answers() ? 1 : 0;
}

}  // namespace
}  // namespace hlfs::workflow

int main(int argc, char** argv) try {
  CLI::App app("Generates a workflow engine's system calls in an open loop, checks each result, and prints JSON lines");
  hlfs::workflow::Options options;
  hlfs::workflow::add_options(app, options);
  CLI11_PARSE(app, argc, argv);
  return hlfs::workflow::run_load(options);
} catch (const std::exception& error) {
  std::cerr << "workflow_load: " << error.what() << '\n';
  return 1;
}
