#pragma once

#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "event_loop/event_loop.h"
#include "storage/disk_set.h"

namespace hlfs {

// Owns the disks of a server's directories.
class PosixDiskSet {
 public:
  // Opens the data directory, and accesses no blob directory. Fails with kInvalidArgument if one of the paths lies in
  // another. `loop` must outlive the result.
  static Result<std::unique_ptr<PosixDiskSet>> open(const std::string& data_directory,
                                                    const std::vector<std::string>& blob_directories, EventLoop& loop);

  DiskSet& get_set() { return *set_; }
  // Destroys the set, and closes every disk whose jobs end soon. After false, the destructor may block forever.
  Task<bool> close_set(Runtime& runtime);

 private:
  PosixDiskSet() = default;

  std::vector<std::unique_ptr<Disk>> blob_disks_;
  std::unique_ptr<Disk> primary_;
  std::optional<DiskSet> set_;
};

}  // namespace hlfs
