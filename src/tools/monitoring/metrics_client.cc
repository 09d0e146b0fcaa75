#include "monitoring/metrics_client.h"

#include "cluster_map/map_queries.h"
#include "cluster_map/methods.h"

namespace hlfs {
namespace {

using MetricsResult = Result<proto::ServerMetrics>;

Task<MetricsResult> query_metrics(AdminClient& admin, const ClusterSnapshot& snapshot, uint32_t id) {
  if (!snapshot.servers[id]) {
    co_return make_error(ErrorCode::kUnreachable, "server {}: {}", id, describe_error(snapshot.servers[id].error()));
  }
  const proto::GetMetricsRequest request;
  co_return co_await admin.get_rpc().call(snapshot.map->servers(id).address(), kGetMetricsMethod, request);
}

}  // namespace

Task<MetricsResult> fetch_server_metrics(AdminClient& admin, ServerId server) {
  HLFS_CO_TRY_ASSIGN(const ClusterSnapshot snapshot, co_await admin.collect_snapshot());
  if (find_server(*snapshot.map, server) == nullptr) {
    co_return make_error(ErrorCode::kNotFound, "the cluster has no server {}", server);
  }
  co_return co_await query_metrics(admin, snapshot, server);
}

Task<Result<EventTotals>> fetch_event_totals(AdminClient& admin, std::string prefix) {
  HLFS_CO_TRY_ASSIGN(const ClusterSnapshot snapshot, co_await admin.collect_snapshot());
  std::vector<Task<MetricsResult>> queries;
  for (const proto::ServerRecord& server : snapshot.map->servers()) {
    queries.push_back(query_metrics(admin, snapshot, server.id()));
  }
  const std::vector<MetricsResult> results = co_await wait_for_all(std::move(queries));
  EventTotals totals;
  for (const proto::ServerRecord& server : snapshot.map->servers()) {
    if (const MetricsResult& metrics = results[server.id()]) {
      for (const proto::NamedCount& event : metrics->events()) {
        if (event.name().starts_with(prefix)) totals.counts[event.name()] += event.count();
      }
    } else if (!is_removed(server)) {
      totals.unanswered_servers.push_back(server.id());
    }
  }
  if (totals.counts.empty()) co_return make_error(ErrorCode::kNotFound, "no event name starts with '{}'", prefix);
  co_return totals;
}

}  // namespace hlfs
