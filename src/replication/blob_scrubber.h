// Background passes that compare the blob files of a replica with its rows.
#pragma once

#include <cstdint>
#include <string>
#include <vector>

#include "replication/replica_blobs.h"

namespace hlfs {

class BlobScrubber {
 public:
  // Starts the periodic scrub, which verifies every blob that has a row, repairs it if necessary, and then sweeps.
  BlobScrubber(const ReplicaContext& context, ShardId shard, const StateMachine& state, ReplicaBlobs& blobs);

  // Lists the file names once, to find the files without a row. They remain after a crash or a snapshot.
  void start_sweep();
  // Cancels the sweep, and suppresses it until start_sweep(). A snapshot's files have no rows until it is installed.
  void suspend_sweeps();
  uint64_t get_damaged_count() const { return damaged_count_; }

 private:
  Task<> sweep_files();
  Task<> scrub_periodically();
  // Scrubs the blobs whose keys are at least `start_key`.
  Task<> run_pass(std::string start_key);
  // Returns the start key of the pass that a restart has interrupted, or else kBlobRowsBegin.
  Task<std::string> load_cursor();
  Task<> store_cursor(std::string key);
  // Returns false if the blob is damaged and cannot be repaired.
  Task<bool> scrub_blob(proto::BlobReference blob);
  std::vector<proto::BlobReference> list_blobs(const std::string& start_key) const;

  const ReplicaContext& context_;
  const std::string directory_;
  const StateMachine& state_;
  ReplicaBlobs& blobs_;
  uint64_t damaged_count_ = 0;
  bool are_sweeps_suspended_ = false;
  TaskScope sweep_task_;
  TaskScope scrub_task_;
};

}  // namespace hlfs
