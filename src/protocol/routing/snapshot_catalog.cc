#include "routing/snapshot_catalog.h"

#include "cluster_map/map_queries.h"
#include "cluster_map/methods.h"

namespace hlfs {

Task<Result<proto::SnapshotCatalog>> fetch_snapshot_catalog(RpcEndpoint& rpc, Router& router, Duration timeout) {
  Runtime& runtime = router.get_runtime();
  const Instant deadline = runtime.get_time() + timeout;
  const proto::GetSnapshotCatalogRequest request;
  for (Backoff backoff(runtime, 10ms, 500ms);; co_await backoff.wait()) {
    const ClusterMapHandle map = router.get_maps().get_map();
    for (const ServerId host : list_hosts(map->map_group())) {
      auto catalog =
          co_await rpc.call(map->servers(host).address(), kGetSnapshotCatalogMethod, request, {.timeout = 2s});
      if (catalog || is_permanent(catalog.error().code)) co_return catalog;
    }
    if (runtime.get_time() >= deadline) {
      co_return make_error(ErrorCode::kUnreachable,
                           "the map group, which lists the snapshots, has no leader; see `hlfs status`");
    }
    std::ignore = co_await router.get_maps().refresh_map();
  }
}

}  // namespace hlfs
