#pragma once

#include <optional>
#include <string>
#include <string_view>

#include "shard/shard.h"

namespace hlfs {

// Completes the payload of a Write that has a `byte_mask` with the stored bytes, so that it becomes one extent.
class MaskedWrite {
 public:
  // `message` must outlive this object.
  MaskedWrite(const proto::Write& message, Buffer payload) : message_(message), payload_(std::move(payload)) {}

  // Whether the stored content of the range is still the one that merge_content() has read.
  bool is_merge_current(Batch& rows) const { return merged_extents_ == list_extents(rows).SerializeAsString(); }
  // Returns the content of the range after the write.
  Task<Result<Buffer>> merge_content(Shard& shard, Batch& rows);

 private:
  proto::Block list_extents(Batch& rows) const;

  const proto::Write& message_;
  Buffer payload_;
  std::optional<std::string> merged_extents_;
};

}  // namespace hlfs
