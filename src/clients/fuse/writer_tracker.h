#pragma once

#include <boost/unordered/unordered_flat_map.hpp>
#include <map>

#include "client/open_file.h"

namespace hlfs {

// The processes that have buffered writes in each file. The writes of a killed job must not outlast it, because its
// scheduler starts the retry, perhaps on another machine, as soon as the job has ended.
class WriterTracker {
 public:
  // Call before the write is buffered.
  void record_write(const OpenFile& file, uint32_t thread_id);
  // Forgets the writers of a file that has no buffered writes.
  void prune_writers(const OpenFile& file);
  // For the close of a killed process. Waits while the file's writes advance, and then discards the remaining ones,
  // unless a running process has written too.
  Task<> settle_writes(OpenFile& file);

 private:
  // For each thread, its process id.
  boost::unordered_flat_map<FileId, std::map<uint32_t, uint32_t>> writers_;
};

}  // namespace hlfs
