// When a holder asks the home of a narrow directory to widen it. No caller waits for the widening, since its
// transaction may hold a lock that the widening needs. After a failure, the next trigger repeats the request.
#pragma once

#include "shard/shard.h"

namespace hlfs {

// Precedes a new entry in a range of this shard. Fails with kConflict at twice ShardOptions::widening_entry_count,
// which bounds the directory's narrow_buckets.
Status check_narrow_entry_limit(Shard& shard, Batch& rows, FileId directory_id);

// Follows a write that has changed a file's allocated bytes. Keeps further large files off the same few shards.
void check_narrow_size_limit(Shard& shard, FileId file_id, uint64_t old_bytes, uint64_t new_bytes);

}  // namespace hlfs
