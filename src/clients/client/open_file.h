#pragma once

#include <cstdint>
#include <functional>
#include <limits>
#include <memory>
#include <optional>

#include "client/buffer_list.h"
#include "client/change_tracker.h"
#include "client/types.h"
#include "common/buffer.h"
#include "common/result.h"

namespace hlfs {

class FileState;

struct FileLock {
  proto::LockMode mode = proto::LOCK_MODE_EXCLUSIVE;  // LOCK_MODE_UNLOCKED releases the range.
  uint64_t owner = 0;                                 // Locks of one owner in one client do not conflict.
  bool is_flock = false;                              // flock and fcntl locks do not conflict with each other.
  uint64_t first_offset = 0;
  uint64_t last_offset = std::numeric_limits<uint64_t>::max();  // Inclusive.
  uint32_t process_id = 0;
  bool may_be_inherited = false;  // A record lock of an open file description, on which other processes can rely too.
};

// A handle of a regular file. It keeps the file readable and writable after its last name is unlinked. All handles of
// one file in one client share their buffered writes and their locks. Operations may run concurrently; destroy their
// tasks before the handle.
class OpenFile {
 public:
  explicit OpenFile(std::shared_ptr<FileState> file);
  OpenFile(const OpenFile&) = delete;
  OpenFile& operator=(const OpenFile&) = delete;
  // Without close(), the handle is closed in the background, and a write error is only logged.
  ~OpenFile();

  // Returns another handle of the file, without locks.
  std::unique_ptr<OpenFile> duplicate_handle() const;
  FileId get_file_id() const;
  // Unique within the client.
  uint64_t get_handle_id() const { return handle_id_; }
  // The newest attributes that this client has seen, with the size after its buffered writes. No round trip.
  Attributes get_cached_attributes() const;
  const ChangeTracker& get_changes() const;
  // Whether any owner of this client has a lock on the file.
  bool holds_lock() const;
  // Whether `owner` has a lock of the file that is not an flock.
  bool holds_record_lock(uint64_t owner) const;
  // Whether close() would release a lock.
  bool has_own_locks() const;
  // As of the latest grant of a lock; see FileLocks.was_shared_memory in proto/rows.proto.
  bool is_shared_memory() const;
  // Applies to the following changes of the content through this handle, except write_masked.
  void set_privilege_removal(proto::PrivilegeRemoval removal) { privilege_removal_ = removal; }

  // ---- Write delegations, with which other clients' opens see the buffered writes. A mount uses them. ----

  // From now on, a write through this handle returns only if it is committed or the home can recall it. Each change
  // of the content also requests the delegation if that is missing. A buffered write is repeated after each timeout.
  void require_delegation(proto::DelegationMode mode);
  // Takes the delegation of NewFile::delegation_mode. No suspension may lie between Client::create and this call.
  void adopt_delegation(const Attributes& created);
  // Requests the required delegation unless it is held. Also succeeds if the file has too many.
  Task<Status> acquire_delegation();
  // Takes a round trip, after which the FileObserver knows of each missed recall.
  Task<Status> confirm_delegation();
  // For a close after which no write is expected. If one request can carry the buffered writes and the release of the
  // delegation, sends it.
  void send_last_write();
  // Returns once no other mount's mapping lacks a committed change of this client. flush() and close() include it.
  Task<Status> recall_outdated_pages();
  // Names the file in the log of its lost writes.
  void set_path(std::string path);
  // For a write that the caller has answered, and that this handle has then refused. See LostWrites.
  void record_lost_write(const Error& error);

  // ---- Content and locks ----

  // Short only at the end of the file. Sees this client's writes, and all writes that were flushed before the file
  // was opened or last locked, or over a second ago. A read at the known end asks the home whether the file has grown.
  Task<Result<Buffer>> read(uint64_t offset, size_t length);
  // The same without a copy, which for a large range would stall the event loop.
  Task<Result<BufferList>> read_buffers(uint64_t offset, size_t length);
  // Buffers `data`, and waits only while the client's write buffer is full. May report the error of an earlier write.
  // A write that is over 10 s late replaces no later change of another client, and may then fail with kWriteFenced
  // (journal/write-fence.md). For that, a client's first write of an existing file needs a delegation, or a commit.
  // `write_time` is for a write that the caller has answered earlier, and stems from the client's HybridClock.
  Task<Status> write(uint64_t offset, Buffer data, std::optional<Timestamp> write_time = {});
  // Writes only the bytes that `byte_mask` selects (common/byte_mask.h). `data` lies within one transfer block.
  Task<Status> write_masked(uint64_t offset, Buffer data, std::string byte_mask);
  // Buffers `data` for the end of the file, whose offset the home assigns. Up to kTransferBlockBytes stay contiguous.
  Task<Status> append(Buffer data, std::optional<Timestamp> write_time = {});
  // Reports the error with which a write would fail at once.
  Status check_writable();
  // Returns once all earlier writes are durable and visible, or with the latest error of a write since the handle was
  // opened or last flushed, or of an earlier write if no flush or close has reported it. This is also fsync.
  Task<Status> flush();
  // For a caller that may ignore the result. Reports no error from before the handle was opened.
  Task<Status> flush_and_keep_error();
  bool has_writes() const;
  // Whether a write has timed out, and is still being repeated.
  bool has_overdue_write() const;
  // Flushes, and releases the locks that were last taken through this handle. With `keeps_error`, the next flush() of
  // any handle also reports a write error.
  Task<Status> close(bool keeps_error = false);

  Task<Status> truncate(uint64_t size);
  Task<Status> punch_hole(uint64_t offset, uint64_t length);
  // SEEK_DATA or SEEK_HOLE; fails with kPastEndOfFile.
  Task<Result<uint64_t>> seek(uint64_t offset, SeekTarget target);

  // Takes, converts or releases a lock; a conflict gives kWouldBlock. Flushes first; taking a lock revalidates cached
  // content. If the client's locks expire, writes fail with kLockLost until every owner has called release_locks or
  // unlocked the whole file. A release or a conversion to a shared lock also follows the writes of the other files with
  // a delegation: for the record lock of a process those of its process_id, and otherwise all.
  Task<Status> change_lock(FileLock lock);
  // Waits out conflicts, in the order of arrival. Fails with kCanceled, without the lock, within about a second after
  // `is_canceled` is true. A conversion of an flock that has to wait releases the lock first.
  Task<Status> wait_for_lock(FileLock lock, std::function<bool()> is_canceled = {});
  // F_GETLK: returns a lock that conflicts with `lock`.
  Task<Result<std::optional<FileLock>>> find_conflicting_lock(FileLock lock);
  // Releases all locks of one kind of `owner`. Costs no round trip if it has none.
  Task<Status> release_locks(uint64_t owner, bool is_flock);

 private:
  Status take_write_error();
  Task<Status> buffer_write(std::optional<uint64_t> offset, Buffer data, std::string byte_mask,
                            std::optional<Timestamp> write_time);
  uint64_t update_readahead(uint64_t offset, size_t length);

  std::shared_ptr<FileState> file_;
  uint64_t handle_id_;
  uint64_t reported_error_count_;  // The file's error count when a change or a flush last checked it.
  uint64_t flushed_error_count_;   // The same for a flush alone.
  bool has_written_ = false;
  bool requires_delegation_ = false;
  proto::PrivilegeRemoval privilege_removal_ = proto::PRIVILEGE_REMOVAL_NONE;
  uint64_t next_read_offset_ = 0;
  uint64_t run_bytes_ = 0;  // Of the latest contiguous reads.
  bool is_scan_ = true;     // They have started at offset 0.
  uint64_t read_data_version_ = 0;
};

}  // namespace hlfs
