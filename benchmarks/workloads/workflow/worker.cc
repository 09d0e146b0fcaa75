#include "worker.h"

#include <fmt/format.h>

#include <algorithm>
#include <limits>
#include <utility>

#include "sample_tree.h"

namespace hlfs::workflow {
namespace {

// With these counts a task of the mixed profile averages 163 calls: 123 tasks in 20,000 calls.
constexpr size_t kLinkCount = 6;
constexpr size_t kSymlinkCount = 2;
constexpr size_t kOutputCount = 8;
constexpr size_t kPollsPerOutput = 3;
constexpr size_t kResultsPerDeletion = 4;
constexpr size_t kSamplesPerTask = 4;
constexpr size_t kReferenceReadBytes = 64 << 10;

std::string get_link_name(size_t index) { return fmt::format("input-{}.fa", index); }
std::string get_symlink_name(size_t index) { return fmt::format("index-{}.fa", index); }
std::string get_output_name(size_t index) { return fmt::format("output-{}.bam", index); }

std::string join_path(std::string_view root, std::string_view directory, std::string_view name) {
  return fmt::format("{}{}/{}", root, directory, name);
}

// The target is relative, so it resolves on every mount, and publication keeps the depth of `directory`.
std::string get_symlink_target(const std::string& directory, size_t reference_index) {
  std::string target = "..";
  for (auto depth = std::ranges::count(directory, '/'); depth > 1; --depth) target += "/..";
  return target + get_reference_path(reference_index);
}

}  // namespace

Worker::Worker(const Options& options, size_t worker_id, std::string root, std::string reader_root,
               const References& references, ProblemLog& problem_log)
    : options_(options),
      worker_id_(worker_id),
      root_(std::move(root)),
      reader_root_(std::move(reader_root)),
      references_(references),
      problem_log_(problem_log),
      random_(make_random(options.seed, RandomStream::kTasks, worker_id)) {}

void Worker::prepare_steady_state() {
  // A task starts with 2 to 5 results. With 5 it deletes, so it has 1.6 times the calls. Only the last result is read.
  for (size_t count = 2 + std::discrete_distribution<size_t>({1, 1, 1, 1.6})(random_); count > 0; --count) {
    results_.push_back(plan_old_result(/*has_content=*/count == 1));
  }
  if (!problem_log_.issue_all_calls(queue_)) abandon_results();
  plan_next_task();
  for (size_t count = draw_below(random_, queue_.get_call_count()); count > 0; --count) execute_next_call();
}

CallResult Worker::execute_next_call() {
  CallResult result = has_task_failed_ ? queue_.discard_call() : queue_.issue_call();
  problem_log_.record_result(result);
  if (result.has_failed) {
    has_task_failed_ = true;
    abandon_results();
  }
  if (queue_.get_call_count() == 0) plan_next_task();
  return result;
}

std::vector<std::string_view> Worker::predict_call_types(size_t call_count) const {
  std::vector<std::string_view> types;
  while (types.size() < std::min(call_count, queue_.get_call_count()))
    types.push_back(queue_.get_call_type(types.size()));
  Worker copy(options_, worker_id_, root_, reader_root_, references_, problem_log_);
  copy.random_ = random_;
  copy.results_ = results_;
  while (types.size() < call_count) {
    if (copy.queue_.get_call_count() == 0) copy.plan_next_task();
    types.push_back(copy.queue_.discard_call().type);
  }
  return types;
}

ReferenceLinks Worker::finish_and_verify() {
  if (has_task_failed_) return links_;
  for (const Task& task : results_) {
    plan_input_checks(reader_root_, task);
    plan_consumption(task, kOutputCount);
  }
  if (!problem_log_.issue_all_calls(queue_)) abandon_results();
  for (const Task& task : results_) {
    for (const size_t reference_index : task.linked_references) ++links_.certain_counts[reference_index];
  }
  return links_;
}

void Worker::plan_next_task() {
  has_task_failed_ = false;
  deleted_results_.clear();
  if (!results_.empty()) plan_consumption(results_.back(), options_.reads_content ? kOutputCount / 2 : 0);
  if (results_.size() > kResultsPerDeletion) {
    for (size_t count = 0; count < kResultsPerDeletion; ++count) {
      plan_deletion(deleted_results_.emplace_back(std::move(results_.front())));
      results_.pop_front();
    }
  }
  results_.push_back(plan_production(options_.renames_directories));
}

Worker::Task Worker::plan_production(bool renames_directory) {
  const std::string name = allocate_task_name();
  const std::string work_path = draw_parent_path(random_, worker_id_ % kProjectCount, "work") + name;
  const std::string result_path = draw_parent_path(random_, worker_id_ % kProjectCount, "results") + name;
  Task task{.path = renames_directory ? work_path : result_path};
  queue_.add_missing_stat(reader_root_ + result_path);
  if (options_.sample_count > 0) queue_.add_existing_mkdirs(root_, task.path.substr(0, task.path.rfind('/')));
  queue_.add_mkdir(root_ + task.path);
  queue_.add_mkdir(join_path(root_, task.path, "scratch"));
  plan_inputs(task);
  plan_input_checks(root_, task);
  if (options_.reads_content) plan_reference_read(task);
  if (options_.sample_count > 0) plan_archive_reads(task);
  while (task.outputs.size() < kOutputCount) plan_output(task);

  // Unlike a reference's link count, that of the task's own file is known exactly.
  const std::string output_path = join_path(root_, task.path, get_output_name(0));
  const std::string link_path = join_path(root_, task.path, "scratch/checksum-input");
  queue_.add_link(output_path, link_path);
  queue_.add_stat(output_path, task.outputs[0], {.minimum = 2});
  queue_.add_unlink(link_path);

  queue_.add_rmdir(join_path(root_, task.path, "scratch"));
  queue_.add_listing(root_ + task.path, list_names(task));
  if (renames_directory) queue_.add_directory_rename(root_ + work_path, root_ + result_path);
  queue_.add_missing_stat(reader_root_ + work_path);
  task.path = result_path;
  return task;
}

Worker::Task Worker::plan_old_result(bool has_content) {
  Task task{.path = draw_parent_path(random_, worker_id_ % kProjectCount, "results") + allocate_task_name()};
  queue_.add_mkdir(root_ + task.path);
  plan_inputs(task);
  for (size_t index = 0; index < kOutputCount; ++index) {
    task.outputs.push_back(std::make_shared<File>(has_content ? draw_content(random_, options_.size_profile) : ""));
    queue_.add_file_write(join_path(root_, task.path, get_output_name(index)), task.outputs.back(),
                          /*calls_fsync=*/false);
  }
  return task;
}

std::string Worker::allocate_task_name() { return fmt::format("/task-{}-{}", worker_id_, task_count_++); }

void Worker::plan_inputs(Task& task) {
  for (size_t index = 0; index < kLinkCount; ++index) {
    const size_t reference_index = task.linked_references.emplace_back(draw_reference_index(random_));
    queue_.add_link(root_ + get_reference_path(reference_index), join_path(root_, task.path, get_link_name(index)));
  }
  for (size_t index = 0; index < kSymlinkCount; ++index) {
    const size_t reference_index = task.symlinked_references.emplace_back(draw_reference_index(random_));
    queue_.add_symlink(get_symlink_target(task.path, reference_index),
                       join_path(root_, task.path, get_symlink_name(index)));
  }
}

void Worker::plan_reference_read(const Task& task) {
  const std::string_view content = references_[task.linked_references[0]]->content;
  const size_t offset = draw_below(random_, content.size() - kReferenceReadBytes);
  queue_.add_file_read(join_path(root_, task.path, get_link_name(0)), content.substr(offset, kReferenceReadBytes),
                       offset);
}

void Worker::plan_archive_reads(const Task& task) {
  // The realpath of a symbolic link to a reference.
  const size_t reference_index = task.symlinked_references[0];
  queue_.add_nonlink_readlinks(root_, task.path);
  queue_.add_readlink(join_path(root_, task.path, get_symlink_name(0)), get_symlink_target(task.path, reference_index));
  queue_.add_nonlink_readlinks(root_, get_reference_path(reference_index));
  for (size_t count = 0; count < kSamplesPerTask; ++count) {
    add_sample_read(queue_, reader_root_, draw_sample_index(random_, options_.sample_count), options_.reads_content);
  }
}

void Worker::plan_output(Task& task) {
  const std::string name = get_output_name(task.outputs.size());
  const auto file = task.outputs.emplace_back(std::make_shared<File>(draw_content(random_, options_.size_profile)));
  const bool uses_other_directory = options_.temporary_names == TemporaryNames::kBoth
                                        ? draw_below(random_, 2) == 0
                                        : options_.temporary_names == TemporaryNames::kOtherDirectory;
  const std::string temporary_name = fmt::format("{}tmp{:016x}", uses_other_directory ? "scratch/" : "", random_());
  const std::string temporary_path = join_path(root_, task.path, temporary_name);
  for (size_t count = 0; count < kPollsPerOutput; ++count)
    queue_.add_missing_stat(join_path(reader_root_, task.path, name));
  queue_.add_file_write(temporary_path, file, /*calls_fsync=*/draw_below(random_, 4) == 0);
  queue_.add_file_rename(temporary_path, join_path(root_, task.path, name));
  queue_.add_stat(join_path(reader_root_, task.path, name), file);
  queue_.add_missing_stat(join_path(reader_root_, task.path, temporary_name));
}

void Worker::plan_consumption(const Task& task, size_t read_count) {
  queue_.add_listing(reader_root_ + task.path, list_names(task));
  for (size_t index = 0; index < task.outputs.size(); ++index) {
    const std::string path = join_path(reader_root_, task.path, get_output_name(index));
    queue_.add_stat(path, task.outputs[index]);
    if (index < read_count) queue_.add_file_read(path, task.outputs[index]->content);
  }
}

void Worker::plan_deletion(const Task& task) {
  const std::vector<std::string> names = list_names(task);
  queue_.add_listing(root_ + task.path, names);
  for (const std::string& name : names) queue_.add_unlink(join_path(root_, task.path, name));
  queue_.add_rmdir(root_ + task.path);
  queue_.add_missing_stat(reader_root_ + task.path);
}

void Worker::plan_input_checks(const std::string& root, const Task& task) {
  const auto add_reference_stat = [&](const std::string& path, size_t reference_index) {
    const nlink_t own_link_count = std::ranges::count(task.linked_references, reference_index);
    queue_.add_stat(path, references_[reference_index], {1 + own_link_count, std::numeric_limits<nlink_t>::max()});
  };
  for (size_t index = 0; index < task.linked_references.size(); ++index) {
    add_reference_stat(join_path(root, task.path, get_link_name(index)), task.linked_references[index]);
  }
  for (size_t index = 0; index < task.symlinked_references.size(); ++index) {
    const std::string path = join_path(root, task.path, get_symlink_name(index));
    queue_.add_readlink(path, get_symlink_target(task.path, task.symlinked_references[index]));
    add_reference_stat(path, task.symlinked_references[index]);
  }
}

void Worker::abandon_results() {
  results_.insert(results_.end(), deleted_results_.begin(), deleted_results_.end());
  for (const Task& task : results_) {
    for (const size_t reference_index : task.linked_references) ++links_.uncertain_counts[reference_index];
  }
  results_.clear();
  deleted_results_.clear();
}

std::vector<std::string> Worker::list_names(const Task& task) {
  std::vector<std::string> names;
  names.reserve(kLinkCount + kSymlinkCount + kOutputCount);
  for (size_t index = 0; index < task.linked_references.size(); ++index) names.push_back(get_link_name(index));
  for (size_t index = 0; index < task.symlinked_references.size(); ++index) names.push_back(get_symlink_name(index));
  for (size_t index = 0; index < task.outputs.size(); ++index) names.push_back(get_output_name(index));
  return names;
}

}  // namespace hlfs::workflow
