#include "client/open_file.h"

#include <bit>

#include "client/file_state.h"

namespace hlfs {
namespace {

// A run of contiguous reads starts the readahead after this many bytes: from offset 0, and from another offset.
constexpr uint64_t kScanThresholdBytes = 128 << 10;
constexpr uint64_t kRunThresholdBytes = 1 << 20;
// A longer read at offset 0 is probably the kernel's first part of a call for the whole file.
constexpr uint64_t kWholeFileReadBytes = 512 << 10;

Status validate_lock(const FileLock& lock) {
  if (lock.first_offset <= lock.last_offset) return {};
  return make_error(ErrorCode::kInvalidArgument, "lock.first_offset={} exceeds lock.last_offset={}", lock.first_offset,
                    lock.last_offset);
}

}  // namespace

OpenFile::OpenFile(std::shared_ptr<FileState> file)
    : file_(std::move(file)),
      handle_id_(file_->add_handle()),
      reported_error_count_(file_->get_error_count()),
      flushed_error_count_(reported_error_count_) {}

OpenFile::~OpenFile() { file_->remove_handle(handle_id_); }

std::unique_ptr<OpenFile> OpenFile::duplicate_handle() const { return std::make_unique<OpenFile>(file_); }

FileId OpenFile::get_file_id() const { return file_->get_file_id(); }

Attributes OpenFile::get_cached_attributes() const { return file_->get_cached_attributes(); }

const ChangeTracker& OpenFile::get_changes() const { return file_->get_changes(); }

bool OpenFile::holds_lock() const { return file_->get_locks().holds_lock(); }

bool OpenFile::holds_record_lock(uint64_t owner) const { return file_->get_locks().is_conversion({.owner = owner}); }

bool OpenFile::has_own_locks() const { return !file_->get_locks().list_unlocks(handle_id_).empty(); }

bool OpenFile::is_shared_memory() const { return file_->is_shared_memory(); }

void OpenFile::require_delegation(proto::DelegationMode mode) {
  requires_delegation_ = mode != proto::DELEGATION_MODE_NONE;
  file_->require_delegation(handle_id_, mode);
}

void OpenFile::adopt_delegation(const Attributes& created) { file_->adopt_delegation(created); }

Task<Status> OpenFile::acquire_delegation() { return file_->acquire_delegation(); }

Task<Status> OpenFile::confirm_delegation() { return file_->confirm_delegation(); }

void OpenFile::send_last_write() { file_->send_last_write(); }

Task<Status> OpenFile::recall_outdated_pages() { return file_->recall_outdated_pages(); }

void OpenFile::set_path(std::string path) { file_->set_path(std::move(path)); }

void OpenFile::record_lost_write(const Error& error) { file_->record_lost_write(error); }

Status OpenFile::take_write_error() { return file_->take_error_since(reported_error_count_); }

// Returns the number of bytes to fetch after this read. It grows with the run of contiguous reads, and collapses when
// the file changes, because a change outdates everything that was fetched. See journal/mount-read-traffic.md.
uint64_t OpenFile::update_readahead(uint64_t offset, size_t length) {
  const uint64_t window_limit = file_->get_session().get_options().readahead_bytes;
  const bool is_unchanged = std::exchange(read_data_version_, file_->get_data_version()) == file_->get_data_version();
  // The kernel's own readahead delivers the reads of a stream slightly out of order.
  const uint64_t distance = std::max(offset, next_read_offset_) - std::min(offset, next_read_offset_);
  const bool is_contiguous = distance <= std::min(run_bytes_, kTransferBlockBytes) / 2;
  if (!is_contiguous) is_scan_ = offset == 0;
  if (!is_contiguous || !is_unchanged) run_bytes_ = 0;
  uint64_t window = 0;
  if (is_scan_ && run_bytes_ >= kScanThresholdBytes) window = 4 * run_bytes_;
  if (!is_scan_ && run_bytes_ >= kRunThresholdBytes) window = run_bytes_ / 2;
  if (offset == 0 && length > kWholeFileReadBytes) window = std::max<uint64_t>(window, kWholeFileReadBytes);
  run_bytes_ = std::min(run_bytes_ + std::min(length, window_limit), 2 * window_limit);
  next_read_offset_ = offset + length;
  window = std::min(window, window_limit);
  if (window == 0) return 0;
  // The end advances in steps, so that each request is large.
  const uint64_t step = is_scan_ ? kTransferBlockBytes : std::min(std::bit_floor(window), kTransferBlockBytes);
  return window + (step - (next_read_offset_ + window) % step) % step;
}

Task<Result<Buffer>> OpenFile::read(uint64_t offset, size_t length) {
  co_return (co_await read_buffers(offset, length)).map(concatenate_buffers);
}

Task<Result<BufferList>> OpenFile::read_buffers(uint64_t offset, size_t length) {
  return file_->read(offset, length, update_readahead(offset, length));
}

Task<Status> OpenFile::buffer_write(std::optional<uint64_t> offset, Buffer data, std::string byte_mask,
                                    std::optional<Timestamp> write_time) {
  HLFS_CO_TRY(take_write_error());
  has_written_ = true;
  const proto::PrivilegeRemoval removal = byte_mask.empty() ? privilege_removal_ : proto::PRIVILEGE_REMOVAL_NONE;
  const bool must_be_recallable = requires_delegation_ && byte_mask.empty();
  const Status status = co_await file_->buffer_write(offset, std::move(data), std::move(byte_mask), removal,
                                                     requires_delegation_, write_time);
  // Without a delegation, only a committed change makes the home record the changes that would fence this write.
  const bool needs_commit = status && (requires_delegation_ ? must_be_recallable && !file_->holds_delegation()
                                                            : offset && !file_->has_own_change());
  if (needs_commit) HLFS_CO_TRY(co_await file_->wait_for_writes());
  if (!status || needs_commit) HLFS_CO_TRY(take_write_error());
  co_return status;
}

Task<Status> OpenFile::write(uint64_t offset, Buffer data, std::optional<Timestamp> write_time) {
  return buffer_write(offset, std::move(data), {}, write_time);
}

Task<Status> OpenFile::write_masked(uint64_t offset, Buffer data, std::string byte_mask) {
  return buffer_write(offset, std::move(data), std::move(byte_mask), {});
}

Task<Status> OpenFile::append(Buffer data, std::optional<Timestamp> write_time) {
  return buffer_write(std::nullopt, std::move(data), {}, write_time);
}

Status OpenFile::check_writable() {
  HLFS_TRY(take_write_error());
  if (file_->get_locks().is_lost()) return make_error(ErrorCode::kLockLost);
  return {};
}

Task<Status> OpenFile::flush() {
  const Status status = co_await flush_and_keep_error();
  reported_error_count_ = flushed_error_count_ = file_->get_error_count();
  const Status inherited_status = file_->take_unreported_error();
  HLFS_CO_TRY(status);
  HLFS_CO_TRY(inherited_status);
  co_return co_await recall_outdated_pages();
}

Task<Status> OpenFile::flush_and_keep_error() {
  // Concurrent flushes all report an error of the writes that they wait for.
  uint64_t error_count = flushed_error_count_;
  HLFS_CO_TRY(co_await file_->wait_for_writes());
  co_return file_->take_error_since(error_count);
}

bool OpenFile::has_writes() const { return file_->has_writes(); }

bool OpenFile::has_overdue_write() const { return file_->has_overdue_write(); }

Task<Status> OpenFile::close(bool keeps_error) {
  Status flush_status = co_await flush_and_keep_error();
  if (has_written_ && !keeps_error) std::ignore = file_->take_unreported_error();
  if (flush_status && has_written_) flush_status = co_await recall_outdated_pages();
  const Status unlock_status = co_await file_->release_handle_locks(handle_id_);
  co_return flush_status ? unlock_status : flush_status;
}

Task<Status> OpenFile::truncate(uint64_t size) {
  HLFS_CO_TRY(co_await file_->wait_for_writes());
  HLFS_CO_TRY(take_write_error());
  ShardCall call = file_->get_session().make_call(Delivery::kExactlyOnce);
  proto::SetAttributes& request = *call.request.mutable_set_attributes();
  request.set_file_id(get_file_id());
  request.set_size(size);
  request.set_privilege_removal(privilege_removal_);
  request.set_sets_modify_time_to_now(true);
  request.set_requires_lock(file_->get_locks().holds_lock());
  HLFS_CO_TRY(co_await file_->send_change(call));
  co_return co_await recall_outdated_pages();
}

Task<Status> OpenFile::punch_hole(uint64_t offset, uint64_t length) {
  HLFS_CO_TRY(co_await file_->wait_for_writes());
  HLFS_CO_TRY(take_write_error());
  ShardCall call = file_->get_session().make_call(Delivery::kExactlyOnce);
  proto::PunchHole& request = *call.request.mutable_punch_hole();
  request.set_file_id(get_file_id());
  request.set_offset(offset);
  request.set_length(length);
  request.set_privilege_removal(privilege_removal_);
  request.set_requires_lock(file_->get_locks().holds_lock());
  // A large hole takes several log entries, and the file can move between them.
  HLFS_CO_TRY((co_await file_->send_change(call)).map_error(mark_partial_effect));
  co_return co_await recall_outdated_pages();
}

Task<Result<uint64_t>> OpenFile::seek(uint64_t offset, SeekTarget target) {
  HLFS_CO_TRY(co_await file_->wait_for_writes());
  ShardCall call = file_->get_session().make_call();
  proto::Seek& request = *call.request.mutable_seek();
  request.set_file_id(get_file_id());
  request.set_offset(offset);
  request.set_finds_hole(target == SeekTarget::kHole);
  HLFS_CO_TRY_ASSIGN(const auto reply, co_await file_->get_session().get_router().call_home(get_file_id(), call));
  co_return reply.seek().offset();
}

Task<Status> OpenFile::change_lock(FileLock lock) {
  HLFS_CO_TRY(validate_lock(lock));
  if (lock.mode != proto::LOCK_MODE_UNLOCKED)
    co_return co_await file_->acquire_lock(lock, handle_id_, /*may_wait=*/false);
  // Applications ignore the result of an unlock, so a write error is also left for the next write, flush or close.
  uint64_t error_count = file_->get_error_count();
  HLFS_CO_TRY(co_await file_->release_lock(lock));
  co_return file_->take_error_since(error_count);
}

Task<Status> OpenFile::wait_for_lock(FileLock lock, std::function<bool()> is_canceled) {
  if (lock.mode == proto::LOCK_MODE_UNLOCKED) co_return co_await change_lock(lock);
  HLFS_CO_TRY(validate_lock(lock));
  if (!is_canceled) is_canceled = [] { return false; };
  co_return co_await file_->wait_for_lock(lock, handle_id_, std::move(is_canceled));
}

Task<Result<std::optional<FileLock>>> OpenFile::find_conflicting_lock(FileLock lock) {
  HLFS_CO_TRY(validate_lock(lock));
  co_return co_await file_->find_conflicting_lock(lock, /*may_wait=*/false);
}

Task<Status> OpenFile::release_locks(uint64_t owner, bool is_flock) {
  return change_lock({.mode = proto::LOCK_MODE_UNLOCKED, .owner = owner, .is_flock = is_flock});
}

}  // namespace hlfs
