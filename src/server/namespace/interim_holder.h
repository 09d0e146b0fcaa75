// While a full cluster grows, the table still gives most new directories to shards without space. Such a directory
// starts on an interim holder, as if its handoff were outstanding. That handoff waits until the owner has space.
#pragma once

#include <optional>

#include "namespace/inode.h"

namespace hlfs {

// Returns a shard with space if the owner of `anchor_bucket` in the shard's adopted table is nearly full.
std::optional<ShardId> find_interim_holder(Shard& shard, Bucket anchor_bucket);
// Whether servers are nearly full, and a new directory with `anchor_bucket` gets another shard as its holder that is
// not.
bool has_space_elsewhere(Shard& shard, Bucket anchor_bucket);
// Whether the handoff of the directory would move it from an interim holder with space to a nearly full shard.
bool is_handoff_postponed(Shard& shard, FileId directory_id);
// Whether `shard` has space, and a widening would give a part of its directory to shards that are nearly full.
bool would_widen_to_full_shards(const Shard& shard);

}  // namespace hlfs
