#pragma once

#include <cstddef>
#include <cstdint>

#include "common/time.h"
#include "raft/raft_options.h"

namespace hlfs {

struct ReplicationOptions {
  RaftOptions raft;
  // The longest time that a deferred entry waits for an immediate one.
  Duration deferral_delay = 5ms;
  // The longest time that a follower holds committed entries before it applies them as one batch.
  Duration follower_apply_delay = 20ms;
  // Leadership::is_overloaded() holds above this many uncommitted bytes.
  size_t maximum_uncommitted_bytes = 32 << 20;

  // A replica flushes its store, and releases its log, after applying this many bytes or after `flush_interval`.
  size_t flush_threshold_bytes = 16 << 20;
  Duration flush_interval = 60s;
  // A leader keeps up to this many bytes of flushed entries for a follower that lags or receives a snapshot.
  size_t maximum_retained_log_bytes = 128 << 20;

  size_t snapshot_chunk_bytes = 1 << 20;
  // The timeout of one blob or snapshot request.
  Duration bulk_timeout = 20s;
  // How long an upload that is durable on a majority waits for the other responsive replicas.
  Duration upload_straggler_timeout = 1s;
  // The interval at which a leader logs a watermark, if uploads were abandoned.
  Duration upload_sweep_interval = 5s;

  Duration scrub_interval = 24h;  // Between the end of one pass over a replica's blobs and the start of the next.
  uint64_t scrub_bytes_per_second = 8 << 20;
};

// Returns thresholds so small that a short simulation truncates logs, sends snapshots and scrubs blobs.
inline ReplicationOptions make_simulation_replication_options() {
  return {.flush_threshold_bytes = 8 << 10,
          .flush_interval = 3s,
          .maximum_retained_log_bytes = 32 << 10,
          .snapshot_chunk_bytes = 4 << 10,
          .bulk_timeout = 3s,
          .upload_sweep_interval = 1s,
          .scrub_interval = 10s};
}

}  // namespace hlfs
