#pragma once

#include <atomic>
#include <string>

#include "client/path_client.h"

namespace hlfs {

// rm -r, with hundreds of requests in flight. Does not follow symlinks, and refuses the root, "." and "..". Stops at
// the first error; a name that another client removes or replaces meanwhile is not one. Removes nothing in a
// directory once its rename has returned, unless ClientOptions::uses_leases is false. Counts names in `removed_count`.
Task<Status> remove_tree(PathClient& paths, std::string path, std::atomic<uint64_t>& removed_count);

// Removes one file or empty directory, but not once a rename of `directory_id` or of an ancestor has returned. Fails
// with kNotFound unless `directory_path` leads to `directory_id`, and with kUnexpectedFile if `entry` was replaced.
Task<Status> remove_entry_in_place(PathClient& paths, std::string directory_path, FileId directory_id,
                                   DirectoryEntry entry);

}  // namespace hlfs
