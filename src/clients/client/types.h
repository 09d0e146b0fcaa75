// The values that the client API takes and returns.
#pragma once

#include <cstddef>
#include <cstdint>
#include <functional>
#include <optional>
#include <string>

#include "common/ids.h"
#include "common/time.h"
#include "proto/rows.pb.h"
#include "proto/shard.pb.h"
#include "runtime/task.h"

namespace hlfs {

using Attributes = proto::Attributes;

// The unit of file transfers, and the limit for the initial content of a file.
inline constexpr size_t kTransferBlockBytes = 4 << 20;

inline FileId get_file_id(const Attributes& attributes) { return FileId{attributes.file_id()}; }
inline bool is_directory(const Attributes& attributes) { return attributes.type() == proto::FILE_TYPE_DIRECTORY; }
inline bool is_symlink(const Attributes& attributes) { return attributes.type() == proto::FILE_TYPE_SYMLINK; }
inline bool is_regular_file(const Attributes& attributes) { return attributes.type() == proto::FILE_TYPE_REGULAR; }

// One name in one directory.
struct EntryName {
  FileId directory_id;
  std::string name;

  bool operator==(const EntryName&) const = default;
  friend size_t hash_value(const EntryName& entry) {
    return std::hash<std::string>()(entry.name) ^ (entry.directory_id * 0x9e3779b97f4a7c15);
  }
};

struct DirectoryEntry {
  std::string name;
  FileId file_id;
  proto::FileType type = proto::FILE_TYPE_REGULAR;
};

// A directory's name, mode and owner are valid until `expiry` or a recall, unless the client's clock has stopped
// meanwhile. Its times may be outdated.
struct DirectoryLease {
  EntryName name;
  Attributes attributes;
  Instant expiry;
};

// The leases on which one call relies, and that no server has confirmed yet.
struct LeaseUse {
  Instant request_time = Instant::max();  // The earliest.
  Instant expiry = Instant::max();        // The earliest.
  Instant use_time;                       // The latest.

  bool is_pending() const { return expiry != Instant::max(); }
};

struct FileTimes {
  Timestamp access_time = 0;
  Timestamp modify_time = 0;
};

struct NewFile {
  proto::FileType type = proto::FILE_TYPE_REGULAR;
  uint32_t mode = 0644;  // Permission bits only.
  uint32_t user_id = 0;
  uint32_t group_id = 0;
  uint64_t device = 0;
  std::string symlink_target;
  std::optional<FileTimes> times;                                       // By default, the time of the creation.
  proto::DelegationMode delegation_mode = proto::DELEGATION_MODE_NONE;  // For OpenFile::adopt_delegation.
};

struct AttributeChanges {
  std::optional<uint32_t> mode;
  std::optional<uint32_t> user_id;
  std::optional<uint32_t> group_id;
  std::optional<uint64_t> size;
  std::optional<uint64_t> minimum_size;  // Extends the file with a hole, and never shortens it.
  std::optional<Timestamp> access_time;
  std::optional<Timestamp> modify_time;
  bool sets_access_time_to_now = false;
  bool sets_modify_time_to_now = false;
  proto::PrivilegeRemoval privilege_removal = proto::PRIVILEGE_REMOVAL_NONE;
};

struct LookupOptions {
  bool expects_create = false;     // If the name is missing, the caller probably creates it next.
  bool expects_read = false;       // Brings the content of a small file into the content cache in the same round trip.
  bool expects_directory = false;  // Concurrent lookups of the name wait for the lease that the first one gets.
  bool needs_directory_times = false;    // Otherwise a directory's times may be outdated.
  std::optional<bool> shows_link_count;  // Overrides ClientOptions::shows_read_link_counts.
};

// The files that the names of a rename must refer to when it takes effect.
struct RenamePreconditions {
  std::optional<FileId> source_id;
  std::optional<FileId> target_id;
};

enum class RenameMode : uint8_t { kReplace, kNoReplace };
enum class XattrMode : uint8_t { kCreateOrReplace, kCreate, kReplace };
enum class SeekTarget : uint8_t { kData, kHole };

// Bytes that files can use, which is the servers' capacity divided by the replica count.
struct SpaceUsage {
  uint64_t total_bytes = 0;
  uint64_t available_bytes = 0;
  uint64_t file_count = 0;
};

struct ClientOptions {
  // If set, the client reads the snapshot with this name, and every change fails with kReadOnly.
  std::optional<std::string> snapshot_name;
  Duration connect_timeout = 5s;
  // How long a request is retried through failures.
  Duration operation_timeout = 5min;
  // Must be well below ShardOptions::handle_timeout.
  Duration handle_renewal_interval = 2s;
  // Without leases every path component costs a round trip, and no directory rename ever waits for this client.
  bool uses_leases = true;
  // Whether a user may see the link count and change time that lookups and get_attributes, or links and renames,
  // return. If not, the call waits for no slow client's link, unlink or rename of the file. The values are then still
  // linearizable, but a change of a killed client can follow them.
  bool shows_read_link_counts = true;
  bool shows_changed_link_counts = true;
  size_t maximum_lease_count = 1 << 16;
  size_t entry_cache_size = 1 << 17;
  size_t write_buffer_bytes = 256 << 20;  // For all files together. Writers wait beyond it.
  Duration write_back_delay = 1s;         // Buffered data is sent after this long, even without a flush.
  size_t content_cache_bytes = 256 << 20;
  // If false, content leaves the cache once it is read, unless its file is small or has several names. For a caller
  // with a cache of its own.
  bool retains_read_content = true;
  // A second thread encrypts and sends while a ClientThread is saturated. Raises a mount's peak by a tenth
  // (journal/mount-request-cost.md). Off by default, because it needs a spare processor.
  bool uses_socket_thread = false;
  size_t readahead_bytes = 32 << 20;  // The largest window of one sequential reader.
  // Called when a lease is recalled, after find_lease has stopped returning it. The recall is acknowledged when the
  // task finishes. The task may run while this client's own rename, rmdir or chmod of that directory waits for it.
  std::function<Task<>(DirectoryLease lease)> on_lease_recall;
  // Called after another client's rename or removal of a directory whose name this one has read, and after its chown of
  // a file that this one may hold. That operation waits for the task, unless this client is silent for 300 ms.
  std::function<Task<>(FileId directory_id)> on_directory_change;
};

}  // namespace hlfs
