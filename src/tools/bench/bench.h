// A load generator that checks every answer. It runs on any Runtimes: threads in production, or a simulator.
#pragma once

#include <atomic>
#include <deque>
#include <functional>
#include <memory>
#include <mutex>
#include <optional>
#include <vector>

#include "bench/bench_options.h"
#include "bench/bench_report.h"
#include "bench/generator.h"

namespace hlfs::bench {

class Worker;

// The coordinator calls these. The predicates are polled.
struct BenchHooks {
  std::function<Status()> on_ready = [] { return Status{}; };
  std::function<bool()> may_start = [] { return true; };
  std::function<bool()> should_stop = [] { return false; };
  std::function<bool()> may_verify = [] { return true; };
  // Called for each second of the measurement, shortly after its end.
  std::function<void(int64_t second_index, const IntervalStatistics&)> on_progress;
  // Returns the CPU time that the process has used.
  std::function<double()> get_cpu_seconds = [] { return 0.0; };
};

// One run. Run one coordinator and `generator_count` generators concurrently; each may be on its own thread. Their wall
// clocks must agree.
class Bench {
 public:
  static Result<std::unique_ptr<Bench>> create(const BenchOptions& options, size_t generator_count);

  // Fails if the setup does; errors of later phases are part of the report.
  Task<Result<BenchReport>> run_coordinator(Runtime& runtime, BenchHooks hooks = {});
  // Connects `clients`, which share one Runtime, and runs a part of the workers on them.
  Task<> run_generator(size_t index, std::vector<Client*> clients);

 private:
  enum class Step : uint8_t { kConnect, kCreateSharedFiles, kSetUp, kMeasure, kVerify, kExit };
  struct GeneratorResults {
    std::mutex mutex;
    BenchReport report;
    Status status;
    std::atomic<int> finished_step_count = 0;
  };
  using Workers = std::vector<std::unique_ptr<Worker>>;

  Bench(const BenchOptions& options, size_t generator_count) : shared_(options), results_(generator_count) {}

  Task<Result<BenchReport>> run_steps(Runtime& runtime, const BenchHooks& hooks);
  Task<Status> run_setup_step(Runtime& runtime, Step step);
  Task<> run_measurement(Runtime& runtime, const BenchHooks& hooks);
  Task<Status> execute_step(Step step, size_t index, Generator& generator, Workers& workers, TaskScope& tasks);
  bool is_step_finished() const;
  IntervalStatistics collect_interval(int64_t unix_second);
  BenchReport collect_report();

  SharedState shared_;
  std::deque<GeneratorResults> results_;
  std::atomic<Step> step_ = Step::kConnect;
};

// Runs a coordinator and one generator on the Runtime of `clients`.
Task<Result<BenchReport>> run_bench(BenchOptions options, std::vector<Client*> clients, BenchHooks hooks = {});

}  // namespace hlfs::bench
