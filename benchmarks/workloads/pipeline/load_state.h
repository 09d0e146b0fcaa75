// The options and the state that all workers share.
#pragma once

#include <unistd.h>
#include <array>
#include <atomic>
#include <chrono>
#include <cstdio>
#include <cstring>
#include <map>
#include <mutex>
#include <set>
#include <string>
#include <vector>

namespace hlfs::pipeline {

using Clock = std::chrono::steady_clock;

inline constexpr int kReferenceCount = 64, kLinksPerRun = 8, kFilesPerRun = 16, kQueriesPerRun = 100;
inline constexpr int kProjectCount = 8, kRecentNameCount = 256;
inline constexpr double kZipfExponent = 1.1;

enum Operation { kMkdir, kLink, kCreate, kRename, kStat, kRead, kList, kUnlink, kRmdir, kOperationCount };
inline constexpr const char* kOperationNames[] = {"mkdir", "link", "create", "rename", "stat",
                                                  "read",  "list", "unlink", "rmdir"};
enum class Phase { kSetup, kMeasure, kVerify };
inline constexpr const char* kPhaseNames[] = {"setup", "measurement", "final"};

struct Options {
  std::vector<std::string> mounts;
  int thread_count = 64, preload_count = 0, keep_runs = 2;
  double seconds = 20, rate = 0;
  size_t minimum_size = 4096, maximum_size = 4096;
  uint64_t seed = 1;
  bool read_any_mount = true;
  std::string prefix = "pipeline", ready_file, start_file, stop_file, verify_file;
};

struct File {
  std::string path;  // Relative to the mount point, with a leading slash.
  uint64_t content_seed = 0;
  size_t size = 0;
  ino_t inode = 0;
  int reference_index = -1;  // -1 for a file with one name.
};

// The counters bound the link count that a stat concurrent with link and unlink may return.
// A failed call stays started and never completes, because its effect is unknown.
struct Reference {
  File file;
  std::atomic<long> links_started{1}, links_completed{1}, unlinks_started{0}, unlinks_completed{0};
};

struct Run {
  std::string path;
  std::vector<File> files;          // Acknowledged names.
  std::set<std::string> uncertain;  // Paths of failed calls; they may or may not exist.
};

inline Options options;
inline std::array<Reference, kReferenceCount> references;
inline Phase phase = Phase::kSetup;  // Changed only while no worker thread runs.
inline std::atomic<bool> stop_requested{false};
inline Clock::time_point start_time;
inline std::mutex report_mutex;
inline std::map<std::string, long> errors, wrong_answers;  // Counts by "PHASE:KIND".
inline std::vector<std::string> examples;

[[noreturn]] inline void exit_with_error(const std::string& message) {
  std::fprintf(stderr, "pipeline_load: %s\n", message.c_str());
  _exit(2);
}

inline std::string get_errno_name(int error) {
  const char* name = strerrorname_np(error);
  return name ? name : std::to_string(error);
}

inline double to_seconds(Clock::duration duration) { return std::chrono::duration<double>(duration).count(); }
inline Clock::duration to_duration(double seconds) {
  return std::chrono::duration_cast<Clock::duration>(std::chrono::duration<double>(seconds));
}

}  // namespace hlfs::pipeline
