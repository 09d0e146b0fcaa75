#include "client/file_state.h"

#include <limits>

#include "common/check.h"
#include "common/event_counter.h"

namespace hlfs {
namespace {

constexpr uint64_t kMaximumFileBytes = std::numeric_limits<int64_t>::max();
// The window of one file: its writers wait beyond either limit.
constexpr size_t kWindowWriteCount = 64;
constexpr size_t kWindowBytes = 16 * kTransferBlockBytes;

}  // namespace

FileState::FileState(FileTable& table, const Attributes& attributes)
    : table_(table),
      session_(table.session_),
      file_id_(attributes.file_id()),
      attributes_(attributes),
      write_back_timer_(session_.get_runtime()),
      renewal_timer_(session_.get_runtime()) {
  table_.files_.emplace(file_id_, this);
  schedule_renewal();
}

FileState::~FileState() { table_.files_.erase(file_id_); }

Attributes FileState::get_cached_attributes() const {
  Attributes attributes = attributes_;
  attributes.set_size(writes_.compute_final_size(attributes.size()));
  return attributes;
}

void FileState::observe_attributes(const Attributes& attributes) {
  if (std::pair(attributes.data_version(), attributes.change_time()) >=
      std::pair(attributes_.data_version(), attributes_.change_time())) {
    attributes_ = attributes;
  }
}

uint64_t FileState::add_handle() { return ++table_.last_handle_id_; }

void FileState::remove_handle(uint64_t handle_id) {
  table_.write_tasks_.spawn(close_handle(shared_from_this(), handle_id));
}

Task<> FileState::close_handle(std::shared_ptr<FileState> /*self*/, uint64_t handle_id) {
  send_all_writes();
  std::ignore = co_await release_handle_locks(handle_id);
}

void FileState::schedule_renewal() {
  renewal_timer_.start(session_.get_options().handle_renewal_interval,
                       [this] { table_.renewal_tasks_.spawn(renew_handle(shared_from_this())); });
}

Task<> FileState::renew_handle(std::shared_ptr<FileState> /*self*/) {
  const bool held_lock = locks_.holds_lock();
  const uint64_t unlock_count = locks_.get_unlock_count();
  ShardCall call = session_.make_call();
  call.request.mutable_renew_handle()->set_file_id(file_id_);
  const ShardResult reply = co_await session_.get_router().call_home(file_id_, call);
  if (reply && held_lock && !reply->holds_lock() && unlock_count == locks_.get_unlock_count()) mark_locks_lost();
  if (!has_error(reply, ErrorCode::kFileDeleted)) schedule_renewal();
}

Task<Result<BufferList>> FileState::read(uint64_t offset, size_t length, uint64_t readahead_bytes) {
  if (length == 0 || offset >= kMaximumFileBytes) co_return BufferList();
  if (has_writes()) co_await wait_for_writes();
  if (offset < attributes_.size()) {
    const uint64_t end = offset + std::min<uint64_t>(length, attributes_.size() - offset);
    HLFS_CO_TRY_ASSIGN(std::optional<BufferList> pieces,
                       co_await table_.contents_.read_range(attributes_, offset, end, readahead_bytes));
    if (pieces) co_return std::move(*pieces);
    count_event<"client.content_outdated">();
  }
  co_return co_await read_uncached(offset, length);
}

Task<Result<BufferList>> FileState::read_uncached(uint64_t offset, size_t length) {
  BufferList pieces;
  while (length > 0) {
    const size_t piece_length = std::min(length, kTransferBlockBytes);
    HLFS_CO_TRY_ASSIGN(FileContent content, co_await fetch_content(session_, file_id_, offset, piece_length));
    observe_attributes(content.attributes);
    pieces.push_back(std::move(content.data));
    if (pieces.back().size() < piece_length) break;
    offset += piece_length;
    length -= piece_length;
  }
  co_return pieces;
}

Task<Status> FileState::buffer_write(std::optional<uint64_t> offset, Buffer data) {
  if (offset && *offset > kMaximumFileBytes - data.size()) {
    co_return make_error(ErrorCode::kFileTooLarge, "offset={} and length={} exceed the maximum file size", *offset,
                         data.size());
  }
  while (!data.empty()) {
    co_await wait_for_buffer_space();
    if (locks_.is_lost()) co_return make_lock_lost_error();
    table_.buffered_bytes_ -= writes_.get_byte_count();
    const size_t length = writes_.add_write(offset, data, locks_.holds_lock());
    table_.buffered_bytes_ += writes_.get_byte_count();
    table_.has_unsealed_writes_ = true;
    data = data.get_slice(length);
    if (offset) *offset += length;
    if (!write_back_timer_.is_running()) {
      write_back_timer_.start(session_.get_options().write_back_delay, [this] { send_all_writes(); });
    }
    send_sealed_writes();
  }
  co_return Status();
}

Task<> FileState::wait_for_buffer_space() {
  while (true) {
    if (writes_.get_write_count() >= kWindowWriteCount || writes_.get_byte_count() >= kWindowBytes) {
      // With a write in flight, a partial block can wait to be filled.
      if (sent_write_count_ == 0) send_all_writes();
      if (sent_write_count_ > 0) co_await write_finished_.wait();
    } else if (!table_.is_write_buffer_full()) {
      co_return;
    } else if (std::exchange(table_.has_unsealed_writes_, false)) {
      count_event<"client.write_buffer_full">();
      for (const std::shared_ptr<FileState>& file : table_.list_files()) file->send_all_writes();
    } else {
      co_await table_.write_finished_.wait();
    }
  }
}

void FileState::send_all_writes() {
  write_back_timer_.cancel();
  writes_.seal_writes();
  send_sealed_writes();
}

void FileState::send_sealed_writes() {
  for (const PendingWrite* write : writes_.take_sendable_writes()) {
    table_.write_tasks_.spawn(send_write(shared_from_this(), *write));
  }
}

Task<> FileState::send_write(std::shared_ptr<FileState> /*self*/, const PendingWrite& write) {
  // A read lease on the result of any earlier write would have to be recalled for the next one.
  const bool is_last_write = writes_.get_write_count() == 1 && write.get_size() < kTransferBlockBytes;
  proto::ShardRequest change;
  proto::Write& request = *change.mutable_write();
  request.set_file_id(file_id_);
  request.set_offset(write.offset.value_or(0));
  request.set_is_append(!write.offset);
  request.set_requires_lock(write.requires_lock);
  const std::optional<LaterChanges> later = std::exchange(later_changes_, {});
  if (later) *request.mutable_later_changes() = later->changes;
  ++sent_write_count_;
  const ShardResult reply = co_await session_.change_file(file_id_, std::move(change), is_last_write, write.data);
  --sent_write_count_;
  if (later) later->result.set_value(reply.map([](const proto::ShardReply& value) { return value.attributes(); }));
  if (reply) {
    observe_attributes(reply->attributes());
    table_.written_versions_.insert(file_id_, attributes_.data_version());
  } else {
    count_event<"client.buffered_write_failed">();
    if (reply.error().code == ErrorCode::kLockLost) mark_locks_lost();
    last_error_ = reply.error();
    ++error_count_;
  }
  table_.buffered_bytes_ -= write.get_size();
  writes_.remove_write(write.sequence);
  write_finished_.notify_all();
  table_.write_finished_.notify_all();
  send_sealed_writes();
}

Task<> FileState::wait_for_writes() {
  const uint64_t sequence = writes_.get_last_sequence();
  send_all_writes();
  while (writes_.has_write_up_to(sequence)) co_await write_finished_.wait();
}

Task<Result<Attributes>> FileState::flush_with_changes(proto::SetAttributes changes) {
  count_event<"client.attributes_sent_with_write">();
  const Future<Result<Attributes>> result;
  later_changes_ = {std::move(changes), result};
  send_all_writes();
  HLFS_CHECK(!later_changes_, "file_id={}: the write was not sent", file_id_);
  return result.take_value();
}

Status FileState::take_error_since(uint64_t& reported_count) const {
  if (std::exchange(reported_count, error_count_) == error_count_) return {};
  return Failure(*last_error_);
}

}  // namespace hlfs
