#pragma once

#include <map>

#include "shard/shard.h"

namespace hlfs {

// Whether a hole in the bytes [begin, end) of `block` would add an extent to too many.
bool exceeds_extent_limit(const proto::Block& block, uint64_t begin, uint64_t end);

// Bounds the size of a block's row and the overwritten bytes in its blobs, by copying extents into one new blob.
class Compactor {
 public:
  explicit Compactor(Shard& shard) : shard_(shard) {}

  bool needs_compaction(const proto::Block& block) const;
  // Compacts the block, or waits for the compaction that is running. The caller then examines the block again.
  Task<Status> compact_block(FileId file_id, uint64_t block_index);

 private:
  Task<Status> rewrite_block(FileId file_id, const std::string& key);

  Shard& shard_;
  std::map<std::string, Notifier> running_compactions_;  // By block key.
};

}  // namespace hlfs
