// The disks of one server. The primary disk is its data directory, with the log and the rows. Blobs are on the blob
// disks, or on the primary disk if there are none. See journal/several-disks.md.
#pragma once

#include <boost/container/small_vector.hpp>
#include <cstddef>
#include <cstdint>
#include <string>
#include <vector>

#include "storage/blob_disk.h"

namespace hlfs {

struct DiskSetOptions {
  Duration probe_interval = 2s;
  // A blob disk whose probe takes this long is unavailable until all of its jobs have ended.
  Duration probe_timeout = 10s;
  // A disk that fails again within this time stays unavailable twice as long as before, up to this time.
  Duration maximum_reopen_delay = 5min;
};

// The sums over the disks that receive blobs.
struct BlobSpace {
  uint64_t capacity_bytes = 0;
  uint64_t available_bytes = 0;
  uint64_t inode_count = 0;  // 0 if a file system has no limit.
  uint64_t available_inode_count = 0;
};

// No method blocks on a blob disk. The const methods change nothing, so they may run in parallel with each other.
class DiskSet {
 public:
  static constexpr size_t kMaximumBlobDiskCount = 128;

  struct BlobDirectoryDisk {
    std::string path;
    Disk* disk;
  };
  // The blob disks have the first indexes, and the primary disk has the last.
  using Indexes = boost::container::small_vector<uint8_t, 16>;

  // The paths are distinct. The disks must outlive the set, and the set its users.
  DiskSet(Runtime& runtime, Disk& primary, const std::vector<BlobDirectoryDisk>& blob_disks = {},
          DiskSetOptions options = {});

  // Returns once each blob disk is available or has failed, and then probes them in the background: a disk that fails
  // becomes unavailable, and its tasks fail; one that works again, or its replacement, becomes available. Fails only
  // for the primary disk. Call it again once the server has an id, before any blob is stored.
  Task<Status> open_blob_disks(DiskOwner owner);
  // Returns once each blob disk is unavailable, or has passed a probe that began after this call.
  Task<> probe_blob_disks();
  void set_creation_id(uint64_t creation_id) { owner_.creation_id = creation_id; }

  Disk& get_primary() const { return primary_; }
  size_t get_disk_count() const { return blob_disks_.size() + 1; }
  Disk& get_disk(size_t index) const { return is_primary(index) ? primary_ : *blob_disks_[index].disk; }
  bool is_available(size_t index) const { return is_primary(index) || !blob_disks_[index].failure; }
  // See BlobDisk::open_count.
  uint64_t get_open_count(size_t index) const { return is_primary(index) ? 0 : blob_disks_[index].open_count; }
  // A primary disk that receives no blobs can still have some from the time before the server had blob disks.
  bool receives_blobs(size_t index) const { return is_primary(index) ? blob_disks_.empty() : is_available(index); }
  size_t count_receiving_disks() const;
  bool has_unavailable_disk() const { return count_receiving_disks() < blob_disks_.size(); }
  // Increases whenever a disk becomes available or unavailable. Blobs that were stored before may then be missing.
  uint64_t get_generation() const { return generation_; }

  // Returns the available disks in the order in which the blob with `hash` prefers them, the primary disk last. Each
  // disk is first in proportion to its capacity, and the order of two disks does not depend on the others.
  Indexes rank_disks(uint64_t hash) const;

  // The space of a blob disk is up to one probe interval old.
  DiskSpace get_space(size_t index) const {
    return is_primary(index) ? primary_.get_space() : blob_disks_[index].space;
  }
  BlobSpace get_blob_space() const;
  // Whether `size` bytes would use the reserve of the primary disk, or that of every available blob disk. A server
  // without any of those is not full, so that writes wait for a disk instead of failing.
  bool is_full(uint64_t size, ReserveUse reserve_use = ReserveUse::kNone) const;
  // What the server's weight follows. An unavailable disk counts for as long as the others have space to replace it.
  uint64_t get_nominal_capacity_bytes() const;
  std::vector<proto::DiskStatus> list_statuses() const;

 private:
  bool is_primary(size_t index) const { return index == blob_disks_.size(); }
  // The number of available directories on the file system of the available `disk`.
  uint64_t count_directories_on_device(const BlobDisk& disk) const;

  Task<Status> load_records();
  Task<Status> store_records();
  void record_capacities();
  Task<> monitor_space();
  Task<> monitor_disk(BlobDisk& disk, Future<bool> first_attempt);
  Task<Status> open_disk(BlobDisk& disk);
  Result<proto::ServerIdentity> assign_identity(BlobDisk& disk, const std::optional<proto::ServerIdentity>& stored);
  Task<Status> probe_disk(BlobDisk& disk);
  void close_disk(BlobDisk& disk, const Error& error);
  template <class Function, class Value = std::invoke_result_t<Function, FileSystem&>>
  Task<Value> run_probe_job(BlobDisk& disk, Function function);

  Runtime& runtime_;
  Disk& primary_;
  const DiskSetOptions options_;
  const uint64_t primary_capacity_bytes_;
  std::vector<BlobDisk> blob_disks_;
  DiskOwner owner_;
  uint64_t generation_ = 0;
  std::string stored_records_;
  Semaphore records_mutex_{1};
  uint64_t probe_request_count_ = 0;
  Notifier probe_requested_;
  Notifier probe_finished_;
  TaskScope monitor_tasks_;
};

}  // namespace hlfs
