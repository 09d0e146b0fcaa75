#pragma once

#include <vector>

#include "admin/cluster_status.h"

namespace hlfs {

// Returns at most one problem for each code, the most severe first. Its cause names the first few occurrences.
std::vector<Problem> find_problems(const ClusterSnapshot& snapshot);

}  // namespace hlfs
