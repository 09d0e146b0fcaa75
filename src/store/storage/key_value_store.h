// The rows of one replica: a write-back buffer in front of a Database.
#pragma once

#include <cstddef>
#include <memory>
#include <span>
#include <string>
#include <utility>
#include <vector>

#include "common/ids.h"
#include "common/result.h"
#include "runtime/runtime.h"
#include "runtime/task.h"
#include "storage/disk.h"
#include "storage/key_value_reader.h"
#include "storage/read_failure.h"

namespace hlfs {

using Row = std::pair<std::string, std::string>;

struct KeyValueOptions {
  // The buffer is written out at this size.
  size_t buffer_bytes = 4 << 20;
  // The rows whose keys share their first byte form a table. A table up to this size is also held in memory, so that
  // reads of it never reach the database.
  size_t resident_table_bytes = 1 << 20;
};

// Builds the next content of a store on disk. Destroying it before commit() has finished leaves the store with either
// content. One call at a time; after a failure it must be destroyed. It must not outlive its store.
class KeyValueLoader {
 public:
  virtual ~KeyValueLoader() = default;

  // Rows in ascending order load fastest.
  virtual Task<Status> add_rows(std::vector<Row> rows) = 0;
  // Replaces the store's rows and applied index, durably and atomically. The store must not be written during the
  // call. Earlier snapshots stay valid. Once begun, the replacement proceeds even if the task is destroyed, and the
  // store's next flush() returns only after it.
  virtual Task<Status> commit(LogIndex applied_index) = 0;
};

// Has no log: after a crash it holds the rows as of some applied index, at least get_durable_index().
// A scan that begins at a prefix of one or two bytes, such as that of a queue, passes each leading tombstone only once.
// Keys are not empty, and their first byte is not 0xff. Not thread-safe.
class KeyValueStore : public KeyValueReader {
 public:
  // Opens the store in `directory`, or creates an empty one with applied index 0. Fails with kCorruption if the store
  // is damaged: call quarantine_directory(), open again and rebuild from peers.
  static Task<Result<std::unique_ptr<KeyValueStore>>> open(Runtime& runtime, Disk& disk, std::string directory,
                                                           KeyValueOptions options = {});

  // Applies `changes` in order, atomically with `applied_index`, which never decreases. Never blocks on a write.
  virtual void apply(std::span<const RowChange> changes, LogIndex applied_index) = 0;
  virtual LogIndex get_applied_index() const = 0;
  // Whether the database is so far behind that apply() should pause, to bound memory. Poll it to resume.
  virtual bool is_backlogged() const = 0;

  // Makes everything applied so far durable and returns get_durable_index(). After a failure (kNoSpace, kIoError) the
  // store keeps working, and the call may be repeated. Each call creates a file: flush every few seconds at most.
  virtual Task<Result<LogIndex>> flush() = 0;
  // The log may be truncated up to this applied index.
  virtual LogIndex get_durable_index() const = 0;

  // See Database. The store writes nothing while it verifies a file.
  virtual uint64_t estimate_size() const = 0;
  virtual Task<std::vector<std::string>> list_table_files() = 0;
  virtual Task<Result<uint64_t>> verify_table_file(std::string name) = 0;
  virtual Task<Status> verify_manifest() = 0;
  virtual std::optional<Error> get_damage() const = 0;
  virtual bool has_damaged_tables() const = 0;
  virtual void clear_damage() = 0;
  // Also covers the reads of its snapshots.
  virtual ReadFailure& get_read_failure() const = 0;

  // The store keeps its content, and stays usable, until the loader commits.
  virtual Task<Result<std::unique_ptr<KeyValueLoader>>> begin_replacement() = 0;
};

}  // namespace hlfs
