#pragma once

#include "namespace/namespace_shard.h"
#include "shard/request.h"

namespace hlfs {

Task<Status> handle_lookup(NamespaceShard& shard, Request& request);
Task<Status> handle_get_attributes(NamespaceShard& shard, Request& request);

// Returns the duration in milliseconds, or 0 if the directory's leases are revoked.
uint32_t issue_directory_lease(NamespaceShard& shard, const Request& request, FileId directory_id);

}  // namespace hlfs
