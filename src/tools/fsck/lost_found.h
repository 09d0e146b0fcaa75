#pragma once

#include <set>

#include "fsck/view_transaction.h"

namespace hlfs::fsck {

// The directory /lost+found, which is created at its first use. If that name belongs to anything but a directory with
// owner 0 and mode 0700, /lost+found.NUMBER replaces it.
class LostFound {
 public:
  explicit LostFound(Router& router) : router_(router) {}

  // Returns an unused name for a file that had `former_name`.
  Task<Result<ReportedName>> allocate_name(FileId file_id, ReportedName former_name);
  // Copies the inode that `shard` has of `file_id` to a new file, with its content, holes and extended attributes.
  // `copy` was read with includes_content.
  Task<Result<ReportedName>> save_copy(FileId file_id, ShardId shard, const proto::FileView::Copy& copy);

 private:
  // Creates the directory unless it exists. Returns 0 if it is not usable.
  Task<Result<FileId>> open_directory(std::string directory_name);

  Router& router_;
  Semaphore creation_mutex_{1};
  FileId directory_id_;
  std::set<std::string> allocated_names_;
};

}  // namespace hlfs::fsck
