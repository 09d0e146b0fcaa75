#include "bench/bench.h"

#include <fmt/format.h>

#include <algorithm>

#include "bench/workloads.h"

namespace hlfs::bench {
namespace {

constexpr Duration kPollInterval = 10ms;
// Most operations that were scheduled in one second have finished this long after its end.
constexpr Duration kProgressDelay = 300ms;

template <class Predicate>
Task<> wait_until(Runtime& runtime, Predicate predicate) {
  while (!predicate()) co_await sleep_for(runtime, kPollInterval);
}

}  // namespace

Result<std::unique_ptr<Bench>> Bench::create(const BenchOptions& options, size_t generator_count) {
  HLFS_TRY(validate_options(options));
  const std::vector<std::string> names = list_workload_names();
  if (std::ranges::count(names, options.workload) == 0) {
    return make_error(ErrorCode::kInvalidArgument, "unknown workload '{}': expected one of {}", options.workload,
                      fmt::join(names, ", "));
  }
  return std::unique_ptr<Bench>(new Bench(options, generator_count));
}

// ---- Coordinator ----

Task<Result<BenchReport>> Bench::run_coordinator(Runtime& runtime, BenchHooks hooks) {
  Result<BenchReport> report = co_await run_steps(runtime, hooks);
  step_ = Step::kExit;
  co_return report;
}

Task<Result<BenchReport>> Bench::run_steps(Runtime& runtime, const BenchHooks& hooks) {
  for (const Step step : {Step::kConnect, Step::kCreateSharedFiles, Step::kSetUp}) {
    HLFS_CO_TRY(co_await run_setup_step(runtime, step));
  }
  HLFS_CO_TRY(hooks.on_ready());
  co_await wait_until(runtime, hooks.may_start);
  const double initial_cpu_seconds = hooks.get_cpu_seconds();
  co_await run_measurement(runtime, hooks);
  const double cpu_seconds = hooks.get_cpu_seconds() - initial_cpu_seconds;
  co_await wait_until(runtime, hooks.may_verify);
  step_ = Step::kVerify;
  co_await wait_until(runtime, [this] { return is_step_finished(); });
  BenchReport report = collect_report();
  report.start_time = shared_.start_time;
  report.end_time = std::max(report.end_time, report.start_time);
  report.worker_count = shared_.options.worker_count;
  report.offered_rate = shared_.options.rate;
  report.load_cpu_seconds = cpu_seconds;
  co_return report;
}

Task<Status> Bench::run_setup_step(Runtime& runtime, Step step) {
  step_ = step;
  co_await wait_until(runtime, [this] { return is_step_finished(); });
  for (const GeneratorResults& results : results_) HLFS_CO_TRY(results.status);
  const BenchReport report = collect_report();
  if (report.examples.empty()) co_return Status{};
  co_return make_error(ErrorCode::kIoError, "the setup had {} errors and {} wrong answers, such as {}",
                       report.get_error_count(), report.get_wrong_answer_count(), report.examples.front());
}

// The measurement starts at a whole second, so that the intervals of the timeline are complete.
Task<> Bench::run_measurement(Runtime& runtime, const BenchHooks& hooks) {
  const int64_t start_second = (runtime.get_wall_time() + 5 * kPollInterval.count()) / kNanosecondsPerSecond + 1;
  shared_.start_time = start_second * kNanosecondsPerSecond;
  shared_.end_time = shared_.start_time + shared_.options.duration.count();
  step_ = Step::kMeasure;
  for (int64_t second_index = 0; !is_step_finished();) {
    co_await sleep_for(runtime, kPollInterval);
    const Timestamp now = runtime.get_wall_time();
    if (now < shared_.end_time && hooks.should_stop()) shared_.end_time = now;
    if (hooks.on_progress && (now - kProgressDelay.count()) / kNanosecondsPerSecond > start_second + second_index) {
      hooks.on_progress(second_index, collect_interval(start_second + second_index));
      ++second_index;
    }
  }
}

bool Bench::is_step_finished() const {
  return std::ranges::all_of(results_, [this](const GeneratorResults& results) {
    return results.finished_step_count > static_cast<int>(step_.load());
  });
}

IntervalStatistics Bench::collect_interval(int64_t unix_second) {
  IntervalStatistics interval;
  for (GeneratorResults& results : results_) {
    const std::lock_guard lock(results.mutex);
    interval.merge(results.report.timeline[unix_second]);
  }
  return interval;
}

BenchReport Bench::collect_report() {
  BenchReport report;
  for (GeneratorResults& results : results_) {
    const std::lock_guard lock(results.mutex);
    report.merge(results.report);
  }
  return report;
}

// ---- Generators ----

Task<> Bench::run_generator(size_t index, std::vector<Client*> clients) {
  GeneratorResults& results = results_[index];
  Generator generator(shared_, results.report, results.mutex, clients);
  Workers workers;
  for (size_t worker_index = index; worker_index < shared_.options.worker_count; worker_index += results_.size()) {
    workers.push_back(create_worker(generator, worker_index));
  }
  for (Client* client : clients) {
    if (results.status) results.status = co_await client->connect();
  }
  TaskScope tasks;
  while (true) {
    const int finished_step_count = ++results.finished_step_count;
    co_await wait_until(generator.get_runtime(), [&] { return static_cast<int>(step_.load()) >= finished_step_count; });
    const Step step = step_;
    if (step == Step::kExit) co_return;
    results.status = co_await execute_step(step, index, generator, workers, tasks);
  }
}

Task<Status> Bench::execute_step(Step step, size_t index, Generator& generator, Workers& workers, TaskScope& tasks) {
  Runtime& runtime = generator.get_runtime();
  if (step == Step::kCreateSharedFiles && index == 0) {
    const std::string& prefix = shared_.options.prefix;
    const Result<Attributes> directory = co_await generator.get_client(0).create_directory(prefix);
    if (!directory) {
      co_return make_error(directory.error().code, "cannot create {}: {}", prefix, describe_error(directory.error()));
    }
    co_await workers.front()->create_shared_files();
  } else if (step == Step::kSetUp) {
    for (const auto& worker : workers) tasks.spawn(worker->run());
    co_await wait_until(runtime, [&] { return generator.get_ready_worker_count() == workers.size(); });
  } else if (step == Step::kMeasure) {
    co_await sleep_for(runtime, std::max(Duration(shared_.start_time - runtime.get_wall_time()), Duration{0}));
    generator.start_measurement();
    co_await tasks.wait_until_empty();
  } else if (step == Step::kVerify && shared_.options.verifies) {
    generator.start_verification();
    for (const auto& worker : workers) tasks.spawn(worker->verify_files());
    co_await tasks.wait_until_empty();
  }
  co_return Status{};
}

Task<Result<BenchReport>> run_bench(BenchOptions options, std::vector<Client*> clients, BenchHooks hooks) {
  HLFS_CO_TRY_ASSIGN(const std::unique_ptr<Bench> bench, Bench::create(options, 1));
  TaskScope generator;
  generator.spawn(bench->run_generator(0, clients));
  co_return co_await bench->run_coordinator(clients.front()->get_runtime(), std::move(hooks));
}

}  // namespace hlfs::bench
