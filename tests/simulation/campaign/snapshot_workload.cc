#include "simulation/campaign/snapshot_workload.h"

#include "admin/snapshot_admin.h"
#include "cluster_map/snapshot_queries.h"

namespace hlfs {
namespace {

constexpr size_t kMaximumKeptCount = 5;

}  // namespace

Task<> SnapshotWorkload::run_operator() {
  Simulator& simulator = cluster_.get_simulator();
  while (!is_stopping_ && status_) {
    co_await sleep_for(simulator, simulator.generate_duration(0s, 500ms));
    const Status status = co_await execute_random_action();
    if (!status && is_permanent(status.error().code) && status.error().code != ErrorCode::kBusy) status_ = status;
  }
}

Task<Status> SnapshotWorkload::execute_random_action() {
  Simulator& simulator = cluster_.get_simulator();
  if (names_.empty() || (names_.size() < kMaximumKeptCount && simulator.generate_boolean(0.6))) {
    const std::string name = fmt::format("snapshot{}", next_index_++);
    HLFS_CO_TRY(co_await create_snapshot(cluster_.get_admin(), name));
    names_.push_back(name);
    co_return Status();
  }
  const std::string name = names_[simulator.generate_random() % names_.size()];
  if (simulator.generate_boolean(0.3)) co_return co_await cluster_.record_snapshot(name, unrecorded_names_);
  std::erase(names_, name);
  co_return co_await delete_snapshot(cluster_.get_admin(), name);
}

Status SnapshotWorkload::stop_operator() {
  is_stopping_ = true;
  cluster_.run_task([](TaskScope& tasks) -> Task<bool> {
    co_await tasks.wait_until_empty();
    co_return true;
  }(tasks_));
  return status_;
}

Status SnapshotWorkload::check_snapshots() {
  HLFS_TRY_ASSIGN(const proto::SnapshotCatalog catalog, cluster_.run_task(list_snapshots(cluster_.get_admin())));
  for (const std::string& name : names_) HLFS_TRY(find_snapshot_id(catalog, name));
  for (const proto::SnapshotRecord& snapshot : catalog.snapshots())
    HLFS_TRY(cluster_.run_task(cluster_.record_snapshot(snapshot.name(), unrecorded_names_)));
  return cluster_.check_history();
}

Status SnapshotWorkload::delete_snapshots() {
  AdminClient& admin = cluster_.get_admin();
  HLFS_TRY_ASSIGN(const proto::SnapshotCatalog catalog, cluster_.run_task(list_snapshots(admin)));
  for (const proto::SnapshotRecord& snapshot : catalog.snapshots())
    HLFS_TRY(cluster_.run_task(delete_snapshot(admin, snapshot.name())));
  return cluster_.wait_for_snapshot_cleanup();
}

}  // namespace hlfs
