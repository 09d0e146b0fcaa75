// The buffered writes of FileState.
#include "client/file_state.h"
#include "common/check.h"
#include "common/event_counter.h"

namespace hlfs {
namespace {

// The window of one file: its writers wait beyond either limit.
constexpr size_t kWindowWriteCount = 64;
constexpr size_t kWindowBytes = 16 * kTransferBlockBytes;
// Of all files' small writes that are in flight behind a predecessor. They need no transfer budget, and in a longer
// queue they would expire together with their renewals.
constexpr size_t kMaximumPipelinedBytes = 512 << 10;
constexpr size_t kRequestHeaderBytes = 256;
constexpr Duration kWriteRetryDelay = 100ms;

Failure make_overdue_error(FileId file_id) {
  return make_error(ErrorCode::kOutcomeUnknown, "file_id={}: buffered writes were not stored within operation_timeout",
                    file_id);
}

Task<> collect_held_writes(FileObserver& observer, Future<bool> has_ended) {
  const ScopeGuard on_end([&] { has_ended.set_value(true); });
  co_await observer.collect_all_held_writes();
}

}  // namespace

Task<Status> FileState::buffer_write(std::optional<uint64_t> offset, Buffer data, std::string byte_mask,
                                     proto::PrivilegeRemoval privilege_removal, bool requires_delegation,
                                     std::optional<Timestamp> write_time) {
  if (offset && *offset > kMaximumFileBytes - data.size()) {
    co_return make_error(ErrorCode::kFileTooLarge, "offset={} and length={} exceed the maximum file size", *offset,
                         data.size());
  }
  uint64_t error_count = error_count_;
  const bool is_mapped = !byte_mask.empty();
  const bool proves_time = requires_delegation && !is_mapped;
  HybridClock& clock = session_.get_router().get_clock();
  const uint64_t known_version = attributes_.data_version();
  Timestamp call_time = clock.generate_timestamp();
  if (proves_time || (!is_mapped && !has_writes())) call_time = co_await read_call_time(/*is_append=*/!offset);
  WriteFence fence = make_fence(call_time, known_version, is_mapped);
  const bool acquires_delegation = proves_time && delegation_.is_released;
  fence.lacks_delegation |= acquires_delegation || !requires_delegation;
  if (acquires_delegation) HLFS_CO_TRY(co_await acquire_delegation());
  // The home ignores masked bytes beyond the size, so they must not overtake the write that extends the file.
  if (is_mapped && offset.value_or(0) + data.size() > attributes_.size()) HLFS_CO_TRY(co_await wait_for_writes());
  while (!data.empty()) {
    HLFS_CO_TRY(co_await wait_for_buffer_space());
    HLFS_CO_TRY(take_error_since(error_count));
    if (locks_.is_lost()) co_return make_lock_lost_error();
    table_.buffered_bytes_ -= writes_.get_byte_count();
    const WriteProperties properties{locks_.holds_lock(),
                                     write_time.value_or(clock.generate_timestamp()),
                                     std::exchange(byte_mask, {}),
                                     privilege_removal,
                                     /*is_retained=*/requires_delegation,
                                     fence};
    if (!has_writes()) table_.written_file_ids_.insert(file_id_);
    const size_t length = writes_.add_write(offset, data, properties);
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
  if (proves_time) co_await table_.write_times_.prove_stamps(file_id_);
  co_return Status();
}

Task<Status> FileState::wait_for_buffer_space() {
  const auto has_window_space = [this] {
    return writes_.get_write_count() < kWindowWriteCount && writes_.get_byte_count() < kWindowBytes;
  };
  while (!table_.is_write_limit_suspended_) {
    if (!has_window_space()) {
      // With a write in flight, a partial block can wait to be filled.
      if (sent_write_count_ == 0) send_all_writes();
      HLFS_CO_TRY(co_await wait_for_write_condition(
          [&] { return has_window_space() || sent_write_count_ == 0 || table_.is_write_limit_suspended_; }));
    } else if (!table_.is_write_buffer_full()) {
      break;
    } else if (std::exchange(table_.has_unsealed_writes_, false)) {
      count_event<"client.write_buffer_full">();
      for (const std::shared_ptr<FileState>& file : table_.list_files()) file->send_all_writes();
    } else if (!co_await wait_with_timeout(session_.get_runtime(), table_.write_finished_,
                                           session_.get_options().operation_timeout) &&
               std::ranges::any_of(table_.list_files(), &FileState::has_overdue_write)) {
      co_return make_error(ErrorCode::kOutcomeUnknown, "the write buffer is full of writes that have timed out");
    }
  }
  co_return Status();
}

// Fails when a write becomes overdue, or after operation_timeout if one is overdue already.
Task<Status> FileState::wait_for_write_condition(std::function<bool()> is_satisfied) {
  Runtime& runtime = session_.get_runtime();
  const Instant deadline = has_overdue_write() ? session_.compute_deadline() : Instant::min();
  while (!is_satisfied()) {
    if (!has_overdue_write()) {
      co_await write_advanced_.wait();
    } else if (const Instant now = runtime.get_time(); now < deadline) {
      co_await wait_with_timeout(runtime, write_advanced_, deadline - now);
    } else {
      co_return make_overdue_error(file_id_);
    }
  }
  co_return Status();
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

Task<ShardResult> FileState::call_write(const PendingWrite& write, std::optional<RunningWrite> predecessor) {
  ShardCall call = session_.make_call(Delivery::kExactlyOnce);
  // The requests of one connection and traffic class start in order at the home.
  call.lane = predecessor ? predecessor->lane : select_lane(write.data.size());
  call.follows_upload = predecessor && predecessor->is_upload;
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
  if (predecessor) request.set_predecessor_id(predecessor->write_id);
  request.mutable_fence()->set_buffer_time(write.properties.fence.buffer_time);
  request.mutable_fence()->set_lapse_time(write.properties.fence.lapse_time);
  request.mutable_fence()->set_known_version(write.properties.fence.known_version);
  request.mutable_fence()->set_lacks_delegation(write.properties.fence.lacks_delegation);
  call.extend_deadline = [&] {
    if (!retain_after_timeout(write)) return;
    if (later) later->result.set_value(make_overdue_error(file_id_));
    call.deadline = session_.compute_deadline();
  };
  // The proposal of a write with a mask does not imply those of the earlier writes, and no write overlaps an append.
  if (write.properties.byte_mask.empty() && write.offset) {
    request.set_write_id(++table_.last_write_id_);
    const bool is_upload = call.follows_upload || write.data.size() > kMetadataPayloadBytes;
    running_writes_[write.sequence] = {request.write_id(), call.lane, is_upload};
    write_advanced_.notify_all();
  }
  const ScopeGuard end_call([&] {
    running_writes_.erase(write.sequence);
    if (later) later->result.set_value(make_error(ErrorCode::kOutcomeUnknown));
  });
  ShardResult reply = co_await send_change(call);
  if (later) later->result.set_value(reply.map([](const proto::ShardReply& value) { return value.attributes(); }));
  co_return reply;
}

// Otherwise a reader, or a crash of this client, would expose a write without an earlier one.
Task<ShardResult> FileState::write_in_order(const PendingWrite& write) {
  const bool needs_bulk_lane = select_lane(write.data.size()) == Lane::kBulk;
  // A refusal also refuses all successors, whose payloads are then sent again. One failover should not serialize the
  // small ones.
  int remaining_attempt_count = needs_bulk_lane ? 1 : 2;
  uint64_t refused_predecessor_id = 0;
  const size_t pipelined_bytes =
      write.data.size() > kMetadataPayloadBytes ? 0 : write.data.size() + kRequestHeaderBytes;
  while (write.sequence > failed_sequence_) {
    const PendingWrite* const predecessor = writes_.find_predecessor(write, attributes_.size());
    if (predecessor == nullptr) break;
    if (predecessor->state == PendingWrite::State::kOpen) {
      send_all_writes();
      continue;
    }
    const auto running = running_writes_.find(predecessor->sequence);
    if (running == running_writes_.end() || running->second.write_id == refused_predecessor_id ||
        remaining_attempt_count == 0 || !write.properties.byte_mask.empty() ||
        (needs_bulk_lane && running->second.lane != Lane::kBulk) ||
        table_.pipelined_bytes_ + pipelined_bytes > kMaximumPipelinedBytes) {
      co_await write_advanced_.wait();
      continue;
    }
    const RunningWrite running_predecessor = running->second;
    table_.pipelined_bytes_ += pipelined_bytes;
    const ScopeGuard on_reply([this, pipelined_bytes] { table_.pipelined_bytes_ -= pipelined_bytes; });
    ShardResult reply = co_await call_write(write, running_predecessor);
    if (!has_error(reply, ErrorCode::kPastEndOfFile)) co_return reply;
    count_event<"client.write_repeated_after_predecessor">();
    refused_predecessor_id = running_predecessor.write_id;
    --remaining_attempt_count;
  }
  if (write.sequence <= failed_sequence_) co_return Failure(last_error_.value());
  co_return co_await call_write(write, std::nullopt);
}

// Returns whether `write` is repeated, and then marks it as overdue.
bool FileState::retain_after_timeout(const PendingWrite& write) {
  if (!write.properties.is_retained || !table_.retains_writes_) return false;
  count_event<"client.overdue_write_retained">();
  overdue_sequences_.insert(write.sequence);
  write_advanced_.notify_all();
  return true;
}

Task<ShardResult> FileState::repeat_write(const PendingWrite& write) {
  const Instant deadline = session_.compute_deadline();
  while (true) {
    ShardResult reply = co_await write_in_order(write);
    if (has_error(reply, ErrorCode::kWriteFenced) && session_.get_runtime().get_time() < deadline && renew_fence(write))
      continue;
    // The outcome is unknown once the home's client records have expired. An append could then be stored twice.
    const bool may_repeat =
        has_error(reply, ErrorCode::kUnreachable) || (has_error(reply, ErrorCode::kOutcomeUnknown) && write.offset);
    if (!may_repeat || write.sequence <= failed_sequence_ || !session_.get_router().check_history() ||
        !retain_after_timeout(write)) {
      co_return reply;
    }
    co_await sleep_for(session_.get_runtime(), kWriteRetryDelay);
  }
}

void FileState::record_write_error(const PendingWrite& write, const Error& error) {
  count_event<"client.buffered_write_failed">();
  if (error.code == ErrorCode::kLockLost) mark_locks_lost();
  // The call that reports the error also covers the writes that have succeeded.
  last_error_ = mark_partial_effect(error);
  ++error_count_;
  if (write.properties.is_retained) record_lost_write(error);
  // The observer may have cached the bytes.
  if (table_.observer_ != nullptr) table_.observer_->handle_foreign_change(file_id_);
  if (error.code == ErrorCode::kWriteFenced || write.sequence <= failed_sequence_) return;
  // Each unsent write would otherwise follow a gap, and wait for a timeout of its own.
  failed_sequence_ = writes_.get_last_sequence();
  writes_.seal_writes();
}

Task<> FileState::send_write(std::shared_ptr<FileState> /*self*/, const PendingWrite& write) {
  ++sent_write_count_;
  const ShardResult reply = co_await repeat_write(write);
  --sent_write_count_;
  if (!reply) record_write_error(write, reply.error());
  table_.buffered_bytes_ -= write.get_size();
  overdue_sequences_.erase(write.sequence);
  writes_.remove_write(write.sequence);
  if (!has_writes()) table_.written_file_ids_.erase(file_id_);
  write_advanced_.notify_all();
  table_.write_finished_.notify_all();
  send_sealed_writes();
}

Task<Status> FileState::wait_for_writes() {
  const uint64_t sequence = writes_.get_last_sequence();
  send_all_writes();
  co_return co_await wait_for_write_condition([&] { return !writes_.has_write_up_to(sequence); });
}

Task<> FileState::wait_for_writes_indefinitely() {
  const uint64_t sequence = writes_.get_last_sequence();
  send_all_writes();
  while (writes_.has_write_up_to(sequence)) co_await write_advanced_.wait();
}

Task<Status> FileState::wait_for_changes() {
  const uint64_t sequence = changes_.get_last_sequence();
  HLFS_CO_TRY(co_await wait_for_writes());
  while (changes_.has_change_up_to(sequence)) co_await change_finished_.wait();
  co_return Status();
}

// A lock can protect any file of a mount. Without `process_id`, this waits for the writes of all processes.
Task<Status> FileState::wait_for_protected_changes(std::optional<uint32_t> process_id) {
  if (table_.observer_ != nullptr) {
    const Future<bool> has_ended;
    table_.recall_tasks_.spawn(collect_held_writes(*table_.observer_, has_ended));
    co_await has_ended.get_value();
  }
  std::vector<std::shared_ptr<FileState>> files;
  std::vector<Task<Status>> waits;
  for (const FileId file_id : table_.written_file_ids_) {
    std::shared_ptr<FileState> file = table_.find_file(file_id);
    if (!file->writes_.find_first_properties()->is_retained) continue;  // A library client's.
    if (process_id && table_.observer_ != nullptr && !table_.observer_->may_have_writes(file_id, *process_id)) continue;
    waits.push_back(files.emplace_back(std::move(file))->wait_for_writes());
  }
  waits.push_back(wait_for_changes());
  for (const Status& status : co_await wait_for_all(std::move(waits))) HLFS_CO_TRY(status);
  co_return Status();
}

Task<Result<Attributes>> FileState::flush_with_changes(proto::SetAttributes changes) {
  count_event<"client.attributes_sent_with_write">();
  const Future<Result<Attributes>> result;
  later_changes_ = {std::move(changes), result};
  send_all_writes();
  HLFS_CHECK(!later_changes_, "file_id={}: the write was not sent", file_id_);
  return result.take_value();
}

Status FileState::take_unreported_error() {
  Status earlier_status = table_.lost_writes_.take_unreported_error(file_id_);
  HLFS_TRY(take_error_since(reported_error_count_));
  return earlier_status;
}

Status FileState::take_error_since(uint64_t& reported_count) const {
  if (std::exchange(reported_count, error_count_) == error_count_) return {};
  returned_error_count_ = error_count_;
  return Failure(*last_error_);
}

}  // namespace hlfs
