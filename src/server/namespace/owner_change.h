// A mount's kernel checks fchmod and futimens against its stored owner, so a chown waits for the mounts that may hold
// the file. See journal/bugs/new-owner-refused-on-descriptor.md.
#pragma once

#include "namespace/namespace_shard.h"
#include "shard/request.h"

namespace hlfs {

bool has_changed_owner(const Request& request);
// Follows the commit of such a request, once it blocks no read.
Task<> announce_owner_change(NamespaceShard& shard, const Request& request);

}  // namespace hlfs
