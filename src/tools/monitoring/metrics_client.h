// Reads the counters of servers through their RPC port, whether or not they have a metrics port.
#pragma once

#include <map>
#include <string>
#include <vector>

#include "admin/admin_client.h"
#include "proto/metrics.pb.h"

namespace hlfs {

struct EventTotals {
  std::map<std::string, uint64_t> counts;
  std::vector<uint32_t> unanswered_servers;  // Members whose counts are missing.
};

Task<Result<proto::ServerMetrics>> fetch_server_metrics(AdminClient& admin, ServerId server);
// Totals the events whose name starts with `prefix`. A server counts from its start.
Task<Result<EventTotals>> fetch_event_totals(AdminClient& admin, std::string prefix);

}  // namespace hlfs
