// Keeps the late write of a mount from replacing bytes that another client has changed after that write.
// See journal/write-fence.md.
#pragma once

#include <limits>
#include <utility>

#include "namespace/inode.h"

namespace hlfs {

inline constexpr uint64_t kEndOfFileOffset = std::numeric_limits<uint64_t>::max();
// Bounds Inode.changed_ranges, which each change of a shared file rewrites.
inline constexpr int kMaximumChangedRangeCount = 64;

// Returns the smallest range of a payload of `length` bytes that contains those which `write` stores.
std::pair<size_t, size_t> find_stored_bytes(const proto::Write& write, size_t length);

// Adds `change` to Inode.changed_ranges if another client may have an earlier write in its buffer.
void record_changed_range(const proto::ChangedRange& change, proto::Inode& inode);

// Fails with kWriteFenced if the Write of `request` is late at `now`, and one of the bytes that it would store in
// [offset, offset + length) has a later change of another client.
Status check_write_fence(Batch& rows, const proto::Inode& inode, const proto::ShardRequest& request, uint64_t offset,
                         size_t length, Timestamp now);

}  // namespace hlfs
