#pragma once

#include "common/ids.h"
#include "runtime/runtime.h"

namespace hlfs {

// For a caller that has descriptors and cached content of its own on top of the client's open files.
class FileObserver {
 public:
  virtual ~FileObserver() = default;

  // Another client has changed the content of an open file, and reads now return the new content.
  virtual void handle_foreign_change(FileId file_id) = 0;
  // Calls `on_finished` once the descriptors of the file that the application has closed have released their locks.
  virtual void finish_closes(FileId file_id, Callback on_finished) = 0;
};

}  // namespace hlfs
