#pragma once

#include <deque>
#include <random>

#include "load_state.h"

namespace hlfs::pipeline {

// Repeats runs in a directory of its own, and checks each result against the acknowledged calls.
class Worker {
 public:
  explicit Worker(int index);
  void create_references();
  void preload_runs();
  void run_workload();
  void verify_files();

  std::array<std::vector<float>, kOperationCount> latencies_ms;
  long success_count = 0, bytes_written = 0, bytes_read = 0, verified_name_count = 0;

 private:
  // Runs and times `call`, which returns 0 or an errno value. Every path that an operation requires
  // was acknowledged earlier, so ENOENT is a wrong answer as well as an error.
  template <class Call>
  bool execute_operation(Operation operation, const std::string& path, Call call);
  int draw_zipf_rank(size_t count);
  const std::string& select_read_mount();
  File describe_file(const std::string& path);
  bool create_file(File& file);
  void stat_file(const File& file);
  void read_file(const File& file);
  void verify_file(const File& file);
  void list_run(const Run& run);
  // Issues one stat or read of this worker's live names, with a Zipf distribution over their recency.
  void query_recent_file(bool use_stat);
  void link_reference(Run& run, int reference_index);
  void publish_result(Run& run, int file_index);
  void create_run(std::deque<Run>& runs, const std::string& name);
  void delete_oldest_run();

  int index_;
  std::string mount_, parent_;
  std::mt19937_64 random_;
  std::vector<double> zipf_sums_;
  std::deque<Run> runs_, archived_runs_;
  std::vector<char> expected_, actual_;
  long next_run_index_ = 0;
  Clock::time_point scheduled_time_;
};

}  // namespace hlfs::pipeline
