// The blocking operations on one data directory. Only the jobs of a Disk call them.
#pragma once

#include <algorithm>
#include <cstddef>
#include <cstdint>
#include <memory>
#include <optional>
#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "common/buffer.h"
#include "common/result.h"
#include "storage/key_value_reader.h"

namespace hlfs {

// The unit of file writes. A power loss can damage only blocks that were written after the file's last sync.
inline constexpr size_t kDiskBlockBytes = 4096;

constexpr uint64_t round_up_to_block(uint64_t size) {
  return (size + kDiskBlockBytes - 1) / kDiskBlockBytes * kDiskBlockBytes;
}

// The value is a number of quarters.
enum class ReserveUse : uint8_t { kNone = 0, kQuarter = 1, kHalf = 2 };

constexpr uint64_t subtract_reserve_use(uint64_t reserve, ReserveUse reserve_use) {
  return reserve * (4 - static_cast<uint64_t>(reserve_use)) / 4;
}

struct DiskSpace {
  uint64_t capacity_bytes = 0;
  uint64_t free_bytes = 0;
  uint64_t inode_count = 0;  // 0 if the file system has no limit.
  uint64_t free_inode_count = 0;

  // The space that only the log and the key-value stores may use, so that deletes still commit on a full disk.
  uint64_t get_reserved_bytes() const { return std::min<uint64_t>(capacity_bytes / 10, uint64_t{2} << 30); }
  // A start and each flush create a file for every replica, so a small file system reserves more than a tenth.
  uint64_t get_reserved_inode_count() const {
    return std::clamp<uint64_t>(inode_count / 10, std::min<uint64_t>(inode_count / 3, 1024), 16384);
  }
  // The free space outside the reserve.
  uint64_t get_available_bytes() const { return free_bytes - std::min(free_bytes, get_reserved_bytes()); }
  uint64_t get_available_inode_count() const {
    return free_inode_count - std::min(free_inode_count, get_reserved_inode_count());
  }

  bool has_free_inodes(uint64_t count) const { return inode_count == 0 || free_inode_count >= count; }
  // Whether a new file of `size` bytes fits, with that part of the reserve.
  bool has_space_for(uint64_t size, ReserveUse reserve_use = ReserveUse::kNone) const {
    return free_bytes >= subtract_reserve_use(get_reserved_bytes(), reserve_use) + size &&
           has_free_inodes(subtract_reserve_use(get_reserved_inode_count(), reserve_use) + 1);
  }
};

class File {
 public:
  virtual ~File() = default;

  virtual Result<uint64_t> get_size() = 0;
  // Returns fewer than `length` bytes only at the end of the file.
  virtual Result<Buffer> read(uint64_t offset, size_t length) = 0;
  // Writes the concatenation of `parts`, padded with zeros to whole blocks. `offset` is a multiple of kDiskBlockBytes.
  // A failed write may have been executed in part.
  virtual Status write(uint64_t offset, std::span<const std::string_view> parts) = 0;
  // Makes the content and the size durable, but not the name. Fails with kIoError, and then on every later call.
  virtual Status sync() = 0;
};

struct RowChange {
  std::string_view key;
  std::optional<std::string_view> value;  // Absent: the row is deleted.
};

// The engine below a KeyValueStore. It has no log: a crash reverts it to the state after some write, at least as
// recent as the last successful flush. One thread may write while others read.
class Database : public KeyValueReader {
 public:
  // Applies `changes` atomically. A failed write changes nothing and may be repeated.
  virtual Status write(std::span<const RowChange> changes) = 0;
  virtual Status flush() = 0;
  // The space of the rows once they are flushed, as of the last write or flush. Does not block.
  virtual uint64_t estimate_size() const = 0;
  // Returns the names of the immutable files that hold the flushed rows.
  virtual std::vector<std::string> list_table_files() = 0;
  // Reads one of them from the device, and returns its size, or 0 if it is no longer used. Fails with kCorruption.
  virtual Result<uint64_t> verify_table_file(const std::string& name) = 0;
  // Does the same for the other files that an open reads, if the database has any.
  virtual Status verify_manifest() { return {}; }
  // The damage that a verification or a compaction has found, also before this open. No compaction starts until
  // clear_damage(). Does not block.
  virtual std::optional<Error> get_damage() const = 0;
  // Whether that damage may be in a table file. Otherwise every row is readable until the database closes.
  virtual bool has_damaged_tables() const { return get_damage().has_value(); }
  virtual void clear_damage() = 0;
};

// Every mode but kRead and kReadState bypasses the page cache. With kReadState and kWriteLog, a block that is
// repeatedly unreadable is kCorruption instead of kIoError.
enum class OpenMode : uint8_t {
  kRead,
  kReadState,
  kReadUncached,
  kReadInBackground,    // Its large reads are background work, which yields to the log and to client data.
  kWriteLog,            // An existing file, whose writes are latency-critical.
  kCreateOrTruncate,    // Its large writes are paced, to keep the device's queue short.
  kCreateInBackground,  // Like kCreateOrTruncate, but as background work.
};

constexpr bool creates_file(OpenMode mode) {
  return mode == OpenMode::kCreateOrTruncate || mode == OpenMode::kCreateInBackground;
}

// Paths are relative to the data directory, which is ".". A missing path is kNotFound unless stated otherwise.
// Changes of a directory are durable after sync_directory(). Thread-safe.
class FileSystem {
 public:
  virtual ~FileSystem() = default;

  virtual Result<std::unique_ptr<File>> open_file(const std::string& path, OpenMode mode) = 0;
  // Replaces `destination` atomically. `source` may be a directory if `destination` does not exist.
  virtual Status rename_file(const std::string& source, const std::string& destination) = 0;
  // Removes a file or a directory tree. Succeeds if `path` does not exist.
  virtual Status remove_path(const std::string& path) = 0;
  // Removes one file like remove_path(), paced like a large write: a discard of its blocks can cost the device as much.
  virtual Status remove_file_paced(const std::string& path) { return remove_path(path); }
  // Succeeds if the directory exists.
  virtual Status create_directory(const std::string& path) = 0;
  virtual Status sync_directory(const std::string& path) = 0;
  // Returns the sorted names.
  virtual Result<std::vector<std::string>> list_directory(const std::string& path) = 0;
  // Opens the database that occupies the existing directory `path`. Fails with kCorruption if it is damaged, or if it
  // is missing and not `may_create`.
  virtual Result<std::unique_ptr<Database>> open_database(const std::string& path, bool may_create) = 0;
  // If a failed read has marked the closed database in `path` as corrupt, verifies it, and removes the mark if it is
  // intact. Does nothing for any other path.
  virtual Status verify_marked_database(const std::string& /*path*/) { return {}; }
  virtual DiskSpace get_space() = 0;

  // Returns the number of names between the data directory, which need not exist, and the root of its file system, if
  // that is known. Fails if the system's configuration shows that its disk is not mounted.
  virtual Result<std::optional<uint32_t>> find_root_depth() = 0;
  // Creates, opens and locks the data directory, and returns the id of its device. The other operations use that
  // directory, whatever is mounted later. If it is open already, fails unless its path still leads to it.
  virtual Result<uint64_t> open_root() = 0;
  // Releases the directory. The operations on files then fail with kIoError.
  virtual void close_root() = 0;
};

std::string get_parent_path(const std::string& path);

// Like FileSystem::list_directory(), but a missing directory is empty.
Result<std::vector<std::string>> list_directory_if_exists(FileSystem& files, const std::string& path);

// Creates `path` and its ancestors, durably.
Status create_directories(FileSystem& files, const std::string& path);

// Removes a file or a directory tree, durably.
Status remove_durably(FileSystem& files, const std::string& path);

// Replaces a small checksummed file atomically and durably. Creates the ancestors of `path`.
Status write_state_file(FileSystem& files, const std::string& path, std::string_view content);
// Returns what write_state_file() stored. Fails with kNotFound, kCorruption, kUnknownVersion or kIoError.
Result<std::string> read_state_file(FileSystem& files, const std::string& path);

}  // namespace hlfs
