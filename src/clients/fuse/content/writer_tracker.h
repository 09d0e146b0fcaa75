#pragma once

#include <map>
#include <vector>

#include "client/open_file.h"

namespace hlfs {

// How long the writes of a killed process may stall before they are discarded. Longer than a failover.
inline constexpr Duration kStallTimeout = 3s;

// The processes that have buffered writes in each file. The writes of a killed job must not outlast it, because its
// scheduler starts the retry, perhaps on another machine, as soon as the job has ended.
class WriterTracker {
 public:
  // For the pages of a mapping, and for a caller outside the mount's PID namespace.
  static constexpr uint32_t kUnknownId = 0;

  struct WrittenFile {
    FileId file_id;
    bool is_writer_known = false;  // Otherwise the writes may all be from other processes.
  };

  // Runs `write`, which buffers data of `thread_id` in `file`.
  Task<Status> track_write(const OpenFile& file, uint32_t thread_id, Task<Status> write);
  // Forgets the writers of a file that has no buffered writes.
  void prune_writers(const OpenFile& file);
  // Returns the files in which the process of `thread_id` may have buffered writes.
  std::vector<WrittenFile> list_written_files(uint32_t thread_id) const;
  // The record of a stall ends after a timeout, or when prune_writers() finds no buffered write.
  void record_stall(FileId file_id, Instant now);
  bool has_stalled(FileId file_id, Instant now) const;
  // For the close of a killed process. Returns once the file has no buffered write that may be from that process.
  // Discards stalled writes only if all their writers were killed.
  Task<> settle_writes(OpenFile& file, uint32_t thread_id);

 private:
  struct Writer {
    bool may_be_process(uint32_t id) const { return process_id == id || process_id == kUnknownId; }

    uint32_t process_id = kUnknownId;
    uint32_t request_count = 0;  // Of the running requests, whose data may not be buffered yet.
    bool is_killed = false;
  };

  void record_kill(uint32_t process_id);

  // The inner key is the thread id.
  std::map<FileId, std::map<uint32_t, Writer>> writers_;
  std::map<FileId, Instant> stall_expiries_;
};

}  // namespace hlfs
