#pragma once

#include <atomic>
#include <cstdint>

#include "common/result.h"

namespace hlfs {

// Lets threads skip the sync of a directory when another thread's sync has covered their change. Thread-safe.
class SharedSync {
 public:
  // The ticket of the changes before the construction.
  static constexpr uint64_t kFirstTicket = 1;

  // Call after a change. Every sync that starts later covers the returned ticket.
  uint64_t get_ticket() const { return next_number_; }

  // Calls `sync` unless a sync that covers `ticket` has succeeded.
  template <class Function>
  Status sync_if_required(uint64_t ticket, Function sync) {
    if (finished_number_ >= ticket) return {};
    const uint64_t number = next_number_++;
    HLFS_TRY(sync());
    finished_number_ = number;  // Overwriting a higher number only causes another sync.
    return {};
  }

 private:
  std::atomic<uint64_t> next_number_ = kFirstTicket;
  std::atomic<uint64_t> finished_number_ = 0;
};

}  // namespace hlfs
