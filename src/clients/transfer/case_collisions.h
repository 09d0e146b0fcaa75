// Finds the names that a local target cannot tell apart, because it ignores the case of ASCII letters.
#pragma once

#include <set>

#include "transfer/file_tree.h"

namespace hlfs {

// Returns the `entries` whose names equal a lesser one in the target's `directory`. Accesses that only if two names
// differ in nothing but case.
Result<std::set<std::string>> find_case_collisions(FileTree& target, const TreeDirectory& directory,
                                                   const std::vector<DirectoryEntry>& entries);

}  // namespace hlfs
