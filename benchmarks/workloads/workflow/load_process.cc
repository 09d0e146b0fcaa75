#include "load_process.h"

#include <algorithm>
#include <functional>
#include <future>
#include <stdexcept>
#include <thread>
#include <utility>

#include "sample_tree.h"

namespace hlfs::workflow {

NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(ReferenceLinks, certain_counts, uncertain_counts)

namespace {

// A call that is scheduled before the end and cannot start this long after it is a miss.
constexpr Duration kIssueTimeout = 2s;
// The closed loops before and after the measurement are narrow, so that they do not overload the file system.
constexpr size_t kPreloadThreadsPerMount = 3;
constexpr size_t kSetupThreadsPerMount = 8;

// Calls `function` for each index below `index_count`. Rethrows an exception after all threads have ended.
void run_in_parallel(size_t index_count, size_t thread_count, const std::function<void(size_t)>& function) {
  std::atomic<size_t> next_index = 0;
  std::vector<std::future<void>> futures(std::min(index_count, thread_count));
  for (std::future<void>& future : futures) {
    future = std::async(std::launch::async, [&] {
      for (size_t index = next_index++; index < index_count; index = next_index++) function(index);
    });
  }
  for (std::future<void>& future : futures) future.get();
}

// Throws unless all calls succeed.
void issue_setup_calls(CallQueue& queue) {
  while (queue.get_call_count() > 0) {
    const CallResult result = queue.issue_call();
    if (result.outcome != Outcome::kSuccess) throw std::runtime_error(result.problem);
  }
}

void add_links(ReferenceLinks& total, const ReferenceLinks& links) {
  for (size_t index = 0; index < kReferenceCount; ++index) {
    total.certain_counts[index] += links.certain_counts[index];
    total.uncertain_counts[index] += links.uncertain_counts[index];
  }
}

}  // namespace

LoadProcess::LoadProcess(Options options)
    : options_(std::move(options)),
      control_directory_(get_root(0) + "/control", options_.process_index, options_.process_count) {
  for (size_t index = 0; index < options_.worker_count; ++index) {
    workers_.emplace_back(options_, get_worker_id(index), get_root(index), get_root(index + 1), references_,
                          problem_log_);
  }
}

void LoadProcess::prepare_files() {
  if (options_.process_index == 0) create_shared_tree();
  control_directory_.wait_for_marker("created");
  CallQueue reference_queue;
  for (size_t index = 0; index < references_.size(); ++index) {
    reference_queue.add_stat(get_root(0) + get_reference_path(index), references_[index]);
  }
  issue_setup_calls(reference_queue);

  Random random = make_random(options_.seed, RandomStream::kArchive, options_.process_index);
  archive_ = plan_archive(random, options_.process_index, options_.preload_mb * 1'000'000);
  run_in_parallel(archive_.size(), kPreloadThreadsPerMount * options_.mounts.size(), [&](size_t index) {
    CallQueue queue;
    add_archive_creation(queue, get_root(index), archive_[index]);
    if (!problem_log_.issue_all_calls(queue)) archive_[index].files.clear();
  });
  std::erase_if(archive_, [](const ArchiveDirectory& directory) { return directory.files.empty(); });
  visit_own_runs([&](size_t index, size_t run_index) {
    CallQueue queue;
    add_run_creation(queue, get_root(index), options_.sample_count, run_index);
    issue_setup_calls(queue);
  });
  control_directory_.pass_barrier("preloaded");

  run_in_parallel(workers_.size(), kSetupThreadsPerMount * options_.mounts.size(),
                  [&](size_t index) { workers_[index].prepare_steady_state(); });
  control_directory_.pass_barrier("started");
}

void LoadProcess::measure_load() {
  const Clock::time_point start_time = Clock::now();
  end_time_ = start_time + std::chrono::duration_cast<Duration>(options_.seconds * 1s);
  std::vector<std::jthread> threads;
  threads.reserve(workers_.size());
  for (size_t index = 0; index < workers_.size(); ++index) {
    threads.emplace_back([this, index, start_time] { run_open_loop(index, start_time); });
  }
  while (Clock::now() < end_time_.load() && !control_directory_.has_marker("stop")) {
    std::this_thread::sleep_until(std::min(Clock::now() + 1s, end_time_.load()));
  }
  end_time_ = std::min(Clock::now(), end_time_.load());
}

void LoadProcess::verify_files() {
  control_directory_.pass_barrier("measured");
  const size_t thread_count = kSetupThreadsPerMount * options_.mounts.size();
  std::vector<ReferenceLinks> links_by_worker(workers_.size());
  run_in_parallel(workers_.size(), thread_count,
                  [&](size_t index) { links_by_worker[index] = workers_[index].finish_and_verify(); });
  run_in_parallel(archive_.size(), thread_count, [&](size_t index) {
    CallQueue queue;
    add_archive_verification(queue, get_root(index + 1), archive_[index]);
    problem_log_.issue_all_calls(queue);
  });
  visit_own_runs([&](size_t index, size_t run_index) {
    CallQueue queue;
    add_run_verification(queue, get_root(index + 1), options_.sample_count, run_index);
    problem_log_.issue_all_calls(queue);
  });
  ReferenceLinks total;
  for (const ReferenceLinks& links : links_by_worker) add_links(total, links);
  const std::vector<nlohmann::json> links_by_process = control_directory_.pass_barrier("counted", total);
  if (options_.process_index == 0) {
    verify_reference_links(links_by_process);
    control_directory_.create_marker("verified");
  }
}

std::string LoadProcess::get_root(size_t mount_index) const {
  return options_.mounts[mount_index % options_.mounts.size()] + "/" + options_.prefix;
}

size_t LoadProcess::get_worker_id(size_t worker_index) const {
  return options_.process_index * options_.worker_count + worker_index;
}

void LoadProcess::visit_own_runs(const std::function<void(size_t, size_t)>& visit) const {
  const size_t process_count = options_.process_count;
  const size_t run_count =
      (count_runs(options_.sample_count) + process_count - 1 - options_.process_index) / process_count;
  run_in_parallel(run_count, kSetupThreadsPerMount * options_.mounts.size(),
                  [&](size_t index) { visit(index, index * process_count + options_.process_index); });
}

void LoadProcess::create_shared_tree() {
  CallQueue root_queue;
  root_queue.add_mkdir(get_root(0));
  root_queue.add_mkdir(get_root(0) + "/control");
  add_reference_creation(root_queue, get_root(0), references_);
  add_study_creation(root_queue, get_root(0), options_.sample_count);
  issue_setup_calls(root_queue);
  run_in_parallel(kProjectCount, kProjectCount, [&](size_t index) {
    CallQueue queue;
    add_project_creation(queue, get_root(0), index);
    issue_setup_calls(queue);
  });
  control_directory_.create_marker("created");
}

void LoadProcess::run_open_loop(size_t worker_index, Clock::time_point start_time) {
  Worker& worker = workers_[worker_index];
  Random random = make_random(options_.seed, RandomStream::kArrivals, get_worker_id(worker_index));
  const auto draw_interval = [&] {
    return draw_arrival_interval(random, options_.operations_per_second / workers_.size());
  };
  Clock::time_point scheduled_time = start_time + draw_interval();
  while (scheduled_time < end_time_.load()) {
    const Clock::time_point now = Clock::now();
    if (now < scheduled_time) {
      std::this_thread::sleep_until(std::min(scheduled_time, now + 1s));
      continue;
    }
    if (now > end_time_.load() + kIssueTimeout) break;
    const CallResult result = worker.execute_next_call();
    recorder_.add_latency("start_delay", scheduled_time, now - scheduled_time);
    if (result.outcome == Outcome::kSuccess) {
      recorder_.add_latency(result.type, scheduled_time, result.end_time - scheduled_time);
      service_recorder_.add_latency(result.type, now, result.end_time - now);
      recorder_.add_to_counter("completed", result.end_time, 1);
      if (result.content_bytes > 0) recorder_.add_to_counter(result.type, result.end_time, result.content_bytes);
    } else {
      recorder_.add_miss(result.type, scheduled_time);
    }
    scheduled_time += draw_interval();
  }

  std::vector<Clock::time_point> unissued_times;
  for (; scheduled_time < end_time_.load(); scheduled_time += draw_interval()) unissued_times.push_back(scheduled_time);
  const std::vector<std::string_view> types = worker.predict_call_types(unissued_times.size());
  for (size_t index = 0; index < types.size(); ++index) {
    recorder_.add_miss(types[index], unissued_times[index]);
    problem_log_.record_result({.outcome = Outcome::kUnissued});
  }
}

void LoadProcess::verify_reference_links(const std::vector<nlohmann::json>& links_by_process) {
  ReferenceLinks total;
  for (const nlohmann::json& links : links_by_process) add_links(total, links.get<ReferenceLinks>());
  CallQueue queue;
  for (size_t index = 0; index < references_.size(); ++index) {
    const std::string path = get_root(0) + get_reference_path(index);
    const nlink_t minimum = 1 + total.certain_counts[index];
    queue.add_stat(path, references_[index], {minimum, minimum + total.uncertain_counts[index]});
    queue.add_file_read(path, references_[index]->content);
    problem_log_.issue_all_calls(queue);
  }
}

}  // namespace hlfs::workflow
