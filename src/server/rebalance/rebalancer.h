#pragma once

#include <map>

#include "namespace/namespace_shard.h"
#include "rebalance/handoff.h"
#include "rebalance/move.h"
#include "rebalance/precopier.h"
#include "rebalance/progress_estimate.h"
#include "shard/queue_worker.h"
#include "transaction/coordinator.h"

namespace hlfs {

// Adopts each new layout table and works through this shard's queues of directories, moves and repairs.
class Rebalancer {
 public:
  // Adopts the newest table before it returns.
  Rebalancer(NamespaceShard& shard, Coordinator& coordinator, ServerLimits& server_limits);

  RebalanceLimits& get_limits() { return limits_; }
  void expedite_moves() { rename_moves_.expedite_items(); }
  // Fills in the fields about the queues. report.state() must be set.
  void add_to_report(Batch& rows, proto::ShardReport& report);

 private:
  struct DestinationState {
    Status status;  // The result of every move until retry_time.
    Instant retry_time = Instant::min();
    bool was_full = false;  // Since the last successful move.
  };

  struct BirthShardProbe {
    Status status;
    Instant expiry = Instant::min();
    Semaphore mutex{1};
  };

  void adopt_newest_table();
  Task<> follow_map();
  Task<Status> update_directory(FileId directory_id);
  Batcher<Move*>& get_move_batcher(ShardId destination);
  Task<Status> check_birth_shard(FileId file_id);
  Task<Status> move_file(FileId file_id);
  QueueWorker::Settings make_move_settings(Queue queue, Duration item_delay);

  Coordinator& coordinator_;
  NamespaceShard& shard_;
  LayoutEpoch adopted_epoch_;
  RebalanceLimits limits_;
  ProgressMeter progress_{shard_.runtime};
  Precopier precopier_{shard_, limits_, progress_};
  LayoutUpdater layout_updater_{coordinator_, limits_};
  std::map<ShardId, Batcher<Move*>> move_batchers_;  // By destination.
  std::map<ShardId, DestinationState> destinations_;
  std::map<ShardId, BirthShardProbe> birth_shard_probes_;
  // Enough for the largest window of the scheduler, and for a full batch that waits.
  Semaphore handoff_concurrency_{3 * kRebalanceBatchSize};
  Semaphore move_concurrency_{4 * kRebalanceBatchSize};
  Semaphore repair_concurrency_{64};
  QueueWorker directories_;
  QueueWorker layout_moves_;
  QueueWorker rename_moves_;
  QueueWorker repairs_;
  TaskScope tasks_;
};

}  // namespace hlfs
