// The immutable blobs of one replica, one file each, spread over the disks of its server.
#pragma once

#include <array>
#include <cstddef>
#include <cstdint>
#include <functional>
#include <map>
#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "common/buffer.h"
#include "common/result.h"
#include "proto/command.pb.h"
#include "runtime/task.h"
#include "storage/blob_directory.h"
#include "storage/disk_set.h"

namespace hlfs {

struct StoredBlob {
  BlobName name;
  bool is_misplaced = false;  // relocate_blob() would change something.
};

// A blob is written to the first disk of DiskSet::rank_disks() that accepts it, and is looked for in the same order.
// Each call starts its operation before it returns. The calls for one blob take effect in the order in which they were
// made, even if their tasks are destroyed. Destroying the store fails the unfinished ones with kCanceled. Checksums are
// computed off the protocol thread. Not thread-safe.
class BlobStore {
 public:
  static constexpr size_t kMaximumBytes = kMaximumBlobFileContentBytes;

  // The store occupies `directory` on each disk that receives one of its blobs. Disk::remove_path() deletes it there.
  BlobStore(const DiskSet& disks, std::string directory);
  ~BlobStore();
  BlobStore(const BlobStore&) = delete;
  BlobStore& operator=(const BlobStore&) = delete;

  // Stores `content` durably, and atomically replaces an existing, possibly corrupt, copy. Fails with kCorruption if
  // `content` does not match the size and checksum of `blob`, and with kNoSpace rather than use the disk's reserve.
  // A blob that the log needs may use the part of the reserve that `reserve_use` names.
  Task<Status> put_blob(const proto::BlobReference& blob, Buffer content, ReserveUse reserve_use = ReserveUse::kNone);
  // Like put_blob(), with fewer disk writes. If the blob had no file, a crash or a failure can leave an incomplete one,
  // which list_partition() returns and reads report as corrupt. For `is_move`, see OpenMode::kCreateInBackground.
  Task<Status> put_upload(const proto::BlobReference& blob, Buffer content, bool is_move = false);
  // Returns the verified part of [offset, offset + length) that lies within the blob. Fails with kNotFound,
  // kCorruption or kIoError, which includes that the blob may be on an unavailable disk. put_blob() repairs the copy.
  Task<Result<Buffer>> read_blob(const proto::BlobReference& blob, uint32_t offset, uint32_t length);
  // Like read_blob() for the whole content, as background work: paced, and without the page cache.
  Task<Result<Buffer>> export_blob(const proto::BlobReference& blob);
  // Checks every byte. Fails like read_blob().
  Task<Status> verify_blob(const proto::BlobReference& blob);
  // Whether an available disk has the blob, complete and durable. Reads the whole content of an upload, unless the
  // caller knows that its put has succeeded (`was_durable`).
  Task<Result<bool>> contains_blob(const proto::BlobReference& blob, bool was_durable = false);
  // Leaves one copy of the blob, on the first disk that has one or has space. It removes the others only once that one
  // is verified and durable.
  Task<Status> relocate_blob(const proto::BlobReference& blob);
  // Succeeds if the blob does not exist. The blob can reappear after a power loss or with a disk, for the
  // sweep to find.
  Task<Status> remove_blob(const proto::BlobId& id);
  // Like remove_blob(), paced like a write.
  Task<Status> remove_blob_paced(const proto::BlobId& id);
  // Durably removes the file that an interrupted put_upload() has left, and keeps a complete one.
  Task<Status> remove_incomplete_blob(const proto::BlobReference& blob);
  // Returns the partitions that may have files.
  Task<Result<BlobPartitionSet>> list_partitions();
  // Returns the blobs of `partition` on the available disks, ordered by name.
  Task<Result<std::vector<StoredBlob>>> list_partition(size_t partition);
  // Removes the temporary files of earlier processes, and those that failed puts could not remove.
  Task<Status> remove_abandoned_files();

 private:
  struct Location {
    uint64_t open_count = 0;
    std::shared_ptr<BlobDirectory> directory;  // Shared with the jobs.
  };
  // What an operation does on one disk.
  template <class Value>
  struct DiskStep {
    DiskQueue queue;
    std::function<Result<Value>(BlobDirectory&, FileSystem&)> function;
    bool is_transfer = false;  // See Disk::count_blob_transfer().
  };

  DiskSet::Indexes rank_disks(BlobName name) const;
  // Returns the disk that should have the blob whose copies are on `holders`.
  size_t select_disk(BlobName name, const DiskSet::Indexes& holders) const;

  template <class Value>
  Task<Result<Value>> start_operation(std::optional<BlobName> name, Task<Result<Value>> operation);
  template <class Value>
  Task<> run_operation(std::optional<BlobName> name, Task<Result<Value>> operation, Future<Result<Value>> result);
  template <class Value>
  Task<Result<Value>> run_step(size_t disk_index, std::optional<BlobName> name, const DiskStep<Value>& step);
  // Returns the values by disk index. That of a blob disk that fails is empty, so that its blobs count as missing.
  template <class Value>
  Task<Result<std::vector<Value>>> run_on_all_disks(DiskStep<Value> step);

  Task<Status> write_first_disk(BlobName name, DiskStep<void> step);
  Task<Result<Buffer>> read_first_copy(BlobName name, DiskStep<Buffer> step);
  // Runs `step` on one disk after the other until it returns true.
  Task<Result<bool>> find_first_copy(BlobName name, DiskStep<bool> step);
  Task<Status> remove_copies(BlobName name, bool is_paced);
  Task<Status> remove_incomplete_copies(proto::BlobReference blob);
  Task<Status> move_copies(proto::BlobReference blob);
  Task<Result<BlobPartitionSet>> merge_partitions();
  Task<Result<std::vector<StoredBlob>>> merge_listings(size_t partition);

  const DiskSet& disks_;
  const std::string path_;
  const uint64_t hash_seed_;
  // For each partition, the generation of the disks in which its last listing found no misplaced blob. A removal then
  // ends at the first copy, because a lookup on every disk could cost a seek on each.
  std::array<std::optional<uint64_t>, kBlobPartitionCount> settled_generations_;
  std::vector<Location> locations_;          // By disk index.
  std::map<BlobName, Notifier> busy_blobs_;  // The blobs with a running operation, and the operations that follow it.
  TaskScope operations_;
};

// Returns the CRC32C of `content`, computed off the protocol thread.
Task<uint32_t> compute_blob_checksum(Disk& disk, Buffer content);

}  // namespace hlfs
