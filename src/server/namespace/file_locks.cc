#include "namespace/file_locks.h"

#include <boost/dynamic_bitset.hpp>
#include <set>

#include "common/event_counter.h"
#include "namespace/inode.h"
#include "namespace/write_delegations.h"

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

Status apply_request(NamespaceShard& shard, Request& request, LockRows& lock_rows) {
  const FileId file_id{request.message.change_lock().file_id()};
  const uint64_t limit = shard.options.maximum_lock_count;
  proto::FileLocks& locks = lock_rows.get_loaded_locks();
  locks = change_lock(locks, request.message);
  if (lock_rows.count_locks() > limit) {
    for (const uint64_t client_id : lock_rows.list_holders()) {
      if (!shard.handles.is_alive(file_id, client_id)) lock_rows.erase_client(client_id);
    }
  }
  if (lock_rows.count_locks() > limit) return make_error(ErrorCode::kNoSpace, "a file can have {} locks", limit);
  request.reply.mutable_change_lock()->set_is_shared_memory(locks.was_shared_memory());
  lock_rows.save();
  return {};
}

Task<> record_own_expiry(NamespaceShard& shard, uint64_t client_id, FileId file_id) {
  Batch rows(shard.store);
  // Most files need no record, and their renewals must not wait for the write lock.
  std::optional<Inode> unlocked = Inode::find(rows, file_id);
  if (!unlocked || !has_unrecorded_expiry(shard, client_id, *unlocked)) co_return;
  Result<Inode> inode = co_await wait_for_writable_inode(shard, rows, file_id);
  if (!inode || !restart_expired_delegation(shard, client_id, *inode)) co_return;
  inode->save(rows);
  rows.propose_writes();
}

LockQueue::ConflictTest make_conflict_test(LockRows& lock_rows) {
  return [&lock_rows](const proto::FileLock& lock) { return lock_rows.find_conflict(lock).has_value(); };
}

}  // namespace

Status check_holds_lock(Request& request, FileId file_id) {
  LockRows lock_rows(request.rows, file_id);
  lock_rows.load_client(request.message.client_id());
  const std::optional<Timestamp> start_time =
      find_start_time(lock_rows.get_loaded_locks(), request.message.client_id());
  if (start_time && *start_time <= request.message.priority()) return {};
  if (start_time) count_event<"file_lock.earlier_request_refused">();
  return make_error(ErrorCode::kLockLost, "the lock on file_id={} timed out and another client took it", file_id);
}

void record_mapped_write(Request& request, FileId file_id, uint64_t offset, std::string_view byte_mask) {
  const uint64_t client_id = request.message.client_id();
  LockRows lock_rows(request.rows, file_id);
  lock_rows.load_client(client_id);
  proto::FileLocks& locks = lock_rows.get_loaded_locks();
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
  lock_rows.save();
}

std::shared_ptr<LockQueue> FileLockService::get_queue(FileId file_id) {
  std::shared_ptr<LockQueue>& queue = queues_[file_id];
  if (!queue) queue = std::make_shared<LockQueue>();
  if (!pruning_timer_.is_running()) pruning_timer_.start(LockQueue::kMaximumWait, [this] { prune_waiters(); });
  return queue;
}

void FileLockService::prune_waiters() {
  for (const auto& [file_id, queue] : queues_) queue->remove_expired_waiters(shard_.runtime.get_time());
  std::erase_if(queues_, [](const auto& item) { return item.second.use_count() == 1 && item.second->is_empty(); });
}

std::optional<LockConflict> FileLockService::find_live_conflict(FileId file_id, LockRows& lock_rows,
                                                                const proto::FileLock& requested) {
  while (true) {
    std::optional<LockConflict> conflict = lock_rows.find_conflict(requested);
    if (!conflict || shard_.handles.is_alive(file_id, conflict->lock.client_id())) return conflict;
    count_event<"file_lock.timed_out">();
    lock_rows.erase_client(conflict->lock.client_id());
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
  const std::shared_ptr<LockQueue> queue = get_queue(file_id);
  const auto end_wait = [&](LockRows& lock_rows) {
    queue->remove_waiters(requested);
    queue->notify_unblocked_waiters(make_conflict_test(lock_rows), shard_.runtime.get_time());
  };
  if (message.cancels_wait()) {
    LockRows lock_rows(request.rows, file_id);
    end_wait(lock_rows);
    co_return Status{};
  }
  const Instant start_time = shard_.runtime.get_time();
  const auto waiter = message.may_wait() ? queue->add_waiter(requested, start_time) : nullptr;
  const Instant arrival_time = waiter ? waiter->arrival_time : start_time;
  const Instant deadline = start_time + (message.may_wait() && message.is_test() ? LockQueue::kMaximumWait : 0s);
  std::set<uint64_t> confirmed_client_ids;
  while (true) {
    HLFS_CO_TRY_ASSIGN(Inode inode, co_await wait_for_writable_inode(shard_, request.rows, file_id));
    if (message.requires_lock()) HLFS_CO_TRY(check_holds_lock(request, file_id));
    shard_.handles.renew(file_id, requested.client_id(), request.call.get_channel());
    const Instant now = shard_.runtime.get_time();
    LockRows lock_rows(request.rows, file_id);
    lock_rows.load_client(requested.client_id());
    if (waiter) {
      waiter->is_holder = std::ranges::any_of(lock_rows.get_loaded_locks().locks(),
                                              [&](const auto& lock) { return has_same_owner(lock, requested); });
    }
    std::optional<LockConflict> conflict = find_live_conflict(file_id, lock_rows, requested);
    if (!conflict) {
      if (auto lock = queue->find_earlier_waiter(requested, make_conflict_test(lock_rows), now)) {
        conflict = {std::move(*lock)};
      }
    }
    if (!conflict) {
      if (message.is_test()) co_return Status{};
      *request.reply.mutable_attributes() = inode.get_attributes();
      const Status status = apply_request(shard_, request, lock_rows);
      end_wait(lock_rows);
      if (status) request.propose_outcome();
      co_return status;
    }
    if (now < deadline) {
      co_await wait_with_timeout(shard_.runtime, waiter->unblocked, deadline - now);
    } else if (!message.may_wait() && confirmed_client_ids.insert(conflict->lock.client_id()).second) {
      // close(2) returns before the mount learns that it was the last one.
      co_await shard_.handles.wait_for_closes(file_id, conflict->lock.client_id());
    } else if (!message.is_test()) {
      co_return make_error(ErrorCode::kWouldBlock);
    } else if (conflict->is_shared_memory && now - arrival_time > shard_.options.handle_timeout) {
      // A local file system would grant this lock, so the program may never release the other one.
      end_wait(lock_rows);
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
  if (!shard_.handles.is_alive(file_id, request.message.client_id()))
    co_await record_own_expiry(shard_, request.message.client_id(), file_id);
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
