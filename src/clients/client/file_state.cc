#include "client/file_state.h"

#include <limits>

#include "common/check.h"
#include "common/event_counter.h"
#include "common/log.h"

namespace hlfs {
namespace {

constexpr uint64_t kMaximumFileBytes = std::numeric_limits<int64_t>::max();
// The window of one file: its writers wait beyond either limit.
constexpr size_t kWindowWriteCount = 64;
constexpr size_t kWindowBytes = 16 * kTransferBlockBytes;
// A foreign change is noticed after at most this long and a round trip. A file that is closed sooner costs no renewal.
constexpr Duration kMinimumRenewalInterval = 500ms;

}  // namespace

FileState::FileState(FileTable& table, const Attributes& attributes)
    : table_(table),
      session_(table.session_),
      file_id_(attributes.file_id()),
      attributes_(attributes),
      changes_(attributes.data_version()),
      renewal_time_(session_.get_runtime().get_time()),
      write_back_timer_(session_.get_runtime()),
      renewal_timer_(session_.get_runtime()) {
  table_.files_.emplace(file_id_, this);
  schedule_renewal();
}

FileState::~FileState() {
  if (returned_error_count_ < error_count_ && last_error_)
    get_logger().error("buffered writes of file_id={} were lost: {}", file_id_, describe_error(*last_error_));
  table_.files_.erase(file_id_);
}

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
  changes_.observe_version(attributes.data_version());
  report_foreign_changes();
  report_missed_recall();
}

void FileState::report_foreign_changes() {
  if (std::exchange(reported_foreign_count_, changes_.get_foreign_count()) == changes_.get_foreign_count()) return;
  last_foreign_version_ = changes_.get_classified_version();
  if (table_.observer_ != nullptr) table_.observer_->handle_foreign_change(file_id_);
}

uint64_t FileState::add_handle() { return ++table_.last_handle_id_; }

void FileState::remove_handle(uint64_t handle_id) {
  table_.write_tasks_.spawn(close_handle(shared_from_this(), handle_id));
}

Task<> FileState::close_handle(std::shared_ptr<FileState> /*self*/, uint64_t handle_id) {
  send_all_writes();
  delegation_.modes_by_handle.erase(handle_id);
  std::ignore = co_await release_handle_locks(handle_id);
  co_await release_unused_delegation();
}

void FileState::handle_announcement() {
  is_subscribed_ = false;
  if (renewal_timer_.is_running()) schedule_renewal();
}

void FileState::schedule_renewal() {
  Duration interval = session_.get_options().handle_renewal_interval;
  if (!is_subscribed_) interval = std::min(interval, kMinimumRenewalInterval);
  renewal_timer_.start(std::max<Duration>(renewal_time_ + interval - session_.get_runtime().get_time(), 0s),
                       [this] { table_.background_tasks_.spawn(renew_handle(shared_from_this())); });
}

Task<> FileState::renew_handle(std::shared_ptr<FileState> /*self*/) {
  const bool held_lock = locks_.holds_lock();
  const uint64_t unlock_count = locks_.get_unlock_count();
  ShardCall call = session_.make_call();
  call.request.mutable_renew_handle()->set_file_id(file_id_);
  call.request.mutable_renew_handle()->set_subscribes(true);
  // An announcement can overtake the reply.
  is_subscribed_ = true;
  renewal_time_ = session_.get_runtime().get_time();
  const ShardResult reply = co_await call_with_delegation(call, session_.get_router().call_home(file_id_, call));
  is_subscribed_ = is_subscribed_ && reply;
  if (!session_.get_router().check_history()) {
    if (table_.observer_ != nullptr) table_.observer_->handle_foreign_change(file_id_);
    co_return;
  }
  if (reply) observe_attributes(reply->attributes());
  if (reply && held_lock && !reply->renew_handle().holds_lock() && unlock_count == locks_.get_unlock_count())
    mark_locks_lost();
  if (!has_error(reply, ErrorCode::kFileDeleted)) schedule_renewal();
  if (reply && delegation_.has_unregistered_pages && !delegation_.is_requested)
    std::ignore = co_await acquire_delegation();
}

Task<Result<BufferList>> FileState::read(uint64_t offset, size_t length, uint64_t readahead_bytes) {
  if (length == 0 || offset >= kMaximumFileBytes) co_return BufferList();
  HLFS_CO_TRY(session_.get_router().check_history());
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

Task<Status> FileState::buffer_write(std::optional<uint64_t> offset, Buffer data, std::string byte_mask,
                                     proto::PrivilegeRemoval privilege_removal) {
  if (offset && *offset > kMaximumFileBytes - data.size()) {
    co_return make_error(ErrorCode::kFileTooLarge, "offset={} and length={} exceed the maximum file size", *offset,
                         data.size());
  }
  uint64_t error_count = error_count_;
  // The home ignores masked bytes beyond the size, so they must not overtake the write that extends the file.
  if (!byte_mask.empty() && offset.value_or(0) + data.size() > attributes_.size()) co_await wait_for_writes();
  while (!data.empty()) {
    co_await wait_for_buffer_space();
    HLFS_CO_TRY(take_error_since(error_count));
    if (locks_.is_lost()) co_return make_lock_lost_error();
    table_.buffered_bytes_ -= writes_.get_byte_count();
    const Timestamp time = session_.get_router().get_clock().generate_timestamp();
    const size_t length =
        writes_.add_write(offset, data, {locks_.holds_lock(), time, std::exchange(byte_mask, {}), privilege_removal});
    table_.buffered_bytes_ += writes_.get_byte_count();
    table_.has_unsealed_writes_ = true;
    last_write_time_ = session_.get_runtime().get_time();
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
  while (!table_.is_write_limit_suspended_) {
    if (writes_.get_write_count() >= kWindowWriteCount || writes_.get_byte_count() >= kWindowBytes) {
      // With a write in flight, a partial block can wait to be filled.
      if (sent_write_count_ == 0) send_all_writes();
      if (sent_write_count_ > 0) co_await write_advanced_.wait();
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
  for (const PendingWrite* write : writes_.take_sendable_writes(attributes_.size())) {
    table_.write_tasks_.spawn(send_write(shared_from_this(), *write));
  }
}

Task<ShardResult> FileState::send_change(ShardCall& call) {
  const uint64_t sequence = changes_.begin_change();
  std::vector<uint64_t> data_versions;
  std::optional<ScopeGuard> end_change(std::in_place, [&] {
    changes_.end_change(sequence, data_versions);
    change_finished_.notify_all();
  });
  call.request.set_known_data_version(attributes_.data_version());
  ShardResult reply = co_await call_with_delegation(call, table_.fence_.call_home(file_id_, call));
  if (reply && has_foreign_delegation(session_, reply->attributes(), proto::DELEGATION_MODE_MAPPING))
    shared_change_version_ = std::max(shared_change_version_, reply->attributes().data_version());
  if (reply) data_versions.assign(reply->produced_data_versions().begin(), reply->produced_data_versions().end());
  end_change.reset();
  if (reply) observe_attributes(reply->attributes());
  co_return reply;
}

Task<ShardResult> FileState::call_write(const PendingWrite& write, bool has_predecessor) {
  ShardCall call = session_.make_call(Delivery::kExactlyOnce);
  call.lane = has_predecessor ? Lane::kBulk : select_lane(write.data.size());
  call.payload = write.data;
  proto::Write& request = *call.request.mutable_write();
  request.set_file_id(file_id_);
  request.set_offset(write.offset.value_or(0));
  request.set_is_append(!write.offset);
  request.set_requires_lock(write.properties.requires_lock);
  request.set_write_time(write.properties.time);
  request.set_privilege_removal(write.properties.privilege_removal);
  request.set_write_age((session_.get_runtime().get_time() - last_write_time_).count());
  request.set_byte_mask(write.properties.byte_mask);
  if (const uint64_t sequence = std::exchange(delegation_.released_sequence, 0))
    call.request.mutable_delegation_change()->set_sequence(sequence);
  const std::optional<LaterChanges> later = std::exchange(later_changes_, {});
  if (later) *request.mutable_later_changes() = later->changes;
  request.set_has_predecessor(has_predecessor);
  if (call.lane == Lane::kBulk) {
    streamed_sequences_.insert(write.sequence);
    write_advanced_.notify_all();
  }
  const ScopeGuard end_call([&] {
    streamed_sequences_.erase(write.sequence);
    if (later) later->result.set_value(make_error(ErrorCode::kOutcomeUnknown));
  });
  ShardResult reply = co_await send_change(call);
  if (later) later->result.set_value(reply.map([](const proto::ShardReply& value) { return value.attributes(); }));
  co_return reply;
}

// Consecutive writes extend the file in order. Otherwise a reader, or a crash of this client, would expose a hole.
Task<ShardResult> FileState::write_in_order(const PendingWrite& write) {
  bool may_overlap = true;
  while (write.offset > attributes_.size() && write.sequence > failed_sequence_) {
    const PendingWrite* const predecessor = writes_.find_predecessor(write);
    if (predecessor == nullptr) break;
    if (!may_overlap || !streamed_sequences_.contains(predecessor->sequence)) {
      co_await write_advanced_.wait();
      continue;
    }
    ShardResult reply = co_await call_write(write, /*has_predecessor=*/true);
    if (!has_error(reply, ErrorCode::kPastEndOfFile)) co_return reply;
    count_event<"client.write_repeated_after_predecessor">();
    may_overlap = false;
  }
  if (write.sequence <= failed_sequence_) co_return Failure(last_error_.value());
  co_return co_await call_write(write, /*has_predecessor=*/false);
}

Task<> FileState::send_write(std::shared_ptr<FileState> /*self*/, const PendingWrite& write) {
  ++sent_write_count_;
  const ShardResult reply = co_await write_in_order(write);
  --sent_write_count_;
  if (reply) {
    table_.written_versions_.insert(file_id_, attributes_.data_version());
  } else {
    count_event<"client.buffered_write_failed">();
    if (reply.error().code == ErrorCode::kLockLost) mark_locks_lost();
    // The call that reports the error also covers the writes that have succeeded.
    last_error_ = mark_partial_effect(reply.error());
    ++error_count_;
    if (write.sequence > failed_sequence_) fail_buffered_writes();
  }
  table_.buffered_bytes_ -= write.get_size();
  writes_.remove_write(write.sequence);
  write_advanced_.notify_all();
  table_.write_finished_.notify_all();
  send_sealed_writes();
}

// Each unsent write would otherwise follow a gap, and wait for a timeout of its own.
void FileState::fail_buffered_writes() {
  failed_sequence_ = writes_.get_last_sequence();
  writes_.seal_writes();
}

Task<> FileState::wait_for_writes() {
  const uint64_t sequence = writes_.get_last_sequence();
  send_all_writes();
  while (writes_.has_write_up_to(sequence)) co_await write_advanced_.wait();
}

Task<> FileState::wait_for_changes() {
  const uint64_t sequence = changes_.get_last_sequence();
  co_await wait_for_writes();
  while (changes_.has_change_up_to(sequence)) co_await change_finished_.wait();
  co_await wait_for_unlock_barriers();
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
  returned_error_count_ = error_count_;
  return Failure(*last_error_);
}

}  // namespace hlfs
