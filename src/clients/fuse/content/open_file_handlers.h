// Passes the requests on open files from libfuse to OpenFileTable.
#pragma once

#include "fuse/content/file_handle.h"
#include "fuse/session/libfuse.h"

namespace hlfs {

// NOLINTNEXTLINE(performance-no-int-to-ptr): the kernel stores handles as integers.
inline FileHandle& get_handle(const fuse_file_info* info) { return *reinterpret_cast<FileHandle*>(info->fh); }
fuse_file_info to_file_info(fuse_req_t request, const FileHandle* handle);

void add_open_file_handlers(fuse_lowlevel_ops& handlers);

}  // namespace hlfs
