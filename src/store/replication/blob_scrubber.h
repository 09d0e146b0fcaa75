// Background passes that verify the content of the blobs of a replica.
#pragma once

#include <algorithm>
#include <cstdint>
#include <set>
#include <string>
#include <vector>

#include "replication/blob_sweeper.h"

namespace hlfs {

class BlobScrubber {
 public:
  // Starts the periodic scrub, which verifies every blob that has a row, repairs it if necessary, and then sweeps.
  BlobScrubber(const ReplicaContext& context, ShardId shard, const StateMachine& state, ReplicaBlobs& blobs,
               BlobSweeper& sweeper);

  uint64_t get_damaged_count() const { return std::max(progress_.damaged_count(), failed_request_count_); }
  // Scrubs one blob ahead of the pass, until that succeeds.
  void request_repair(const proto::BlobReference& blob);

 private:
  Duration compute_scrub_duration(const proto::BlobReference& blob, uint64_t used_bytes) const;
  Task<> scrub_periodically();
  // Scrubs the blobs from progress_.start_key() on.
  Task<> run_pass();
  Task<> scrub_substitute_copies();
  Task<> load_progress();
  Task<> store_progress();
  Task<> retry_repairs_if_due();
  Task<> run_requested_repair(proto::BlobReference blob);
  // Fails if the blob is damaged and cannot be repaired.
  Task<Status> scrub_blob(proto::BlobReference blob);
  std::vector<proto::BlobReference> list_blobs(const std::string& start_key) const;

  const ReplicaContext& context_;
  const std::string directory_;
  const StateMachine& state_;
  ReplicaBlobs& blobs_;
  BlobSweeper& sweeper_;
  proto::ScrubState progress_;
  std::vector<proto::BlobReference> unrepaired_blobs_;  // Of the running or the last pass.
  Instant retry_time_;
  std::set<BlobKey> requested_ids_;
  uint64_t failed_request_count_ = 0;
  Semaphore request_lock_{1};
  TaskScope request_tasks_;
  TaskScope scrub_task_;
};

}  // namespace hlfs
