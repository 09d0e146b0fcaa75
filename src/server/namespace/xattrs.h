#pragma once

#include "shard/request.h"

namespace hlfs {

Task<Status> handle_get_xattr(Shard& shard, Request& request);
Task<Status> handle_set_xattr(Shard& shard, Request& request);

}  // namespace hlfs
