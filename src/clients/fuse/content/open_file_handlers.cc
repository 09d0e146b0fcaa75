#include "fuse/content/open_file_handlers.h"

#include <sys/file.h>
#include <sys/syscall.h>

#include <vector>

#include "fuse/session/conversions.h"
#include "fuse/session/reply_writer.h"
#include "fuse/session/request_context.h"

namespace hlfs {
namespace {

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

Task<Status> change_lock(MountedFileSystem& file_system, FileHandle& handle, uint32_t thread_id, FileLock lock,
                         std::function<bool()> is_canceled) {
  OpenFileTable& open_files = file_system.get_open_files();
  const bool may_weaken_record_lock =
      !lock.is_flock && lock.mode != proto::LOCK_MODE_EXCLUSIVE && handle.file->holds_record_lock(lock.owner);
  // The kernel names no process in an unlock.
  if (!lock.is_flock && lock.mode == proto::LOCK_MODE_UNLOCKED) lock.process_id = read_process_id(thread_id);
  // It does not mark an OFD lock either. The caller is not in execve, whose FLUSH has released the owner's locks.
  if (may_weaken_record_lock && open_files.get_writers().has_other_writer(lock.process_id))
    lock.may_be_inherited = !(co_await file_system.get_state().processes.read_call(thread_id)).changes_process_lock();
  co_return co_await open_files.change_lock(handle, lock, std::move(is_canceled));
}

void start_lock_change(fuse_req_t request, const fuse_file_info* info, FileLock lock, bool may_wait) {
  std::function<bool()> is_canceled;
  if (may_wait) is_canceled = [request] { return fuse_req_interrupted(request) != 0; };
  const uint32_t thread_id = fuse_req_ctx(request)->pid;
  start_request(request,
                change_lock(get_file_system(request), get_handle(info), thread_id, lock, std::move(is_canceled)),
                send_success);
}

Task<Status> close_descriptor(RequestContext& context, FileHandle& handle, uint64_t lock_owner, uint32_t thread_id) {
  // Another thread's close is usually that of an inherited descriptor.
  if (handle.writer_thread_id == thread_id) handle.file->send_last_write();
  const bool holds_lock = handle.file->holds_record_lock(lock_owner);
  const bool is_exit =
      (holds_lock || handle.file->has_overdue_write()) && (thread_id == 0 || is_thread_exiting(thread_id));
  const Status status = co_await context.file_system.get_open_files().flush(
      handle, lock_owner, is_exit, holds_lock ? read_process_id(thread_id) : 0);
  // An exit, an execve, dup2 and close_range discard the result.
  handle.has_returned_close_error = false;
  if (!status && !is_exit) {
    const SystemCall call = co_await context.file_system.get_state().processes.read_call(thread_id);
    handle.has_returned_close_error = call.number == SYS_close;
  }
  co_return status;
}

// Replaces close_descriptor(), and waits only for the writes that may be those of the killed process.
Task<> close_after_kill(RequestContext& context, FileHandle& handle, uint64_t lock_owner, uint32_t thread_id) {
  if (handle.is_writable() && handle.open_node.divided_append) {
    Task<Status> task = context.file_system.get_open_files().discard_killed_append(handle);
    std::ignore = co_await context.file_system.get_open_files().get_writers().track_write(*handle.file, thread_id,
                                                                                          std::move(task));
  }
  handle.get_page_cache().record_close(handle.access_mode);
  // The flush may have been canceled before it started the unlock, which continues in the background.
  const uint32_t process_id = read_process_id(thread_id);
  const FileLock unlock{.mode = proto::LOCK_MODE_UNLOCKED, .owner = lock_owner, .process_id = process_id};
  std::ignore = co_await run_with_timeout(context.client.get_runtime(), 0s, handle.file->change_lock(unlock));
  if (handle.is_writable() && !handle.file->has_overdue_write() &&
      context.file_system.get_open_files().get_writers().may_have_writes(handle.file->get_file_id(), process_id)) {
    std::ignore = co_await handle.file->flush_and_keep_error();
  }
}

void add_close_handlers(fuse_lowlevel_ops& handlers) {
  handlers.flush = [](fuse_req_t request, fuse_ino_t, fuse_file_info* info) {
    RequestContext& context = get_context(request);
    const uint32_t thread_id = fuse_req_ctx(request)->pid;
    start_request(request, close_descriptor(context, get_handle(info), info->lock_owner, thread_id), send_success,
                  SignalDetection::kPolling, close_after_kill(context, get_handle(info), info->lock_owner, thread_id));
  };
  handlers.release = [](fuse_req_t request, fuse_ino_t, fuse_file_info* info) {
    FileHandle& handle = get_handle(info);
    get_open_files(request).get_writers().prune_writers(*handle.file);
    start_request(request, get_open_files(request).release_file(handle), send_success);
  };
}

Task<Status> write_back_page(FileHandle& handle, uint64_t offset, Buffer data) {
  const Status status = co_await handle.get_page_cache().write_back(*handle.file, offset, std::move(data));
  // The kernel regards the pages as clean. Those that wait behind an overdue write may still be stored.
  if (!status && !handle.file->has_overdue_write()) handle.file->record_lost_write(status.error());
  co_return status;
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
    if (!handle.file->has_writes()) {
      const std::string path = get_file_system(request).get_state().nodes.get_path(handle.open_node.node.id);
      handle.file->set_path(get_context(request).mount_point + path);
    }
    const Buffer data(std::string(bytes, size));
    const uint32_t thread_id = info->writepage ? WriterTracker::kUnknownId : fuse_req_ctx(request)->pid;
    if (!info->writepage) handle.writer_thread_id = thread_id;
    Task<Status> write = info->writepage
                             ? write_back_page(handle, offset, data)
                             : get_open_files(request).serve_write(get_caller(request), handle, offset, data,
                                                                   info->flags, get_transfer_mode(info));
    start_request(request, get_open_files(request).get_writers().track_write(*handle.file, thread_id, std::move(write)),
                  [size](fuse_req_t request) { fuse_reply_write(request, size); });
  };
  handlers.retrieve_reply = [](fuse_req_t request, void* cookie, fuse_ino_t, off_t, fuse_bufvec* pages) {
    const std::unique_ptr<Future<std::string>> content(static_cast<Future<std::string>*>(cookie));
    content->set_value(std::string(static_cast<const char*>(pages->buf[0].mem), pages->buf[0].size));
    fuse_reply_none(request);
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
