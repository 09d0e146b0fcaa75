#pragma once

#include <set>

#include "rebalance/batcher.h"
#include "rebalance/rebalance_limits.h"
#include "transaction/transaction.h"

namespace hlfs {

// Hands a widened directory's narrow buckets to their owners in the table, up to one batch of entries. Does nothing
// while the directory is between two tables.
Task<Status> hand_off_narrow_buckets(Coordinator& coordinator, Request& request);

// Runs the handoffs of the directories whose home is this shard.
class LayoutUpdater {
 public:
  LayoutUpdater(Coordinator& coordinator, RebalanceLimits& limits);

  // Switches a directory to the table of `epoch`, and hands off the buckets that their holders lose, in bounded
  // transactions. The directory is settled at `epoch` once no grant has such buckets.
  Task<Status> update_layout(FileId directory_id, LayoutEpoch epoch);

 private:
  struct Target {
    FileId directory_id;
    const proto::LayoutTable* table;
  };

  bool is_outdated(const Target& target);
  // Runs one transaction with up to `source_count` old holders of each directory. With `skips_locked`, it leaves out
  // the directories and buckets whose locks are held, so that one busy directory does not delay the others. It also
  // leaves out the buckets for `full_shards`, which may be null, and adds each shard that refuses for lack of space.
  Task<Status> hand_off_buckets(std::vector<Target> targets, size_t source_count, bool skips_locked, Timestamp priority,
                                std::set<ShardId>* full_shards = nullptr);

  Coordinator& coordinator_;
  Shard& shard_;
  RebalanceLimits& limits_;
  // A transaction has intents on many shards. The scheduler stops counting a stalled one, and this limit does not.
  Semaphore transaction_slots_{4};
  Batcher<Target> batcher_;
};

}  // namespace hlfs
