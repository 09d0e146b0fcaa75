#pragma once

#include "common/ids.h"
#include "runtime/runtime.h"
#include "runtime/task.h"

namespace hlfs {

// For a caller that has descriptors and cached content of its own on top of the client's open files.
class FileObserver {
 public:
  virtual ~FileObserver() = default;

  // Another client has changed the content of an open file, and reads now return the new content.
  virtual void handle_foreign_change(FileId file_id) = 0;
  // Calls `on_finished` once the descriptors of the file that the application has closed have released their locks.
  virtual void finish_closes(FileId file_id, Callback on_finished) = 0;
  // Passes the writes to the client that have returned, but are held for a possible further part.
  virtual Task<> collect_held_writes(FileId file_id) = 0;
  // The same for all files.
  virtual Task<> collect_all_held_writes() { co_return; }
  // Whether the buffered writes of the file may include one of that process.
  virtual bool may_have_writes(FileId /*file_id*/, uint32_t /*process_id*/) const { return true; }
  // Passes the stores through mappings of the file to the client.
  virtual Task<> collect_stores(FileId file_id) = 0;
  // The same for [begin, end), which another client removes.
  virtual Task<> collect_removed_stores(FileId file_id, uint64_t begin, uint64_t end) = 0;
  // Returns once no mapping lacks a change that the client has observed.
  virtual Task<> drop_outdated_pages(FileId file_id) = 0;
  // Another client has changed the file without waiting for drop_outdated_pages().
  virtual void handle_missed_recall(FileId file_id) = 0;
};

}  // namespace hlfs
