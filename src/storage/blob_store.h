// The immutable blobs of one replica, one file each. docs/disk-format.md describes the files.
#pragma once

#include <cstddef>
#include <cstdint>
#include <memory>
#include <string>
#include <vector>

#include "common/buffer.h"
#include "common/result.h"
#include "proto/command.pb.h"
#include "runtime/task.h"
#include "storage/disk.h"

namespace hlfs {

// Each call submits its job before it returns. The calls for one blob take effect in the order in which they were made,
// even if their tasks, or the store, are destroyed. Checksums are computed off the protocol thread. Not thread-safe.
class BlobStore {
 public:
  static constexpr size_t kMaximumBytes = 4 << 20;
  static constexpr size_t kPartitionCount = 256;

  // Opens or creates the store in `directory`. Disk::remove_path() deletes a store.
  static Task<Result<std::unique_ptr<BlobStore>>> open(Disk& disk, std::string directory);

  BlobStore(const BlobStore&) = delete;
  BlobStore& operator=(const BlobStore&) = delete;

  // Stores `content` durably, and atomically replaces an existing, possibly corrupt, copy. Fails with kCorruption if
  // `content` does not match the size and checksum of `blob`, and with kNoSpace rather than use the disk's reserve.
  // With `may_use_reserve`, for a blob that blocks the log, it may use half of the reserve.
  Task<Status> put_blob(const proto::BlobReference& blob, Buffer content, bool may_use_reserve = false);
  // Like put_blob(), with fewer disk writes. If the blob had no file, a crash or a failure can leave an incomplete one,
  // which list_partition() returns and reads report as corrupt. For `is_move`, see OpenMode::kCreateForMove.
  Task<Status> put_upload(const proto::BlobReference& blob, Buffer content, bool is_move = false);
  // Returns the verified part of [offset, offset + length) that lies within the blob. Fails with kNotFound,
  // kCorruption or kIoError; after the last two, put_blob() repairs the copy.
  Task<Result<Buffer>> read_blob(const proto::BlobId& id, uint32_t offset, uint32_t length);
  // Like read_blob() for the whole content, for a copy to another server: paced, and without the page cache.
  Task<Result<Buffer>> export_blob(const proto::BlobId& id);
  // Checks every byte, and returns the size. Fails like read_blob().
  Task<Result<uint32_t>> verify_blob(const proto::BlobId& id);
  // Whether the blob exists, is complete and is durable. Reads the whole content of an upload, unless the caller knows
  // that its put has succeeded (`was_durable`).
  Task<Result<bool>> contains_blob(const proto::BlobId& id, bool was_durable = false);
  // Succeeds if the blob does not exist. Not durable: the blob can reappear after a power loss, for the sweep to find.
  Task<Status> remove_blob(const proto::BlobId& id);
  // Like remove_blob(), paced like a write.
  Task<Status> remove_blob_paced(const proto::BlobId& id);
  // Returns the blobs of one of the kPartitionCount partitions, ordered by term and sequence.
  Task<Result<std::vector<proto::BlobId>>> list_partition(size_t partition);
  // Removes the temporary files that failed puts could not remove.
  Task<Status> remove_abandoned_files();

 private:
  struct Directory;

  BlobStore(Disk& disk, std::string directory);

  Disk& disk_;
  std::shared_ptr<Directory> directory_;
};

// Returns the CRC32C of `content`, computed off the protocol thread.
Task<uint32_t> compute_blob_checksum(Disk& disk, Buffer content);

}  // namespace hlfs
