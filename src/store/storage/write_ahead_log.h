// The log of one server, shared by its replicas. docs/internals/disk-format.md describes the files.
#pragma once

#include <cstddef>
#include <cstdint>
#include <functional>
#include <memory>
#include <string_view>

#include "common/result.h"
#include "runtime/runtime.h"
#include "runtime/task.h"
#include "storage/disk.h"

namespace hlfs {

// Numbers the records consecutively from 1, across restarts.
using LogSequence = uint64_t;

inline constexpr const char* kLogDirectory = "log";
inline constexpr size_t kMaximumLogRecordBytes = 64 << 20;

struct LogOptions {
  // Segments start small and grow with the log. Sizes are multiples of kDiskBlockBytes.
  size_t minimum_segment_bytes = 256 << 10;
  size_t maximum_segment_bytes = 4 << 20;
  // Released segments are recycled up to this total size, and deleted beyond it.
  size_t maximum_spare_bytes = 256 << 20;
};

// Totals since a log was opened.
struct SyncStatistics {
  int64_t finished_count = 0;
  Duration total_duration{};  // Includes the elapsed part of a running sync.
};

// Records become durable in order: a crash loses only a suffix, which starts after get_durable_sequence().
class WriteAheadLog {
 public:
  // `record` is valid during the call only.
  using RecordVisitor = std::function<void(LogSequence sequence, std::string_view record)>;

  // Both run from the event loop. They may call the log, but not destroy it.
  struct Handlers {
    // get_durable_sequence() or get_sealed_sequence() has advanced.
    Callback on_durable;
    // A write or a sync failed. Nothing becomes durable afterwards; the server must restart. A full disk is not a
    // failure: the log uses its spare segments, then waits until space is freed.
    std::function<void(const Error&)> on_failed;
  };

  // Opens or creates the log in the directory "log" and replays, in order, the durable records that were not released.
  // A crash can undo a release that was not durable yet.
  //
  // Damage to the last write alone is a torn tail, and is dropped. Other damage fails with kCorruption, normally before
  // any record is visited, and changes nothing: call quarantine_directory(), open again and rebuild from peers.
  static Task<Result<std::unique_ptr<WriteAheadLog>>> open(Runtime& runtime, Disk& disk, RecordVisitor visitor,
                                                           LogOptions options = {});

  virtual ~WriteAheadLog() = default;

  virtual void set_handlers(Handlers handlers) = 0;

  // Copies `record` to memory and starts no I/O.
  virtual LogSequence append(std::string_view record) = 0;
  // Makes every record so far durable. All requests of one event loop iteration, or during one sync, share one write.
  virtual void request_sync() = 0;
  // Requests a sync if necessary, and waits for `sequence`. Never returns once the log has failed.
  virtual Task<> wait_until_durable(LogSequence sequence) = 0;

  virtual LogSequence get_last_sequence() const = 0;
  virtual LogSequence get_durable_sequence() const = 0;
  // A later write follows the records up to this one, so open() reports their damage instead of dropping them.
  virtual LogSequence get_sealed_sequence() const = 0;
  // Makes get_sealed_sequence() reach the present get_durable_sequence(), if necessary by a write without records.
  virtual void request_seal() = 0;

  // Declares the records below `sequence` unnecessary for recovery; at most get_last_sequence() + 1. The release
  // becomes durable atomically with, or after, every record appended before this call. So a caller can append a
  // checkpoint and release its predecessors at once. Requests a sync if `sequence` has advanced.
  virtual void release_before(LogSequence sequence) = 0;

  // The disk space of the segments that hold unreleased records. Each sync takes at least kDiskBlockBytes.
  virtual uint64_t get_retained_bytes() const = 0;
  // The size of the records that are not durable yet.
  virtual size_t get_pending_bytes() const = 0;
  // While `is_low`, the log deletes the spare segments that it does not need next.
  virtual void set_space_low(bool is_low) = 0;
  // Whether space is low, or too little for another segment. The caller should then release as much as it can.
  virtual bool is_short_of_space() const = 0;
  virtual SyncStatistics get_sync_statistics() const = 0;
};

}  // namespace hlfs
