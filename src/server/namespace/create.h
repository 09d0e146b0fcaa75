#pragma once

#include "namespace/namespace_shard.h"
#include "shard/request.h"

namespace hlfs {

// Returns the id of the file that the log entry `index` of this term creates. A recovery that loses entries repeats
// their indexes, but raises the term to the wall clock's milliseconds. So the ids of such a term get an offset.
inline FileId make_local_file_id(const Shard& shard, LogIndex index) {
  constexpr Term kMinimumRecoveryTerm = Term{1} << 40;  // The year 2004.
  constexpr uint64_t kIdsPerTerm = 64;                  // More than the entries that a shard logs in a millisecond.
  const Term term = std::min(shard.leadership.get_term(), 4 * kMinimumRecoveryTerm);
  return make_file_id(shard.id, index + kIdsPerTerm * (term - std::min(term, kMinimumRecoveryTerm)));
}

// The inode is born on the holder of its name, so one log entry creates both.
Task<Status> handle_create(NamespaceShard& shard, Request& request);

// Creates the root directory if this is shard 0 and it has never done so.
void create_root(NamespaceShard& shard);

}  // namespace hlfs
