// The drives of one simulated server: its data directory and its blob directories.
#pragma once

#include <deque>
#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "simulator/simulated_drive.h"
#include "storage/disk_set.h"

namespace hlfs {

class SimulatedDriveSet {
 public:
  SimulatedDriveSet(uint64_t seed, DriveOptions primary_options, const std::vector<DriveOptions>& blob_options);

  SimulatedDrive& get_primary() { return drives_.front(); }
  size_t get_blob_drive_count() const { return drives_.size() - 1; }
  // Its path is "/blobs" followed by `index`.
  SimulatedDrive& get_blob_drive(size_t index) { return drives_.at(index + 1); }
  // The next process uses it.
  void add_blob_drive(DriveOptions options = {}) { drives_.emplace_back(seed_ + drives_.size(), options); }

  // Returns the disks of one process, which are valid until close_disks(). See SimulatedDrive::open_disk().
  DiskSet& open_disks(Runtime& runtime);
  void close_disks();

  // These apply the method of SimulatedDrive to all drives.
  void lose_power();
  std::vector<std::string> list_paths(std::string_view prefix) const;

 private:
  const uint64_t seed_;
  std::deque<SimulatedDrive> drives_;
  std::vector<std::unique_ptr<Disk>> disks_;
  std::optional<DiskSet> disk_set_;
};

}  // namespace hlfs
