#include "layout/narrow_layout.h"

#include <xxhash.h>

#include <algorithm>

#include "layout/layout_table.h"

namespace hlfs {
namespace {

constexpr Bucket kPartitionSize = kBucketCount / kPartitionCount;

uint32_t compute_wide_selector(FileId directory_id) {
  return get_bucket(XXH3_64bits_withSeed(nullptr, 0, directory_id));
}

}  // namespace

ShardId find_narrow_owner(const proto::LayoutTable& table, FileId directory_id, std::optional<Bucket> anchor_bucket,
                          Bucket bucket) {
  if (anchor_bucket) return find_owner(table, *anchor_bucket, *anchor_bucket);
  const auto partition = static_cast<uint8_t>(bucket / kPartitionSize);
  const Bucket offset = get_bucket(XXH3_64bits_withSeed(&partition, 1, directory_id)) % kPartitionSize;
  return find_owner(table, partition * kPartitionSize + offset, offset);
}

ShardId find_wide_owner(const proto::LayoutTable& table, FileId directory_id, Bucket bucket) {
  return find_owner(table, bucket, compute_wide_selector(directory_id));
}

ShardId find_bucket_owner(const proto::LayoutTable& table, FileId directory_id, const proto::BucketRuns& narrow_buckets,
                          std::optional<Bucket> anchor_bucket, Bucket bucket) {
  return contains_bucket(narrow_buckets, bucket) ? find_narrow_owner(table, directory_id, anchor_bucket, bucket)
                                                 : find_wide_owner(table, directory_id, bucket);
}

proto::LayoutTable make_directory_table(const proto::LayoutTable& table, const proto::Attributes& directory) {
  const FileId directory_id{directory.file_id()};
  const uint32_t selector = compute_wide_selector(directory_id);
  const auto& narrow_bounds = directory.narrow_buckets().bounds();
  proto::LayoutTable directory_table;
  directory_table.set_epoch(table.epoch());
  int run_index = 0;
  int bound_index = 0;
  for (Bucket start = 0, end = 0; start < kBucketCount; start = end) {
    while (bound_index < narrow_bounds.size() && narrow_bounds[bound_index] <= start) ++bound_index;
    end = bound_index < narrow_bounds.size() ? narrow_bounds[bound_index] : kBucketCount;
    ShardId owner;
    if (bound_index % 2 == 1) {
      owner = find_narrow_owner(table, directory_id, get_anchor_bucket(directory), start);
      end = std::min(end, start - start % kPartitionSize + kPartitionSize);
    } else {
      while (get_run(table, run_index).end <= start) ++run_index;
      owner = get_run_owner(table, run_index, selector);
      end = std::min(end, get_run(table, run_index).end);
    }
    if (start > 0 && owner == *directory_table.run_owners().rbegin()) continue;
    directory_table.add_run_starts(start);
    directory_table.add_run_owners(owner);
  }
  return directory_table;
}

}  // namespace hlfs
