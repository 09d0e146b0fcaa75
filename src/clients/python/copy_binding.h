// Binds transfer/tree_copy.h for python/hlfs/filesystem_copy.py.
#pragma once

#include "binding_support.h"

namespace hlfs {

// Returns the name, the file id and the S_IFMT bits of each entry.
py::list convert_entries(const std::vector<DirectoryEntry>& entries);

void define_copy_functions(py::module_& module);

}  // namespace hlfs
