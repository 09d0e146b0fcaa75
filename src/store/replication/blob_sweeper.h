// Compares the blob files of a replica with its rows: after a start, a snapshot, a scrub, and any change of the
// server's disks. It releases the files without a row, fetches the blobs without a file, and moves blobs to their
// preferred disks. It keeps no durable state, so it treats an empty, an old and a returned disk alike.
// On a metadata member it fetches nothing, and passes the files with a row to a SurplusCopyRemover.
#pragma once

#include <cstdint>
#include <map>
#include <optional>
#include <set>
#include <utility>
#include <vector>

#include "replication/replica_blobs.h"
#include "replication/surplus_copies.h"

namespace hlfs {

class BlobSweeper {
 public:
  // `has_recovered_entries` is false for a replica that starts empty.
  BlobSweeper(const ReplicaContext& context, const StateMachine& state, ReplicaBlobs& blobs,
              bool has_recovered_entries);

  // Starts the work that is due. Call it at short intervals.
  void tick();
  // Checks all partitions again, and ends a suspension.
  void request_sweep();
  // Like request_sweep(), unless a sweep is running or suspended.
  void request_sweep_if_idle() { is_sweep_requested_ |= task_.empty(); }
  // Stops until request_sweep(). A snapshot's files have no rows until it is installed.
  void suspend();

  // Whether the counts may be too low, because the replica has started, a disk has changed, or blobs were deferred.
  // A replica that starts empty on one disk has stored the file of each of its rows, except the deferred ones.
  bool is_checking() const {
    return checked_index_ < blobs_.get_deferred_index() ||
           ((context_.disks.get_disk_count() > 1 || has_recovered_entries_) &&
            checked_generation_ != context_.disks.get_generation());
  }
  // Also covers the first sweep of a replica that started empty.
  bool may_lack_blobs() const {
    return !checked_generation_ || is_checking() || count_missing_blobs() > 0 || blobs_.may_skip_blobs();
  }
  // Whether it is a metadata member that may have files with a row.
  bool may_have_surplus_files() const {
    return !blobs_.is_holder() && (is_checking() || substitute_partitions_.any() || !removal_task_.empty());
  }
  // The error with which the last check has failed.
  const std::optional<Error>& get_listing_error() const { return listing_error_; }
  // The blobs without a file that are still being fetched.
  uint64_t count_missing_blobs() const { return sum_counts(&Counts::missing_count); }
  // Whether the last round has left a blob that only a failed member, or a peer with a read error, may have.
  bool has_unavailable_blobs() const { return has_unavailable_blobs_ && count_missing_blobs() > 0; }
  // The blobs without a file of which no peer has a good copy either.
  uint64_t count_lost_blobs() const { return lost_blobs_.size(); }
  bool is_lost(const proto::BlobId& id) const {
    return lost_blobs_.contains({get_blob_name(id).get_partition(), get_blob_name(id)});
  }
  uint64_t count_misplaced_blobs() const { return sum_counts(&Counts::misplaced_count); }

 private:
  struct Counts {
    uint64_t missing_count = 0;
    uint64_t misplaced_count = 0;
  };
  using PartitionAndName = std::pair<size_t, BlobName>;
  struct Findings {
    std::vector<proto::BlobReference> missing;
    std::vector<proto::BlobReference> misplaced;
  };

  void request_sweep_after_errors();
  void erase_deleted_lost_blobs();
  uint64_t sum_counts(uint64_t Counts::* count) const;
  BlobPartitionSet find_partitions_with_rows() const;
  Task<std::vector<proto::BlobReference>> list_rows(size_t partition);
  // Also releases the files without a row.
  Task<Result<Findings>> compare_partition(size_t partition);
  // Returns the files that have a row, and releases the others.
  Task<Result<std::vector<proto::BlobId>>> list_substitute_files(size_t partition);
  // Moves the elements of `stored` whose files are incomplete to `missing`.
  Task<> confirm_files(size_t partition, std::vector<proto::BlobReference> stored,
                       std::vector<proto::BlobReference>& missing);
  // Returns whether the partition has no file with a row left.
  Task<Result<bool>> remove_substitute_files(SurplusCopyRemover& remover, size_t partition);
  Task<> run_removals();
  Task<Status> check_partitions();
  Task<Status> restore_partition(size_t partition);
  Task<> repair_substitutes_if_due();
  Task<Status> relocate_partition(size_t partition);
  Task<Status> run_round();
  Task<> run_rounds();

  const ReplicaContext& context_;
  const StateMachine& state_;
  ReplicaBlobs& blobs_;
  uint64_t generation_;  // Of the disks, when the last sweep was requested.
  std::optional<uint64_t> checked_generation_;
  LogIndex checked_index_ = 0;  // The counts cover the blobs of the entries up to here.
  const bool has_recovered_entries_;
  uint64_t observed_error_count_ = 0;
  Instant next_error_sweep_time_ = Instant::min();
  Instant next_substitute_repair_time_ = Instant::min();
  bool has_unavailable_blobs_ = false;
  bool is_sweep_requested_ = true;
  bool is_suspended_ = false;
  BlobPartitionSet unchecked_partitions_;
  BlobPartitionSet substitute_partitions_;  // Those in which a metadata member may have a file with a row.
  // Those in which a new blob holder has yet to confirm that no file is that of an interrupted upload.
  BlobPartitionSet suspect_partitions_;
  std::optional<Error> listing_error_;
  std::map<size_t, Counts> counts_;  // By partition, of those in which a check has found a difference.
  std::set<PartitionAndName> lost_blobs_;
  PartitionAndName lost_blob_cursor_;  // Where erase_deleted_lost_blobs() continues.
  TaskScope removal_task_;
  TaskScope task_;
};

}  // namespace hlfs
