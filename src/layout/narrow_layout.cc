#include "layout/narrow_layout.h"

#include <xxhash.h>

#include <algorithm>
#include <vector>

#include "layout/layout_table.h"

namespace hlfs {
namespace {

constexpr Bucket kPartitionSize = kBucketCount / kNarrowWidth;

}  // namespace

ShardId find_narrow_owner(const proto::LayoutTable& table, FileId directory_id, Bucket bucket) {
  const auto partition = static_cast<uint8_t>(bucket / kPartitionSize);
  const Bucket offset = get_bucket(XXH3_64bits_withSeed(&partition, 1, directory_id)) % kPartitionSize;
  return find_owner(table, partition * kPartitionSize + offset);
}

proto::LayoutTable make_directory_table(const proto::LayoutTable& table, const proto::Attributes& directory) {
  const proto::BucketRuns& narrow_buckets = directory.narrow_buckets();
  if (narrow_buckets.bounds().empty()) return table;
  std::vector<Bucket> starts(narrow_buckets.bounds().begin(), narrow_buckets.bounds().end());
  for (Bucket start = 0; start < kBucketCount; start += kPartitionSize) starts.push_back(start);
  if (!is_narrow(directory)) starts.insert(starts.end(), table.run_starts().begin(), table.run_starts().end());
  std::ranges::sort(starts);
  proto::LayoutTable directory_table;
  directory_table.set_epoch(table.epoch());
  for (const Bucket start : starts) {
    if (start >= kBucketCount) break;
    const ShardId owner = contains_bucket(narrow_buckets, start)
                              ? find_narrow_owner(table, FileId{directory.file_id()}, start)
                              : find_owner(table, start);
    if (!directory_table.run_shards().empty() && owner == *directory_table.run_shards().rbegin()) continue;
    directory_table.add_run_starts(start);
    directory_table.add_run_shards(owner);
  }
  return directory_table;
}

}  // namespace hlfs
