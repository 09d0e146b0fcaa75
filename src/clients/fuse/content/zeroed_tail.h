#pragma once

#include <algorithm>
#include <string>
#include <string_view>
#include <vector>

#include "fuse/content/page_bases.h"

namespace hlfs {

// Bytes of one page that the kernel may have zeroed, although their base has the data of another mount.
class ZeroedTail {
 public:
  explicit ZeroedTail(ByteRange range) : range_(range), is_modified_(range.end - range.begin) {}

  bool overlaps_range(ByteRange range) const { return range.begin < range_.end && range_.begin < range.end; }

  // A later zero in `range` is a store.
  void record_write(ByteRange range) {
    for (uint64_t offset = std::max(range.begin, range_.begin); offset < std::min(range.end, range_.end); ++offset) {
      is_modified_[offset - range_.begin] = true;
    }
  }

  // Removes the kernel's zeros from `mask`, which selects the bytes of `data` that differ from their base.
  void remove_zeros(uint64_t data_offset, std::string_view data, std::string& mask) {
    const uint64_t end_offset = std::min(data_offset + data.size(), range_.end);
    for (uint64_t offset = std::max(data_offset, range_.begin); offset < end_offset; ++offset) {
      const size_t index = offset - data_offset;
      const int bit = 1 << index % 8;
      if ((mask[index / 8] & bit) == 0) continue;
      if (data[index] != '\0') record_write({offset, offset + 1});
      if (!is_modified_[offset - range_.begin]) mask[index / 8] = static_cast<char>(mask[index / 8] & ~bit);
    }
  }

 private:
  ByteRange range_;
  std::vector<bool> is_modified_;
};

}  // namespace hlfs
