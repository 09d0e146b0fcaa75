// The operations that change a file's content or attributes.
#pragma once

#include "namespace/compactor.h"
#include "namespace/namespace_shard.h"
#include "shard/request.h"

namespace hlfs {

Task<Status> handle_write(NamespaceShard& shard, Compactor& compactor, Request& request);
Task<Status> handle_punch_hole(NamespaceShard& shard, Compactor& compactor, Request& request);
Task<Status> handle_set_attributes(NamespaceShard& shard, Request& request);

}  // namespace hlfs
