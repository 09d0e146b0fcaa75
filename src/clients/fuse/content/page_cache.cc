#include "fuse/content/page_cache.h"

#include <fcntl.h>

#include <algorithm>
#include <utility>

#include "client/inode_number.h"
#include "client/session.h"
#include "common/byte_mask.h"
#include "common/event_counter.h"
#include "fuse/nodes/inode_lock.h"

namespace hlfs {
namespace {

constexpr Duration kLockedPageTimeout = 20ms;
constexpr int kBlockedSampleCount = 2;
constexpr size_t kMaximumRecentReadCount = 256;
constexpr Duration kQueuePollInterval = 50us;
// The kernel's queue is FIFO, and the mount receives a batch from it in each interval.
constexpr int kMaximumQueuePollCount = 64;
// An invalidation writes back one page at a time. A commit for each would take minutes for a large mapping.
constexpr uint32_t kMaximumSerialCommitCount = 16;
constexpr Duration kSerialPageInterval = 100ms;

}  // namespace

Task<> wait_for_queued_requests(Runtime& runtime, KernelCache& kernel_cache) {
  for (int count = 0; count < kMaximumQueuePollCount && kernel_cache.has_queued_requests(); ++count) {
    co_await sleep_for(runtime, kQueuePollInterval);
  }
}

void PageCache::add_handle(int access_mode, bool may_have_pages) {
  read_write_epoch_ += may_have_pages && access_mode == O_RDWR && read_write_count_ == 0;
  reader_count_ += access_mode != O_WRONLY;
  writer_count_ += access_mode != O_RDONLY;
  read_write_count_ += access_mode == O_RDWR;
}

void PageCache::remove_handle(int access_mode) {
  reader_count_ -= access_mode != O_WRONLY;
  writer_count_ -= access_mode != O_RDONLY;
  read_write_count_ -= access_mode == O_RDWR;
  if (!has_reader_and_writer()) bases_.clear();
  if (read_write_count_ == 0) has_closed_descriptor_ = false;
}

bool PageCache::may_keep_pages() const {
  return read_write_count_ != 0 && dropped_foreign_count_ == foreign_count_ && !has_failed_write_back_;
}

Task<> PageCache::drop_older_pages() {
  const uint64_t epoch = read_write_epoch_;
  if (dropped_epoch_ >= epoch) co_return;
  const ScopeGuard guard = co_await revalidation_mutex_.acquire();
  if (dropped_epoch_ >= epoch) co_return;
  co_await drop_pages({});
  dropped_epoch_ = epoch;
}

void PageCache::record_close(int access_mode) { has_closed_descriptor_ |= access_mode == O_RDWR; }

ScopeGuard PageCache::begin_read(uint32_t thread_id, ByteRange range) {
  if (has_reader_and_writer()) {
    if (recent_reads_.size() == kMaximumRecentReadCount) recent_reads_ = {RecentRead()};
    recent_reads_.push_back({thread_id, range});
  }
  running_reads_.insert(++read_count_);
  return ScopeGuard([this, index = read_count_] {
    running_reads_.erase(index);
    read_finished_.notify_all();
  });
}

void PageCache::record_read(ByteRange range, const BufferList& data) {
  if (!has_reader_and_writer()) return;
  // A piece would keep the whole transfer in memory.
  std::string content;
  for (const Buffer& piece : data) content += piece.get_view();
  bases_.record_read(range, Buffer(std::move(content)));
}

Task<Status> PageCache::write_through(uint32_t thread_id, OpenFile& file, uint64_t offset, Buffer data, bool is_append,
                                      std::optional<Timestamp> write_time) {
  const ByteRange range{offset, offset + data.size()};
  // fuse_fill_write_pages unlocks the pages before the request, so they may have been dropped and read without the
  // data.
  const auto has_concurrent_read = [&] {
    return std::ranges::any_of(std::exchange(recent_reads_, {}), [&](const RecentRead& read) {
      return (read.thread_id != thread_id || thread_id == 0) && read.range.begin < range.end &&
             range.begin < read.range.end;
    });
  };
  for (const auto& extension : extensions_) extension->tail.record_write(range);
  bool may_lack_data = has_concurrent_read();
  if (has_reader_and_writer() && may_lack_data && !is_append) {
    bases_.record_uncertain_write(offset, data, dropped_foreign_count_);
  } else if (has_reader_and_writer()) {
    bases_.record_write(offset, data, dropped_foreign_count_);
  }
  Task<Status> task =
      is_append ? file.append(std::move(data), write_time) : file.write(offset, std::move(data), write_time);
  const Status status = co_await task;
  ++write_count_;
  may_lack_data |= has_concurrent_read();
  // The home assigns the offset of an append. Nobody has read the kernel's copy, which lies beyond the size.
  if (is_append || may_lack_data) co_await drop_pages_unless_locked(range);
  co_return status;
}

Task<> PageCache::drop_refused_write(uint64_t offset, Buffer data) {
  // The writeback of a page with stores must not take `data` for further ones.
  if (has_reader_and_writer()) bases_.record_write(offset, data, dropped_foreign_count_);
  co_await drop_pages_unless_locked({offset, offset + data.size()});
}

Task<Status> PageCache::write_back(OpenFile& file, uint64_t offset, Buffer data) {
  const Status status = co_await write_stores(file, offset, std::move(data));
  has_failed_write_back_ |= !status;
  co_return status;
}

Task<Status> PageCache::write_stores(OpenFile& file, uint64_t offset, Buffer data) {
  ++total_write_back_count_;
  const bool is_serial = ++write_back_count_ == 1 && data.size() <= get_page_size() &&
                         context_.runtime.get_time() < write_back_end_time_ + kSerialPageInterval;
  serial_page_count_ = is_serial ? serial_page_count_ + 1 : 0;
  const ScopeGuard on_end([this] {
    write_back_end_time_ = context_.runtime.get_time();
    if (--write_back_count_ == 0) write_back_finished_.notify_all();
  });
  if (const auto chunks = bases_.find_evicted_chunks({offset, offset + data.size()})) {
    HLFS_CO_TRY_ASSIGN(const Buffer stored, co_await file.read(chunks->begin, chunks->end - chunks->begin));
    // The replies to the running writes tell whether `stored` has a foreign change.
    if (file.get_changes().has_unclassified_version()) HLFS_CO_TRY(co_await file.flush_and_keep_error());
    bases_.restore_pages(*chunks, stored, foreign_count_);
  }
  std::optional<std::string> mask = bases_.find_stores(offset, data);
  if (!mask) {
    count_event<"fuse.mapped_write_refused">();
    co_return make_error(ErrorCode::kIoError, "another mount has changed a mapped page whose base was evicted");
  }
  for (const auto& extension : extensions_) {
    if (extension->has_foreign_bytes) extension->tail.remove_zeros(offset, data.get_view(), *mask);
  }
  bases_.record_write(offset, data, dropped_foreign_count_);
  for (size_t position = 0; position < data.size();) {
    const Buffer piece = data.get_slice(position, kTransferBlockBytes - (offset + position) % kTransferBlockBytes);
    std::string piece_mask = mask->substr(get_mask_size(position), get_mask_size(piece.size()));
    if (piece_mask.find_first_not_of('\0') != std::string::npos) {
      HLFS_CO_TRY(co_await file.write_masked(offset + position, piece, std::move(piece_mask)));
    }
    position += piece.size();
  }
  // munmap may wait for this reply, but never for the RELEASE. An exit does not wait for a second timeout.
  if (has_closed_descriptor_ && !file.has_overdue_write() && serial_page_count_ < kMaximumSerialCommitCount)
    co_return co_await file.flush_and_keep_error();
  co_return {};
}

void PageCache::record_truncation(uint64_t size) {
  if (size % get_page_size() == 0) return;
  bases_.record_write(size, Buffer(std::string(get_page_size() - size % get_page_size(), '\0')),
                      dropped_foreign_count_);
}

Task<> PageCache::track_extension(uint32_t thread_id, std::optional<SystemCall> call, ByteRange range,
                                  bool has_foreign_bytes) {
  const auto extension = std::make_shared<Extension>(ZeroedTail(range), thread_id, has_foreign_bytes, foreign_count_);
  extensions_.push_back(extension);
  const ScopeGuard on_end([&] { std::erase(extensions_, extension); });
  if (!call) call = co_await run_with_timeout(context_.runtime, 0s, context_.processes.read_call(thread_id));
  extension->call = call.value_or(SystemCall());
  co_await context_.kernel_cache.wait_for_lock(node_id_);
  extension->has_ended.set_value(true);
  if (!extension->has_foreign_bytes) co_return;
  Task<> task = read_write_count_ == 0 ? drop_pages(range) : collect_stores(range);
  co_await task;
}

Task<Status> PageCache::wait_for_extensions(ByteRange range, const ChangeTracker& changes) {
  const std::vector<std::shared_ptr<Extension>> extensions = extensions_;
  for (const std::shared_ptr<Extension>& extension : extensions) {
    if (!extension->tail.overlaps_range(range)) continue;
    extension->has_foreign_bytes |= extension->foreign_count != foreign_count_ || changes.has_unclassified_version();
    if (!extension->has_foreign_bytes) continue;
    if (co_await wait_for_end_of_call(*extension)) {
      std::erase(extensions_, extension);
    } else if (range.end - range.begin > get_page_size()) {
      // fuse_do_setattr drops the page for which it waits, but may have passed the earlier ones.
      co_return make_error(ErrorCode::kCanceled);
    }
  }
  co_return {};
}

// Returns false if the call stays blocked.
Task<bool> PageCache::wait_for_end_of_call(Extension& extension) {
  Runtime& runtime = context_.runtime;
  const Instant deadline = runtime.get_time() + kDeadlockTimeout;
  for (int blocked_count = 0; blocked_count < kBlockedSampleCount && runtime.get_time() < deadline;) {
    if (co_await run_with_timeout(runtime, kLockedPageTimeout, extension.has_ended.get_value())) co_return true;
    // Another call may have taken the inode's lock before the mount.
    const std::optional<SystemCall> call =
        (co_await run_with_timeout(runtime, kLockedPageTimeout, context_.processes.sample_call(extension.thread_id)))
            .value_or(std::nullopt);
    if (call && !extension.call.is_unknown() && *call != extension.call) co_return true;
    blocked_count = call ? blocked_count + 1 : 0;
  }
  co_return false;
}

Task<Status> PageCache::change_directly(ByteRange range, Task<Status> change) {
  // An earlier store to the same bytes would otherwise be written later. Linux 6.12 does this itself, but 6.1 does not.
  co_await collect_stores(range);
  const Status status = co_await change;
  co_await drop_pages(range);
  co_return status;
}

Task<> PageCache::collect_stores(ByteRange range) {
  if (read_write_count_ == 0) co_return;
  co_await drop_pages(range);
  co_await wait_for_write_backs();
}

// The kernel drops a page without waiting for a background write of its copy.
Task<> PageCache::wait_for_write_backs() {
  co_await wait_for_queued_requests(context_.runtime, context_.kernel_cache);
  if (write_back_count_ != 0) co_await write_back_finished_.wait();
}

Task<> PageCache::collect_changed_pages(ByteRange range) {
  if (read_write_count_ == 0) co_return;
  const std::shared_ptr<PageCache> self = shared_from_this();
  const std::vector<ByteRange> runs = bases_.list_cached_runs(range);
  for (const ByteRange run : runs) co_await drop_changed_pages(run);
  co_await wait_for_write_backs();
}

// The retrieved bytes are never written: only the kernel's writeback proves that a page is up to date and dirty.
Task<> PageCache::drop_changed_pages(ByteRange run) {
  while (run.begin < run.end) {
    std::optional<std::string> content =
        co_await context_.kernel_cache.retrieve_pages(node_id_, run.begin, run.end - run.begin);
    if (!content) co_return co_await drop_pages(run);
    const Buffer pages(std::move(*content));
    co_await drop_different_pages(run.begin, pages);
    run.begin += std::max<size_t>((pages.size() + get_page_size() - 1) / get_page_size(), 1) * get_page_size();
  }
}

// Drops the pages from `offset` whose bases differ from `pages`.
Task<> PageCache::drop_different_pages(uint64_t offset, Buffer pages) {
  std::vector<ByteRange> ranges;
  for (size_t position = 0; position < pages.size(); position += get_page_size(), offset += get_page_size()) {
    if (bases_.equals_base(offset, pages.get_slice(position, get_page_size()))) continue;
    if (ranges.empty() || ranges.back().end != offset) ranges.push_back({offset});
    ranges.back().end = offset + get_page_size();
  }
  for (const ByteRange range : ranges) co_await drop_pages(range);
}

Task<> PageCache::collect_stores_cheaply(ByteRange range) {
  return context_.direct_readers.has_recent_use() ? collect_changed_pages(range) : collect_stores(range);
}

void PageCache::handle_missed_recall() { context_.invalidations.spawn(detect_uncertain_stores()); }

Task<> PageCache::detect_uncertain_stores() {
  const std::shared_ptr<PageCache> self = shared_from_this();
  const ScopeGuard guard = co_await detection_mutex_.acquire();
  co_await collect_stores({});
  has_uncertain_stores_ |= total_write_back_count_ != checked_write_back_count_;
}

Task<Status> PageCache::check_stores(OpenFile& file, bool clears_error) {
  if (const uint64_t count = total_write_back_count_; count != checked_write_back_count_) {
    HLFS_CO_TRY((co_await file.confirm_delegation()).map_error(mark_partial_effect));
    const ScopeGuard guard = co_await detection_mutex_.acquire();
    checked_write_back_count_ = std::max(checked_write_back_count_, count);
  }
  if (!has_uncertain_stores_) co_return {};
  has_uncertain_stores_ = !clears_error;
  co_return make_error(ErrorCode::kIoError, "a mapping was modified while it lacked a change of another mount");
}

void PageCache::handle_foreign_change() {
  ++foreign_count_;
  context_.invalidations.spawn(drop_outdated_pages());
}

Task<> PageCache::drop_outdated_pages() {
  const std::shared_ptr<PageCache> self = shared_from_this();
  const uint64_t required_count = foreign_count_;
  const ScopeGuard guard = co_await revalidation_mutex_.acquire();
  if (dropped_foreign_count_ >= required_count) co_return;
  const uint64_t covered_count = foreign_count_;
  co_await drop_foreign_changes();
  dropped_foreign_count_ = covered_count;
}

// The comparison fetches all cached pages again, so it runs only if a direct read may have pinned one of them.
Task<> PageCache::drop_foreign_changes() {
  const std::shared_ptr<PageCache> self = shared_from_this();
  Runtime& runtime = context_.runtime;
  const std::shared_ptr<OpenFile> file = context_.direct_readers.has_recent_use() ? file_.lock() : nullptr;
  if (!file || co_await run_with_timeout(runtime, kDeadlockTimeout, prepare_comparison(file->get_file_id())) != true)
    co_return co_await drop_pages({});
  const std::vector<ByteRange> runs = bases_.list_cached_runs({});
  for (const ByteRange run : runs) {
    if (bases_.find_evicted_chunks(run)) {
      co_await drop_pages(run);
      continue;
    }
    const std::optional<Result<Buffer>> content =
        co_await run_with_timeout(runtime, kDeadlockTimeout, file->read(run.begin, run.end - run.begin));
    if (!content || !*content) co_return co_await drop_pages({run.begin});
    std::string pages((*content)->get_view());
    pages.resize(run.end - run.begin);
    co_await drop_different_pages(run.begin, Buffer(std::move(pages)));
  }
}

// Returns whether the pages should be compared. Each then has a base, unless its READ has started after this call.
Task<bool> PageCache::prepare_comparison(FileId file_id) {
  const auto has_all_bases = [this] {
    return read_write_count_ != 0 && dropped_epoch_ >= read_write_epoch_ && !has_failed_write_back_;
  };
  const uint64_t read_count = read_count_;
  if (!has_all_bases() || !co_await context_.direct_readers.has_mapping(to_inode_number(file_id))) co_return false;
  while (!running_reads_.empty() && *running_reads_.begin() <= read_count) co_await read_finished_.wait();
  co_return has_all_bases();
}

Task<> PageCache::drop_pages(ByteRange range) {
  if (reader_count_ == 0) co_return;  // The next open drops them.
  const uint64_t length = range.end == ByteRange().end ? 0 : range.end - range.begin;
  const std::shared_ptr<PageCache> self = shared_from_this();
  const uint64_t sequence = bases_.get_sequence();
  co_await context_.kernel_cache.invalidate_pages(node_id_, range.begin, length);
  bases_.record_drop(range, sequence);
}

// A WRITE keeps a page locked only if it is not up to date (fuse_fill_write_pages), and then it need not be dropped. A
// page with a base is in that state if the kernel has reclaimed it, which it does not report.
Task<> PageCache::drop_pages_unless_locked(ByteRange range) {
  const std::optional<ByteRange> cached = bases_.find_cached_pages(range);
  if (!cached) co_return;
  const uint64_t last_page_offset = cached->end - get_page_size();
  if (cached->begin < last_page_offset) co_await drop_pages({cached->begin, last_page_offset});
  const Future<bool> is_dropped;
  context_.invalidations.spawn([](std::shared_ptr<PageCache> self, ByteRange pages, Future<bool> result) -> Task<> {
    co_await self->drop_pages(pages);
    result.set_value(true);
  }(shared_from_this(), {last_page_offset, cached->end}, is_dropped));
  do {
    co_await run_with_timeout(context_.runtime, kLockedPageTimeout, is_dropped.get_value());
  } while (!is_dropped.is_ready() && context_.kernel_cache.has_runnable_invalidation());
}

}  // namespace hlfs
