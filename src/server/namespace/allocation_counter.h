#pragma once

#include <map>
#include <optional>
#include <tuple>

#include "runtime/runtime.h"
#include "shard/shard_store.h"

namespace hlfs {

// Counts the allocated bytes of a range of blocks, in steps between which the file may change. An unfinished count
// follows the writes of the blocks that it has passed, so it delays no writer and never restarts. It outlives its
// request, which may expire and be repeated meanwhile.
class AllocationCounter {
 public:
  AllocationCounter(Runtime& runtime, ShardStore& store) : runtime_(runtime), store_(store) {}

  // Runs one step for the blocks from `begin_index` to before `end_index`. Returns nullopt if more are needed.
  std::optional<uint64_t> count_bytes(Batch& rows, FileId file_id, uint64_t begin_index, uint64_t end_index);

 private:
  struct Count {
    explicit Count(Runtime& runtime) : expiry_timer(runtime) {}

    std::string cursor;  // Empty once all blocks are counted.
    uint64_t byte_count = 0;
    ScopeGuard observation;
    Timer expiry_timer;
  };

  Runtime& runtime_;
  ShardStore& store_;
  std::map<std::tuple<FileId, uint64_t, uint64_t>, Count> counts_;
};

}  // namespace hlfs
