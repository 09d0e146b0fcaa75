#pragma once

#include <fmt/core.h>

#include <cstdint>
#include <map>
#include <optional>
#include <string>
#include <string_view>
#include <utility>
#include <vector>

namespace hlfs {

struct ReportedName {
  uint64_t directory_id = 0;
  std::string name;
  std::optional<uint32_t> holder;  // The shard with its entry. No redirect leads to the holder of a removed directory.
};

// A file or directory whose entries differ from its name set.
struct NameMismatch {
  std::vector<ReportedName> missing_entries;
  std::vector<ReportedName> surplus_entries;
  std::optional<ReportedName> consistent_name;  // The first name that has both an entry and a name-set row.
  bool is_directory = false;
  bool has_name = false;      // It has an inode whose name set is not empty.
  bool has_children = false;  // Some shard stores entries of this directory.
};

struct InodeCopy {
  uint32_t shard = 0;
  uint32_t generation = 0;
  int64_t change_time = 0;
};

// A file with several inodes, or whose forward row or entries name the wrong home.
struct HomeMismatch {
  std::optional<InodeCopy> home;  // The inode with the highest generation.
  std::vector<InodeCopy> duplicates;
  bool has_only_wrong_entries = false;  // Requests reach the home through the birth shard.
  bool has_diverged = false;            // A duplicate has a state that must not be discarded.
  uint32_t maximum_generation = 0;      // Of its inodes, entries and forward row.
};

// The range of a directory that has no inode or no name.
struct AbandonedRange {
  uint64_t directory_id = 0;
  uint32_t shard = 0;
  bool has_entries = false;
};

struct FsckReport {
  static constexpr uint64_t kExamplesPerKind = 5;
  static constexpr size_t kMaximumMismatchedFileCount = 100'000;

  uint64_t file_count = 0;       // Inodes with a name, other than directories.
  uint64_t directory_count = 0;  // The root included.
  uint64_t name_count = 0;       // Entries of files other than directories.
  uint64_t pointer_count = 0;    // Those of name_count that are not on the file's home.
  uint64_t data_bytes = 0;
  uint64_t blob_count = 0;
  uint64_t row_count = 0;
  // Followers that compare_replicas skipped because they were unreachable or at another log index.
  uint64_t uncompared_replica_count = 0;
  uint64_t unanswered_replica_count = 0;  // Their blobs were not checked.

  // Queued rebalancing work: inodes whose home has none of their entries or whose pointers await repair, and
  // directories that do not follow the newest table yet.
  uint64_t misplaced_count = 0;
  // Queued cleanup by kind, such as "orphan". It is harmless, and ends by itself.
  std::map<std::string, uint64_t> pending_counts;
  std::map<std::string, uint64_t> violation_counts;
  // "KIND: description", for the first kExamplesPerKind violations of each kind. ASCII only.
  std::vector<std::string> violation_examples;
  // For the repair. Each has up to kMaximumMismatchedFileCount elements, but name_mismatches has all directories.
  std::map<uint64_t, NameMismatch> name_mismatches;  // By file id.
  std::map<uint64_t, HomeMismatch> home_mismatches;  // By file id.
  std::vector<AbandonedRange> abandoned_ranges;
  std::vector<uint64_t> unreachable_directory_ids;
  // Inodes with HomeMismatch::has_diverged, including those for which home_mismatches has no capacity.
  uint64_t diverged_file_count = 0;
  uint64_t diverged_directory_count = 0;

  uint64_t get_pending_count() const;
  uint64_t get_violation_count() const;
  bool is_clean() const { return misplaced_count == 0 && violation_counts.empty(); }

  template <class... Arguments>
  void add_violation(const std::string& kind, fmt::format_string<Arguments...> format, Arguments&&... arguments) {
    if (++violation_counts[kind] > kExamplesPerKind) return;
    violation_examples.push_back(kind + ": " + fmt::format(format, std::forward<Arguments>(arguments)...));
  }
};

// Returns the report as lines of text.
std::string describe_report(const FsckReport& report);

}  // namespace hlfs
