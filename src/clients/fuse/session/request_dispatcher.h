#pragma once

#include "fuse/session/libfuse.h"
#include "fuse/session/request_context.h"

namespace hlfs {

// Each handler starts a task that calls the file system and sends the reply.
fuse_lowlevel_ops get_request_handlers();

}  // namespace hlfs
