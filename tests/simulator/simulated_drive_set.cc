#include "simulator/simulated_drive_set.h"

#include <algorithm>
#include <iterator>

namespace hlfs {

constexpr DiskSetOptions kDiskSetOptions{.probe_interval = 400ms, .probe_timeout = 2s, .maximum_reopen_delay = 3s};

SimulatedDriveSet::SimulatedDriveSet(uint64_t seed, DriveOptions primary_options,
                                     const std::vector<DriveOptions>& blob_options)
    : seed_(seed) {
  drives_.emplace_back(seed, primary_options);
  for (const DriveOptions& options : blob_options) add_blob_drive(options);
}

DiskSet& SimulatedDriveSet::open_disks(Runtime& runtime) {
  for (SimulatedDrive& drive : drives_) disks_.push_back(drive.open_disk(runtime));
  std::vector<DiskSet::BlobDirectoryDisk> blob_disks;
  for (size_t index = 1; index < disks_.size(); ++index) {
    blob_disks.push_back({fmt::format("/blobs{}", index - 1), disks_[index].get()});
  }
  return disk_set_.emplace(runtime, *disks_.front(), blob_disks, kDiskSetOptions);
}

void SimulatedDriveSet::close_disks() {
  disk_set_.reset();
  disks_.clear();
}

void SimulatedDriveSet::lose_power() {
  for (SimulatedDrive& drive : drives_) drive.lose_power();
}

std::vector<std::string> SimulatedDriveSet::list_paths(std::string_view prefix) const {
  std::vector<std::string> paths;
  for (const SimulatedDrive& drive : drives_) std::ranges::move(drive.list_paths(prefix), std::back_inserter(paths));
  return paths;
}

}  // namespace hlfs
