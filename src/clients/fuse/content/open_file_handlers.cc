#include "fuse/content/open_file_handlers.h"

#include <sys/file.h>

#include <algorithm>
#include <vector>

#include "fuse/session/conversions.h"
#include "fuse/session/reply_writer.h"
#include "fuse/session/request_context.h"

namespace hlfs {
namespace {

// Replaces kStallTimeout for a file that has just stalled, so that it does not add up for many locks.
constexpr Duration kRepeatedStallTimeout = 300ms;

OpenFileTable& get_open_files(fuse_req_t request) { return get_file_system(request).get_open_files(); }

// Only fuse_direct_io passes a lock owner.
TransferMode get_transfer_mode(const fuse_file_info* info) {
  return info->lock_owner != 0 ? TransferMode::kDirect : TransferMode::kPageCache;
}

void send_content(fuse_req_t request, BufferList& content) {
  const std::vector<iovec> parts = to_io_vectors(content);
  RequestContext& context = get_context(request);
  context.reply_content = std::move(content);
  fuse_reply_iov(request, parts.data(), parts.size());
  context.reply_content.clear();
}

void start_lock_change(fuse_req_t request, const fuse_file_info* info, const FileLock& lock, bool may_wait) {
  std::function<bool()> is_canceled;
  if (may_wait) is_canceled = [request] { return fuse_req_interrupted(request) != 0; };
  start_request(request, get_open_files(request).change_lock(get_handle(info), lock, std::move(is_canceled)),
                send_success);
}

struct UnsettledFile {
  std::shared_ptr<OpenFile> file;
  uint64_t last_sequence = 0;  // Later writes do not prolong the wait.
  bool ends_at_stall = false;
  bool is_settled = false;
};

// Returns whether a write has finished during the wait.
Task<bool> wait_for_file_writes(RequestContext& context, UnsettledFile& entry) {
  OpenFile& file = *entry.file;
  const uint64_t finished_count = file.get_finished_write_count();
  const bool is_repeated =
      entry.ends_at_stall && context.writers.has_stalled(file.get_file_id(), context.client.get_runtime().get_time());
  entry.is_settled =
      co_await file.wait_while_writes_advance(entry.last_sequence, is_repeated ? kRepeatedStallTimeout : kStallTimeout);
  context.writers.prune_writers(file);
  co_return file.get_finished_write_count() != finished_count;
}

// An exit closes the files in the order of their descriptors. The next holder of a lock that this releases must see the
// process's writes of the other files, such as the rollback journal of a database.
// Stalled writes end the wait if the process is killed or they may be another's, because its lock blocks others.
Task<> settle_other_files(RequestContext& context, const FileHandle& handle, uint64_t lock_owner, uint32_t thread_id,
                          bool is_killed) {
  if (!handle.file->holds_record_lock(lock_owner)) co_return;
  std::vector<UnsettledFile> files;
  for (const auto [file_id, is_writer_known] : context.writers.list_written_files(thread_id)) {
    std::shared_ptr<OpenFile> file = context.file_system.get_open_files().find_open_file(file_id);
    if (!file || file_id == handle.file->get_file_id()) continue;
    const uint64_t last_sequence = file->get_last_write_sequence();
    files.push_back({std::move(file), last_sequence, is_killed || !is_writer_known});
  }
  while (!files.empty()) {
    std::vector<Task<bool>> waits;
    waits.reserve(files.size());
    for (UnsettledFile& entry : files) waits.push_back(wait_for_file_writes(context, entry));
    const bool has_advanced = std::ranges::count(co_await wait_for_all(std::move(waits)), true) != 0;
    std::erase_if(files, [](const UnsettledFile& entry) { return entry.is_settled; });
    // On a slow link, the remaining writes may only have been queued behind those that have finished.
    if (has_advanced) continue;
    for (const UnsettledFile& entry : files) {
      context.writers.record_stall(entry.file->get_file_id(), context.client.get_runtime().get_time());
    }
    std::erase_if(files, [](const UnsettledFile& entry) { return entry.ends_at_stall; });
  }
}

Task<Status> close_descriptor(RequestContext& context, FileHandle& handle, uint64_t lock_owner, uint32_t thread_id) {
  co_await settle_other_files(context, handle, lock_owner, thread_id, /*is_killed=*/false);
  co_return co_await context.file_system.get_open_files().flush(handle, lock_owner);
}

Task<> close_after_kill(RequestContext& context, FileHandle& handle, uint64_t lock_owner, uint32_t thread_id) {
  if (handle.is_writable() && handle.open_node.divided_append) {
    Task<Status> task = context.file_system.get_open_files().discard_killed_append(handle);
    std::ignore = co_await context.writers.track_write(*handle.file, thread_id, std::move(task));
  }
  handle.get_page_cache().record_close(handle.access_mode);
  co_await settle_other_files(context, handle, lock_owner, thread_id, /*is_killed=*/true);
  // The flush may have been canceled before it started the unlock, which continues in the background.
  std::ignore = co_await run_with_timeout(context.client.get_runtime(), 0s,
                                          handle.file->release_locks(lock_owner, /*is_flock=*/false));
  if (handle.is_writable()) co_await context.writers.settle_writes(*handle.file, thread_id);
}

void add_close_handlers(fuse_lowlevel_ops& handlers) {
  handlers.flush = [](fuse_req_t request, fuse_ino_t, fuse_file_info* info) {
    RequestContext& context = get_context(request);
    const uint32_t thread_id = fuse_req_ctx(request)->pid;
    start_request(request, close_descriptor(context, get_handle(info), info->lock_owner, thread_id), send_success,
                  SignalDetection::kPolling, close_after_kill(context, get_handle(info), info->lock_owner, thread_id));
  };
  handlers.release = [](fuse_req_t request, fuse_ino_t, fuse_file_info* info) {
    get_context(request).writers.prune_writers(*get_handle(info).file);
    start_request(request, get_open_files(request).release_file(get_handle(info)), send_success);
  };
}

void add_content_handlers(fuse_lowlevel_ops& handlers) {
  handlers.read = [](fuse_req_t request, fuse_ino_t, size_t size, off_t offset, fuse_file_info* info) {
    RequestContext& context = get_context(request);
    if (context.is_stopping) {
      fuse_reply_err(request, ENOTCONN);
      return;
    }
    Task<Result<BufferList>> read = get_open_files(request).read(get_handle(info), offset, size,
                                                                 get_transfer_mode(info), fuse_req_ctx(request)->pid);
    context.reads.spawn(serve_request(request, std::move(read), send_content, SignalDetection::kPolling, {}));
  };
  handlers.write = [](fuse_req_t request, fuse_ino_t, const char* bytes, size_t size, off_t offset,
                      fuse_file_info* info) {
    FileHandle& handle = get_handle(info);
    const bool has_started_call =
        handle.open_node.divided_append || (handle.unfinished_write && handle.unfinished_write->has_stored_part());
    if (get_context(request).is_stopping && !info->writepage && !has_started_call) {
      fuse_reply_err(request, ENOTCONN);
      return;
    }
    const Buffer data(std::string(bytes, size));
    const uint32_t thread_id = info->writepage ? WriterTracker::kUnknownId : fuse_req_ctx(request)->pid;
    Task<Status> write = info->writepage
                             ? handle.get_page_cache().write_back(*handle.file, offset, data)
                             : get_open_files(request).serve_write(get_caller(request), handle, offset, data,
                                                                   info->flags, get_transfer_mode(info));
    start_request(request, get_context(request).writers.track_write(*handle.file, thread_id, std::move(write)),
                  [size](fuse_req_t request) { fuse_reply_write(request, size); });
  };
  handlers.fsync = [](fuse_req_t request, fuse_ino_t, int, fuse_file_info* info) {
    start_request(request, get_open_files(request).sync_file(get_handle(info)), send_success);
  };
  handlers.fallocate = [](fuse_req_t request, fuse_ino_t, int mode, off_t offset, off_t length, fuse_file_info* info) {
    start_request(request,
                  get_open_files(request).allocate(get_caller(request), get_handle(info), mode, offset, length),
                  send_success);
  };
  handlers.lseek = [](fuse_req_t request, fuse_ino_t, off_t offset, int whence, fuse_file_info* info) {
    const SeekTarget target = whence == SEEK_HOLE ? SeekTarget::kHole : SeekTarget::kData;
    start_request(request, get_open_files(request).seek(get_handle(info), offset, target), fuse_reply_lseek);
  };
}

void add_lock_handlers(fuse_lowlevel_ops& handlers) {
  handlers.getlk = [](fuse_req_t request, fuse_ino_t, fuse_file_info* info, struct flock* lock) {
    start_request(request, get_handle(info).file->find_conflicting_lock(to_file_lock(*lock, info->lock_owner)),
                  [](fuse_req_t request, const std::optional<FileLock>& conflict) {
                    const struct flock reply = to_flock(conflict.value_or(FileLock{proto::LOCK_MODE_UNLOCKED}));
                    fuse_reply_lock(request, &reply);
                  });
  };
  handlers.setlk = [](fuse_req_t request, fuse_ino_t, fuse_file_info* info, struct flock* lock, int may_wait) {
    start_lock_change(request, info, to_file_lock(*lock, info->lock_owner), may_wait != 0);
  };
  handlers.flock = [](fuse_req_t request, fuse_ino_t, fuse_file_info* info, int operation) {
    start_lock_change(request, info, to_file_lock(operation, info->lock_owner), (operation & LOCK_NB) == 0);
  };
}

}  // namespace

fuse_file_info to_file_info(fuse_req_t request, const FileHandle* handle) {
  fuse_file_info info{};
  info.fh = reinterpret_cast<uintptr_t>(handle);
  info.direct_io = handle->bypasses_page_cache;
  // KernelNotifier::stop() may have skipped the invalidation of this open.
  info.keep_cache = handle->keeps_page_cache && !get_context(request).is_stopping;
  return info;
}

void add_open_file_handlers(fuse_lowlevel_ops& handlers) {
  add_close_handlers(handlers);
  add_content_handlers(handlers);
  add_lock_handlers(handlers);
}

}  // namespace hlfs
