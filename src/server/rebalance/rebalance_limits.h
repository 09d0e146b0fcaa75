#pragma once

#include "cluster_map/map_queries.h"
#include "rebalance/background_scheduler.h"
#include "rebalance/bandwidth_limiter.h"
#include "rebalance/transit_limiter.h"

namespace hlfs {

// A transfer of blobs counts as at least this, which bounds the number of small ones that the disks sync at a time.
inline constexpr uint64_t kMinimumTransferBytes = 1 << 20;

template <class Blobs>
uint64_t count_blob_bytes(const Blobs& blobs) {
  uint64_t byte_count = 0;
  for (const proto::BlobReference& blob : blobs) byte_count += blob.size();
  return byte_count;
}

// A user waits for the removal of a tree, so it yields less than a rebalance. See journal/bulk-removal.md.
inline constexpr SchedulerSettings kRemovalSchedulerSettings{
    .minimum_window = 0.1, .initial_window = 1, .maximum_window = 8, .idle_window = 64, .latency_factor = 1.5};

// What the shards of one server share.
struct ServerLimits {
  explicit ServerLimits(Runtime& runtime) : scheduler(runtime), removal_scheduler(runtime, kRemovalSchedulerSettings) {}

  BackgroundScheduler scheduler;
  BackgroundScheduler removal_scheduler;
  BandwidthUsers bandwidth_users;
  // See TransitLimiter.
  size_t receiving_shard_count = 0;
  size_t sending_shard_count = 0;
};

// Limits the rebalance work of one shard to its part of a server's. The schedulers of its server's link and disk pace
// the blobs.
struct RebalanceLimits {
  RebalanceLimits(Shard& limited_shard, ServerLimits& server_limits)
      : shard(limited_shard),
        scheduler(server_limits.scheduler),
        removal_scheduler(server_limits.removal_scheduler),
        incoming_blobs(server_limits.receiving_shard_count),
        outgoing_blobs(server_limits.sending_shard_count),
        bandwidth(limited_shard, server_limits.bandwidth_users, waits) {}

  bool is_paused() const {
    return shard.router.get_maps().get_map()->rebalance().is_paused() || shard.awaits_rebuild();
  }

  // Records the latency of a client's mutation without a data transfer.
  void record_mutation(Duration latency) {
    scheduler.record_mutation(latency, [this] { return shard.read_state().layout_misplaced_count() > 0; });
    removal_scheduler.record_mutation(latency, [] { return false; });
  }
  // Records a client's request of any kind. Most calls need no lock.
  void record_request(Instant time) {
    if (time < next_request_record_time) return;
    next_request_record_time = time + 100ms;
    scheduler.record_request();
    removal_scheduler.record_request();
  }

  Task<ScopeGuard> admit_step(WorkKind kind, size_t cost = 1, bool is_continuation = false) {
    return wait_for_scheduler({shard.id, kind}, cost, is_continuation);
  }
  // See Remove.is_bulk. The removals of all shards form batches together, because they share the syncs of the log.
  Task<ScopeGuard> admit_removal() { return removal_scheduler.admit_step({}); }
  // Admits a step of a move, except its blobs.
  Task<ScopeGuard> admit_move(ShardId destination, size_t cost = 1, bool is_continuation = false) {
    return wait_for_scheduler({shard.id, WorkKind::kMove, destination}, cost, is_continuation);
  }
  // Admits the transfer of blobs from this shard.
  Task<ScopeGuard> admit_outgoing_blobs(uint64_t byte_count) {
    const ScopeGuard wait = waits.register_wait(proto::BOTTLENECK_TRANSFERS);
    co_return co_await outgoing_blobs.acquire_bytes(byte_count);
  }

  proto::Bottleneck find_bottleneck() const {
    const proto::Bottleneck cause = waits.find_bottleneck();
    const bool is_window_reduced = cause == proto::BOTTLENECK_CONCURRENCY && !scheduler.has_maximum_window();
    return is_window_reduced ? proto::BOTTLENECK_CLIENT_LATENCY : cause;
  }

  Shard& shard;
  BackgroundScheduler& scheduler;
  BackgroundScheduler& removal_scheduler;
  WaitCounter waits;
  Instant next_request_record_time = Instant::min();
  const uint32_t shard_count = get_shards_per_server(*shard.router.get_maps().get_map());
  // The blobs in transit to and from this shard. Requests wait for incoming_blobs in the order of incoming_queue.
  Semaphore incoming_queue{1};
  TransitLimiter incoming_blobs;
  TransitLimiter outgoing_blobs;
  BandwidthLimiter bandwidth;

 private:
  Task<ScopeGuard> wait_for_scheduler(BatchKey key, size_t cost, bool is_continuation) {
    const ScopeGuard wait = waits.register_wait(proto::BOTTLENECK_CONCURRENCY);
    co_return co_await scheduler.admit_step(key, cost, is_continuation);
  }
};

}  // namespace hlfs
