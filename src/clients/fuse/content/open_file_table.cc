#include "fuse/content/open_file_table.h"

#include <fcntl.h>
#include <unistd.h>

#include <algorithm>

#include "client/session.h"
#include "common/check.h"

namespace hlfs {
namespace {

// The kernel's __FMODE_EXEC: the open belongs to execve.
constexpr int kExecuteFlag = 040;
// The kernel cannot lower its size while an extending write waits for the page of a READ.
constexpr uint64_t kMaximumFailedLoweringCount = 20;
constexpr Duration kSizePollInterval = 10ms;

proto::PrivilegeRemoval set_writer(const Caller& caller, OpenFile& file) {
  const proto::PrivilegeRemoval removal = get_removal_for_write(caller, file.get_cached_attributes());
  file.set_privilege_removal(removal);
  return removal;
}

bool is_for_writing(int flags) { return (flags & O_ACCMODE) != O_RDONLY; }

// The page cache divides an append at page boundaries. Other descriptors must use it: without it, io_uring does not
// advance the position, and a read into a mapping is lost if the mapped file's pages are dropped meanwhile.
bool should_bypass_page_cache(int flags) { return (flags & (O_ACCMODE | O_APPEND)) == (O_WRONLY | O_APPEND); }

// The kernel drops the pages after it has received the reply to the open. Until then, another open must drop them too.
void confirm_page_cache(FileHandle& handle) {
  std::optional<CachedVersion>& version = handle.open_node.node.content.cached_version;
  if (version && version->data_version == handle.unconfirmed_data_version) version->is_older_content_dropped = true;
  handle.unconfirmed_data_version.reset();
}

}  // namespace

int get_access_mask(int flags) {
  if ((flags & kExecuteFlag) != 0) return X_OK;
  const int read_mask = (flags & O_ACCMODE) == O_WRONLY ? 0 : R_OK;
  return is_for_writing(flags) || (flags & O_TRUNC) != 0 ? read_mask | W_OK : read_mask;
}

proto::DelegationMode get_delegation_mode(int flags) {
  if (!is_for_writing(flags)) return proto::DELEGATION_MODE_NONE;
  // The kernel takes the position of an append from its size, which only a recall updates in time.
  const bool needs_recalls = (flags & O_ACCMODE) == O_RDWR || (flags & O_APPEND) != 0;
  return needs_recalls ? proto::DELEGATION_MODE_MAPPING : proto::DELEGATION_MODE_BUFFERING;
}

OpenFileTable::OpenFileTable(Client& client, KernelCache& kernel_cache, ProcessInspector& processes, NodeTable& nodes,
                             size_t page_base_bytes)
    : client_(client),
      kernel_cache_(kernel_cache),
      page_context_{client.get_runtime(), kernel_cache, processes, nodes, {page_base_bytes}} {
  client_.set_file_observer(this);
}

OpenNode* OpenFileTable::find_open_node(FileId file_id) const {
  const auto found = open_nodes_.find(file_id);
  return found == open_nodes_.end() ? nullptr : found->second.get();
}

void OpenFileTable::handle_foreign_change(FileId file_id) {
  OpenNode* open_node = find_open_node(file_id);
  if (open_node == nullptr) return;
  open_node->node.content.cached_version.reset();
  open_node->page_cache->handle_foreign_change();
  open_node->size_updater.start_update();
}

Task<> OpenFileTable::collect_stores(FileId file_id) {
  const ScopeGuard recall = truncations_.register_recall(file_id);
  if (const OpenNode* open_node = find_open_node(file_id)) co_await open_node->page_cache->collect_changed_pages({});
}

Task<> OpenFileTable::collect_removed_stores(FileId file_id, uint64_t begin, uint64_t end) {
  const OpenNode* open_node = find_open_node(file_id);
  if (open_node == nullptr) co_return;
  const std::shared_ptr<PageCache> page_cache = open_node->page_cache;
  // The unchanged pages are dropped too, because a later store of their former value would not be written.
  co_await truncations_.collect_stores(file_id, begin, page_cache->collect_stores({begin, end}));
}

Task<> OpenFileTable::drop_outdated_pages(FileId file_id) {
  const OpenNode* open_node = find_open_node(file_id);
  if (open_node == nullptr) co_return;
  const std::shared_ptr<PageCache> page_cache = open_node->page_cache;
  const ScopeGuard recall = truncations_.register_recall(file_id);
  if (open_node->size_updater.get_file()->get_changes().has_unclassified_version())
    co_await page_cache->drop_foreign_changes();
  co_await page_cache->drop_outdated_pages();
  co_await update_mapped_size(file_id);
}

// A mapping ends at the kernel's size, and so does the writeback of its stores. The update needs the inode's lock,
// whose holder may be a synchronous write that waits for the recalling mount.
Task<> OpenFileTable::update_mapped_size(FileId file_id) {
  OpenNode* open_node = find_open_node(file_id);
  if (open_node == nullptr) co_return;
  const Instant deadline = get_time() + kDeadlockTimeout;
  const Future<uint64_t> size = open_node->size_updater.request_update();
  while (!co_await run_with_timeout(client_.get_runtime(), kSizePollInterval, size.get_value())) {
    open_node = find_open_node(file_id);
    if (open_node == nullptr || open_node->synchronous_write_count != 0 || get_time() >= deadline) co_return;
  }
}

void OpenFileTable::handle_missed_recall(FileId file_id) {
  if (const OpenNode* open_node = find_open_node(file_id)) open_node->page_cache->handle_missed_recall();
}

// A direct read into a mapping pins its pages, and its data is lost if the kernel drops them meanwhile.
Task<bool> OpenFileTable::may_keep_mapped_pages(FileId file_id) {
  const OpenNode* open_node = find_open_node(file_id);
  if (open_node == nullptr || !open_node->page_cache->may_keep_pages()) co_return false;
  const std::shared_ptr<PageCache> page_cache = open_node->page_cache;
  const std::shared_ptr<OpenFile> file = open_node->size_updater.get_file();
  const uint64_t data_version = file->get_cached_attributes().data_version();
  // The replies tell whether another mount has produced that version, and whether the pages have unstored bytes.
  if (!co_await file->flush_and_keep_error()) co_return false;
  co_return page_cache->may_keep_pages() && file->get_changes().get_classified_version() >= data_version;
}

Task<FileHandle*> OpenFileTable::open_handle(Node& node, std::unique_ptr<OpenFile> file, int flags,
                                             uint32_t thread_id) {
  if ((flags & O_DIRECT) != 0) page_context_.direct_readers.record_use(thread_id);
  const bool keeps_mapped_pages = co_await may_keep_mapped_pages(node.file_id);
  FileHandle* handle = add_handle(node, std::move(file), flags);
  handle->keeps_page_cache |= keeps_mapped_pages;
  const ScopeGuard on_cancel([this, &handle] {
    if (handle == nullptr) return;
    // A failed open drops no pages.
    handle->unconfirmed_data_version.reset();
    remove_handle(*handle);
  });
  co_await handle->get_page_cache().drop_older_pages();
  co_await handle->open_node.size_updater.update_size();
  // filemap_splice_read sends no request for a cached page.
  if (!handle->bypasses_page_cache) handle->get_page_cache().get_readers().add_thread(thread_id, *handle);
  co_return std::exchange(handle, nullptr);
}

Task<Result<Attributes>> OpenFileTable::get_handle_attributes(uint32_t thread_id, FileHandle& handle) {
  confirm_page_cache(handle);
  handle.get_page_cache().get_readers().add_thread(thread_id, handle);
  handle.get_page_cache().get_readers().record_new_call(thread_id);
  Attributes attributes = handle.file->get_cached_attributes();
  if (!is_size_recent(handle)) {
    const Instant request_time = get_time();
    HLFS_CO_TRY_ASSIGN(attributes, co_await client_.get_attributes(handle.file->get_file_id()));
    handle.validated_at = request_time;
  }
  if (client_.has_foreign_writer(attributes) && (co_await page_context_.processes.read_call(thread_id)).is_seek()) {
    HLFS_CO_TRY(co_await client_.recall_buffered_writes(attributes));
    attributes = handle.file->get_cached_attributes();
  }
  Node& node = handle.open_node.node;
  node.content.size_bounds.observe_request(thread_id);
  SizeUpdater& size_updater = handle.open_node.size_updater;
  if (!size_updater.is_size_current()) {
    ScopeGuard holder;
    if ((co_await page_context_.processes.read_call(thread_id)).is_seek()) {
      // lseek holds the inode's lock, so the kernel has applied each earlier assignment.
      node.content.size_bounds.confirm_reply();
      holder = size_updater.get_inode_lock().register_holder();
    }
    co_await size_updater.update_size();
  }
  if (handle.open_node.has_cached_appends) {
    const SystemCall call = co_await page_context_.processes.read_call(thread_id);
    if (call.is_read()) co_await size_updater.exclude_writes(thread_id, call);
  }
  if (node.content.size_bounds.get_exact_size() != attributes.size()) kernel_cache_.invalidate_attributes(node.id);
  co_return attributes;
}

Task<Result<BufferList>> OpenFileTable::read(FileHandle& handle, uint64_t offset, size_t length, TransferMode mode,
                                             uint32_t thread_id) {
  confirm_page_cache(handle);
  ++handle.open_node.started_read_count;
  const ScopeGuard on_end([&handle] { ++handle.open_node.finished_read_count; });
  if (mode == TransferMode::kDirect) {
    page_context_.direct_readers.record_use(thread_id);
    // A write that ends at an invalid address returns before it is stored.
    const std::shared_ptr<DividedAppend> append = handle.open_node.divided_append;
    if (append) co_await run_with_timeout(client_.get_runtime(), kDeadlockTimeout, append->has_ended.get_value());
    if (append && append->has_ended.is_ready()) co_await append->is_stored.get_value();
    co_return co_await read_content(handle, offset, length);
  }
  PageCache& page_cache = handle.get_page_cache();
  const ScopeGuard running_read = page_cache.begin_read(thread_id, {offset, offset + length});
  std::optional<uint64_t> write_count = page_cache.get_write_count();
  SizeUpdater& size_updater = handle.open_node.size_updater;
  uint64_t failure_limit = size_updater.get_failed_lowering_count() + kMaximumFailedLoweringCount;
  while (true) {
    HLFS_CO_TRY_ASSIGN(BufferList data, co_await read_content(handle, offset, length));
    if (handle.open_node.divided_append) handle.open_node.divided_append->extend_read(offset, length, data);
    if (count_bytes(data) < length) page_cache.get_readers().add_thread(thread_id, handle);
    HLFS_CO_TRY(co_await page_cache.wait_for_extensions({offset, offset + length}, handle.file->get_changes()));
    const uint64_t timeout_count = size_updater.get_size_timeout_count();
    if (co_await size_updater.prepare_read({offset, offset + length}, offset + count_bytes(data))) {
      if (write_count && std::exchange(write_count, {}) != page_cache.get_write_count()) continue;
      page_cache.record_read({offset, offset + length}, data);
      co_return data;
    }
    if (count_bytes(data) < length && co_await size_updater.has_unreachable_size(offset + count_bytes(data))) {
      co_return make_error(ErrorCode::kUnexpectedFile);
    }
    if (truncations_.delays_truncation(handle.file->get_file_id()))
      failure_limit = size_updater.get_failed_lowering_count() + kMaximumFailedLoweringCount;
    // The kernel repeats a failed readahead, and a program repeats a read after EINTR.
    if (size_updater.get_failed_lowering_count() >= failure_limit) co_return make_error(ErrorCode::kCanceled);
    // The call that blocks the check of the kernel's size may wait for these pages.
    if (size_updater.get_size_timeout_count() != timeout_count) co_return make_error(ErrorCode::kCanceled);
  }
}

Task<Result<BufferList>> OpenFileTable::read_content(FileHandle& handle, uint64_t offset, size_t length) {
  const uint64_t size = handle.file->get_cached_attributes().size();
  return handle.file->read_buffers(offset,
                                   is_size_recent(handle) ? std::min(length, size - std::min(offset, size)) : length);
}

Task<Status> OpenFileTable::write(Caller caller, FileHandle& handle, uint64_t offset, Buffer data, int flags,
                                  TransferMode mode, ScopeGuard* reservation, std::optional<Timestamp> write_time) {
  const ByteRange range{offset, offset + data.size()};
  HLFS_CO_TRY(co_await store_data(caller, handle, offset, std::move(data), flags, mode, reservation, write_time));
  co_await handle.open_node.size_updater.prepare_extension(caller.thread_id, range);
  co_return {};
}

Task<Status> OpenFileTable::store_data(Caller caller, FileHandle& handle, uint64_t offset, Buffer data, int flags,
                                       TransferMode mode, ScopeGuard* reservation,
                                       std::optional<Timestamp> write_time) {
  confirm_page_cache(handle);
  OpenFile& file = *handle.file;
  set_writer(caller, file);
  const bool is_append = (flags & O_APPEND) != 0;
  const uint64_t end_offset = offset + data.size();
  if (mode == TransferMode::kPageCache) {
    handle.open_node.has_cached_appends |= is_append;
    HLFS_CO_TRY(co_await handle.get_page_cache().write_through(caller.thread_id, file, offset, std::move(data),
                                                               is_append, write_time));
  } else {
    const ByteRange range = is_append ? ByteRange{offset} : ByteRange{offset, end_offset};
    Task<Status> task =
        is_append ? file.append(std::move(data), write_time) : file.write(offset, std::move(data), write_time);
    HLFS_CO_TRY(co_await handle.get_page_cache().change_directly(range, std::move(task)));
  }
  if (handle.needs_commit(flags)) {
    if (reservation != nullptr) *reservation = ScopeGuard();
    ++handle.open_node.synchronous_write_count;
    const ScopeGuard on_end([&handle] { --handle.open_node.synchronous_write_count; });
    HLFS_CO_TRY(co_await file.flush());
  }
  co_return {};
}

Task<Result<uint64_t>> OpenFileTable::seek(FileHandle& handle, uint64_t offset, SeekTarget target) {
  co_await handle.open_node.finish_divided_append();
  co_await handle.get_page_cache().collect_stores_cheaply({offset});
  co_return co_await handle.file->seek(offset, target);
}

Task<> OpenFileTable::collect_all_stores() {
  std::vector<std::shared_ptr<PageCache>> page_caches;
  for (const auto& [file_id, open_node] : open_nodes_) page_caches.push_back(open_node->page_cache);
  for (const std::shared_ptr<PageCache>& page_cache : page_caches) co_await page_cache->collect_stores({});
}

Task<Status> OpenFileTable::allocate(Caller caller, FileHandle& handle, int mode, uint64_t offset, uint64_t length) {
  co_await handle.open_node.finish_divided_append();
  const int operation = mode & ~FALLOC_FL_KEEP_SIZE;
  if (operation != 0 && operation != FALLOC_FL_PUNCH_HOLE && operation != FALLOC_FL_ZERO_RANGE) {
    co_return make_error(ErrorCode::kNotSupported);
  }
  // At most the file's allocated bytes are within the range.
  if (const uint64_t allocated_bytes = handle.file->get_cached_attributes().allocated_bytes();
      operation != FALLOC_FL_PUNCH_HOLE && length > allocated_bytes) {
    HLFS_CO_TRY((co_await client_.check_available_space(length - allocated_bytes)).map_error(mark_partial_effect));
  }
  const proto::PrivilegeRemoval removal = set_writer(caller, *handle.file);
  if (operation != 0) {
    HLFS_CO_TRY(co_await handle.open_node.size_updater.run_as_lock_holder(
        handle.get_page_cache().change_directly({offset, offset + length}, handle.file->punch_hole(offset, length))));
  }
  if ((mode & FALLOC_FL_KEEP_SIZE) == 0) {
    const Result<Attributes> extended = co_await client_.set_attributes(
        handle.file->get_file_id(), {.minimum_size = offset + length, .privilege_removal = removal});
    HLFS_CO_TRY(extended.map_error(mark_partial_effect));
    co_await handle.open_node.size_updater.prepare_allocation(caller.thread_id, offset + length);
  }
  co_return {};
}

Task<Status> OpenFileTable::prepare_existing_file(const Caller& caller, OpenFile& file, int flags) {
  HLFS_CO_TRY(hlfs::check_access(caller, file.get_cached_attributes(), get_access_mask(flags)));
  file.require_delegation(get_delegation_mode(flags));
  if ((flags & O_TRUNC) != 0) {
    set_writer(caller, file);
    HLFS_CO_TRY(co_await file.truncate(0));
  }
  if (is_for_writing(flags)) HLFS_CO_TRY(co_await file.acquire_delegation());
  co_return {};
}

FileHandle* OpenFileTable::add_handle(Node& node, std::unique_ptr<OpenFile> file, int flags) {
  const Attributes attributes = file->get_cached_attributes();
  std::unique_ptr<OpenNode>& open_node = open_nodes_[node.file_id];
  if (!open_node) open_node = std::make_unique<OpenNode>(page_context_, node, *file);
  HLFS_CHECK(&open_node->node == &node, "file_id={} is open through two nodes", node.file_id);
  auto handle = std::make_unique<FileHandle>(*open_node, std::move(file), get_time(), flags & O_ACCMODE);
  handle->bypasses_page_cache = should_bypass_page_cache(flags);
  if (!handle->bypasses_page_cache) {
    PageCache& page_cache = handle->get_page_cache();
    // The kernel would drop the pages at an unknown time, so each further open would have to drop them too.
    handle->keeps_page_cache = handle->access_mode == O_RDWR && !page_cache.has_read_write_handle();
    page_cache.add_handle(handle->access_mode, std::exchange(node.content.may_have_pages, true));
    open_node->has_cached_appends |= handle->is_writable() && (flags & O_APPEND) != 0;
  }
  ++node.content.handle_count;
  open_node->writer_count += handle->is_writable();
  open_node->may_be_database |= handle->access_mode == O_RDWR;

  // Buffered writes are not reflected in data_version.
  std::optional<CachedVersion>& version = node.content.cached_version;
  if (open_node->writer_count != 0) {
    version.reset();
  } else {
    if (!version || version->data_version != attributes.data_version()) version = {attributes.data_version()};
    handle->keeps_page_cache = version->is_older_content_dropped;
    handle->unconfirmed_data_version = attributes.data_version();
  }
  FileHandle* result = handle.get();
  handles_[result] = std::move(handle);
  return result;
}

void OpenFileTable::remove_handle(FileHandle& handle) {
  confirm_page_cache(handle);
  Node& node = handle.open_node.node;
  handle.open_node.writer_count -= handle.is_writable();
  if (!handle.bypasses_page_cache) handle.get_page_cache().remove_handle(handle.access_mode);
  handle.get_page_cache().get_readers().remove_handle(handle);
  SizeBounds& bounds = node.content.size_bounds;
  // No write(2) outlasts its descriptor.
  if (handle.open_node.writer_count == 0 && !bounds.has_pending_assignment()) bounds.confirm_reply();
  handles_.erase(&handle);
  if (--node.content.handle_count == 0) open_nodes_.erase(node.file_id);
}

}  // namespace hlfs
