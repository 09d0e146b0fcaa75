// What one shard contributes to the estimated duration of a rebalance.
#pragma once

#include "common/ids.h"
#include "proto/cluster_map.pb.h"
#include "proto/shard.pb.h"
#include "runtime/runtime.h"

namespace hlfs {

// Sets the undiscovered counts of `state` for the adoption of `new_table`: handoffs will misplace about the share of
// the inodes that `shard` loses of its buckets.
void estimate_undiscovered_moves(ShardId shard, const proto::LayoutTable& old_table,
                                 const proto::LayoutTable& new_table, proto::ShardState& state);

// Exponentially weighted rates of the work for layout changes, over about the last minute.
class ProgressMeter {
 public:
  explicit ProgressMeter(Runtime& runtime) : runtime_(runtime) {}

  // Forgets the earlier work.
  void restart_measurement();
  void record_bytes(uint64_t byte_count);
  void record_move(uint64_t byte_count);
  void record_updated_directory();
  proto::LayoutWorkRates get_rates();

 private:
  void decay_rates();
  double get_relative_age() const;
  double get_sample_weight() const;

  Runtime& runtime_;
  Instant start_time_ = runtime_.get_time();
  Instant update_time_ = start_time_;
  proto::LayoutWorkRates rates_;  // As if there had been no work before start_time_.
};

}  // namespace hlfs
