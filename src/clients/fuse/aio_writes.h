#pragma once

#include <linux/aio_abi.h>

#include <cstdint>
#include <vector>

#include "fuse/system_call.h"

namespace hlfs {

// Returns the writes that `call`, an io_submit, has in the thread's memory. May block on a page of the mount.
std::vector<iocb> read_aio_writes(uint32_t thread_id, const SystemCall& call);

}  // namespace hlfs
