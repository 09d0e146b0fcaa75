// The file lock requests of FileState.
#include "client/file_state.h"
#include "common/event_counter.h"

namespace hlfs {
namespace {

constexpr Duration kUnlockRetryInterval = 1s;
constexpr Duration kCancellationPollInterval = 100ms;

ShardCall make_lock_call(Session& session, FileId file_id, const FileLock& lock, Delivery delivery) {
  ShardCall call = session.make_call(delivery);
  proto::ChangeLock& request = *call.request.mutable_change_lock();
  request.set_file_id(file_id);
  proto::FileLock& encoded = *request.mutable_lock();
  encoded.set_owner(lock.owner);
  encoded.set_is_flock(lock.is_flock);
  encoded.set_mode(lock.mode);
  encoded.set_first_offset(lock.first_offset);
  encoded.set_last_offset(lock.last_offset);
  encoded.set_process_id(lock.process_id);
  return call;
}

FileLock decode_lock(const proto::FileLock& lock) {
  return {lock.mode(), lock.owner(), lock.is_flock(), lock.first_offset(), lock.last_offset(), lock.process_id()};
}

// Processes share an flock and an OFD lock, so any of them may rely on it. So they do with a lock that the close of a
// handle releases.
std::optional<uint32_t> find_process(const FileLock& lock) {
  return lock.is_flock || lock.may_be_inherited ? std::nullopt : std::optional(lock.process_id);
}

bool covers_whole_file(const FileLock& lock) {
  return lock.first_offset == 0 && lock.last_offset == FileLock().last_offset;
}

}  // namespace

void FileState::mark_locks_lost() {
  count_event<"client.lock_lost">();
  locks_.mark_lost();
}

Failure FileState::make_lock_lost_error() const {
  return make_error(ErrorCode::kLockLost, "file_id={}: the client's locks expired; unlock or reopen the file",
                    file_id_);
}

Task<Status> FileState::acquire_lock(const FileLock& lock, uint64_t handle_id, bool may_wait) {
  // Beside another owner's grant, this request would keep an outdated `requires_lock` for as long as it is repeated.
  const ScopeGuard guard = co_await lock_request_mutex_.acquire();
  while (true) {
    while (pending_unlock_count_ != 0) {
      if (co_await wait_with_timeout(session_.get_runtime(), unlock_finished_,
                                     session_.get_options().operation_timeout))
        continue;
      co_return make_error(ErrorCode::kUnreachable, "file_id={}: an earlier unlock has not reached the home", file_id_);
    }
    const uint64_t unlock_count = locks_.get_unlock_count();
    // A conversion to a shared lock admits readers, which must see the writes.
    const bool may_weaken_lock = lock.mode == proto::LOCK_MODE_SHARED && locks_.is_conversion(lock);
    Task<Status> changes = may_weaken_lock ? wait_for_protected_changes(find_process(lock)) : wait_for_changes();
    HLFS_CO_TRY(co_await changes);
    if (locks_.is_lost()) co_return make_lock_lost_error();
    // The home would refuse the unfinished writes of another owner that has just unlocked.
    if (unlock_count != locks_.get_unlock_count()) continue;
    ShardCall call = make_lock_call(session_, file_id_, lock, Delivery::kExactlyOnce);
    // Otherwise the new lock would hide the loss of the earlier ones.
    call.request.mutable_change_lock()->set_requires_lock(locks_.holds_lock());
    call.request.mutable_change_lock()->set_may_wait(may_wait);
    locks_.record_request(lock, handle_id);
    requested_lock_ = &lock;
    const ScopeGuard end_request([this] {
      requested_lock_ = nullptr;
      lock_request_finished_.notify_all();
    });
    const Instant request_time = session_.get_runtime().get_time();
    const ShardResult reply = co_await table_.fence_.call_home(file_id_, call);
    if (reply) {
      const Status confirmation = co_await confirm_grant(request_time);
      if (has_error(confirmation, ErrorCode::kLockLost)) continue;
      HLFS_CO_TRY(confirmation.map_error(mark_partial_effect));
      locks_.record_lock(lock, handle_id);
      record_contact(*reply);
      is_shared_memory_ = reply->change_lock().is_shared_memory();
      observe_attributes(reply->attributes());
      co_await wait_for_end_of_lapse();
      co_return Status();
    }
    if (reply.error().code != ErrorCode::kLockLost) co_return Failure(reply.error());
    if (unlock_count == locks_.get_unlock_count()) mark_locks_lost();
  }
}

// A grant can expire before its reply arrives. Fails with kLockLost unless the client has recently had its locks.
Task<Status> FileState::confirm_grant(Instant request_time) {
  Runtime& runtime = session_.get_runtime();
  RestartLimit restarts(session_);
  const Error cause{ErrorCode::kTimeout};
  while (runtime.get_time() - request_time > 2 * session_.get_options().handle_renewal_interval) {
    HLFS_CO_TRY(co_await restarts.wait_for_restart(cause));
    request_time = runtime.get_time();
    ShardCall call = session_.make_call();
    call.request.mutable_renew_handle()->set_file_id(file_id_);
    HLFS_CO_TRY_ASSIGN(const proto::ShardReply reply, co_await session_.get_router().call_home(file_id_, call));
    if (!reply.renew_handle().holds_lock()) co_return make_lock_lost_error();
  }
  co_return Status();
}

Task<Status> FileState::repeat_lock_request(const FileLock& lock, uint64_t handle_id) {
  while (true) {
    const Status status = co_await acquire_lock(lock, handle_id, /*may_wait=*/true);
    if (!has_error(status, ErrorCode::kWouldBlock)) co_return status;
    if (lock.is_flock && locks_.is_conversion(lock)) {
      // As flock(2) does. Two holders that convert their shared locks would otherwise wait for each other.
      HLFS_CO_TRY(co_await release_lock({.mode = proto::LOCK_MODE_UNLOCKED, .owner = lock.owner, .is_flock = true}));
    }
    // Unlike a waiting acquisition, this delays no other owner's request.
    HLFS_CO_TRY(co_await find_conflicting_lock(lock, /*may_wait=*/true));
  }
}

Task<Status> FileState::wait_for_lock(FileLock lock, uint64_t handle_id, std::function<bool()> is_canceled) {
  // After an abandoned conversion to a shared lock, the owner would rely on an exclusive lock that it may not have.
  const bool may_weaken_lock = lock.mode == proto::LOCK_MODE_SHARED && locks_.is_conversion(lock);
  std::optional<Status> status;
  Notifier finished;
  TaskScope scope;
  if (!is_canceled()) scope.spawn(store_result(repeat_lock_request(lock, handle_id), status, &finished));
  while (!status && !scope.empty()) {
    co_await wait_with_timeout(session_.get_runtime(), finished, kCancellationPollInterval);
    const bool is_in_flight = requested_lock_ == &lock;
    if (status || (is_in_flight && may_weaken_lock) || !is_canceled()) continue;
    scope.cancel_all();
    if (!is_in_flight) break;
    for (const FileLock& unlock : locks_.list_unheld_ranges(lock)) start_unlock(unlock);
  }
  if (status) co_return *status;
  co_await cancel_wait(lock);
  co_return make_error(ErrorCode::kCanceled);
}

Task<> FileState::cancel_wait(FileLock lock) {
  ShardCall call = make_lock_call(session_, file_id_, lock, Delivery::kIdempotent);
  call.deadline = session_.make_release_call().deadline;
  call.request.mutable_change_lock()->set_cancels_wait(true);
  std::ignore = co_await session_.get_router().call_home(file_id_, call);
}

Task<Status> FileState::release_lock(FileLock lock) {
  if (!locks_.knows_owner(lock)) co_return Status();
  co_return co_await start_unlock(lock).take_value();
}

Future<Status> FileState::start_unlock(const FileLock& lock, std::optional<uint64_t> handle_id) {
  Future<Status> result;
  table_.background_tasks_.spawn(send_unlock(shared_from_this(), lock, handle_id, result));
  return result;
}

// Continues after a timeout, because the client's renewals would keep a lock that no owner is left to release.
Task<> FileState::send_unlock(std::shared_ptr<FileState> /*self*/, FileLock lock, std::optional<uint64_t> handle_id,
                              Future<Status> first_result) {
  // The home and `locks_` must apply the requests of one owner in the same order.
  while (requested_lock_ && requested_lock_->owner == lock.owner && requested_lock_->is_flock == lock.is_flock) {
    co_await lock_request_finished_.wait();
  }
  if (handle_id && locks_.find_handle_id(lock) != handle_id) co_return first_result.set_value({});
  // Writes that are buffered from here on do not rely on this range, and all earlier ones finish before the unlock.
  locks_.remove_range(lock);
  ++pending_unlock_count_;
  const Instant first_deadline = session_.compute_deadline();
  while (true) {
    const Status status = co_await wait_for_protected_changes(handle_id ? std::nullopt : find_process(lock));
    if (status) break;
    first_result.set_value(status);
  }
  while (true) {
    ShardCall call = make_lock_call(session_, file_id_, lock, Delivery::kExactlyOnce);
    // The lock of a client that ends expires anyway, so its writes and this request share one timeout.
    if (!table_.retains_writes_) call.deadline = std::max(first_deadline, session_.make_release_call().deadline);
    const ShardResult reply = co_await table_.fence_.call_home(file_id_, call);
    if (reply || reply.error().code == ErrorCode::kFileDeleted) break;
    first_result.set_value(Failure(mark_partial_effect(reply.error())));
    if (is_permanent(reply.error().code)) break;
    co_await sleep_for(session_.get_runtime(), kUnlockRetryInterval);
  }
  if (covers_whole_file(lock)) locks_.forget_owner(lock);
  --pending_unlock_count_;
  unlock_finished_.notify_all();
  first_result.set_value({});
}

Task<> FileState::wait_for_unlocks() {
  while (pending_unlock_count_ != 0) co_await unlock_finished_.wait();
}

Task<Status> FileState::release_handle_locks(uint64_t handle_id) {
  std::vector<Future<Status>> results;
  for (const FileLock& unlock : locks_.list_unlocks(handle_id)) results.push_back(start_unlock(unlock, handle_id));
  for (const Future<Status>& result : results) HLFS_CO_TRY(co_await result.take_value());
  co_return Status();
}

Task<Result<std::optional<FileLock>>> FileState::find_conflicting_lock(FileLock lock, bool may_wait) {
  ShardCall call = make_lock_call(session_, file_id_, lock, Delivery::kIdempotent);
  call.request.mutable_change_lock()->set_is_test(true);
  call.request.mutable_change_lock()->set_may_wait(may_wait);
  HLFS_CO_TRY_ASSIGN(const proto::ShardReply reply, co_await session_.get_router().call_home(file_id_, call));
  if (reply.change_lock().conflicting_lock().mode() == proto::LOCK_MODE_UNLOCKED) co_return std::nullopt;
  co_return decode_lock(reply.change_lock().conflicting_lock());
}

}  // namespace hlfs
