// Holds a follower's entries back from its log until their blobs are durable. A full follower passes the committed
// ones, whose blobs a majority has, so that it receives deletions and can replace a failed member of that majority.
// Beside two passive voters it also passes the uncommitted ones, as a metadata member does.
#pragma once

#include <optional>
#include <vector>

#include "replication/replica_blobs.h"

namespace hlfs {

class AppendGate {
 public:
  // Calls `on_progress` when more entries may have become writable.
  AppendGate(const ReplicaContext& context, const RaftNode& node, ReplicaBlobs& blobs, Callback on_progress)
      : context_(context), node_(node), blobs_(blobs), on_progress_(std::move(on_progress)) {}

  // Returns the last entry that may be written, and starts to fetch the blobs that the next entry lacks.
  LogIndex find_writable_index();
  // Why the last fetch failed, while entries are still waiting.
  const std::optional<Error>& get_error() const { return error_; }

 private:
  void collect_missing_blobs(LogIndex index, std::vector<RequiredBlob>& missing) const;
  bool may_defer_entry(LogIndex index) const;
  Task<> fetch_missing_blobs(LogIndex first_index);
  Task<> defer_missing_blobs(LogIndex first_index);
  void remove_deleted_blobs();

  const ReplicaContext& context_;
  const RaftNode& node_;
  ReplicaBlobs& blobs_;
  Callback on_progress_;
  std::optional<Error> error_;
  LogPosition cleared_;              // The blobs of the entries up to here are durable or skipped.
  uint64_t cleared_generation_ = 0;  // Of the disks for which that holds.
  // The group waits for this replica as long as the commit index has this value.
  std::optional<LogIndex> blocked_commit_index_;
  bool is_out_of_space_ = false;  // A blob did not fit in the reserve either, and the disks are still full.
  int no_space_count_ = 0;        // Since no blob was missing.
  LogIndex reclaimed_index_ = 0;
  TaskScope tasks_;
};

}  // namespace hlfs
