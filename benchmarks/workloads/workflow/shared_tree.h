#pragma once

// The directories and reference files that all workers of all processes share. Paths start with '/' and are appended to
// a root, which is the prefix directory on one mount.

#include <cstddef>
#include <memory>
#include <string>
#include <string_view>
#include <vector>

#include "call_queue.h"
#include "distributions.h"

namespace hlfs::workflow {

inline constexpr size_t kProjectCount = 10;

using References = std::vector<std::shared_ptr<File>>;

// Returns kReferenceCount files of 1-4 MiB, with the same content in every process.
References make_references();
std::string get_reference_path(size_t reference_index);
// Returns one of the 16 directories in the `area` "work", "results" or "archive" of a project. Their children have a
// depth of 6 to 10 below the mount point, depending on the project.
std::string draw_parent_path(Random& random, size_t project_index, std::string_view area);

void add_project_creation(CallQueue& queue, const std::string& root, size_t project_index);
void add_reference_creation(CallQueue& queue, const std::string& root, const References& references);

}  // namespace hlfs::workflow
