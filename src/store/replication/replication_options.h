#pragma once

#include <cstddef>
#include <cstdint>

#include "common/time.h"
#include "raft/raft_options.h"
#include "storage/key_value_store.h"
#include "storage/write_ahead_log.h"

namespace hlfs {

struct ReplicationOptions {
  RaftOptions raft;
  LogOptions log;
  KeyValueOptions store;

  // The longest time that a deferred entry waits for an immediate one.
  Duration deferral_delay = 40ms;
  // The longest time that a follower holds many committed entries before it applies them as one batch.
  Duration follower_apply_delay = 20ms;
  // Leadership::is_overloaded() holds above this many uncommitted bytes.
  size_t maximum_uncommitted_bytes = 32 << 20;

  // A replica flushes its store, and releases its log, after applying this many bytes or after `flush_interval`.
  size_t flush_threshold_bytes = 16 << 20;
  Duration flush_interval = 60s;
  // Above this size of the shared log, the replica with the oldest record releases it.
  size_t maximum_log_bytes = 128 << 20;
  // A replica keeps this many bytes of applied entries in memory for a member that lags, and more during a snapshot.
  // The replicas of a server together keep at most 8 times as many.
  size_t maximum_retained_log_bytes = 64 << 20;
  // A follower stores no further entries while this many bytes of committed ones wait for its rows.
  size_t maximum_backlog_bytes = 64 << 20;

  size_t snapshot_chunk_bytes = 256 << 10;
  // The timeout of one blob or snapshot request.
  Duration bulk_timeout = 20s;
  // How long a leader awaits the other transfers of an upload that is durable on a majority: after their last
  // progress, and in total. A replica that is not awaited fetches the blob while it may still be in transit.
  Duration upload_straggler_timeout = 1s;
  Duration maximum_straggler_delay = 20s;
  // While a follower lacks this many bytes of successful uploads, it limits the rate of further ones.
  size_t maximum_late_transfer_bytes = 32 << 20;
  // A smaller blob goes to all followers at once: the faster of their disks gains more than the shared link costs.
  size_t minimum_deferred_blob_bytes = 256 << 10;
  size_t recent_blob_bytes = 256 << 20;  // The capacity of the server's RecentBlobCache.
  // The interval at which a leader logs a watermark, if it has advanced.
  Duration upload_sweep_interval = 5s;
  // The files of deleted blobs are removed once the disk has had no blob transfer for `removal_idle_duration`, and at
  // the latest after `maximum_removal_delay`.
  Duration removal_idle_duration = 5s;
  Duration maximum_removal_delay = 10min;
  // The interval at which a server removes the blobs of replicas that it does not have from its blob disks.
  Duration orphan_removal_delay = 1h;

  Duration scrub_interval = 24h;       // Between the end of one pass over a replica's blobs and the start of the next.
  Duration scrub_start_delay = 30min;  // Between the start of a replica and its first pass.
  // The interval at which a pass stores its cursor, from which the next start continues. 0: there is no cursor file.
  Duration scrub_cursor_interval = 10min;
  // The replicas of a server together scrub at this rate, or faster if a pass would exceed `maximum_scrub_duration`.
  uint64_t minimum_scrub_bytes_per_second = 24 << 20;
  Duration maximum_scrub_duration = 5 * 24h;
  // The shortest interval between the sweeps that I/O errors of blob disks cause.
  Duration error_sweep_interval = 1h;
  // The longest delay between two attempts to fetch missing blobs.
  Duration maximum_sweep_retry_delay = 30s;
};

// Returns thresholds so small that a short simulation truncates logs, sends snapshots and scrubs blobs.
inline ReplicationOptions make_simulation_replication_options() {
  return {
      .log = {.minimum_segment_bytes = 32 << 10, .maximum_segment_bytes = 128 << 10, .maximum_spare_bytes = 256 << 10},
      .store = {.buffer_bytes = 16 << 10, .resident_table_bytes = 2 << 10},
      .flush_threshold_bytes = 8 << 10,
      .flush_interval = 3s,
      .maximum_log_bytes = 512 << 10,
      .maximum_retained_log_bytes = 32 << 10,
      .maximum_backlog_bytes = 64 << 10,
      .snapshot_chunk_bytes = 4 << 10,
      .bulk_timeout = 3s,
      .maximum_late_transfer_bytes = 16 << 10,
      .minimum_deferred_blob_bytes = 128,
      .recent_blob_bytes = 0,
      .upload_sweep_interval = 1s,
      .removal_idle_duration = 200ms,
      .maximum_removal_delay = 2s,
      .orphan_removal_delay = 5s,
      .scrub_interval = 10s,
      .scrub_start_delay = 10s,
      .scrub_cursor_interval = 0s,
      .minimum_scrub_bytes_per_second = 192 << 20,
      .error_sweep_interval = 5s,
      .maximum_sweep_retry_delay = 2s};
}

}  // namespace hlfs
