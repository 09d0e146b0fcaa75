#pragma once

#include <map>
#include <optional>
#include <string>
#include <vector>

#include "namespace/lock_ranges.h"
#include "shard/shard_store.h"

namespace hlfs {

// The locks of one file. Its main row has the exclusive locks, and each client has a row for its shared ones. Those
// rows are read on demand, so that the cost of a shared lock does not depend on the number of holders. Valid until the
// caller suspends.
class LockRows {
 public:
  // Loads the main row.
  LockRows(Batch& rows, FileId file_id);

  // The locks of the main row and of the loaded clients.
  proto::FileLocks& get_loaded_locks() { return locks_; }
  uint64_t count_locks() const { return locks_.locks_size() + unloaded_lock_count_; }

  void load_client(uint64_t client_id);
  void load_all_clients() { load_until_conflict(nullptr); }
  // Considers the locks of all clients.
  std::optional<LockConflict> find_conflict(const proto::FileLock& requested);
  // Returns the clients that have a lock, in ascending order.
  std::vector<uint64_t> list_holders();
  void erase_client(uint64_t client_id);
  // Writes the rows that have changed.
  void save();

 private:
  void add_client_row(uint64_t client_id, std::string value);
  void load_until_conflict(const proto::FileLock* requested);
  void save_row(std::string key, const std::string& old_value, const proto::FileLocks& locks);

  Batch& rows_;
  FileId file_id_;
  std::string main_value_;
  std::map<uint64_t, std::string> client_values_;  // As loaded. Empty for an absent row.
  proto::FileLocks locks_;
  uint64_t unloaded_lock_count_ = 0;
  uint64_t next_client_id_ = 0;  // All clients below it are loaded.
};

}  // namespace hlfs
