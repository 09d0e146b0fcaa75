// Verifies the checksums of a replica's rows. A follower reads almost none, so their damage would otherwise show only
// when the replica is needed to rebuild another one.
#pragma once

#include "replication/replica_context.h"
#include "replication/state_machine.h"

namespace hlfs {

class RowScrubber {
 public:
  // Starts the periodic passes. The store records the damage that they find.
  RowScrubber(const ReplicaContext& context, ShardId shard, const StateMachine& state);

  // Runs a pass at the disk's full rate. The task may outlive the scrubber, and then fails with kCanceled.
  Task<Status> verify_rows();

 private:
  Task<Status> run_pass(bool is_paced);
  Task<> report_pass(Future<Status> result);
  Task<> scrub_periodically();

  const ReplicaContext& context_;
  const ShardId shard_;
  const StateMachine& state_;
  TaskScope tasks_;
};

}  // namespace hlfs
