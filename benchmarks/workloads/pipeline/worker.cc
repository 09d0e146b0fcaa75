#include "worker.h"

#include <dirent.h>
#include <fcntl.h>
#include <sys/stat.h>
#include <algorithm>
#include <cmath>
#include <cstring>
#include <thread>

namespace hlfs::pipeline {

namespace {

void record_problem(std::map<std::string, long>& counts, const std::string& kind, const std::string& detail) {
  std::lock_guard lock(report_mutex);
  std::string key = kPhaseNames[static_cast<int>(phase)] + (":" + kind);
  if (++counts[key] <= 3) examples.push_back(key + " " + detail);
}

int get_errno(long result) { return result < 0 ? errno : 0; }

void generate_content(const File& file, std::vector<char>& buffer) {
  buffer.resize(file.size + 8);
  uint64_t state = file.content_seed;
  for (size_t offset = 0; offset < file.size; offset += 8) {
    state += 0x9e3779b97f4a7c15;
    uint64_t word = (state ^ (state >> 30)) * 0xbf58476d1ce4e5b9;
    std::memcpy(&buffer[offset], &word, 8);
  }
}

}  // namespace

Worker::Worker(int index)
    : index_(index),
      mount_(options.mounts[index % options.mounts.size()]),
      parent_("/" + options.prefix + "/project" + std::to_string(index % kProjectCount) + "/sample" +
              std::to_string(index)),
      random_(options.seed * 1000003 + index) {
  double sum = 0;
  for (int rank = 1; rank <= kRecentNameCount; ++rank) zipf_sums_.push_back(sum += std::pow(rank, -kZipfExponent));
}

void Worker::create_references() {
  if (mkdir((mount_ + parent_).c_str(), 0755)) exit_with_error("mkdir " + parent_ + ": " + get_errno_name(errno));
  for (int index = index_; index < kReferenceCount; index += options.thread_count) {
    File& file = references[index].file;
    file = describe_file("/" + options.prefix + "/references/reference" + std::to_string(index) + ".fa");
    file.reference_index = index;
    if (!create_file(file)) exit_with_error("cannot create " + file.path);
  }
}

void Worker::preload_runs() {
  int run_count = (options.preload_count + kFilesPerRun - 1) / kFilesPerRun;
  for (int index = index_; index < run_count; index += options.thread_count) create_run(archived_runs_, "archived");
  for (int index = 0; index < options.keep_runs; ++index) create_run(runs_, "run");
}

void Worker::run_workload() {
  if (options.rate > 0) scheduled_time_ = start_time + to_duration(index_ / options.rate);
  while (!stop_requested) {
    create_run(runs_, "run");
    while (!stop_requested && std::ssize(runs_) > options.keep_runs) delete_oldest_run();
  }
}

void Worker::verify_files() {
  for (int index = index_; index < kReferenceCount; index += options.thread_count) verify_file(references[index].file);
  for (auto* runs : {&archived_runs_, &runs_})
    for (const Run& run : *runs) {
      list_run(run);
      for (const File& file : run.files) verify_file(file);
    }
}

template <class Call>
bool Worker::execute_operation(Operation operation, const std::string& path, Call call) {
  Clock::time_point begin = Clock::now();
  if (phase == Phase::kMeasure && options.rate > 0) {
    begin = scheduled_time_;
    while (!stop_requested && Clock::now() < begin)
      std::this_thread::sleep_until(std::min(begin, Clock::now() + std::chrono::milliseconds(100)));
    scheduled_time_ += to_duration(options.thread_count / options.rate);
  }
  bool measured = phase == Phase::kMeasure && Clock::now() >= begin;
  int error = call();
  Clock::time_point end = Clock::now();
  if (measured) {
    latencies_ms[operation].push_back(to_seconds(end - begin) * 1000);
    success_count += !error;
  }
  if (error) record_problem(errors, std::string(kOperationNames[operation]) + ":" + get_errno_name(error), path);
  if (error == ENOENT)
    record_problem(wrong_answers, "false_not_found", std::string(kOperationNames[operation]) + " " + path);
  return !error;
}

int Worker::draw_zipf_rank(size_t count) {
  double value = std::uniform_real_distribution<double>(0, zipf_sums_[count - 1])(random_);
  return std::lower_bound(zipf_sums_.begin(), zipf_sums_.begin() + count - 1, value) - zipf_sums_.begin();
}

const std::string& Worker::select_read_mount() {
  return options.read_any_mount ? options.mounts[random_() % options.mounts.size()] : mount_;
}

File Worker::describe_file(const std::string& path) {
  return {path, random_(), options.minimum_size + random_() % (options.maximum_size - options.minimum_size + 1)};
}

bool Worker::create_file(File& file) {
  generate_content(file, expected_);
  bool succeeded = execute_operation(kCreate, file.path, [&] {
    int descriptor = open((mount_ + file.path).c_str(), O_WRONLY | O_CREAT | O_EXCL, 0644);
    if (descriptor < 0) return errno;
    int error = 0;
    for (size_t offset = 0; !error && offset < file.size;) {
      ssize_t count = write(descriptor, &expected_[offset], file.size - offset);
      if (count <= 0)
        error = count ? errno : EIO;
      else
        offset += count;
    }
    struct stat status{};
    if (!error) error = get_errno(fsync(descriptor));
    if (!error) error = get_errno(fstat(descriptor, &status));
    file.inode = status.st_ino;
    int close_error = get_errno(close(descriptor));
    return error ? error : close_error;
  });
  if (succeeded && phase == Phase::kMeasure) bytes_written += file.size;
  return succeeded;
}

void Worker::stat_file(const File& file) {
  Reference* reference = file.reference_index < 0 ? nullptr : &references[file.reference_index];
  long minimum_links = 1, maximum_links = 1;
  struct stat status{};
  std::string path = select_read_mount() + file.path;
  if (!execute_operation(kStat, file.path, [&] {
        if (reference) minimum_links = reference->links_completed, maximum_links = -reference->unlinks_completed;
        return get_errno(stat(path.c_str(), &status));
      }))
    return;
  if (reference) minimum_links -= reference->unlinks_started, maximum_links += reference->links_started;
  auto check_range = [&](const char* kind, uint64_t actual, uint64_t minimum, uint64_t maximum) {
    if (actual < minimum || actual > maximum)
      record_problem(wrong_answers, kind,
                     file.path + " actual=" + std::to_string(actual) + " expected=" + std::to_string(minimum) + ".." +
                         std::to_string(maximum));
  };
  check_range("inode_number", status.st_ino, file.inode, file.inode);
  check_range("size", status.st_size, file.size, file.size);
  check_range(reference ? "link_count" : "link_count_single_name", status.st_nlink, std::max(1L, minimum_links),
              maximum_links);
}

void Worker::read_file(const File& file) {
  std::string path = select_read_mount() + file.path;
  actual_.resize(file.size + 1);
  size_t length = 0;
  if (!execute_operation(kRead, file.path, [&] {
        int descriptor = open(path.c_str(), O_RDONLY);
        if (descriptor < 0) return errno;
        ssize_t count = 0;
        while (length < actual_.size() && (count = read(descriptor, &actual_[length], actual_.size() - length)) > 0)
          length += count;
        int error = get_errno(count), close_error = get_errno(close(descriptor));
        return error ? error : close_error;
      }))
    return;
  if (phase == Phase::kMeasure) bytes_read += length;
  generate_content(file, expected_);
  if (length != file.size || std::memcmp(actual_.data(), expected_.data(), length) != 0)
    record_problem(wrong_answers, "content",
                   file.path + " length=" + std::to_string(length) + " expected_length=" + std::to_string(file.size));
}

void Worker::verify_file(const File& file) {
  stat_file(file);
  read_file(file);
  ++verified_name_count;
}

void Worker::list_run(const Run& run) {
  std::string path = select_read_mount() + run.path;
  std::map<std::string, int> listed;
  if (!execute_operation(kList, run.path, [&] {
        int descriptor = open(path.c_str(), O_RDONLY | O_DIRECTORY);
        if (descriptor < 0) return errno;
        alignas(dirent64) char buffer[32768];
        ssize_t count;
        while ((count = getdents64(descriptor, buffer, sizeof buffer)) > 0)
          for (ssize_t offset = 0; offset < count;) {
            auto* entry = reinterpret_cast<dirent64*>(buffer + offset);
            std::string name = entry->d_name;
            if (name != "." && name != "..") ++listed[run.path + "/" + name];
            offset += entry->d_reclen;
          }
        int error = get_errno(count);
        close(descriptor);
        return error;
      }))
    return;
  for (const File& file : run.files) {
    if (listed[file.path] != 1)
      record_problem(wrong_answers, listed[file.path] ? "list_duplicate" : "list_missing", file.path);
    listed.erase(file.path);
  }
  for (const auto& entry : listed)
    if (!run.uncertain.contains(entry.first)) record_problem(wrong_answers, "list_unexpected", entry.first);
}

void Worker::query_recent_file(bool use_stat) {
  size_t name_count = 0;
  for (const Run& run : runs_) name_count += run.files.size();
  if (!name_count) return;
  size_t rank = draw_zipf_rank(std::min<size_t>(name_count, kRecentNameCount));
  auto run = runs_.rbegin();
  for (; rank >= run->files.size(); ++run) rank -= run->files.size();
  const File& file = run->files[run->files.size() - 1 - rank];
  use_stat ? stat_file(file) : read_file(file);
}

void Worker::link_reference(Run& run, int reference_index) {
  Reference& reference = references[reference_index];
  File file = reference.file;
  file.path = run.path + "/reference" + std::to_string(reference_index) + ".fa";
  if (execute_operation(kLink, file.path, [&] {
        ++reference.links_started;
        return get_errno(link((mount_ + reference.file.path).c_str(), (mount_ + file.path).c_str()));
      })) {
    ++reference.links_completed;
    run.files.push_back(file);
  } else {
    run.uncertain.insert(file.path);
  }
}

void Worker::publish_result(Run& run, int file_index) {
  std::string final_path =
      run.path + "/result" + std::to_string(random_() % 1000000) + "_" + std::to_string(file_index) + ".bam";
  std::string temporary_path = final_path + ".tmp";
  if (file_index % 2) {
    temporary_path = run.path + "/tmp";
    for (int index = 0; index < 6; ++index) temporary_path += "abcdefghijklmnopqrstuvwxyz0123456789"[random_() % 36];
  }
  File file = describe_file(temporary_path);
  if (create_file(file) && execute_operation(kRename, final_path, [&] {
        return get_errno(rename((mount_ + temporary_path).c_str(), (mount_ + final_path).c_str()));
      })) {
    file.path = final_path;
    run.files.push_back(file);
  } else {
    run.uncertain.insert({temporary_path, final_path});
  }
}

void Worker::create_run(std::deque<Run>& runs, const std::string& name) {
  std::string path = parent_ + "/" + name + std::to_string(next_run_index_++);
  if (!execute_operation(kMkdir, path, [&] { return get_errno(mkdir((mount_ + path).c_str(), 0755)); })) return;
  Run& run = runs.emplace_back(Run{path, {}, {}});
  std::set<int> linked;
  while (linked.size() < kLinksPerRun && !stop_requested)
    if (int index = draw_zipf_rank(kReferenceCount); linked.insert(index).second) link_reference(run, index);
  for (int file_index = 0, query_count = 0; file_index < kFilesPerRun && !stop_requested; ++file_index) {
    publish_result(run, file_index);
    while (phase == Phase::kMeasure && !stop_requested &&
           query_count < (file_index + 1) * kQueriesPerRun / kFilesPerRun)
      query_recent_file(query_count++ % 2 == 0);
  }
  if (phase == Phase::kMeasure && !stop_requested) list_run(run);
}

void Worker::delete_oldest_run() {
  Run& run = runs_.front();
  while (!run.files.empty()) {
    if (stop_requested) return;
    File file = run.files.back();
    run.files.pop_back();
    Reference* reference = file.reference_index < 0 ? nullptr : &references[file.reference_index];
    bool succeeded = execute_operation(kUnlink, file.path, [&] {
      if (reference) ++reference->unlinks_started;
      return get_errno(unlink((mount_ + file.path).c_str()));
    });
    if (!succeeded)
      run.uncertain.insert(file.path);
    else if (reference)
      ++reference->unlinks_completed;
  }
  // A directory that may contain uncertain names is abandoned, so one failure is reported once.
  if (run.uncertain.empty())
    execute_operation(kRmdir, run.path, [&] { return get_errno(rmdir((mount_ + run.path).c_str())); });
  runs_.pop_front();
}

}  // namespace hlfs::pipeline
