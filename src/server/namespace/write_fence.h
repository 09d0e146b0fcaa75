// Keeps the late write of a mount from replacing bytes that another client has changed after that write.
// See journal/write-fence.md.
#pragma once

#include <limits>
#include <string>
#include <string_view>

#include "namespace/inode.h"

namespace hlfs {

inline constexpr uint64_t kEndOfFileOffset = std::numeric_limits<uint64_t>::max();
// Bounds Inode.changed_ranges, which each change of a shared file rewrites.
inline constexpr int kMaximumChangedRangeCount = 64;

// Adds `change` to Inode.changed_ranges if another client may have an earlier write in its buffer. Unless
// `byte_mask` is empty, only the bytes that it selects have changed.
void record_changed_range(proto::ChangedRange change, std::string_view byte_mask, proto::Inode& inode);

// Fails with kWriteFenced if the Write of `request` is late at `now`, and one of the bytes that it would store in
// [offset, offset + length) has a later change of another client. While the sender's delegation has not expired, a
// change that certainly follows the write only supersedes its bytes. The result is then the mask of the other bytes,
// and otherwise empty.
Result<std::string> apply_write_fence(Batch& rows, const proto::Inode& inode, const proto::ShardRequest& request,
                                      uint64_t offset, size_t length, Timestamp now);

}  // namespace hlfs
