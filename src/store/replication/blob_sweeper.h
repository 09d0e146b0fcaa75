// Compares the blob files of a replica with its rows: after a start, a snapshot, a scrub, and any change of the
// server's disks. It releases the files without a row, fetches the blobs without a file, and moves blobs to their
// preferred disks. It keeps no durable state, so it treats an empty, an old and a returned disk alike.
#pragma once

#include <cstdint>
#include <map>
#include <optional>
#include <vector>

#include "replication/replica_blobs.h"

namespace hlfs {

class BlobSweeper {
 public:
  BlobSweeper(const ReplicaContext& context, const StateMachine& state, ReplicaBlobs& blobs);

  // Starts the work that is due. Call it at short intervals.
  void tick();
  // Checks all partitions again, and ends a suspension.
  void request_sweep();
  // Like request_sweep(), unless a sweep is running or suspended.
  void request_sweep_if_idle() { is_sweep_requested_ |= task_.empty(); }
  // Stops until request_sweep(). A snapshot's files have no rows until it is installed.
  void suspend();

  // Whether the counts may be too low, because the replica has started, a disk has changed, or blobs were deferred.
  // With one disk, only the deferred files are less recent than the rows.
  bool is_checking() const {
    return checked_index_ < blobs_.get_deferred_index() ||
           ((context_.disks.get_disk_count() > 1 || was_full_at_start_) &&
            checked_generation_ != context_.disks.get_generation());
  }
  // Also covers a replica that had deferred blobs, and whose disk got space before this start.
  bool may_lack_blobs() const { return !checked_generation_ || is_checking() || count_missing_blobs() > 0; }
  // The blobs without a file that are still being fetched.
  uint64_t count_missing_blobs() const { return sum_counts(&Counts::missing_count); }
  // The blobs without a file of which no peer has a good copy either.
  uint64_t count_lost_blobs() const { return sum_counts(&Counts::lost_count); }
  uint64_t count_misplaced_blobs() const { return sum_counts(&Counts::misplaced_count); }

 private:
  struct Counts {
    uint64_t missing_count = 0;
    uint64_t lost_count = 0;
    uint64_t misplaced_count = 0;
  };
  struct Findings {
    std::vector<proto::BlobReference> missing;
    std::vector<proto::BlobReference> misplaced;
  };

  void request_sweep_after_errors();
  uint64_t sum_counts(uint64_t Counts::* count) const;
  BlobPartitionSet find_partitions_with_rows() const;
  Task<std::vector<proto::BlobReference>> list_rows(size_t partition);
  // Also releases the files without a row.
  Task<Result<Findings>> compare_partition(size_t partition);
  Task<Status> check_partitions();
  Task<Status> restore_partition(size_t partition);
  Task<Status> relocate_partition(size_t partition);
  Task<Status> run_round();
  Task<> run_rounds();

  const ReplicaContext& context_;
  const StateMachine& state_;
  ReplicaBlobs& blobs_;
  uint64_t generation_;  // Of the disks, when the last sweep was requested.
  std::optional<uint64_t> checked_generation_;
  LogIndex checked_index_ = 0;  // The counts cover the blobs of the entries up to here.
  const bool was_full_at_start_ = context_.disks.is_full(kMaximumBlobBytes);
  uint64_t observed_error_count_ = 0;
  Instant next_error_sweep_time_ = Instant::min();
  bool is_sweep_requested_ = true;
  bool is_suspended_ = false;
  BlobPartitionSet unchecked_partitions_;
  std::map<size_t, Counts> counts_;  // By partition, of those in which a check has found a difference.
  TaskScope task_;
};

}  // namespace hlfs
