#include "namespace/lock_rows.h"

#include <algorithm>
#include <set>

namespace hlfs {

LockRows::LockRows(Batch& rows, FileId file_id)
    : rows_(rows),
      file_id_(file_id),
      main_value_(rows.get_bytes(make_file_key(file_id, FileRow::kLocks)).value_or("")),
      locks_(parse_row<proto::FileLocks>(main_value_)),
      unloaded_lock_count_(locks_.client_row_lock_count()) {}

void LockRows::add_client_row(uint64_t client_id, std::string value) {
  const auto row = parse_row<proto::FileLocks>(value);
  locks_.mutable_locks()->MergeFrom(row.locks());
  unloaded_lock_count_ -= std::min<uint64_t>(row.locks_size(), unloaded_lock_count_);
  client_values_.emplace(client_id, std::move(value));
}

void LockRows::load_client(uint64_t client_id) {
  if (client_values_.contains(client_id)) return;
  const std::string key = make_shared_locks_key(file_id_, client_id);
  add_client_row(client_id, unloaded_lock_count_ == 0 ? "" : rows_.get_bytes(key).value_or(""));
}

void LockRows::load_until_conflict(const proto::FileLock* requested) {
  if (unloaded_lock_count_ == 0) return;
  const auto load_row = [&](std::string_view key, std::string_view value) {
    next_client_id_ = parse_shared_locks_key(key);
    if (client_values_.contains(next_client_id_)) return true;
    const int loaded_count = locks_.locks_size();
    add_client_row(next_client_id_, std::string(value));
    const auto is_conflict = [&](const proto::FileLock& held) { return requested && has_conflict(held, *requested); };
    return unloaded_lock_count_ > 0 &&
           std::none_of(locks_.locks().begin() + loaded_count, locks_.locks().end(), is_conflict);
  };
  // ShardOptions::maximum_lock_count bounds these rows.
  rows_.scan(make_shared_locks_key(file_id_, next_client_id_),
             make_prefix_end(make_file_key(file_id_, FileRow::kLocks)), load_row, count_locks() + 1);
}

std::optional<LockConflict> LockRows::find_conflict(const proto::FileLock& requested) {
  // The rule for shared memory depends on the record locks of all clients.
  if (locks_.has_shared_memory_client_id()) load_all_clients();
  std::optional<LockConflict> conflict = hlfs::find_conflict(locks_, requested);
  if (conflict || requested.mode() != proto::LOCK_MODE_EXCLUSIVE || unloaded_lock_count_ == 0) return conflict;
  load_until_conflict(&requested);
  return hlfs::find_conflict(locks_, requested);
}

std::vector<uint64_t> LockRows::list_holders() {
  load_all_clients();
  std::set<uint64_t> client_ids;
  for (const proto::FileLock& lock : locks_.locks()) client_ids.insert(lock.client_id());
  return {client_ids.begin(), client_ids.end()};
}

void LockRows::erase_client(uint64_t client_id) {
  load_client(client_id);
  auto& locks = *locks_.mutable_locks();
  const auto is_erased = [&](const proto::FileLock& lock) { return lock.client_id() == client_id; };
  locks.erase(std::remove_if(locks.begin(), locks.end(), is_erased), locks.end());
}

void LockRows::save_row(std::string key, const std::string& old_value, const proto::FileLocks& locks) {
  std::string value = locks.SerializeAsString();
  if (value == old_value) return;
  value.empty() ? rows_.erase(std::move(key)) : rows_.put_bytes(std::move(key), std::move(value));
}

void LockRows::save() {
  proto::FileLocks main_row = locks_;
  main_row.clear_locks();
  std::map<uint64_t, proto::FileLocks> client_rows;
  for (const proto::FileLock& lock : locks_.locks()) {
    // Before disk format 3, the main row also had the shared locks. They stay there until their client is loaded.
    const bool has_client_row = lock.mode() == proto::LOCK_MODE_SHARED && client_values_.contains(lock.client_id());
    *(has_client_row ? client_rows[lock.client_id()] : main_row).add_locks() = lock;
  }
  main_row.set_client_row_lock_count(count_locks() - main_row.locks_size());
  save_row(make_file_key(file_id_, FileRow::kLocks), main_value_, main_row);
  for (const auto& [client_id, old_value] : client_values_) {
    save_row(make_shared_locks_key(file_id_, client_id), old_value, client_rows[client_id]);
  }
}

}  // namespace hlfs
