#pragma once

#include <fmt/core.h>

#include <cstdint>
#include <map>
#include <optional>
#include <set>
#include <string>
#include <string_view>
#include <utility>
#include <vector>

#include "proto/command.pb.h"
#include "proto/snapshot.pb.h"

namespace hlfs {

struct ReportedName {
  uint64_t directory_id = 0;
  std::string name;

  auto operator<=>(const ReportedName&) const = default;
};

// A file or directory about which the shards disagree, with the rows that a rebuild has to read.
struct SuspectFile {
  std::set<uint32_t> copy_shards;  // They have an inode, a retained copy or a tombstone.
  std::set<uint32_t> range_shards;
  std::set<ReportedName> names;  // Those whose name-set rows and entries do not match.
  // Those of `names` that may have replaced another file, or have been replaced. Their entries become hard links.
  std::set<ReportedName> replaced_names;
  bool has_named_inode = false;
  bool distrusts_repair = false;  // See FsckOptions::distrusts_repairs.
};

// A referenced blob of which no member of its shard has an intact file, or a retained one whose forward has no target.
struct LostBlob {
  uint32_t shard = 0;
  proto::BlobReference blob;
  uint64_t file_id = 0;  // 0 for a precopied blob.
  bool is_only_in_snapshots = false;
  bool may_be_in_snapshots = false;  // Of a blob that a block row references.
  // The original of a precopied blob, or the target of a forward, with its shard.
  std::optional<std::pair<uint32_t, proto::BlobReference>> original;
  std::optional<proto::RetainedBlob> forwarding_row;
};

struct FsckReport {
  static constexpr uint64_t kExamplesPerKind = 5;
  static constexpr size_t kMaximumSuspectCount = 1'000'000;

  uint64_t file_count = 0;       // Inodes with a name, other than directories.
  uint64_t directory_count = 0;  // The root included.
  uint64_t name_count = 0;       // Entries of files other than directories.
  uint64_t pointer_count = 0;    // Those of name_count that are not on the file's home.
  uint64_t data_bytes = 0;
  uint64_t blob_count = 0;
  uint64_t row_count = 0;
  uint64_t retained_count = 0;  // Copies that the sources of moves retain.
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
  // By file id. Beyond kMaximumSuspectCount only directories are added, on which the names of the others depend.
  std::map<uint64_t, SuspectFile> suspects;
  std::vector<LostBlob> lost_blobs;  // See FsckOptions::finds_lost_blobs.
  // By the name of a snapshot: the shards that have returned to a time before it.
  std::map<std::string, std::set<uint32_t>> incomplete_snapshots;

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
