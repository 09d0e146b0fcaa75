// The placement of blobs on a server's disks, and their space. disk_monitor.cc opens and probes the disks.
#include "storage/disk_set.h"

#include <xxhash.h>

#include <algorithm>
#include <cmath>

#include "common/check.h"

namespace hlfs {

DiskSet::DiskSet(Runtime& runtime, Disk& primary, const std::vector<BlobDirectoryDisk>& blob_disks,
                 DiskSetOptions options)
    : runtime_(runtime),
      primary_(primary),
      options_(options),
      primary_capacity_bytes_(primary.get_space().capacity_bytes) {
  HLFS_CHECK(blob_disks.size() <= kMaximumBlobDiskCount, "blob_disks.size()={}", blob_disks.size());
  for (const auto& [path, disk] : blob_disks) blob_disks_.emplace_back(BlobDisk{.disk = disk}).record.set_path(path);
}

size_t DiskSet::count_receiving_disks() const {
  if (blob_disks_.empty()) return 1;
  return std::ranges::count_if(blob_disks_, [](const BlobDisk& disk) { return !disk.failure; });
}

uint64_t DiskSet::count_directories_on_device(const BlobDisk& disk) const {
  return std::ranges::count_if(
      blob_disks_, [&](const BlobDisk& other) { return !other.failure && other.device_id == disk.device_id; });
}

// Weighted rendezvous hashing. Servers with equal disks choose equal slots for a blob, so only disks of one slot can
// hold all of its copies.
DiskSet::Indexes DiskSet::rank_disks(uint64_t hash) const {
  boost::container::small_vector<std::pair<double, uint8_t>, 16> scores;
  for (size_t index = 0; index < blob_disks_.size(); ++index) {
    if (!is_available(index)) continue;
    const proto::BlobDiskRecord& record = blob_disks_[index].record;
    const double uniform = std::ldexp(XXH3_64bits_withSeed(&hash, sizeof(hash), record.slot()) | 1, -64);
    scores.emplace_back(-std::log(uniform) / static_cast<double>(record.capacity_bytes()), index);
  }
  std::sort(scores.begin(), scores.end());
  Indexes indexes;
  for (const auto& [score, index] : scores) indexes.push_back(index);
  indexes.push_back(blob_disks_.size());
  return indexes;
}

BlobSpace DiskSet::get_blob_space() const {
  BlobSpace sum;
  bool are_inodes_limited = true;
  for (size_t index = 0; index < get_disk_count(); ++index) {
    if (!receives_blobs(index)) continue;
    const DiskSpace space = get_space(index);
    const uint64_t directory_count = is_primary(index) ? 1 : count_directories_on_device(blob_disks_[index]);
    sum.capacity_bytes += space.capacity_bytes / directory_count;
    sum.available_bytes += space.get_available_bytes() / directory_count;
    sum.inode_count += space.inode_count / directory_count;
    sum.available_inode_count += space.get_available_inode_count() / directory_count;
    are_inodes_limited &= space.inode_count != 0;
  }
  if (!are_inodes_limited) sum.inode_count = sum.available_inode_count = 0;
  return sum;
}

bool DiskSet::is_full(uint64_t size, ReserveUse reserve_use) const {
  const auto has_space = [=](const BlobDisk& disk) { return disk.space.has_space_for(size, reserve_use); };
  if (!primary_.get_space().has_space_for(size, reserve_use)) return true;
  return !blob_disks_.empty() && count_receiving_disks() > 0 && std::ranges::none_of(blob_disks_, has_space);
}

uint64_t DiskSet::get_nominal_capacity_bytes() const {
  uint64_t capacity_bytes = blob_disks_.empty() ? primary_capacity_bytes_ : 0;
  for (const BlobDisk& disk : blob_disks_) capacity_bytes += disk.record.capacity_bytes();
  return capacity_bytes;
}

std::vector<proto::DiskStatus> DiskSet::list_statuses() const {
  std::vector<proto::DiskStatus> statuses(get_disk_count());
  for (size_t index = 0; index < statuses.size(); ++index) {
    proto::DiskStatus& status = statuses[index];
    if (!is_primary(index)) {
      const BlobDisk& disk = blob_disks_[index];
      status.set_path(disk.record.path());
      if (disk.owner_server_id) status.set_owner_server_id(*disk.owner_server_id);
    }
    if (!is_available(index)) status.set_failure(describe_error(*blob_disks_[index].failure));
    const DiskSpace space = get_space(index);
    status.set_capacity_bytes(space.capacity_bytes);
    status.set_available_bytes(space.get_available_bytes());
    status.set_inode_count(space.inode_count);
    status.set_available_inode_count(space.get_available_inode_count());
    status.set_io_error_count(get_disk(index).get_io_error_count());
  }
  return statuses;
}

}  // namespace hlfs
