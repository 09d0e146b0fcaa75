#pragma once

#include <atomic>
#include <string>

#include "client/path_client.h"

namespace hlfs {

// rm -r, with hundreds of requests in flight. Does not follow symlinks, and refuses the root, "." and "..". Stops at
// the first error; a name that another client removes or replaces meanwhile is not one. Removes nothing in a
// directory once its rename has returned, unless ClientOptions::uses_leases is false. Counts names in `removed_count`.
Task<Status> remove_tree(PathClient& paths, std::string path, std::atomic<uint64_t>& removed_count);

}  // namespace hlfs
