#include "namespace/file_locks.h"

#include <boost/dynamic_bitset.hpp>
#include <set>

#include "common/event_counter.h"
#include "namespace/inode.h"

namespace hlfs {
namespace {

// Returns nothing if the client has no lock.
std::optional<Timestamp> find_start_time(const proto::FileLocks& locks, uint64_t client_id) {
  const auto lock = std::ranges::find(locks.locks(), client_id, &proto::FileLock::client_id);
  if (lock == locks.locks().end()) return std::nullopt;
  return lock->start_time();
}

// Applies the request's lock or unlock. Only a lock by a client that relies on no other one advances the start time.
proto::FileLocks change_lock(const proto::FileLocks& locks, const proto::ShardRequest& request) {
  const proto::ChangeLock& message = request.change_lock();
  Timestamp start_time = find_start_time(locks, request.client_id()).value_or(0);
  if (message.lock().mode() != proto::LOCK_MODE_UNLOCKED && !message.requires_lock())
    start_time = std::max(start_time, request.priority());
  proto::FileLocks result = apply_lock(locks, message.lock());
  for (proto::FileLock& lock : *result.mutable_locks()) {
    if (lock.client_id() == request.client_id()) lock.set_start_time(start_time);
  }
  return result;
}

void erase_locks(proto::FileLocks& locks, const auto& predicate) {
  auto& held_locks = *locks.mutable_locks();
  held_locks.erase(std::remove_if(held_locks.begin(), held_locks.end(), predicate), held_locks.end());
}

Status commit_lock(NamespaceShard& shard, Request& request, const std::string& key, const proto::FileLocks& held) {
  const FileId file_id{request.message.change_lock().file_id()};
  const int limit = shard.options.maximum_lock_count;
  proto::FileLocks locks = change_lock(held, request.message);
  if (locks.locks_size() > limit) {
    erase_locks(locks, [&](const proto::FileLock& lock) { return !shard.handles.is_alive(file_id, lock.client_id()); });
  }
  if (locks.locks_size() > limit) return make_error(ErrorCode::kNoSpace, "a file can have {} locks", limit);
  request.reply.mutable_change_lock()->set_is_shared_memory(locks.was_shared_memory());
  locks.ByteSizeLong() == 0 ? request.rows.erase(key) : request.rows.put(key, locks);
  request.propose_outcome();
  return {};
}

}  // namespace

Status check_holds_lock(Request& request, FileId file_id) {
  const auto locks = request.rows.get_or_default<proto::FileLocks>(make_file_key(file_id, FileRow::kLocks));
  const std::optional<Timestamp> start_time = find_start_time(locks, request.message.client_id());
  if (start_time && *start_time <= request.message.priority()) return {};
  if (start_time) count_event<"file_lock.earlier_request_refused">();
  return make_error(ErrorCode::kLockLost, "the lock on file_id={} timed out and another client took it", file_id);
}

void record_mapped_write(Request& request, FileId file_id, uint64_t offset, std::string_view byte_mask) {
  const uint64_t client_id = request.message.client_id();
  std::string key = make_file_key(file_id, FileRow::kLocks);
  auto locks = request.rows.get_or_default<proto::FileLocks>(key);
  if (locks.has_shared_memory_client_id() || !has_record_lock(locks, client_id)) return;
  boost::dynamic_bitset<uint8_t> unlocked_bytes(byte_mask.begin(), byte_mask.end());
  for (const proto::FileLock& lock : locks.locks()) {
    if (lock.client_id() != client_id || lock.mode() != proto::LOCK_MODE_EXCLUSIVE) continue;
    const uint64_t first = std::max(lock.first_offset(), offset);
    const uint64_t last = std::min(lock.last_offset(), offset + unlocked_bytes.size() - 1);
    if (first <= last) unlocked_bytes.reset(first - offset, last - first + 1);
  }
  if (unlocked_bytes.none()) return;
  count_event<"file_lock.shared_memory_detected">();
  locks.set_shared_memory_client_id(client_id);
  locks.set_was_shared_memory(true);
  request.rows.put(std::move(key), locks);
}

std::shared_ptr<FileLockService::Waiters> FileLockService::get_waiters(FileId file_id) {
  std::shared_ptr<Waiters>& waiters = waiters_[file_id];
  if (!waiters) waiters = std::make_shared<Waiters>();
  if (!pruning_timer_.is_running()) pruning_timer_.start(LockQueue::kMaximumWait, [this] { prune_waiters(); });
  return waiters;
}

void FileLockService::prune_waiters() {
  for (const auto& [file_id, waiters] : waiters_) waiters->queue.remove_expired_waiters(shard_.runtime.get_time());
  std::erase_if(waiters_,
                [](const auto& item) { return item.second.use_count() == 1 && item.second->queue.is_empty(); });
}

std::optional<LockConflict> FileLockService::find_live_conflict(FileId file_id, proto::FileLocks& locks,
                                                                const proto::FileLock& requested) {
  while (true) {
    std::optional<LockConflict> conflict = find_conflict(locks, requested);
    if (!conflict || shard_.handles.is_alive(file_id, conflict->lock.client_id())) return conflict;
    count_event<"file_lock.timed_out">();
    erase_locks(locks, [&](const proto::FileLock& held) { return held.client_id() == conflict->lock.client_id(); });
  }
}

Task<Status> FileLockService::handle_change_lock(Request& request) {
  proto::ChangeLock& message = *request.message.mutable_change_lock();
  proto::FileLock& requested = *message.mutable_lock();
  if (requested.first_offset() > requested.last_offset() || !proto::LockMode_IsValid(requested.mode())) {
    co_return make_error(ErrorCode::kInvalidArgument, "lock has an empty range or an unknown mode");
  }
  requested.set_client_id(request.message.client_id());
  const FileId file_id{message.file_id()};
  const std::string key = make_file_key(file_id, FileRow::kLocks);
  const std::shared_ptr<Waiters> waiters = get_waiters(file_id);
  const auto end_wait = [&] {
    waiters->queue.remove_waiters(requested);
    waiters->changed.notify_all();
  };
  if (message.cancels_wait()) {
    end_wait();
    co_return Status{};
  }
  const Instant start_time = shard_.runtime.get_time();
  const Instant arrival_time = message.may_wait() ? waiters->queue.add_waiter(requested, start_time) : start_time;
  const Instant deadline = start_time + (message.may_wait() && message.is_test() ? LockQueue::kMaximumWait : 0s);
  std::set<uint64_t> confirmed_client_ids;
  while (true) {
    HLFS_CO_TRY_ASSIGN(Inode inode, co_await wait_for_writable_inode(shard_, request.rows, file_id));
    if (message.requires_lock()) HLFS_CO_TRY(check_holds_lock(request, file_id));
    shard_.handles.renew(file_id, requested.client_id(), request.call.get_channel());
    const Instant now = shard_.runtime.get_time();
    auto locks = request.rows.get_or_default<proto::FileLocks>(key);
    std::optional<LockConflict> conflict = find_live_conflict(file_id, locks, requested);
    if (!conflict) {
      if (auto waiter = waiters->queue.find_earlier_waiter(locks, requested, now)) conflict = {std::move(*waiter)};
    }
    if (!conflict) {
      if (message.is_test()) co_return Status{};
      *request.reply.mutable_attributes() = inode.get_attributes();
      end_wait();
      co_return commit_lock(shard_, request, key, locks);
    }
    if (now < deadline) {
      co_await wait_with_timeout(shard_.runtime, waiters->changed, deadline - now);
    } else if (!message.may_wait() && confirmed_client_ids.insert(conflict->lock.client_id()).second) {
      // close(2) returns before the mount learns that it was the last one.
      co_await shard_.handles.wait_for_closes(file_id, conflict->lock.client_id());
    } else if (!message.is_test()) {
      co_return make_error(ErrorCode::kWouldBlock);
    } else if (conflict->is_shared_memory && now - arrival_time > shard_.options.handle_timeout) {
      // A local file system would grant this lock, so the program may never release the other one.
      end_wait();
      co_return make_error(ErrorCode::kNotSupported, "another mount uses file_id={} as shared memory", file_id);
    } else {
      // A process id means nothing on another machine.
      if (conflict->lock.client_id() != requested.client_id()) conflict->lock.clear_process_id();
      *request.reply.mutable_change_lock()->mutable_conflicting_lock() = std::move(conflict->lock);
      co_return Status{};
    }
  }
}

Task<Status> FileLockService::handle_renew_handle(Request& request) {
  const proto::RenewHandle& message = request.message.renew_handle();
  const FileId file_id{message.file_id()};
  const ScopeGuard suspension = shard_.handles.suspend_timeout(file_id, request.message.client_id());
  HLFS_CO_TRY_ASSIGN(Inode inode, co_await wait_for_readable_inode(shard_, request.rows, file_id));
  shard_.handles.renew(file_id, request.message.client_id(), request.call.get_channel());
  if (message.subscribes()) {
    shard_.handles.subscribe_to_change(file_id, request.message.client_id(), request.call.get_channel());
  }
  request.reply.mutable_renew_handle()->set_holds_lock(check_holds_lock(request, file_id).has_value());
  request.reply.mutable_attributes()->Swap(&inode.get_attributes());
  co_return Status{};
}

}  // namespace hlfs
