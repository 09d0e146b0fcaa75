#pragma once

#include "snapshot/blob_relocator.h"
#include "snapshot/saved_rows.h"
#include "snapshot/snapshot_cut.h"

namespace hlfs {

// Everything that a shard's leader does for snapshots.
class SnapshotService {
 public:
  // Every batch that is proposed while this object lives preserves the snapshots. It must precede each service that
  // can propose, and outlive it.
  class Preserver {
   public:
    explicit Preserver(Shard& shard);
    Preserver(const Preserver&) = delete;
    ~Preserver() { shard_.store.set_snapshot_hook({}); }
    SavedRows& get_saved_rows() { return saved_rows_; }

   private:
    Shard& shard_;
    SavedRows saved_rows_;
  };

  SnapshotService(Shard& shard, Preserver& preserver, DecisionGate& gate, RebalanceLimits& limits);

  SnapshotCut& get_cut() { return cut_; }
  // For a request with a snapshot_id, CutSnapshot, AdoptBlobs and ReadRetainedBlob.
  Task<Status> handle_request(Request& request);
  // report.state() must be set.
  void add_to_report(Batch& rows, proto::ShardReport& report);

 private:
  // Returns the space of deleted snapshots, and queues the retained blobs that a new table misplaces.
  Task<> follow_map();
  bool needs_sweep(const proto::ShardState& state) const;
  Task<> sweep_retained_blobs();

  Shard& shard_;
  SavedRows& saved_rows_;
  SnapshotCut cut_;
  BlobRelocator relocator_;
  TaskScope tasks_;
};

}  // namespace hlfs
