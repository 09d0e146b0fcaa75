// The rule that a file's home and its clients share about the recalls of write delegations.
#pragma once

#include <sys/stat.h>

#include "proto/shard.pb.h"

namespace hlfs {

// Whether the later arrival of a write that another client has buffered would change the result of `changes`. It sets
// modify_time, clears the setuid and setgid bits, and as an append it lands after the new size.
inline bool depends_on_earlier_writes(const proto::SetAttributes& changes) {
  return changes.has_size() || changes.has_minimum_size() || changes.has_modify_time() ||
         changes.sets_modify_time_to_now() || (changes.mode() & (S_ISUID | S_ISGID)) != 0;
}

}  // namespace hlfs
