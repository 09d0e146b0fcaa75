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
  uint64_t get_damaged_count() const { return progress_.damaged_count(); }

 private:
  Task<> sweep_files();
  Task<> scrub_periodically();
  // Scrubs the blobs from progress_.start_key() on.
  Task<> run_pass();
  Task<> load_progress();
  Task<> store_progress();
  // Returns false if the blob is damaged and cannot be repaired.
  Task<bool> scrub_blob(proto::BlobReference blob);
  std::vector<proto::BlobReference> list_blobs(const std::string& start_key) const;

  const ReplicaContext& context_;
  const std::string directory_;
  const StateMachine& state_;
  ReplicaBlobs& blobs_;
  proto::ScrubState progress_;
  bool are_sweeps_suspended_ = false;
  TaskScope sweep_task_;
  TaskScope scrub_task_;
};

}  // namespace hlfs
