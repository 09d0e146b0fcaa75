#pragma once

#include <cstdint>
#include <map>
#include <optional>
#include <span>
#include <utility>
#include <vector>

#include "client/open_file.h"

namespace hlfs {

// The locks that a client's owners rely on in one file. It tells whether a write requires a lock, and whether an
// unlock needs a request. Performs no I/O.
class HeldLocks {
 public:
  // From now on the home may have a lock of this owner, whatever becomes of the request.
  void record_request(const FileLock& lock, uint64_t handle_id);
  void record_lock(const FileLock& lock, uint64_t handle_id);
  // Before the unlock request is sent.
  void remove_range(const FileLock& lock);
  // After the home has confirmed an unlock of the whole file.
  void forget_owner(const FileLock& lock);
  void mark_lost() { is_lost_ = holds_lock(); }

  bool holds_lock() const;
  // The home has dropped locks that an owner still relies on.
  bool is_lost() const { return is_lost_; }
  bool knows_owner(const FileLock& lock) const { return owners_.contains({lock.owner, lock.is_flock}); }
  // If this changed during a request, an unlock may explain why the home found no lock.
  uint64_t get_unlock_count() const { return unlock_count_; }
  // Returns a whole-file unlock for each owner that last locked through `handle_id`.
  std::vector<FileLock> list_unlocks(uint64_t handle_id) const;
  // Returns an unlock for each part of the range of `lock` that its owner does not hold.
  std::vector<FileLock> list_unheld_ranges(const FileLock& lock) const;
  // Whether the owner of `lock` holds a part of its range.
  bool is_conversion(const FileLock& lock) const;
  // Returns the handle through which the owner of `lock` last locked.
  std::optional<uint64_t> find_handle_id(const FileLock& lock) const;

 private:
  struct Range {
    uint64_t first_offset;
    uint64_t last_offset;
  };
  struct Owner {
    uint64_t handle_id = 0;
    std::vector<Range> ranges;
  };

  static void subtract_range(std::vector<Range>& ranges, const FileLock& lock);
  std::span<const Range> get_ranges(const FileLock& lock) const;

  std::map<std::pair<uint64_t, bool>, Owner> owners_;  // By (owner, is_flock).
  bool is_lost_ = false;
  uint64_t unlock_count_ = 0;
};

}  // namespace hlfs
