// Finds the names that a local target cannot tell apart, because it ignores case.
#pragma once

#include <set>

#include "transfer/file_tree.h"

namespace hlfs {

// The result omits the bytes that are not UTF-8. Without the locale C.UTF-8, only ASCII letters change.
std::wstring fold_case(std::string_view name);

// Returns the `entries` whose names equal a lesser one in the target's `directory`. Accesses that only if two names
// differ in nothing but case.
Result<std::set<std::string>> find_case_collisions(FileTree& target, const TreeDirectory& directory,
                                                   const std::vector<DirectoryEntry>& entries);

}  // namespace hlfs
