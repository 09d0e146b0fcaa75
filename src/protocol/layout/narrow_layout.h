// Selects the shard for each bucket of a directory. These rules are part of the disk format.
//
// A narrow layout keeps a small directory on one shard: its `narrow_buckets` belong to the table's owner of its
// `anchor_bucket`, which also selects the shard of that server. A directory of disk format 1 stores no anchor: its
// buckets form kPartitionCount equal partitions, and its id selects an anchor in each.
//
// Every other bucket is wide. It belongs to the table's owner, and the directory's id selects the shard of that server,
// so that a listing contacts each server once.
#pragma once

#include <optional>

#include "layout/bucket_set.h"
#include "proto/cluster_map.pb.h"

namespace hlfs {

inline constexpr Bucket kPartitionCount = 4;

inline bool is_narrow(const proto::Attributes& directory) {
  return BucketSet(directory.narrow_buckets()).get_bucket_count() == kBucketCount;
}

inline std::optional<Bucket> get_anchor_bucket(const proto::Attributes& directory) {
  return directory.has_anchor_bucket() ? std::optional(directory.anchor_bucket()) : std::nullopt;
}

// Returns the owner of `bucket` if that is one of the directory's narrow buckets.
ShardId find_narrow_owner(const proto::LayoutTable& table, FileId directory_id, std::optional<Bucket> anchor_bucket,
                          Bucket bucket);
// Returns the owner of any other bucket.
ShardId find_wide_owner(const proto::LayoutTable& table, FileId directory_id, Bucket bucket);
// Selects between the two.
ShardId find_bucket_owner(const proto::LayoutTable& table, FileId directory_id, const proto::BucketRuns& narrow_buckets,
                          std::optional<Bucket> anchor_bucket, Bucket bucket);

// Returns a table whose owners are the directory's shards in `table`.
proto::LayoutTable make_directory_table(const proto::LayoutTable& table, const proto::Attributes& directory);

}  // namespace hlfs
