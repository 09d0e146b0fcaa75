// The byte ranges that the clients of a shared file have changed. The inode has the latest ones, and passes them on to
// a bounded log of segments. The ranges that leave the log are merged. See journal/write-fence.md.
#pragma once

#include <algorithm>
#include <boost/dynamic_bitset.hpp>
#include <limits>
#include <string_view>
#include <vector>

#include "namespace/inode.h"
#include "shard/options.h"

namespace hlfs {

inline constexpr uint64_t kEndOfFileOffset = std::numeric_limits<uint64_t>::max();
// Bounds the merged ranges of a file.
inline constexpr int kMaximumChangedRangeCount = 64;

inline Timestamp get_change_time(const proto::ChangedRange& range) {
  return std::max(range.write_time(), range.removal_time());
}

// Returns the bytes of a payload with `length` that `mask` selects.
boost::dynamic_bitset<uint8_t> decode_mask(std::string_view mask, size_t length);

// Records `change` if another client may have an earlier write in its buffer. Unless `byte_mask` is empty, only the
// bytes that it selects have changed. Call it before the change updates writer_id and data_version.
void record_changed_range(const ShardOptions& options, Batch& rows, Inode& inode, proto::ChangedRange change,
                          std::string_view byte_mask);

// Returns the changes after the data_version `known_version` that no later change has replaced, clipped to [begin,
// end).
std::vector<proto::ChangedRange> list_changed_ranges(Batch& rows, const Inode& inode, uint64_t begin, uint64_t end,
                                                     uint64_t known_version);

}  // namespace hlfs
