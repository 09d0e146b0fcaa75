#pragma once

#include <vector>

#include "admin/cluster_status.h"

namespace hlfs {

// Succeeds if every group with a replica on `stopped_servers` keeps a majority of voters that are up and have caught
// up. Otherwise fails with kBusy and names the groups, or with kNotFound for an unknown id.
Status check_stop(const ClusterSnapshot& snapshot, const std::vector<uint32_t>& stopped_servers);

}  // namespace hlfs
