#pragma once

#include <algorithm>

#include "shard/shard.h"

namespace hlfs {

// Returns a number for the log entry `index` of this term that exceeds those of all earlier entries. A recovery that
// loses entries repeats their indexes, but raises the term to the wall clock's milliseconds. Such a term has an offset.
inline uint64_t add_recovery_offset(const Shard& shard, LogIndex index) {
  constexpr Term kMinimumRecoveryTerm = Term{1} << 40;  // The year 2004.
  constexpr uint64_t kIdsPerTerm = 64;                  // More than the entries that a shard logs in a millisecond.
  const Term term = std::min(shard.leadership.get_term(), 4 * kMinimumRecoveryTerm);
  return index + kIdsPerTerm * (term - std::min(term, kMinimumRecoveryTerm));
}

// Returns a value above every data_version that a recovery has lost. A file that is below it skips to it at its next
// change, on whichever shard it is then.
inline uint64_t get_minimum_data_version(const Shard& shard) {
  return uint64_t{shard.router.get_maps().get_map()->recovery_count()} << 40;
}

}  // namespace hlfs
