#pragma once

#include <atomic>
#include <deque>
#include <functional>
#include <nlohmann/json.hpp>
#include <string>
#include <vector>

#include "archive.h"
#include "control_directory.h"
#include "options.h"
#include "problem_log.h"
#include "recorder.h"
#include "worker.h"

namespace hlfs::workflow {

// One process of a run. Call the phases in order; each waits for the other processes. They throw std::exception if the
// run cannot continue.
class LoadProcess {
 public:
  explicit LoadProcess(Options options);

  void prepare_files();
  // Runs the open loop until `Options::seconds` have elapsed or the marker "stop" exists.
  void measure_load();
  void verify_files();

  nlohmann::json format_timeline() const { return recorder_.format_timeline(); }
  nlohmann::json format_service_timeline() const { return service_recorder_.format_timeline(); }
  const ProblemLog& get_problem_log() const { return problem_log_; }

 private:
  std::string get_root(size_t mount_index) const;
  size_t get_worker_id(size_t worker_index) const;
  // Calls `visit` in parallel for this process's runs of the sample tree, with the index among these and among all.
  void visit_own_runs(const std::function<void(size_t, size_t)>& visit) const;
  void create_shared_tree();
  void run_open_loop(size_t worker_index, Clock::time_point start_time);
  void verify_reference_links(const std::vector<nlohmann::json>& links_by_process);

  const Options options_;
  const ControlDirectory control_directory_;
  const References references_ = make_references();
  Recorder recorder_;
  // The durations of the system calls alone, which show the cause when workers are behind their schedule.
  Recorder service_recorder_;
  ProblemLog problem_log_;
  std::vector<ArchiveDirectory> archive_;
  std::deque<Worker> workers_;
  std::atomic<Clock::time_point> end_time_;
};

}  // namespace hlfs::workflow
