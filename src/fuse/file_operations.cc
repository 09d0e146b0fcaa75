#include <fcntl.h>
#include <sys/stat.h>
#include <unistd.h>

#include "common/event_counter.h"
#include "fuse/file_system.h"

namespace hlfs {
namespace {

// The kernel's __FMODE_EXEC: the open belongs to execve.
constexpr int kExecuteFlag = 040;
// Up to this size, reading past the page cache takes fewer requests than filling it.
constexpr uint64_t kMaximumUncachedFileBytes = 16 << 10;
// The first open of a file in this range bypasses the page cache if large reads are expected: each then takes one
// request and one copy. The limit bounds the cost of small reads after a wrong prediction.
constexpr uint64_t kMinimumStreamedFileBytes = 4 * ReadSizePredictor::kLargeReadBytes;
constexpr uint64_t kMaximumStreamedFileBytes = 8 << 20;
// From this size, the names of a file share one page cache, at the cost of a second path resolution per open.
constexpr uint64_t kMinimumSharedFileBytes = 1 << 20;
// A lookup does not tell whether an open follows. If it has fetched the content, the open needs no round trip.
constexpr int kPrefetchingLookupsPerRead = 16;

bool is_for_writing(int flags) { return (flags & O_ACCMODE) != O_RDONLY; }

int get_access_mask(int flags) {
  if ((flags & kExecuteFlag) != 0) return X_OK;
  const int read_mask = (flags & O_ACCMODE) == O_WRONLY ? 0 : R_OK;
  return is_for_writing(flags) || (flags & O_TRUNC) != 0 ? read_mask | W_OK : read_mask;
}

// Executables are excluded because /proc/PID/exe would show their name as deleted.
bool should_share_page_cache(const Attributes& file, int flags) {
  return get_access_mask(flags) == R_OK && file.link_count() > 1 && file.size() >= kMinimumSharedFileBytes &&
         (file.mode() & (S_IXUSR | S_IXGRP | S_IXOTH)) == 0;
}

// The kernel drops the pages after it has received the reply to the open. Until then, another open must drop them too.
void confirm_page_cache(FileHandle& handle) {
  std::optional<PageCacheState>& page_cache = handle.node.page_cache;
  if (page_cache && page_cache->data_version == handle.unconfirmed_data_version) {
    page_cache->is_older_content_dropped = true;
  }
  handle.unconfirmed_data_version.reset();
}

}  // namespace

Task<Result<FileHandle*>> MountedFileSystem::open_file(Caller caller, NodeId node_id, int flags) {
  const ThreadState thread = threads_.take_state(caller.thread_id);
  Node& node = nodes_.get_node(node_id);
  if (paths_.observe_request(node)) HLFS_CO_TRY(co_await paths_.check_request(caller.thread_id, node));
  const bool expects_read = (flags & O_ACCMODE) != O_WRONLY && (flags & O_TRUNC) == 0;
  if (expects_read) prefetching_lookup_count_ = kPrefetchingLookupsPerRead;
  HLFS_CO_TRY_ASSIGN(std::unique_ptr<OpenFile> file, co_await client_.open_file(node.file_id, expects_read));
  HLFS_CO_TRY(co_await prepare_existing_file(caller, *file, flags));
  if (thread.resolved_node_id == node_id && thread.reopened_file_id == 0 &&
      should_share_page_cache(file->get_cached_attributes(), flags)) {
    // After ESTALE the kernel resolves the path once more, and lookup then returns the shared node to this thread.
    count_event<"fuse.open_redirected_to_shared_node">();
    threads_.get_state(caller.thread_id).reopened_file_id = node.file_id;
    co_return make_error(ErrorCode::kFileDeleted);
  }
  co_return add_handle(node, std::move(file), flags);
}

Task<Result<CreatedFile>> MountedFileSystem::create_file(Caller caller, NodeId parent_id, std::string name,
                                                         NewFile new_file, int flags) {
  Node& parent = nodes_.get_node(parent_id);
  std::unique_ptr<OpenFile> file;
  while (!file) {
    const Result<Attributes> created = co_await create_entry(caller, parent, name, new_file);
    if (created) {
      HLFS_CO_TRY_ASSIGN(file, client_.open_file(*created));
      break;
    }
    if (!has_error(created, ErrorCode::kExists) || (flags & O_EXCL) != 0) co_return Failure(created.error());

    count_event<"fuse.create_lost_race">();
    const Result<Attributes> existing = co_await client_.lookup({parent.file_id, name});
    if (has_error(existing, ErrorCode::kNotFound)) continue;
    if (!existing) co_return Failure(existing.error());
    // Only the kernel can follow a symbolic link or open a special file; ESTALE makes it resolve the path again.
    if (!is_regular_file(*existing)) co_return make_error(ErrorCode::kFileDeleted);
    HLFS_CO_TRY_ASSIGN(file, client_.open_file(*existing));
    HLFS_CO_TRY(co_await prepare_existing_file(caller, *file, flags));
  }
  NodeEntry entry = add_entry(parent, name, file->get_cached_attributes());
  FileHandle* handle = add_handle(nodes_.get_node(entry.node_id), std::move(file), flags);
  co_return CreatedFile{std::move(entry), handle};
}

Task<Result<Attributes>> MountedFileSystem::get_handle_attributes(FileHandle& handle) {
  confirm_page_cache(handle);
  if (is_size_recent(handle)) co_return handle.file->get_cached_attributes();
  const Instant request_time = get_time();
  Result<Attributes> attributes = co_await client_.get_attributes(handle.node.file_id);
  if (attributes) handle.validated_at = request_time;
  co_return attributes;
}

Task<Result<BufferList>> MountedFileSystem::read(FileHandle& handle, uint64_t offset, size_t length) {
  confirm_page_cache(handle);
  const uint64_t size = handle.file->get_cached_attributes().size();
  if (!std::exchange(handle.has_read, true) && size >= kMinimumStreamedFileBytes) read_sizes_.record_first_read(length);
  if (is_size_recent(handle)) {
    if (offset >= size) co_return BufferList();
    length = std::min(length, size - offset);
  }
  co_return co_await handle.file->read_buffers(offset, length);
}

Task<Status> MountedFileSystem::write(Caller caller, FileHandle& handle, uint64_t offset, Buffer data, int flags) {
  HLFS_CO_TRY(co_await remove_privileges(caller, *handle.file));
  const bool is_append = (flags & O_APPEND) != 0;
  const uint64_t invalidated_length = is_append ? 0 : data.size();
  Task<Status> task = is_append ? handle.file->append(std::move(data)) : handle.file->write(offset, std::move(data));
  HLFS_CO_TRY(co_await task);
  if (!handle.bypasses_page_cache) co_return {};
  if (handle.node.page_cache_handle_count != 0) {
    co_await kernel_cache_.invalidate_pages(handle.node.id, offset, invalidated_length);
  }
  // The kernel sends FSYNC only for synchronous writes through the page cache.
  if ((flags & O_DSYNC) != 0) co_return co_await handle.file->flush();
  co_return {};
}

Task<Status> MountedFileSystem::allocate(Caller caller, FileHandle& handle, int mode, uint64_t offset,
                                         uint64_t length) {
  const int operation = mode & ~FALLOC_FL_KEEP_SIZE;
  if (operation != 0 && operation != FALLOC_FL_PUNCH_HOLE && operation != FALLOC_FL_ZERO_RANGE) {
    co_return make_error(ErrorCode::kNotSupported);
  }
  HLFS_CO_TRY(co_await remove_privileges(caller, *handle.file));
  if (operation != 0) HLFS_CO_TRY(co_await handle.file->punch_hole(offset, length));
  if ((mode & FALLOC_FL_KEEP_SIZE) == 0) {
    HLFS_CO_TRY(co_await client_.set_attributes(handle.node.file_id, {.minimum_size = offset + length}));
  }
  co_return {};
}

Task<Status> MountedFileSystem::change_lock(FileHandle& handle, FileLock lock, std::function<bool()> is_canceled) {
  Node& node = handle.node;
  const FileId file_id = node.file_id;
  usages_[file_id].has_used_locks = true;
  // close(2) does not wait for RELEASE, but the locks that it releases must not conflict with a later request.
  while (usages_[file_id].closing_count != 0) co_await handle_closed_.wait();
  if (lock.mode == proto::LOCK_MODE_UNLOCKED) {
    // Modified mappings must reach the home before the next owner reads the file.
    if (handle.is_writable && node.page_cache_handle_count != 0) co_await kernel_cache_.invalidate_pages(node.id, 0, 0);
    co_return co_await handle.file->change_lock(lock);
  }
  Task<Status> task =
      is_canceled ? handle.file->wait_for_lock(lock, std::move(is_canceled)) : handle.file->change_lock(lock);
  HLFS_CO_TRY(co_await task);
  const uint64_t data_version = handle.file->get_cached_attributes().data_version();
  if (node.page_cache_handle_count != 0 && node.locked_data_version != data_version) {
    co_await kernel_cache_.invalidate_pages(node.id, 0, 0);
    node.locked_data_version = data_version;
  }
  co_return {};
}

Task<Status> MountedFileSystem::flush(FileHandle& handle, uint64_t lock_owner) {
  Status flushed;
  if (handle.is_writable) flushed = co_await handle.file->flush();
  const Status released = co_await handle.file->release_locks(lock_owner, /*is_flock=*/false);
  co_return flushed ? released : flushed;
}

Task<Status> MountedFileSystem::release_file(FileHandle& handle) {
  confirm_page_cache(handle);
  const FileId file_id = handle.node.file_id;
  ++usages_[file_id].closing_count;
  const Status status = co_await handle.file->close();
  FileUsage& usage = usages_[file_id];
  --usage.closing_count;
  usage.writer_count -= handle.is_writable;
  if (usage.has_used_locks) handle_closed_.notify_all();
  if (--usage.handle_count == 0) usages_.erase(file_id);
  --handle.node.handle_count;
  handle.node.page_cache_handle_count -= handle.may_cache_pages();
  handles_.erase(&handle);
  co_return status;
}

Task<Status> MountedFileSystem::prepare_existing_file(const Caller& caller, OpenFile& file, int flags) {
  HLFS_CO_TRY(hlfs::check_access(caller, file.get_cached_attributes(), get_access_mask(flags)));
  if ((flags & O_TRUNC) == 0) co_return {};
  HLFS_CO_TRY(co_await remove_privileges(caller, file));
  co_return co_await file.truncate(0);
}

Task<Status> MountedFileSystem::remove_privileges(const Caller& caller, OpenFile& file) {
  if (caller.is_root()) co_return {};
  const Attributes attributes = file.get_cached_attributes();
  const uint32_t mode = get_mode_after_write(caller, attributes);
  if (mode != attributes.mode()) HLFS_CO_TRY(co_await client_.set_attributes(file.get_file_id(), {.mode = mode}));
  co_return {};
}

bool MountedFileSystem::should_bypass_page_cache(const Node& node, const Attributes& file, int flags) const {
  if ((flags & O_ACCMODE) == O_WRONLY) return true;
  if (!are_uncached_reads_enabled_) return false;
  // The kernel would cache appended data at the offset that it assumes, but the home assigns the offset.
  if ((flags & O_APPEND) != 0) return true;
  if (is_for_writing(flags)) return false;
  if (file.size() <= kMaximumUncachedFileBytes) return true;
  const bool is_first_open = !node.page_cache || node.page_cache->data_version != file.data_version();
  return is_first_open && file.link_count() == 1 && get_access_mask(flags) == R_OK &&
         read_sizes_.expects_large_reads() && file.size() >= kMinimumStreamedFileBytes &&
         file.size() <= kMaximumStreamedFileBytes;
}

FileHandle* MountedFileSystem::add_handle(Node& node, std::unique_ptr<OpenFile> file, int flags) {
  const Attributes attributes = file->get_cached_attributes();
  auto handle = std::make_unique<FileHandle>(FileHandle{node, std::move(file), get_time(), is_for_writing(flags)});
  FileUsage& usage = usages_[node.file_id];
  ++usage.handle_count;
  usage.writer_count += handle->is_writable;
  handle->needs_flush = handle->is_writable || usage.has_used_locks;

  handle->bypasses_page_cache = should_bypass_page_cache(node, attributes, flags);
  ++node.handle_count;
  node.page_cache_handle_count += handle->may_cache_pages();

  // Buffered writes are not reflected in data_version.
  if (usage.writer_count != 0) {
    node.page_cache.reset();
  } else {
    if (!node.page_cache || node.page_cache->data_version != attributes.data_version()) {
      node.page_cache = {attributes.data_version()};
    }
    handle->keeps_page_cache = node.page_cache->is_older_content_dropped;
    handle->unconfirmed_data_version = attributes.data_version();
  }
  FileHandle* result = handle.get();
  handles_[result] = std::move(handle);
  return result;
}

}  // namespace hlfs
