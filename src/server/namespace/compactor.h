#pragma once

#include <map>

#include "shard/shard.h"

namespace hlfs {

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
