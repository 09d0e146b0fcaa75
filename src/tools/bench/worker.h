#pragma once

#include <cstdint>
#include <memory>
#include <set>
#include <string>
#include <vector>

#include "bench/generator.h"
#include "bench/random_source.h"

namespace hlfs::bench {

// A directory that only one worker changes.
struct ExpectedDirectory {
  std::string path;
  std::vector<ExpectedFile> files;
  std::set<std::string> uncertain_paths;  // Of failed calls: they may or may not exist.
};

// Issues one operation at a time, times it, and checks its answer. A subclass is a workload. A worker modifies through
// one client and reads through any.
class Worker {
 public:
  Worker(Generator& generator, uint32_t index);
  virtual ~Worker() = default;

  // Runs on worker 0 only, before any worker's run().
  Task<> create_shared_files();
  // Sets up, waits for the start of the measurement, and returns after its end.
  Task<> run();
  // Checks every surviving name.
  virtual Task<> verify_files() = 0;

 protected:
  virtual size_t get_reference_count() const { return 0; }
  virtual Task<> set_up() = 0;
  // Issues at least one operation, or calls finish_early(). Long iterations poll is_stopped().
  virtual Task<> run_iteration() = 0;
  // Workers skip a random part of this many operations before the measurement, so that their phases differ.
  virtual uint64_t get_cycle_length() const { return 1; }

  bool is_stopped();
  void finish_early() { is_finished_ = true; }
  // Returns this worker's part of `total`.
  uint64_t get_share_of(uint64_t total) const;
  ExpectedFile describe_file(std::string path, SizeRange sizes, RandomSource& random) const;
  SizeRange select_new_file_sizes(RandomSource& random) const;

  // Each of these is one operation, and returns whether it has succeeded.
  Task<bool> create_directory(std::string path);
  Task<bool> create_file(ExpectedFile& file);
  Task<bool> rename_file(const std::string& source, const std::string& target);
  Task<bool> unlink_file(const ExpectedFile& file);
  Task<bool> remove_directory(std::string path);
  // Adds the name to `directory`.
  Task<> link_reference(const Reference& reference, ExpectedDirectory& directory, std::string name);
  Task<> stat_file(const ExpectedFile& file);
  Task<> stat_missing_file(std::string path);
  Task<> read_file(const ExpectedFile& file);
  Task<> list_directory(const ExpectedDirectory& directory);

  Task<> verify_file(const ExpectedFile& file);
  Task<> verify_directory(const ExpectedDirectory& directory);
  // Unlinks the files and removes the directory. Returns false if the measurement has ended first.
  Task<bool> delete_directory(ExpectedDirectory& directory);

  // Waits until the operation is due. Every call is followed by one call of finish_operation().
  Task<> begin_operation(Operation operation, uint64_t byte_count = 0);
  template <class T>
  bool finish_operation(const std::string& path, const Result<T>& result) {
    return finish_operation(path, result ? nullptr : &result.error());
  }
  bool finish_operation(const std::string& path, const Error* error);
  PathClient& get_writer() { return generator_.get_client(writer_selector_); }
  PathClient& select_reader() { return generator_.get_client(random_.generate_integer()); }

  Generator& generator_;
  SharedState& shared_;
  const BenchOptions& options_;
  const uint32_t index_;
  const std::string home_path_;  // This worker's own directory.
  RandomSource random_;

 private:
  Duration get_next_scheduled_offset() const;
  void count_unissued_operations();
  void check_range(const char* kind, const std::string& path, int64_t actual, int64_t minimum, int64_t maximum);

  uint64_t writer_selector_;
  uint64_t operation_limit_;
  uint64_t skipped_operation_count_ = UINT64_MAX;  // Left before this worker waits for the start.
  uint64_t issued_count_ = 0;
  bool is_finished_ = false;
  // The operation in progress.
  Operation operation_ = kStat;
  uint64_t byte_count_ = 0;
  std::optional<Duration> scheduled_offset_;  // Absent if it is not measured.
  ScopeGuard setup_permit_;
};

}  // namespace hlfs::bench
