#pragma once

#include <cstddef>
#include <functional>
#include <string_view>

#include "common/ids.h"
#include "common/time.h"
#include "runtime/task.h"

namespace hlfs {

// Every server of a cluster must use the same values. Tests shrink them to reach rare paths.
struct ShardOptions {
  // A new leader waits this long before it changes a directory, and a failover must end within 2 s.
  Duration directory_lease_duration = 1750ms;
  // A directory becomes stable at this many renewals of its leases, which cost about as much as that log entry.
  size_t stable_renewal_count = 2;
  // A file without names, and a client's file locks, survive an outage of this duration; see HandleTable.
  Duration handle_timeout = 10s;
  int maximum_lock_count = 8192;  // Of one file.
  Duration listing_timeout = 5min;
  // A file that a rename or an unlink misplaced waits this long, so that short-lived files never move.
  Duration move_delay = 10s;
  // The interval at which the source of a move asks whether it must still retain its copy.
  Duration retention_interval = 30s;
  size_t inline_write_bytes = 16 << 10;  // A larger write goes to a blob.
  // New directories spread their names over all shards at once. Then even a few large files that are written together
  // use every server. It is off because most renames then copy their file again; see journal/small-directories.md.
  bool creates_wide_directories = false;
  // When a narrow directory widens; see namespace/widening_triggers.h.
  size_t widening_entry_count = 32;
  uint64_t widening_bytes = 256 << 20;
  size_t hot_request_count = 1024;
  // If a directory's layout has at most this many shards, its second grant goes to all, which saves each a log write.
  size_t grant_all_shard_count = 32;
  // A bucket with this many entries accepts no further .NAME.XXXXXX name, and with an eighth more no name at all.
  // A handoff moves a bucket in one log entry.
  size_t maximum_bucket_entry_count = 16384;
  // Of one file: 65,536 exact ranges in about 3 MB, which the check of a late write may have to read.
  size_t maximum_change_segment_count = 2048;
  size_t listing_page_size = 1024;
  size_t batch_row_count = 256;       // For one handoff, one staging request and one deletion step.
  size_t row_cache_bytes = 32 << 20;  // On the leader. Divided by n with 4n shards per server.
  // For the rows that open listings keep in memory. Divided by the shards per server.
  size_t listing_memory_bytes = 256 << 20;
  // A scan that exceeds its limit ends the process, instead of only counting an event. Every simulation sets it.
  bool asserts_scan_limits = false;

  // Awaited at each step of a protocol, so that a test can force a race or a crash there. The steps are
  // "precopy.selected", "precopy.found" (at the destination), "move.selected", "move.staged", "move.locked",
  // "move.prepared", "move.committed", "repair.started", "handoff.switched", "handoff.released", "handoff.prepared",
  // "handoff.committed", "widening.prepared", "widening.committed" (with the directory's id), and for client operations
  // "operation.prepared" and "operation.committed". From "move.locked" and "handoff.switched" until the commit,
  // conflicting changes wait.
  std::function<Task<>(std::string_view step, ShardId shard, FileId file_id)> step_hook;
};

}  // namespace hlfs
