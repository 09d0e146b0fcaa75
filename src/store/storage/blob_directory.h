// The blob files of one replica on one disk. docs/internals/disk-format.md describes them.
#pragma once

#include <array>
#include <atomic>
#include <bitset>
#include <compare>
#include <cstddef>
#include <cstdint>
#include <mutex>
#include <set>
#include <string>
#include <string_view>
#include <vector>

#include "proto/command.pb.h"
#include "storage/file_system.h"
#include "storage/shared_sync.h"

namespace hlfs {

inline constexpr size_t kMaximumBlobFileContentBytes = 4 << 20;
inline constexpr size_t kBlobPartitionCount = 256;
using BlobPartitionSet = std::bitset<kBlobPartitionCount>;

struct BlobName {
  // Consecutive uploads share a directory, so that concurrent puts share its block and its sync.
  static constexpr uint64_t kSequencesPerRun = 64;

  uint64_t term = 0;
  uint64_t sequence = 0;

  auto operator<=>(const BlobName&) const = default;
  size_t get_partition() const { return (term + sequence / kSequencesPerRun) % kBlobPartitionCount; }
  // Returns the first name of this term, from this one on, that is in `partition`.
  BlobName find_next_in_partition(size_t partition) const;
  proto::BlobId to_id() const;
};

inline BlobName get_blob_name(const proto::BlobId& id) { return {id.term(), id.sequence()}; }

// BlobStore states the contracts of the operations. They block, so only jobs call them, one at a time for each blob.
// Thread-safe.
class BlobDirectory {
 public:
  explicit BlobDirectory(std::string path) : path_(std::move(path)) {}

  std::string get_blob_path(BlobName name) const;
  // Keeps the remaining jobs from creating the directory, which its owner may be about to remove. Does not block.
  void close() { is_closed_ = true; }

  Status put_blob(FileSystem& files, const proto::BlobReference& blob, std::string_view content,
                  ReserveUse reserve_use);
  Status put_upload(FileSystem& files, const proto::BlobReference& blob, std::string_view content, OpenMode mode);
  Result<Buffer> read_range(FileSystem& files, const proto::BlobReference& blob, size_t offset, size_t length,
                            OpenMode mode) const;
  Result<bool> contains_blob(FileSystem& files, const proto::BlobReference& blob, bool was_durable);
  // Returns whether the blob had a file.
  Result<bool> remove_blob(FileSystem& files, BlobName name, bool is_paced);
  Status remove_incomplete_blob(FileSystem& files, const proto::BlobReference& blob);
  Result<BlobPartitionSet> list_partitions(FileSystem& files) const;
  Result<std::vector<BlobName>> list_partition(FileSystem& files, size_t partition) const;
  Status remove_abandoned_files(FileSystem& files);

 private:
  struct Partition {
    std::atomic<bool> is_durable = false;
    SharedSync sync;
  };

  std::string get_incoming_path() const { return path_ + "/incoming"; }
  std::string get_partition_path(size_t partition) const;
  Status create_partition(FileSystem& files, size_t partition);
  // Makes the next put create the directories that have disappeared.
  void forget_directories(FileSystem& files, size_t partition);
  Status sync_name(FileSystem& files, BlobName name, uint64_t ticket);
  Status prepare_put(FileSystem& files, const proto::BlobReference& blob, std::string_view content,
                     ReserveUse reserve_use);
  Status write_and_rename(FileSystem& files, const proto::BlobReference& blob, std::string_view content);
  Status confirm_content(FileSystem& files, File& file, const proto::BlobReference& blob);
  void set_failed(BlobName name, bool is_failed);
  bool has_failed(BlobName name);

  const std::string path_;
  std::atomic<bool> is_closed_ = false;
  std::atomic<bool> has_incoming_directory_ = false;
  std::array<Partition, kBlobPartitionCount> partitions_;
  // Makes temporary paths unique, so that the removal of an abandoned file cannot hit a later put of the same blob.
  std::atomic<uint64_t> next_temporary_index_ = 0;
  std::mutex mutex_;  // Guards the following members.
  // Of failed puts. At first, this is the directory with those of earlier processes.
  std::vector<std::string> abandoned_paths_{get_incoming_path()};
  // Files whose write or sync has failed. A later sync could succeed without making them durable.
  std::set<BlobName> failed_names_;
};

}  // namespace hlfs
