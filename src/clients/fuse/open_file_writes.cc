// Completes the WRITE requests of OpenFileTable with what only the caller's system call tells.
#include <fcntl.h>

#include "fuse/open_file_table.h"

namespace hlfs {
namespace {

// The next part usually arrives sooner, and then no helper thread is needed.
constexpr Duration kLockWaitDelay = 1ms;

// A write holds the inode's lock until its last part. It ends early after a fatal signal or at an invalid address.
Task<> detect_end_of_call(PageCache::Context& context, NodeId node_id, Future<bool> has_ended) {
  co_await sleep_for(context.runtime, kLockWaitDelay);
  co_await context.kernel_cache.wait_for_lock(node_id);
  has_ended.set_value(true);
}

}  // namespace

Task<Status> OpenFileTable::serve_write(Caller caller, FileHandle& handle, uint64_t offset, Buffer data, int flags,
                                        TransferMode mode) {
  OpenNode& open_node = handle.open_node;
  if (mode == TransferMode::kDirect) handle.failed_writer_thread_id = caller.thread_id;
  const auto get_kernel_size = [&] { return open_node.node.content.size_bounds.get_possible_range().minimum; };
  // fuse_fill_write_pages ends a request after a partial page that is not up to date.
  const bool may_be_first_part = mode == TransferMode::kPageCache && data.size() < get_page_size() &&
                                 (offset + data.size()) % get_page_size() == 0;
  const bool is_contiguous = std::exchange(handle.last_write_end_offset, offset + data.size()) == offset;
  SystemCall call;
  if ((flags & O_APPEND) != 0 || offset >= get_kernel_size() || may_be_first_part || open_node.divided_append) {
    call = co_await page_context_.processes.read_call(caller.thread_id);
    flags = call.apply_write_flags(flags);
  }
  std::shared_ptr<DividedAppend> append = open_node.divided_append;
  if (!append || !append->is_continued_by(caller.thread_id, call, offset)) {
    co_await open_node.finish_divided_append();
    HLFS_CO_TRY(std::exchange(handle.next_write_status, {}));
    uint64_t length = 0;
    const bool is_overwrite = (flags & O_APPEND) == 0;
    if (!is_overwrite || (may_be_first_part && !(is_contiguous && call.may_end_with_part(offset, data.size()))))
      length = co_await page_context_.processes.read_write_length(caller.thread_id, call, offset);
    // An overwrite is complete with its second part, whose pages are readable at once.
    if (is_overwrite) length = offset + length <= get_kernel_size() ? std::min(length, data.size() + 1) : 0;
    if (length <= data.size() || length > kTransferBlockBytes) {
      HLFS_CO_TRY(co_await write(caller, handle, offset, std::move(data), flags, mode));
      handle.failed_writer_thread_id.reset();
      co_return {};
    }
    HLFS_CO_TRY(handle.file->check_writable());
    append = open_node.divided_append =
        std::make_shared<DividedAppend>(caller.thread_id, call, offset, length, is_overwrite);
    open_node.append_tasks.spawn(store_divided_append(caller, handle, flags, mode));
  }
  append->data += data.get_view();
  if (append->data.size() >= append->length) {
    co_await open_node.finish_divided_append();
    HLFS_CO_TRY(append->status);
  } else if (!append->is_overwrite) {
    // The kernel raises its size if the call ends here.
    open_node.node.content.size_bounds.include_higher_size(offset + data.size());
    if (mode == TransferMode::kDirect) co_await handle.get_page_cache().drop_pages({offset});
    co_await handle.get_page_cache().get_readers().wait_for_threads(caller.thread_id);
  }
  handle.failed_writer_thread_id.reset();
  co_return {};
}

Task<> OpenFileTable::store_divided_append(Caller caller, FileHandle& handle, int flags, TransferMode mode) {
  OpenNode& open_node = handle.open_node;
  const std::shared_ptr<DividedAppend> append = open_node.divided_append;
  bool is_complete = false;
  const ScopeGuard on_end([&] {
    open_node.divided_append.reset();
    const ByteRange range{append->offset, append->offset + append->data.size()};
    if (!is_complete && append->is_overwrite) open_node.size_updater.start_dropping_pages(range);
    if (!is_complete && !append->is_overwrite) open_node.size_updater.repair_extension(range);
    append->is_stored.set_value(true);
  });
  // A killed thread disappears at once, but its process remains until the FLUSH.
  const uint32_t process_id = read_process_id(append->thread_id);
  TaskScope scope;
  scope.spawn(detect_end_of_call(page_context_, open_node.node.id, append->has_ended));
  co_await append->has_ended.get_value();
  scope.cancel_all();
  // The kernel has raised its size for an append, so another handle can read the parts from a cached page.
  const bool may_be_visible = append->was_read || (!append->is_overwrite && open_node.node.content.handle_count > 1);
  // A killed caller never receives the short count, so its parts need not be stored, unless they have advanced a
  // position that other processes can share.
  const bool may_discard = append->data.size() < append->length && append->call.has_explicit_offset();
  if (may_discard && !may_be_visible && is_being_killed(process_id)) co_return;
  append->status = co_await write(caller, handle, append->offset, Buffer(append->data), flags, mode);
  if (!append->status) handle.append_status = handle.next_write_status = append->status;
  is_complete = append->status && append->data.size() >= append->length;
}

void OpenFileTable::discard_killed_append(FileHandle& handle) {
  if (!handle.open_node.divided_append) return;
  const uint32_t thread_id = handle.open_node.divided_append->thread_id;
  if (is_being_killed(thread_id) || !page_context_.processes.read_scheduling_state(thread_id)) {
    handle.open_node.append_tasks.cancel_all();
  }
}

Task<Status> OpenFileTable::sync_file(FileHandle& handle) {
  co_await handle.open_node.finish_divided_append();
  handle.next_write_status = {};
  HLFS_CO_TRY(co_await handle.file->flush());
  co_return std::exchange(handle.append_status, {});
}

// After a failed write beyond its size, fuse_direct_IO sends that size, which may lack the data of other mounts. It
// ignores the result.
Task<Status> OpenFileTable::admit_truncation(uint32_t thread_id, FileHandle& handle, uint64_t size) {
  co_await handle.open_node.finish_divided_append();
  if (std::exchange(handle.failed_writer_thread_id, {}) != thread_id) co_return {};
  const SizeBounds::Range kernel_sizes = handle.open_node.node.content.size_bounds.get_possible_range();
  if (size < kernel_sizes.minimum || size > kernel_sizes.maximum) co_return {};
  if ((co_await page_context_.processes.read_call(thread_id)).is_ftruncate()) co_return {};
  co_return make_error(ErrorCode::kIoError, "size={} is the kernel's rollback of a failed write", size);
}

}  // namespace hlfs
