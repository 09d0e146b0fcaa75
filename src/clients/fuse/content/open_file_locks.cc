// The requests of OpenFileTable that take or release file locks.
#include "fuse/content/open_file_table.h"

namespace hlfs {
namespace {

constexpr Duration kReadPollInterval = 1ms;

}  // namespace

Task<Status> OpenFileTable::change_lock(FileHandle& handle, FileLock lock, std::function<bool()> is_canceled) {
  OpenNode& open_node = handle.open_node;
  OpenFile& file = *handle.file;
  open_node.may_be_database = true;
  // The kernel's owner is the address of its struct file, which the next open can reuse before the RELEASE arrives.
  if (lock.is_flock) lock.owner = file.get_handle_id();
  co_await open_node.wait_for_divided_append();
  while (open_node.closing_count != 0) co_await handle_closed_.wait();
  // A shared lock may replace an exclusive one.
  const bool may_convert = lock.mode == proto::LOCK_MODE_SHARED && file.holds_lock();
  if (lock.mode == proto::LOCK_MODE_UNLOCKED || may_convert) co_await publish_mapped_writes(handle);
  if (lock.is_flock && lock.mode == proto::LOCK_MODE_EXCLUSIVE && file.has_own_locks() &&
      has_error(co_await file.change_lock(lock), ErrorCode::kWouldBlock)) {
    // As flock_lock_inode does. Two holders that convert their shared locks would otherwise wait for each other.
    co_await publish_mapped_writes(handle);
    HLFS_CO_TRY(co_await file.release_locks(lock.owner, /*is_flock=*/true));
  }
  Task<Status> task = is_canceled ? file.wait_for_lock(lock, std::move(is_canceled)) : file.change_lock(lock);
  HLFS_CO_TRY(co_await task);
  if (lock.mode == proto::LOCK_MODE_UNLOCKED) co_return {};

  const uint64_t foreign_count = file.get_changes().get_foreign_count();
  co_await drop_outdated_pages(file.get_file_id());
  co_await open_node.size_updater.update_size();
  if (file.is_shared_memory() && open_node.synchronized_foreign_count != foreign_count) {
    HLFS_CO_TRY(co_await visit_databases([this](FileId file_id) { return revalidate_file(file_id); }));
    open_node.synchronized_foreign_count = foreign_count;
  }
  co_return {};
}

Task<Status> OpenFileTable::flush(FileHandle& handle, uint64_t lock_owner, bool is_exit, uint32_t process_id) {
  co_await handle.open_node.wait_for_divided_append();
  handle.get_page_cache().record_close(handle.access_mode);
  // The kernel has written back the modified pages, which may describe the writes of other processes.
  if (handle.get_page_cache().has_mapped_writes()) process_id = WriterTracker::kAnyId;
  // The unlock waits for the writes, and continues if the caller is killed meanwhile.
  Task<Status> unlock =
      handle.file->change_lock({.mode = proto::LOCK_MODE_UNLOCKED, .owner = lock_owner, .process_id = process_id});
  Status released;
  if (is_exit) {
    // No signal ends the wait of an exit, so it must not depend on other files, or last for a second timeout.
    std::ignore = co_await run_with_timeout(client_.get_runtime(), 0s, std::move(unlock));
    if (handle.file->has_overdue_write()) co_return make_error(ErrorCode::kOutcomeUnknown);
  } else {
    released = co_await unlock;
  }
  // Nobody reads the result of the implicit close of an inherited descriptor.
  if (handle.is_writable()) {
    HLFS_CO_TRY(co_await handle.file->flush_and_keep_error());
    HLFS_CO_TRY(co_await handle.file->recall_outdated_pages());
    HLFS_CO_TRY(co_await handle.get_page_cache().check_stores(*handle.file, /*clears_error=*/false));
  }
  HLFS_CO_TRY(handle.append_status);
  co_return released;
}

Task<Status> OpenFileTable::release_file(FileHandle& handle) {
  ++handle.open_node.closing_count;
  co_await handle.open_node.wait_for_divided_append();
  if (handle.file->has_own_locks() && handle.file->holds_lock()) co_await publish_mapped_writes(handle);
  const Status status = co_await handle.file->close(/*keeps_error=*/!handle.has_returned_close_error);
  --handle.open_node.closing_count;
  handle_closed_.notify_all();
  if (handle.open_node.node.content.handle_count == 1) co_await handle.open_node.size_updater.wait_for_updates();
  remove_handle(handle);
  co_return status;
}

Task<> OpenFileTable::publish_mapped_writes(FileHandle& handle) {
  co_await handle.get_page_cache().collect_stores_cheaply({});
  co_await flush_databases(handle);
}

// Shared memory can describe other files, as SQLite's WAL index does. Their handles report the errors.
Task<> OpenFileTable::flush_databases(FileHandle& handle) {
  if (!handle.get_page_cache().has_mapped_writes()) co_return;
  std::ignore = co_await visit_databases([this](FileId file_id) { return client_.flush_file(file_id); });
}

Task<Status> OpenFileTable::visit_databases(std::function<Task<Status>(FileId)> visit_file) {
  std::vector<Task<Status>> tasks;
  for (const auto& [file_id, open_node] : open_nodes_) {
    if (open_node->may_be_database) tasks.push_back(visit_file(file_id));
  }
  for (const Status& status : co_await wait_for_all(std::move(tasks))) HLFS_CO_TRY(status);
  co_return {};
}

Task<Status> OpenFileTable::revalidate_file(FileId file_id) {
  const Result<Attributes> attributes = co_await client_.get_attributes(file_id);
  if (!attributes && attributes.error().code != ErrorCode::kFileDeleted) co_return Failure(attributes.error());
  if (const OpenNode* open_node = find_open_node(file_id)) co_await open_node->page_cache->drop_outdated_pages();
  if (OpenNode* open_node = find_open_node(file_id)) co_await open_node->size_updater.update_size();
  co_return {};
}

void OpenFileTable::finish_closes(FileId file_id, Callback on_finished) {
  close_waits_.spawn(wait_for_closes(file_id, std::move(on_finished)));
}

// fuse_file_release queues RELEASE before close(2) returns, or else with the reply to the descriptor's last readahead.
Task<> OpenFileTable::wait_for_closes(FileId file_id, Callback on_finished) {
  const OpenNode* open_node = find_open_node(file_id);
  const uint64_t read_count = open_node == nullptr ? 0 : open_node->started_read_count;
  // The last sleep is for the thread that writes the replies.
  for (bool has_reads = true; has_reads && open_node != nullptr; open_node = find_open_node(file_id)) {
    has_reads = open_node->finished_read_count < std::min(read_count, open_node->started_read_count);
    co_await sleep_for(client_.get_runtime(), kReadPollInterval);
  }
  co_await wait_for_queued_requests(client_.get_runtime(), kernel_cache_);
  while ((open_node = find_open_node(file_id)) != nullptr && open_node->closing_count != 0) {
    co_await handle_closed_.wait();
  }
  on_finished();
}

}  // namespace hlfs
