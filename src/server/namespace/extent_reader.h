// Turns extents into bytes, on any replica.
#pragma once

#include <functional>
#include <vector>

#include "common/buffer.h"
#include "common/result.h"
#include "proto/shard.pb.h"
#include "runtime/task.h"

namespace hlfs {

// See Leadership::read_blob().
using BlobReader = std::function<Task<Result<Buffer>>(proto::BlobReference blob, uint32_t offset, uint32_t length)>;

// See Message::payload_tail.
struct GatheredPayload {
  Buffer head;
  std::vector<Buffer> tail;
};

// Returns the payload for `request`. Fails with the error of `read_blob`, or with kInvalidArgument if an extent is out
// of order or exceeds its blob or request.length.
Task<Result<GatheredPayload>> read_extents(proto::ReadExtentsRequest request, BlobReader read_blob);

}  // namespace hlfs
