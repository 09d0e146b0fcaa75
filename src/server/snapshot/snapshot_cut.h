#pragma once

#include "shard/request.h"
#include "snapshot/saved_rows.h"
#include "transaction/decision_gate.h"

namespace hlfs {

// One shard's part in the cut of a snapshot. docs/internals/snapshots.md has the protocol.
//
// A timeout or the end of the term ends the pause, and then fails the snapshot. So clocks decide only liveness.
class SnapshotCut {
 public:
  SnapshotCut(Shard& shard, DecisionGate& gate, SavedRows& saved_rows)
      : shard_(shard), gate_(gate), saved_rows_(saved_rows), timer_(shard.runtime) {}

  Task<Status> handle_step(Request& request);

  // Another shard may be marked already, so its request may depend on a change that the snapshot lacks.
  bool is_paused() const { return gate_.is_closed(); }
  // A reply may reveal a change that the snapshot lacks, while another shard is not marked yet.
  bool withholds_replies() const { return is_paused() && marker_index_ != 0; }
  Task<> wait_until_resumed();

 private:
  Task<Status> pause_decisions(uint64_t snapshot_id, Duration timeout);
  Status mark_snapshot(uint64_t snapshot_id);
  Status release_shard(uint64_t snapshot_id, Batch& rows);
  Status check_paused(uint64_t snapshot_id) const;

  Shard& shard_;
  DecisionGate& gate_;
  SavedRows& saved_rows_;
  uint64_t snapshot_id_ = 0;  // Of the latest cut.
  LogIndex marker_index_ = 0;
  bool is_released_ = false;  // After its marker, and before its timeout.
  Timer timer_;
};

}  // namespace hlfs
