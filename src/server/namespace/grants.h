// A home's side of a directory: which shard holds which buckets.
#pragma once

#include <map>

#include "layout/bucket_set.h"
#include "namespace/inode.h"
#include "shard/request.h"

namespace hlfs {

using Grants = std::map<ShardId, BucketSet>;

// Returns kStaleLayout with a redirect to `holder`.
Failure refuse_stale_layout(ShardId holder, const proto::Attributes& directory);
Grants read_grants(Batch& rows, FileId directory_id);
void encode_grants(const Grants& grants, google::protobuf::RepeatedPtrField<proto::Grant>& encoded);
// Erases the grant if `buckets` is empty. The caller increments the directory's grant_version.
void save_grant(Batch& rows, FileId directory_id, ShardId holder, const BucketSet& buckets);

// Fails with kConflict while this server's map is older than `epoch`. The table is valid until a suspension.
Result<const proto::LayoutTable*> get_table(Shard& shard, LayoutEpoch epoch);

// Grants every shard its buckets of `table` if that has few shards, which saves each a log write.
void grant_to_all_shards(Shard& shard, Batch& rows, const Inode& directory, const proto::LayoutTable& table);

Task<Status> handle_acquire_range(Shard& shard, Request& request);
Task<Status> handle_get_layout(Shard& shard, Request& request);

}  // namespace hlfs
