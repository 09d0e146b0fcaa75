#pragma once

#include <cstdint>
#include <vector>

#include "fuse/caller/system_call.h"

namespace hlfs {

struct AioWrite {
  // Returns the descriptor's `open_flags` with the O_APPEND of this write.
  int apply_flags(int open_flags) const;

  SystemCall call;     // The pwrite or pwritev with the same descriptor, buffers and offset.
  uint64_t flags = 0;  // As for pwritev2.
};

// Returns the writes that `call`, an io_submit, has in the thread's memory. May block on a page of the mount.
std::vector<AioWrite> read_aio_writes(uint32_t thread_id, const SystemCall& call);

}  // namespace hlfs
