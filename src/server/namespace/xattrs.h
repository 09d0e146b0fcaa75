#pragma once

#include "namespace/namespace_shard.h"
#include "shard/request.h"

namespace hlfs {

Task<Status> handle_get_xattr(Shard& shard, Request& request);
Task<Status> handle_set_xattr(NamespaceShard& shard, Request& request);

}  // namespace hlfs
