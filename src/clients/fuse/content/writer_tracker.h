#pragma once

#include <map>

#include "client/open_file.h"

namespace hlfs {

// The processes that have buffered writes in each file. Those writes precede the end of their process, after which a
// scheduler starts the retry, and the release of its record locks. See journal/killed-writers.md.
class WriterTracker {
 public:
  // For the pages of a mapping, and for a caller outside the mount's PID namespace.
  static constexpr uint32_t kUnknownId = 0;
  // Matches every writer in may_have_writes().
  static constexpr uint32_t kAnyId = UINT32_MAX;

  // Runs `write`, which buffers data of `thread_id` in `file`.
  Task<Status> track_write(const OpenFile& file, uint32_t thread_id, Task<Status> write);
  // Forgets the writers of a file that has no buffered writes.
  void prune_writers(const OpenFile& file);
  bool may_have_writes(FileId file_id, uint32_t process_id) const;
  // Whether any file may have writes for which may_have_writes() is false with `process_id`.
  bool has_other_writer(uint32_t process_id) const;

 private:
  struct Writer {
    uint32_t process_id = kUnknownId;
    uint32_t request_count = 0;  // Of the running requests, whose data may not be buffered yet.
  };

  // The inner key is the thread id.
  std::map<FileId, std::map<uint32_t, Writer>> writers_;
};

}  // namespace hlfs
