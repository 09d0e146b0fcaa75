// The Prometheus text format. docs/reference/metrics.md describes every metric.
#pragma once

#include <string>

#include "admin/cluster_status.h"
#include "proto/metrics.pb.h"

namespace hlfs {

inline constexpr char kMetricsContentType[] = "text/plain; version=0.0.4; charset=utf-8";

std::string format_metrics(const proto::ServerMetrics& metrics);
std::string format_metrics(const ClusterStatus& status);

}  // namespace hlfs
