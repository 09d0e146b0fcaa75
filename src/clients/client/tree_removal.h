#pragma once

#include <atomic>
#include <string>

#include "client/path_client.h"

namespace hlfs {

// rm -r, with hundreds of requests in flight. Does not follow symlinks, and refuses the root, "." and "..". Stops at
// the first error; a name that another client removes meanwhile is not one. Leaves a directory once it has been
// renamed. Counts names in `removed_count`.
Task<Status> remove_tree(PathClient& paths, std::string path, std::atomic<uint64_t>& removed_count);

}  // namespace hlfs
