// The file lock requests of FileState.
#include "client/file_state.h"
#include "common/event_counter.h"

namespace hlfs {
namespace {

ShardCall make_lock_call(Session& session, FileId file_id, const FileLock& lock, Delivery delivery) {
  ShardCall call = session.make_call(delivery);
  if (delivery == Delivery::kExactlyOnce) session.get_read_cache().release_leases(call.request, {file_id});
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

Task<Status> FileState::acquire_lock(FileLock lock, uint64_t handle_id) {
  // Beside another owner's grant, this request would keep an outdated `requires_lock` for as long as it is repeated.
  const ScopeGuard guard = co_await lock_request_mutex_.acquire();
  while (true) {
    const uint64_t unlock_count = locks_.get_unlock_count();
    // A conversion to a shared lock admits readers, which must see the writes.
    co_await wait_for_writes();
    if (locks_.is_lost()) co_return make_lock_lost_error();
    // The home would refuse the unfinished writes of another owner that has just unlocked.
    if (unlock_count != locks_.get_unlock_count()) continue;
    ShardCall call = make_lock_call(session_, file_id_, lock, Delivery::kExactlyOnce);
    // Otherwise the new lock would hide the loss of the earlier ones.
    call.request.mutable_change_lock()->set_requires_lock(locks_.holds_lock());
    locks_.record_request(lock, handle_id);
    const ShardResult reply = co_await session_.get_router().call_home(file_id_, call);
    if (reply) {
      locks_.record_grant(lock, handle_id);
      observe_attributes(reply->attributes());
      co_return Status();
    }
    if (reply.error().code != ErrorCode::kLockLost) co_return Failure(reply.error());
    if (unlock_count == locks_.get_unlock_count()) mark_locks_lost();
  }
}

Task<Status> FileState::release_lock(FileLock lock) {
  if (!locks_.knows_owner(lock)) co_return Status();
  // Writes that are buffered from here on do not rely on this range, and all earlier ones finish before the unlock.
  locks_.remove_range(lock);
  co_await wait_for_writes();
  ShardCall call = make_lock_call(session_, file_id_, lock, Delivery::kExactlyOnce);
  const ShardResult reply = co_await session_.get_router().call_home(file_id_, call);
  if (!reply && reply.error().code != ErrorCode::kFileDeleted) co_return Failure(reply.error());
  if (covers_whole_file(lock)) locks_.forget_owner(lock);
  co_return Status();
}

Task<Status> FileState::release_handle_locks(uint64_t handle_id) {
  for (const FileLock& unlock : locks_.list_unlocks(handle_id)) HLFS_CO_TRY(co_await release_lock(unlock));
  co_return Status();
}

Task<Result<std::optional<FileLock>>> FileState::find_conflicting_lock(FileLock lock, bool may_wait) {
  ShardCall call = make_lock_call(session_, file_id_, lock, Delivery::kIdempotent);
  call.request.mutable_change_lock()->set_is_test(true);
  call.request.mutable_change_lock()->set_may_wait(may_wait);
  HLFS_CO_TRY_ASSIGN(const proto::ShardReply reply, co_await session_.get_router().call_home(file_id_, call));
  if (reply.lock().mode() == proto::LOCK_MODE_UNLOCKED) co_return std::nullopt;
  co_return decode_lock(reply.lock());
}

}  // namespace hlfs
