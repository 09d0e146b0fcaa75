// Completes the WRITE requests of OpenFileTable with what only the caller's system call tells.
#include <fcntl.h>
#include <sys/syscall.h>

#include "fuse/content/open_file_table.h"
#include "routing/router.h"

namespace hlfs {
namespace {

// The next part usually arrives sooner, and then no helper thread is needed.
constexpr Duration kLockWaitDelay = 1ms;
// That of Linux 6.12, which passes a write of io_uring to fuse_direct_IO only with O_DIRECT.
constexpr uint32_t kSynchronousDirectWriteVersion = 41;
constexpr size_t kMaximumIoUringOffsetCount = 1 << 16;
constexpr size_t kRequestPageCount = 256;

// A write holds the inode's lock until its last part. It ends early after a fatal signal or at an invalid address.
Task<> detect_end_of_call(PageCache::Context& context, NodeId node_id, const DividedAppend& append) {
  co_await sleep_for(context.runtime, kLockWaitDelay);
  size_t size = 0;
  do {  // Without a length, a part that has arrived meanwhile may belong to the next call.
    size = append.data.size();
    co_await context.kernel_cache.wait_for_lock(node_id);
  } while (append.has_unknown_length && append.data.size() != size);
  append.has_ended.set_value(true);
}

// The kernel ends a request after kRequestPageCount pages, and after a partial page that is not up to date.
bool may_precede_another_part(uint64_t offset, size_t length, TransferMode mode) {
  return length > (kRequestPageCount - 1) * get_page_size() ||
         (mode == TransferMode::kPageCache && length < get_page_size() && (offset + length) % get_page_size() == 0);
}

// Every user can read the name of a thread. With O_NONBLOCK, io_uring writes on the thread that submits.
bool may_use_io_uring(uint32_t thread_id, const SystemCall& call, int flags) {
  if (!call.is_unreadable()) return call.is_unknown();
  const ProcessStatus status(thread_id);
  return (flags & O_NONBLOCK) != 0 || status.get_value("Name").empty() || status.get_value("Name").starts_with("iou-");
}

// Without the page cache, fuse_direct_IO does not advance the position for io_uring. An append does not use it.
Status check_position(FileHandle& handle, uint32_t thread_id, const SystemCall& call, uint64_t offset, int flags) {
  if (!handle.bypasses_page_cache || (flags & O_APPEND) != 0 || call.has_explicit_offset()) return {};
  if (handle.io_uring_write_offsets.contains(offset)) {
    return make_error(ErrorCode::kNotSupported, "io_uring has left the position at offset={}", offset);
  }
  if (!may_use_io_uring(thread_id, call, flags)) return {};
  if (handle.io_uring_write_offsets.size() == kMaximumIoUringOffsetCount) handle.io_uring_write_offsets.clear();
  handle.io_uring_write_offsets.insert(offset);
  return {};
}

// A killed caller never receives the short count, so its parts need not be stored, unless they have advanced a position
// that other processes can share, or a reader may have seen them.
bool may_discard_parts(const OpenNode& open_node) {
  const DividedAppend& append = *open_node.divided_append;
  if (append.data.size() >= append.length || !append.call.has_explicit_offset() || append.was_read) return false;
  // The kernel has raised its size, so another handle can read the parts from a cached page.
  if (append.is_append) return open_node.node.content.handle_count == 1;
  if (append.call.arguments[3] != append.offset) return false;  // Earlier parts are stored.
  // fuse_fill_write_pages ends a request after a partial page that is not up to date.
  const bool is_partial_page =
      append.data.size() < get_page_size() && (append.offset + append.data.size()) % get_page_size() == 0;
  return (append.is_overwrite && is_partial_page) || !open_node.page_cache->has_reader_and_writer();
}

// A WRITE keeps its last page locked if it covers only a part of it. A fault beyond the size does not wait for that.
bool may_lock_mapped_page(const OpenNode& open_node, uint64_t offset, size_t length, TransferMode mode) {
  const uint64_t page_offset = (offset + length - 1) / get_page_size() * get_page_size();
  const bool is_partial = offset > page_offset || offset + length < page_offset + get_page_size();
  return mode == TransferMode::kPageCache && is_partial && open_node.page_cache->has_reader_and_writer() &&
         page_offset < open_node.node.content.size_bounds.get_possible_range().maximum;
}

// Only the holder of `mutex` waits for `bytes`, so requests with a smaller `length` cannot overtake it.
Task<ScopeGuard> acquire_in_order(Semaphore& mutex, Semaphore& bytes, size_t length) {
  const ScopeGuard lock = co_await mutex.acquire();
  co_return co_await bytes.acquire(length);
}

}  // namespace

Task<Status> OpenFileTable::serve_write(Caller caller, FileHandle& handle, uint64_t offset, Buffer data, int flags,
                                        TransferMode mode) {
  const Status status = co_await accept_write(std::move(caller), handle, offset, data, flags, mode);
  if (!status && mode == TransferMode::kPageCache) co_await handle.get_page_cache().drop_refused_write(offset, data);
  co_return status;
}

Task<Status> OpenFileTable::accept_write(Caller caller, FileHandle& handle, uint64_t offset, Buffer data, int flags,
                                         TransferMode mode) {
  OpenNode& open_node = handle.open_node;
  if (mode == TransferMode::kDirect) handle.failed_writer_thread_id = caller.thread_id;
  // Any request can be a part: the kernel also ends one at an absent source page, or a page that is not up to date.
  const SystemCall call = co_await page_context_.processes.read_call(caller.thread_id);
  flags = call.apply_write_flags(flags);
  if (call.number == SYS_io_submit) {
    HLFS_CO_TRY_ASSIGN(flags, co_await apply_aio_flags(caller.thread_id, call, handle, offset, data, flags));
  }
  if (protocol_version_ > kSynchronousDirectWriteVersion || (flags & O_DIRECT) != 0) {
    HLFS_CO_TRY(check_position(handle, caller.thread_id, call, offset, flags));
  }
  const std::optional<UnfinishedWrite> previous = std::exchange(handle.unfinished_write, {});
  const bool starts_call = !previous || !previous->may_continue_with(caller.thread_id, call, offset);
  if (!starts_call && previous->has_stored_part()) {
    co_return co_await acknowledge_stored_part(handle, *previous, data.size());
  }
  const UnfinishedWrite remainder{caller.thread_id, call, offset + data.size()};
  std::shared_ptr<DividedAppend> append = open_node.divided_append;
  const bool is_buffered_append = (flags & O_APPEND) != 0 && !handle.needs_commit(flags);
  const bool may_continue = may_precede_another_part(offset, data.size(), mode);
  if (!append || !append->is_continued_by(caller.thread_id, call, offset) ||
      (append->has_unknown_length &&
       (starts_call || !is_buffered_append || append->data.size() + data.size() > append->length))) {
    co_await open_node.finish_divided_append();
    HLFS_CO_TRY(std::exchange(handle.next_write_status, {}));
    uint64_t length = co_await page_context_.processes.read_write_length(caller.thread_id, call, offset);
    const bool has_unknown_length = length == 0;
    if (has_unknown_length && is_buffered_append && may_continue) length = kTransferBlockBytes;
    if (length <= data.size() || length > kTransferBlockBytes) {
      HLFS_CO_TRY(co_await write(caller, handle, offset, std::move(data), flags, mode));
      if (length == 0) handle.unfinished_write = remainder;
      handle.failed_writer_thread_id.reset();
      co_return {};
    }
    ScopeGuard reservation = co_await reserve_append_bytes(length);
    // fuse_direct_io reports an error only for the first part.
    if (starts_call && handle.needs_commit(flags)) {
      Buffer call_data(co_await page_context_.processes.read_write_data(caller.thread_id, call, length));
      if (call_data.get_view().starts_with(data.get_view())) {
        const UnfinishedWrite stored{caller.thread_id, call, offset, offset + call_data.size()};
        HLFS_CO_TRY(co_await store_data(caller, handle, offset, std::move(call_data), flags, mode, &reservation));
        co_return co_await acknowledge_stored_part(handle, stored, data.size());
      }
    }
    const bool is_append = (flags & O_APPEND) != 0;
    std::optional<std::string> call_data;
    // After any other call, the added parts would lie beyond a position or a size at which the kernel continues.
    if (starts_call && !is_append && call.has_explicit_offset() && call.arguments[3] == offset &&
        !may_lock_mapped_page(open_node, offset, data.size(), mode)) {
      // The buffer may map a page that another request has locked.
      call_data = co_await run_with_timeout(client_.get_runtime(), kDeadlockTimeout,
                                            page_context_.processes.read_write_data(caller.thread_id, call, length));
    }
    if (is_stopping_) co_return make_error(ErrorCode::kIoError, "the mount is stopping");
    HLFS_CO_TRY(handle.file->check_writable());
    const bool is_overwrite =
        !is_append && offset + length <= open_node.node.content.size_bounds.get_possible_range().minimum;
    append = open_node.divided_append = std::make_shared<DividedAppend>(caller.thread_id, call, offset, length,
                                                                        is_append, is_overwrite, has_unknown_length);
    append->data.reserve(length);
    if (call_data && call_data->size() == length) append->call_data = std::move(*call_data);
    open_node.append_tasks.spawn(store_divided_append(caller, handle, flags, mode, std::move(reservation)));
  }
  append->data += data.get_view();
  append->last_part_time = client_.get_router().get_clock().generate_timestamp();
  if (append->has_unknown_length && !may_continue) append->length = append->data.size();
  if (append->data.size() >= append->length) {
    // The position will not include this part.
    const ScopeGuard on_cancel([&] {
      if (append->is_append || append->is_stored.is_ready()) return;
      append->data.resize(append->data.size() - data.size());
      append->store_ended.notify_all();
    });
    co_await open_node.finish_divided_append();
    HLFS_CO_TRY(append->status);
  } else if (!append->is_overwrite) {
    // The kernel raises its size if the call ends here.
    open_node.node.content.size_bounds.include_higher_size(offset + data.size());
    if (mode == TransferMode::kDirect) co_await handle.get_page_cache().drop_pages({offset});
    co_await handle.get_page_cache().get_readers().wait_for_threads(caller.thread_id);
  }
  if (append->data.size() < append->length) handle.unfinished_write = remainder;
  handle.failed_writer_thread_id.reset();
  co_return {};
}

// A request does not name its write, so it is recognized by its offset and its bytes.
Task<Result<int>> OpenFileTable::apply_aio_flags(uint32_t thread_id, SystemCall call, FileHandle& handle,
                                                 uint64_t offset, Buffer data, int flags) {
  ProcessInspector& processes = page_context_.processes;
  const AioRemainder previous = std::exchange(handle.aio_remainder, {});
  const std::vector<AioWrite> writes = co_await processes.read_aio_writes(thread_id, call, handle.open_node.node.id);
  std::set<int> candidates;
  for (const AioWrite& write : writes) candidates.insert(write.apply_flags(flags));
  if (candidates.size() < 2) co_return candidates.empty() ? flags : *candidates.begin();

  candidates.clear();
  uint64_t end_offset = 0;
  if (previous.range.begin == offset && offset < previous.range.end) {
    candidates.insert(previous.flags);
    end_offset = previous.range.end;
  }
  bool equals_positional_write = false;
  bool equals_append = !candidates.empty() && (previous.flags & O_APPEND) != 0;
  for (const AioWrite& write : writes) {
    const bool is_append = (write.apply_flags(flags) & O_APPEND) != 0;
    if (!is_append && write.call.arguments[3] != offset) continue;
    if (co_await processes.read_write_data(thread_id, write.call, data.size()) != data.get_view()) continue;
    candidates.insert(write.apply_flags(flags));
    const uint64_t length = co_await processes.read_write_length(thread_id, write.call, offset);
    end_offset = std::max(end_offset, offset + length);
    equals_positional_write |= !is_append && length == data.size();
    equals_append |= is_append && length <= data.size();
  }
  // The first part of a longer append would start at the kernel's size, which includes each earlier write.
  const uint64_t minimum_size = handle.open_node.node.content.size_bounds.get_expected_range().minimum;
  if (equals_positional_write && !equals_append && offset < minimum_size) co_return flags & ~O_APPEND;
  if (candidates.size() != 1) {
    co_return make_error(ErrorCode::kNotSupported, "the write at offset={} may or may not be an append", offset);
  }
  handle.aio_remainder = {{offset + data.size(), end_offset}, *candidates.begin()};
  co_return handle.aio_remainder.flags;
}

Task<Status> OpenFileTable::acknowledge_stored_part(FileHandle& handle, UnfinishedWrite write, size_t length) {
  const ByteRange range{write.next_offset, write.next_offset + length};
  if (range.end > write.stored_end_offset) {
    co_return make_error(ErrorCode::kIoError, "the buffer of thread_id={} was mapped during its write",
                         write.thread_id);
  }
  co_await handle.open_node.size_updater.prepare_extension(write.thread_id, range);
  write.next_offset = range.end;
  if (write.has_stored_part()) handle.unfinished_write = write;
  handle.failed_writer_thread_id.reset();
  co_return {};
}

// The holders may wait for a page that this write has locked, or for one unreachable shard. So after a timeout, the
// write may borrow its memory instead.
Task<ScopeGuard> OpenFileTable::reserve_append_bytes(size_t length) {
  std::optional<ScopeGuard> reservation;
  Notifier acquired;
  TaskScope scope;  // The task keeps its position in the queue across timeouts.
  scope.spawn(
      store_result(acquire_in_order(reservation_mutex_, divided_append_bytes_, length), reservation, &acquired));
  do {
    if (!reservation) co_await wait_with_timeout(client_.get_runtime(), acquired, kDeadlockTimeout);
    if (reservation) co_return std::move(*reservation);
  } while (!may_borrow_append_bytes());
  const size_t byte_count = 2 * length;  // The parts, and their copy for the client.
  borrowed_append_bytes_ += byte_count;
  borrow_time_ = get_time();
  co_return ScopeGuard([this, byte_count] { borrowed_append_bytes_ -= byte_count; });
}

// The limit is the free space of the client's buffer. Beyond it, one write per timeout continues while all holders wait
// for the kernel, because they may still wait for that write.
bool OpenFileTable::may_borrow_append_bytes() {
  const size_t free_bytes = client_.get_free_write_buffer_bytes();
  if (borrowed_append_bytes_ < free_bytes) return true;
  const auto is_storing_parts = [](const auto& entry) {
    return entry.second->divided_append && entry.second->divided_append->has_ended.is_ready();
  };
  return free_bytes != 0 && get_time() >= borrow_time_ + kDeadlockTimeout &&
         std::ranges::none_of(open_nodes_, is_storing_parts);
}

Task<> OpenFileTable::store_divided_append(Caller caller, FileHandle& handle, int flags, TransferMode mode,
                                           ScopeGuard reservation) {
  OpenNode& open_node = handle.open_node;
  const std::shared_ptr<DividedAppend> append = open_node.divided_append;
  bool is_complete = false;
  Buffer content;  // May include the parts that a killed call has not sent.
  const ScopeGuard on_end([&] {
    open_node.divided_append.reset();
    if (!append->status) handle.append_status = handle.next_write_status = append->status;
    const ByteRange range{append->offset, append->offset + std::max(append->data.size(), content.size())};
    if (!is_complete && append->is_overwrite) open_node.size_updater.start_dropping_pages(range);
    if (!is_complete && !append->is_overwrite) open_node.size_updater.repair_extension(range);
    append->is_stored.set_value(true);
  });
  // A killed thread disappears at once, but its process remains until the FLUSH.
  const uint32_t process_id = read_process_id(append->thread_id);
  std::optional<Status> status;
  TaskScope scope;
  scope.spawn(detect_end_of_call(page_context_, open_node.node.id, *append));
  co_await append->has_ended.get_value();
  scope.cancel_all();
  const bool may_add_parts = !append->call_data.empty();
  while (!status) {
    if (may_discard_parts(open_node) && is_being_killed(process_id)) co_return;
    if (content.empty() || !may_add_parts)
      content =
          append->take_content(may_add_parts && append->data.size() < append->length && is_being_killed(process_id));
    Task<Status> task =
        write(caller, handle, append->offset, content, flags, mode, &reservation, append->get_write_time());
    scope.spawn(store_result(std::move(task), status, &append->store_ended));
    if (!status) co_await append->store_ended.wait();
    scope.cancel_all();
  }
  append->status = *status;
  // Only a call that waits for its last part learns of the error.
  if (!*status && append->data.size() < append->length) handle.file->record_lost_write(status->error());
  is_complete = append->status && append->data.size() >= append->length;
}

Task<Status> OpenFileTable::discard_killed_append(FileHandle& handle) {
  const std::shared_ptr<DividedAppend> append = handle.open_node.divided_append;
  if (!append) co_return {};
  const uint32_t thread_id = append->thread_id;
  if (!is_being_killed(thread_id) && page_context_.processes.read_scheduling_state(thread_id)) co_return {};
  // The parts have advanced a position at which other processes can continue, or their call may have returned.
  if (append->has_unknown_length || (!append->is_append && !append->call.has_explicit_offset())) {
    co_await append->is_stored.get_value();
    co_return append->status;
  }
  handle.open_node.append_tasks.cancel_all();
  co_return append->status;
}

Task<> OpenFileTable::collect_held_writes(FileId file_id) {
  const OpenNode* open_node = find_open_node(file_id);
  const std::shared_ptr<DividedAppend> append = open_node != nullptr ? open_node->divided_append : nullptr;
  if (!append || !append->has_unknown_length) co_return;
  // The holder of the inode's lock may itself wait for a recall.
  co_await run_with_timeout(client_.get_runtime(), kDeadlockTimeout, append->has_ended.get_value());
  co_await append->finish_call();
}

Task<> OpenFileTable::collect_all_held_writes() {
  std::vector<FileId> file_ids;
  for (const auto& [file_id, open_node] : open_nodes_) {
    if (open_node->divided_append) file_ids.push_back(file_id);
  }
  for (const FileId file_id : file_ids) co_await collect_held_writes(file_id);
}

Task<bool> OpenFileTable::wait_for_divided_appends() {
  is_stopping_ = true;
  const ScopeGuard suspension = client_.suspend_write_limit();
  while (true) {
    const auto found =
        std::ranges::find_if(open_nodes_, [](const auto& entry) { return entry.second->divided_append != nullptr; });
    if (found == open_nodes_.end()) co_return true;
    co_await found->second->wait_for_divided_append();
  }
}

Task<Status> OpenFileTable::sync_file(FileHandle& handle) {
  co_await handle.open_node.finish_divided_append();
  handle.next_write_status = {};
  HLFS_CO_TRY(co_await handle.open_node.size_updater.run_as_lock_holder(handle.file->flush()));
  HLFS_CO_TRY(co_await handle.get_page_cache().check_stores(*handle.file, /*clears_error=*/true));
  co_return std::exchange(handle.append_status, {});
}

Task<> OpenFileTable::finish_divided_append(FileId file_id) {
  if (const OpenNode* open_node = find_open_node(file_id)) co_await open_node->finish_divided_append();
}

// After a failed write beyond its size, fuse_direct_IO sends that size, which may lack the data of other mounts. It
// ignores the result.
Task<Status> OpenFileTable::admit_truncation(uint32_t thread_id, FileHandle& handle, uint64_t size) {
  if (std::exchange(handle.failed_writer_thread_id, {}) != thread_id) co_return {};
  const SizeBounds::Range kernel_sizes = handle.open_node.node.content.size_bounds.get_possible_range();
  if (size < kernel_sizes.minimum || size > kernel_sizes.maximum) co_return {};
  if ((co_await page_context_.processes.read_call(thread_id)).is_ftruncate()) co_return {};
  co_return make_error(ErrorCode::kIoError, "size={} is the kernel's rollback of a failed write", size);
}

}  // namespace hlfs
