// The output of the status and rebalance commands.
#pragma once

#include <string>

#include "admin/cluster_status.h"
#include "admin/rebalance_plan.h"

namespace hlfs {

// Lists every server if `lists_servers` is set or the cluster is small; otherwise the text fits on one screen.
std::string format_text(const ClusterStatus& status, bool lists_servers);
std::string format_text(const RebalanceStatus& status);
std::string format_text(const RebalancePlan& plan);
// One line without a line break.
std::string format_progress(const RebalanceStatus& status);

std::string format_json(const ClusterStatus& status);
std::string format_json(const RebalanceStatus& status);
std::string format_json(const RebalancePlan& plan);

}  // namespace hlfs
