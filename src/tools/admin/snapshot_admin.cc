#include "admin/snapshot_admin.h"

#include "cluster_map/snapshot_queries.h"
#include "routing/snapshot_catalog.h"

namespace hlfs {
namespace {

constexpr Duration kCatalogTimeout = 10s;

}  // namespace

Task<Status> create_snapshot(AdminClient& admin, std::string name) {
  Runtime& runtime = admin.get_router().get_runtime();
  proto::ChangeClusterRequest request;
  proto::SnapshotChange::Creation& creation = *request.mutable_snapshot_change()->mutable_creation();
  creation.set_name(std::move(name));
  creation.set_request_token(runtime.generate_random());
  while (true) {
    const Status status = co_await admin.change_cluster(request);
    if (!has_error(status, ErrorCode::kBusy)) co_return status;
    creation.set_attempt_index(creation.attempt_index() + 1);
    if (creation.attempt_index() == kSnapshotAttemptCount) {
      co_return make_error(ErrorCode::kBusy, "no snapshot was created in {} attempts: {}", kSnapshotAttemptCount,
                           describe_error(status.error()));
    }
    co_await sleep_for(runtime, get_snapshot_retry_delay(creation.attempt_index()));
  }
}

Task<Status> delete_snapshot(AdminClient& admin, std::string name) {
  HLFS_CO_TRY_ASSIGN(const proto::SnapshotCatalog catalog, co_await list_snapshots(admin));
  // By its id, so that a delayed request cannot delete a later snapshot with this name.
  HLFS_CO_TRY_ASSIGN(const uint64_t snapshot_id, find_snapshot_id(catalog, name));
  proto::ChangeClusterRequest request;
  request.mutable_snapshot_change()->set_deleted_id(snapshot_id);
  co_return co_await admin.change_cluster(request);
}

Task<Status> set_snapshot_schedule(AdminClient& admin, proto::SnapshotSchedule schedule) {
  proto::ChangeClusterRequest request;
  *request.mutable_snapshot_change()->mutable_schedule() = std::move(schedule);
  return admin.change_cluster(request);
}

Task<Result<proto::SnapshotCatalog>> list_snapshots(AdminClient& admin) {
  HLFS_CO_TRY(co_await admin.get_maps().wait_for_map(kCatalogTimeout));
  HLFS_CO_TRY_ASSIGN(proto::SnapshotCatalog catalog,
                     co_await fetch_snapshot_catalog(admin.get_rpc(), admin.get_router(), kCatalogTimeout));
  // Only the latest attempt can be incomplete.
  if (!catalog.snapshots().empty() && !catalog.snapshots().rbegin()->is_complete())
    catalog.mutable_snapshots()->RemoveLast();
  co_return catalog;
}

}  // namespace hlfs
