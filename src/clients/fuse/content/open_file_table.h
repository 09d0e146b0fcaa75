// The requests on open files: content, locks, and the kernel's page cache.
#pragma once

#include <boost/unordered/unordered_flat_map.hpp>
#include <functional>
#include <memory>

#include "client/client.h"
#include "fuse/content/file_handle.h"
#include "fuse/content/truncation_tracker.h"
#include "fuse/content/writer_tracker.h"
#include "fuse/nodes/permissions.h"
#include "fuse/session/kernel_cache.h"

namespace hlfs {

// Returns the permissions, as for access(2), that open(2) needs with `flags`.
int get_access_mask(int flags);
// Returns the write delegation that a descriptor with `flags` requires.
proto::DelegationMode get_delegation_mode(int flags);

// Where the data of a READ or WRITE request is in the kernel.
enum class TransferMode : uint8_t { kPageCache, kDirect };

// Runs on the client's thread. Parameters named `flags` are those of open(2).
class OpenFileTable : private FileObserver {
 public:
  // `page_base_bytes` is the PageBases::Budget.
  OpenFileTable(Client& client, KernelCache& kernel_cache, ProcessInspector& processes, NodeTable& nodes,
                size_t page_base_bytes = 256 << 20);
  ~OpenFileTable() override { client_.set_file_observer(nullptr); }

  // The minor version of the kernel's FUSE protocol.
  void set_protocol_version(uint32_t version) { protocol_version_ = version; }

  WriterTracker& get_writers() { return writers_; }
  TruncationTracker& get_truncations() { return truncations_; }

  // Checks the caller's permission, applies O_TRUNC, and acquires the write delegation.
  Task<Status> prepare_existing_file(const Caller& caller, OpenFile& file, int flags);
  // Returns once the kernel has the size of `file`.
  Task<FileHandle*> open_handle(Node& node, std::unique_ptr<OpenFile> file, int flags, uint32_t thread_id = 0);
  // For the kernel's check of the size at the end of the file. The result may be up to kSizeTimeout old.
  Task<Result<Attributes>> get_handle_attributes(uint32_t thread_id, FileHandle& handle);
  Task<Result<BufferList>> read(FileHandle& handle, uint64_t offset, size_t length,
                                TransferMode mode = TransferMode::kPageCache, uint32_t thread_id = 0);
  // Releases `reservation` before a synchronous write waits for the cluster. For `write_time`, see OpenFile::write.
  Task<Status> write(Caller caller, FileHandle& handle, uint64_t offset, Buffer data, int flags, TransferMode mode,
                     ScopeGuard* reservation = nullptr, std::optional<Timestamp> write_time = {});
  // `mode` is that of fallocate(2).
  Task<Status> allocate(Caller caller, FileHandle& handle, int mode, uint64_t offset, uint64_t length);
  Task<Result<uint64_t>> seek(FileHandle& handle, uint64_t offset, SeekTarget target);
  // Passes the stores through all mappings to the client.
  Task<> collect_all_stores();

  // ---- System calls with several requests (open_file_writes.cc) ----

  // For the WRITE of a system call. Calls write() once for all parts of a call of up to kTransferBlockBytes.
  Task<Status> serve_write(Caller caller, FileHandle& handle, uint64_t offset, Buffer data, int flags,
                           TransferMode mode);
  // Otherwise an append that waits for buffer space could outlast its process.
  Task<Status> discard_killed_append(FileHandle& handle);
  // Passes the started writes to the client, even if its buffer is full, and refuses further divided writes.
  Task<bool> wait_for_divided_appends();
  Task<Status> sync_file(FileHandle& handle);
  // Precedes a SETATTR with `size` through `handle`.
  Task<Status> admit_truncation(uint32_t thread_id, FileHandle& handle, uint64_t size);
  // Precedes each SETATTR, which holds the inode's lock: a held write would replace its time and its mode.
  Task<> finish_divided_append(FileId file_id);

  // ---- Locks and closing (open_file_locks.cc) ----

  // Waits out conflicts if `is_canceled` is set.
  Task<Status> change_lock(FileHandle& handle, FileLock lock, std::function<bool()> is_canceled);
  // For every close(2). With `is_exit`, it waits neither for the unlock of `lock_owner` nor for overdue writes.
  Task<Status> flush(FileHandle& handle, uint64_t lock_owner, bool is_exit = false, uint32_t process_id = 0);
  // For the last close(2); destroys `handle`.
  Task<Status> release_file(FileHandle& handle);

 private:
  static constexpr Duration kSizeTimeout = 100ms;
  static constexpr size_t kDividedAppendBytes = 64 << 20;

  void handle_foreign_change(FileId file_id) override;
  void finish_closes(FileId file_id, Callback on_finished) override;
  Task<> collect_held_writes(FileId file_id) override;
  Task<> collect_all_held_writes() override;
  bool may_have_writes(FileId file_id, uint32_t process_id) const override {
    return writers_.may_have_writes(file_id, process_id);
  }
  Task<> collect_stores(FileId file_id) override;
  Task<> collect_removed_stores(FileId file_id, uint64_t begin, uint64_t end) override;
  Task<> drop_outdated_pages(FileId file_id) override;
  void handle_missed_recall(FileId file_id) override;
  Task<> update_mapped_size(FileId file_id);
  Task<> wait_for_closes(FileId file_id, Callback on_finished);
  // Before an unlock: flushes what this mount's mappings have stored in the file.
  Task<> publish_mapped_writes(FileHandle& handle);
  Task<> flush_databases(FileHandle& handle);
  // Visits the files with `may_be_database` concurrently.
  Task<Status> visit_databases(std::function<Task<Status>(FileId)> visit_file);
  Task<Status> revalidate_file(FileId file_id);

  // serve_write() without the handling of its error.
  Task<Status> accept_write(Caller caller, FileHandle& handle, uint64_t offset, Buffer data, int flags,
                            TransferMode mode);
  // write() without the preparation of its reply.
  Task<Status> store_data(Caller caller, FileHandle& handle, uint64_t offset, Buffer data, int flags, TransferMode mode,
                          ScopeGuard* reservation, std::optional<Timestamp> write_time = {});
  // Returns `flags` with the O_APPEND of the write of `call`, an io_submit, to which a request belongs.
  Task<Result<int>> apply_aio_flags(uint32_t thread_id, SystemCall call, FileHandle& handle, uint64_t offset,
                                    Buffer data, int flags);
  Task<Status> acknowledge_stored_part(FileHandle& handle, UnfinishedWrite write, size_t length);
  Task<ScopeGuard> reserve_append_bytes(size_t length);
  bool may_borrow_append_bytes();
  Task<> store_divided_append(Caller caller, FileHandle& handle, int flags, TransferMode mode, ScopeGuard reservation);
  OpenNode* find_open_node(FileId file_id) const;
  Task<bool> may_keep_mapped_pages(FileId file_id);
  FileHandle* add_handle(Node& node, std::unique_ptr<OpenFile> file, int flags);
  void remove_handle(FileHandle& handle);
  Task<Result<BufferList>> read_content(FileHandle& handle, uint64_t offset, size_t length);
  bool is_size_recent(const FileHandle& handle) { return get_time() < handle.validated_at + kSizeTimeout; }
  Instant get_time() { return client_.get_runtime().get_time(); }

  Client& client_;
  KernelCache& kernel_cache_;
  PageCache::Context page_context_;
  TruncationTracker truncations_{client_};
  Semaphore divided_append_bytes_{kDividedAppendBytes};
  Semaphore reservation_mutex_{1};
  size_t borrowed_append_bytes_ = 0;  // Of the writes that have not waited for divided_append_bytes_.
  Instant borrow_time_;               // Of the latest one.
  WriterTracker writers_;
  uint32_t protocol_version_ = 0;
  bool is_stopping_ = false;
  boost::unordered_flat_map<FileId, std::unique_ptr<OpenNode>> open_nodes_;
  boost::unordered_flat_map<FileHandle*, std::unique_ptr<FileHandle>> handles_;
  Notifier handle_closed_;
  TaskScope close_waits_;
};

}  // namespace hlfs
