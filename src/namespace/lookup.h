#pragma once

#include "shard/request.h"

namespace hlfs {

Task<Status> handle_lookup(Shard& shard, Request& request);
Task<Status> handle_get_attributes(Shard& shard, Request& request);

// Returns the duration in milliseconds, or 0 if the directory's leases are revoked.
uint32_t grant_directory_lease(Shard& shard, const Request& request, FileId directory_id);

}  // namespace hlfs
