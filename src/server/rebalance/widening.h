#pragma once

#include "transaction/coordinator.h"

namespace hlfs {

// Ends a directory's narrow layout in one transaction. The holders release their empty buckets, which then follow the
// table. The others stay narrow buckets, so no entry and no file moves.
Task<Status> handle_widen_layout(Coordinator& coordinator, Request& request);

}  // namespace hlfs
