#pragma once

#include <array>
#include <cstdint>
#include <map>
#include <string>
#include <vector>

#include "bench/latency_histogram.h"
#include "client/file_time.h"
#include "common/time.h"

namespace hlfs::bench {

enum Operation : uint8_t { kMkdir, kLink, kCreate, kRename, kUnlink, kRmdir, kStat, kStatMissing, kRead, kList };
inline constexpr std::array kOperationNames = {"mkdir", "link", "create",       "rename", "unlink",
                                               "rmdir", "stat", "stat_missing", "read",   "list"};
constexpr bool is_mutation(Operation operation) { return operation < kStat; }

// The metadata classes leave out the operations that transfer more than kDataTransferBytes.
enum LatencyClass : uint8_t { kOverall, kMutations, kMetadata, kMetadataMutations };
inline constexpr std::array kLatencyClassNames = {"overall", "mutations", "metadata", "metadata_mutations"};
inline constexpr size_t kDataTransferBytes = 64 << 10;

// An operation's latency belongs to the interval of its scheduled start; the counts belong to that of its completion.
struct IntervalStatistics {
  uint64_t success_count = 0;
  uint64_t written_bytes = 0;
  uint64_t read_bytes = 0;
  std::array<LatencyHistogram, kLatencyClassNames.size()> latencies;

  void merge(const IntervalStatistics& other);
};

// The results of any number of threads and processes that ran at the same time.
struct BenchReport {
  static constexpr size_t kMaximumExampleCount = 20;

  Timestamp start_time = 0;  // Of the measurement; 0 in an empty report.
  Timestamp end_time = 0;
  uint64_t worker_count = 0;
  double offered_rate = 0;
  double load_cpu_seconds = 0;
  uint64_t unissued_count = 0;
  uint64_t verified_name_count = 0;
  uint64_t tracked_file_count = 0;  // Preloaded files that were on the shard that their name hashes to.
  uint64_t moved_file_count = 0;    // Those with another home at the final verification.
  std::array<LatencyHistogram, kOperationNames.size()> operation_latencies;
  std::map<int64_t, IntervalStatistics> timeline;  // By Unix time in seconds.
  // By kind. The kinds of the unmeasured phases have the prefix "setup:" or "final:".
  std::map<std::string, uint64_t> errors;
  std::map<std::string, uint64_t> wrong_answers;
  std::vector<std::string> examples;

  void merge(const BenchReport& other);
  // Keeps the seconds in [begin_second, end_second), and drops operation_latencies, which have no timeline.
  void restrict_to_window(int64_t begin_second, int64_t end_second);
  IntervalStatistics get_totals() const;
  double get_seconds() const { return to_seconds(Duration(end_time - start_time)); }
  uint64_t get_error_count() const;
  uint64_t get_wrong_answer_count() const;
};

std::string describe_report(const BenchReport& report);
// Returns one line for one second of the timeline.
std::string describe_interval(const IntervalStatistics& interval);

}  // namespace hlfs::bench
