// The content of files: storing, reading and removing the extents of their blocks.
#pragma once

#include <limits>

#include "namespace/extent_reader.h"
#include "namespace/inode.h"
#include "shard/request.h"

namespace hlfs {

struct NamespaceShard;

inline constexpr uint64_t kMaximumFileBytes = std::numeric_limits<int64_t>::max();

// Fails with kNoSpace if the shard's disks have only their reserve left.
Status check_free_space(const Shard& shard);
// Fails with kTooLarge for more than a block of data, and with kFileTooLarge past kMaximumFileBytes.
Status validate_write(uint64_t offset, size_t length);
// Fails with kIsDirectory or kInvalidArgument.
Status check_regular_file(const Inode& inode);

// Bytes that a log entry can reference: inline, or in a blob that is already durable.
struct StoredData {
  proto::Extent extent;  // Its offset is not set.
  ScopeGuard registration;
};

// Suspends only if it uploads a blob.
Task<Result<StoredData>> store_data(Shard& shard, Buffer data);
// Puts `data` at `offset`, within one block, and updates the size and allocated_bytes of `inode`.
void insert_data(Batch& rows, Inode& inode, uint64_t offset, const StoredData& data);

// A log entry removes no further row beyond this sum of count_removal_bytes().
inline size_t get_removal_limit_bytes(const ShardOptions& options) { return options.batch_row_count * (2 << 10); }
// Makes [begin, end) a hole. One log entry holds a bounded number of blocks: with more, it removes only the first ones.
// Returns the offset up to which the range is now a hole, which is `end` if it has finished.
uint64_t remove_data(Shard& shard, Batch& rows, Inode& inode, uint64_t begin, uint64_t end);

// Returns the allocated bytes of the blocks that begin below `size`. If counting them takes more than one step, returns
// nullopt, and the caller suspends and calls it again.
std::optional<uint64_t> count_kept_bytes(NamespaceShard& shard, Batch& rows, const Inode& inode, uint64_t size);
// Sets the size in one log entry. The blocks past it, beyond the first batch, become truncated blocks. `kept_bytes` is
// from count_kept_bytes(). Those two functions, insert_data() and remove_data() require an inode without such blocks.
void resize_data(Shard& shard, Batch& rows, Inode& inode, uint64_t size, uint64_t kept_bytes);
// Deletes truncated blocks, in one log entry after another, until none is left or the file has changed. `inode` is then
// outdated.
Task<> delete_truncated_blocks(Shard& shard, Batch& rows, Inode& inode);
// Returns the index of the first block that lies entirely past the size.
inline uint64_t get_end_block_index(const Inode& inode) {
  return (inode.row.attributes().size() + kBlockBytes - 1) / kBlockBytes;
}

// Returns the whole content of a regular file that has no blob and at most one block.
std::optional<Buffer> read_inline_content(Batch& rows, const Inode& inode);
// Returns the bytes of `extent`. Fails with kConflict if a later command has deleted its blob.
Task<Result<Buffer>> read_extent(Shard& shard, proto::Extent extent);
// Returns the result of a blob's read, with kConflict instead of kNotFound: a write has replaced the blob.
Result<Buffer> convert_blob_deletion(Result<Buffer> data);

// With `has_read_backlog` (see RpcEndpoint), the replicas take turns to send the content of blobs.
// Without `read_blob`, they are the shard's own.
Task<Status> handle_read(Shard& shard, Request& request, bool has_read_backlog, BlobReader read_blob = {});
Task<Status> handle_seek(Shard& shard, Request& request);
// The same outside a snapshot, after the other clients' buffered writes.
Task<Status> recall_and_seek(NamespaceShard& shard, Request& request);

}  // namespace hlfs
