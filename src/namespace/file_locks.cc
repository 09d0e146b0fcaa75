#include "namespace/file_locks.h"

#include "common/event_counter.h"
#include "namespace/inode.h"
#include "namespace/lock_ranges.h"

namespace hlfs {
namespace {

constexpr Duration kMaximumWait = 1s;
constexpr int kMaximumLockCount = 8192;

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

}  // namespace

Status check_holds_lock(Request& request, FileId file_id) {
  const auto locks = request.rows.get_or_default<proto::FileLocks>(make_file_key(file_id, FileRow::kLocks));
  const std::optional<Timestamp> start_time = find_start_time(locks, request.message.client_id());
  if (start_time && *start_time <= request.message.priority()) return {};
  if (start_time) count_event<"file_lock.earlier_request_refused">();
  return make_error(ErrorCode::kLockLost, "the lock on file_id={} timed out and another client took it", file_id);
}

std::optional<proto::FileLock> FileLockService::find_conflict(FileId file_id, proto::FileLocks& locks,
                                                              const proto::FileLock& requested) {
  auto& held_locks = *locks.mutable_locks();
  while (true) {
    const auto conflict =
        std::ranges::find_if(held_locks, [&](const auto& held) { return has_conflict(held, requested); });
    if (conflict == held_locks.end()) return std::nullopt;
    const uint64_t client_id = conflict->client_id();
    if (shard_.handles.is_alive(file_id, client_id)) return *conflict;
    count_event<"file_lock.timed_out">();
    const auto is_lost = [&](const proto::FileLock& held) { return held.client_id() == client_id; };
    held_locks.erase(std::remove_if(held_locks.begin(), held_locks.end(), is_lost), held_locks.end());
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
  const Instant deadline = shard_.runtime.get_time() + (message.may_wait() ? kMaximumWait : 0s);
  while (true) {
    HLFS_CO_TRY_ASSIGN(Inode inode, co_await wait_for_writable_inode(shard_, request.rows, file_id));
    if (message.requires_lock()) HLFS_CO_TRY(check_holds_lock(request, file_id));
    shard_.handles.renew(file_id, requested.client_id());
    auto locks = request.rows.get_or_default<proto::FileLocks>(key);
    std::optional<proto::FileLock> conflict = find_conflict(file_id, locks, requested);
    if (const Duration remaining_time = deadline - shard_.runtime.get_time(); conflict && remaining_time > 0s) {
      co_await wait_with_timeout(shard_.runtime, locks_changed_, remaining_time);
      continue;
    }
    if (conflict && !message.is_test()) co_return make_error(ErrorCode::kWouldBlock);
    if (conflict) *request.reply.mutable_lock() = std::move(*conflict);
    if (!message.is_test()) locks = change_lock(locks, request.message);
    if (locks.locks_size() > kMaximumLockCount) {
      co_return make_error(ErrorCode::kNoSpace, "a file can have {} locks", kMaximumLockCount);
    }
    request.reply.set_holds_lock(find_start_time(locks, requested.client_id()).has_value());
    *request.reply.mutable_attributes() = inode.get_attributes();
    if (message.is_test()) co_return Status{};
    locks.locks().empty() ? request.rows.erase(key) : request.rows.put(key, locks);
    request.commit();
    locks_changed_.notify_all();
    co_return Status{};
  }
}

Task<Status> FileLockService::handle_renew_handle(Request& request) {
  const FileId file_id{request.message.renew_handle().file_id()};
  HLFS_CO_TRY(co_await wait_for_readable_inode(shard_, request.rows, file_id));
  shard_.handles.renew(file_id, request.message.client_id());
  request.reply.set_holds_lock(check_holds_lock(request, file_id).has_value());
  co_return Status{};
}

}  // namespace hlfs
