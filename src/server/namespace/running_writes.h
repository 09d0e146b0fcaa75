#pragma once

#include <cstdint>
#include <map>
#include <utility>

#include "common/hint_cache.h"
#include "common/ids.h"
#include "runtime/synchronization.h"

namespace hlfs {

// The Write requests that a shard is executing or has recently proposed. See proto::Write::predecessor_id.
class RunningWrites {
 public:
  struct RunningWrite {
    Notifier progressed;           // It has failed, is proposed, or has changed has_reservation.
    bool has_reservation = false;  // See confirm_sender().
  };

  // The write runs until the guard is destroyed, which must not outlive this object.
  ScopeGuard add_write(uint64_t client_id, uint64_t write_id) {
    const auto entry = writes_.emplace(std::piecewise_construct, std::tuple(client_id, write_id), std::tuple());
    return ScopeGuard([this, entry] {
      entry->second.progressed.notify_all();
      writes_.erase(entry);
    });
  }
  // Returns null unless that write runs.
  RunningWrite* find_write(uint64_t client_id, uint64_t write_id) {
    const auto entry = writes_.find({client_id, write_id});
    return entry == writes_.end() ? nullptr : &entry->second;
  }

  void record_proposal(uint64_t client_id, FileId file_id, uint64_t write_id) {
    proposed_write_ids_.insert({client_id, file_id}, write_id);
  }
  bool is_last_proposal(uint64_t client_id, FileId file_id, uint64_t write_id) {
    const uint64_t* const proposed_id = proposed_write_ids_.find(std::pair<uint64_t, uint64_t>(client_id, file_id));
    return proposed_id != nullptr && *proposed_id == write_id;
  }

  // The other writes of the file wait until the guard is destroyed. The file must have no reservation.
  ScopeGuard reserve_file(FileId file_id) {
    return ScopeGuard([this, entry = reservations_.try_emplace(file_id).first] {
      entry->second.notify_all();
      reservations_.erase(entry);
    });
  }
  // Returns null unless the file is reserved. The result is notified when that reservation ends.
  Notifier* find_reservation(FileId file_id) {
    const auto entry = reservations_.find(file_id);
    return entry == reservations_.end() ? nullptr : &entry->second;
  }

 private:
  std::map<FileId, Notifier> reservations_;
  std::multimap<std::pair<uint64_t, uint64_t>, RunningWrite> writes_;
  HintCache<std::pair<uint64_t, uint64_t>, uint64_t> proposed_write_ids_{4096};  // By client and file.
};

}  // namespace hlfs
