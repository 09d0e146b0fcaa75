#pragma once

#include <vector>

#include "common/buffer.h"

namespace hlfs {

// Consecutive bytes, in the buffers in which they arrived.
using BufferList = std::vector<Buffer>;

size_t count_bytes(const BufferList& buffers);
// `destination` has room for count_bytes(buffers), which is also the result.
size_t copy_bytes(const BufferList& buffers, char* destination);
// Copies nothing if there is one buffer.
Buffer concatenate_buffers(const BufferList& buffers);

}  // namespace hlfs
