#pragma once

#include <cstdint>
#include <map>
#include <utility>

#include "common/ids.h"
#include "runtime/synchronization.h"

namespace hlfs {

// The Write requests that a shard is executing, by the offset at which they end. See proto::Write::has_predecessor.
class RunningWrites {
 public:
  // The write runs until the guard is destroyed, which must not outlive this object.
  ScopeGuard add_write(FileId file_id, uint64_t end_offset) {
    const auto entry = writes_.emplace(std::piecewise_construct, std::tuple(file_id, end_offset), std::tuple());
    return ScopeGuard([this, entry] {
      entry->second.notify_all();
      writes_.erase(entry);
    });
  }
  // Returns null unless such a write runs. The result is notified when that write has failed or is proposed.
  Notifier* find_write(FileId file_id, uint64_t end_offset) {
    const auto entry = writes_.find({file_id, end_offset});
    return entry == writes_.end() ? nullptr : &entry->second;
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
  std::multimap<std::pair<FileId, uint64_t>, Notifier> writes_;
};

}  // namespace hlfs
