// The extent list of one block.
#pragma once

#include <cstdint>
#include <vector>

#include "shard/shard_store.h"

namespace hlfs {

inline uint32_t get_end(const proto::Extent& extent) { return extent.offset() + extent.length(); }

// Returns the part of `extent` within [begin, end), which must overlap it.
proto::Extent slice_extent(const proto::Extent& extent, uint32_t begin, uint32_t end);

// Returns `block` with a hole at [begin, end), or with `replacement`, which must cover exactly that range.
proto::Block replace_extents(const proto::Block& block, uint32_t begin, uint32_t end, const proto::Extent* replacement);

uint64_t count_allocated_bytes(const proto::Block& block);
uint64_t count_inline_bytes(const proto::Block& block);
// Returns each blob of `block` once.
std::vector<proto::BlobReference> collect_blobs(const proto::Block& block);
// Returns the share of one log entry that the removal of `block`, whose row has `row_bytes`, takes. A small row counts
// for more than its size, because a snapshot adds reads and rows for each block and blob.
size_t count_removal_bytes(const proto::Block& block, size_t row_bytes);
bool is_same_blob(const proto::BlobReference& left, const proto::BlobReference& right);

// Stores `new_block` under `key`, and deletes the blobs that only `old_block` references.
void save_block(Batch& rows, std::string key, const proto::Block& old_block, const proto::Block& new_block);

}  // namespace hlfs
