#pragma once

#include "fuse/file_system.h"
#include "fuse/libfuse.h"

namespace hlfs {

// The `userdata` of a libfuse session that uses get_request_handlers().
struct RequestContext {
  Client& client;
  MountedFileSystem& file_system;
  NodeId current_node_id = 0;            // Of the request that is being dispatched.
  bool has_default_permissions = false;  // The mount option.
  BufferList reply_content;              // Owns the bytes of the READ reply that is being sent.
  // Destroying an unfinished request answers it with ENOTCONN.
  TaskScope requests;
};

// Each handler starts a task that calls the file system and sends the reply.
fuse_lowlevel_ops get_request_handlers();

}  // namespace hlfs
