#pragma once

#include <array>
#include <cstddef>
#include <deque>
#include <memory>
#include <string>
#include <vector>

#include "call_queue.h"
#include "options.h"
#include "problem_log.h"
#include "shared_tree.h"

namespace hlfs::workflow {

// For each reference, the number of links that certainly exist, and the number that a failed task may have left.
struct ReferenceLinks {
  std::array<size_t, kReferenceCount> certain_counts = {};
  std::array<size_t, kReferenceCount> uncertain_counts = {};
};

// An endless sequence of a workflow engine's tasks, as system calls. A task reads the previous result, links its
// inputs, writes its outputs and publishes its directory. Every fourth task first deletes four old results. After a
// failed call, the rest of the task is not issued, and the worker abandons its results. Not thread-safe.
class Worker {
 public:
  // `worker_id` is unique among all processes. The worker modifies through `root`, and reads results through
  // `reader_root`. The optional fields of `references` must be set.
  Worker(const Options& options, size_t worker_id, std::string root, std::string reader_root,
         const References& references, ProblemLog& problem_log);

  // Creates old results and advances to a random point of a task, so that the mix of calls is steady from the start.
  void prepare_steady_state();
  // Advances by one system call.
  CallResult execute_next_call();
  // Returns the types of the next `call_count` calls, without issuing them. A file's transfers count as one call.
  std::vector<std::string_view> predict_call_types(size_t call_count) const;
  // Completes the current task, checks all results, and returns their links.
  ReferenceLinks finish_and_verify();

 private:
  struct Task {
    std::string path;
    std::vector<size_t> linked_references;
    std::vector<size_t> symlinked_references;
    std::vector<std::shared_ptr<File>> outputs;
  };

  void plan_next_task();
  Task plan_production(bool renames_directory);
  Task plan_old_result(bool has_content);
  std::string allocate_task_name();
  void plan_inputs(Task& task);
  void plan_reference_read(const Task& task);
  void plan_archive_reads(const Task& task);
  void plan_output(Task& task);
  void plan_consumption(const Task& task, size_t read_count);
  void plan_deletion(const Task& task);
  void plan_input_checks(const std::string& root, const Task& task);
  void abandon_results();
  static std::vector<std::string> list_names(const Task& task);

  const Options& options_;
  const size_t worker_id_;
  const std::string root_;
  const std::string reader_root_;
  const References& references_;
  ProblemLog& problem_log_;
  Random random_;
  CallQueue queue_;
  size_t task_count_ = 0;
  // The state after all calls of `queue_`.
  std::deque<Task> results_;
  // The results that `queue_` deletes.
  std::vector<Task> deleted_results_;
  bool has_task_failed_ = false;
  ReferenceLinks links_;
};

}  // namespace hlfs::workflow
