// A shard's copies of other shards' blobs, which later moves claim instead of fetching them. They are only a cache:
// blobs are immutable and their ids are never reused, and a move fetches every blob that has no copy.
#pragma once

#include <optional>

#include "shard/shard.h"

namespace hlfs {

// Whether a precopy or its rebalance is running, and files can move to `shard`.
bool accepts_precopied_blobs(const proto::ClusterMap& map, ShardId shard);
// Returns this shard's copy of the blob `original` of `source_shard`.
std::optional<proto::BlobReference> find_precopied_blob(Batch& rows, ShardId source_shard,
                                                        const proto::BlobReference& original);
// Adds the uploaded blob `copy`, unless `original` has one. accepts_precopied_blobs() must hold.
void add_precopied_blob(Shard& shard, Batch& rows, ShardId source_shard, const proto::BlobReference& original,
                        const proto::BlobReference& copy);
// Passes the ownership of the copy of `original`, which must exist, to a block that `rows` writes.
void claim_precopied_blob(Batch& rows, ShardId source_shard, const proto::BlobReference& original);

// Deletes copies once no move can claim them, and while the shard lacks the space for moves. Never ends.
Task<> delete_unclaimed_blobs(Shard& shard);

}  // namespace hlfs
