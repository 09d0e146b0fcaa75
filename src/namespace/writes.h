// The operations that change a file's content or attributes.
#pragma once

#include "namespace/compactor.h"
#include "shard/request.h"

namespace hlfs {

Task<Status> handle_write(Shard& shard, Compactor& compactor, Request& request);
Task<Status> handle_punch_hole(Shard& shard, Compactor& compactor, Request& request);
Task<Status> handle_set_attributes(Shard& shard, Request& request);

}  // namespace hlfs
