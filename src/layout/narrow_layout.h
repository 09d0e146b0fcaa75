// A narrow layout keeps a small directory of a large cluster on a few shards. It is part of the disk format.
//
// The buckets form kNarrowWidth equal partitions. In each one, the directory's id selects one bucket, whose owner in
// the table also owns the directory's `narrow_buckets` of that partition. Every other bucket follows the table.
#pragma once

#include "layout/bucket_set.h"
#include "proto/cluster_map.pb.h"

namespace hlfs {

inline constexpr Bucket kNarrowWidth = 4;
// In a cluster with more shards than this, a new directory is narrow: all its buckets are in `narrow_buckets`.
inline constexpr size_t kWideLayoutShardCount = 32;

inline bool is_narrow(const proto::Attributes& directory) {
  return BucketSet(directory.narrow_buckets()).get_bucket_count() == kBucketCount;
}

// Returns the owner of `bucket` if that is one of the directory's narrow buckets.
ShardId find_narrow_owner(const proto::LayoutTable& table, FileId directory_id, Bucket bucket);

// Returns `table` with the owners of the directory's narrow buckets replaced.
proto::LayoutTable make_directory_table(const proto::LayoutTable& table, const proto::Attributes& directory);

}  // namespace hlfs
