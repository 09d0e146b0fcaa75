#pragma once

#include <vector>

#include "admin/cluster_status.h"

namespace hlfs {

// Sets the moved and remaining amounts of `status`, and its ETA and bottleneck if it is running. Its state and epoch
// must be set.
void summarize_progress(const proto::ClusterMap& map, const std::vector<const proto::ShardReport*>& reports,
                        RebalanceStatus& status);

}  // namespace hlfs
