#pragma once

#include "shard/request.h"

namespace hlfs {

Task<Status> handle_lookup(Shard& shard, Request& request);
Task<Status> handle_get_attributes(Shard& shard, Request& request);

// Adds a lease on the directory to the reply, unless its leases are revoked.
void offer_lease(Shard& shard, Request& request, FileId directory_id);

}  // namespace hlfs
