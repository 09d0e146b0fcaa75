#include "snapshot/snapshot_cut.h"

#include "cluster_map/snapshot_queries.h"
#include "common/event_counter.h"

namespace hlfs {

Task<Status> SnapshotCut::handle_step(Request& request) {
  const proto::CutSnapshot& message = request.message.cut_snapshot();
  switch (message.step()) {
    case proto::CutSnapshot::STEP_PAUSE:
      return pause_decisions(message.snapshot_id(), message.timeout_ms() * 1ms);
    case proto::CutSnapshot::STEP_MARK:
      return make_ready_task(mark_snapshot(message.snapshot_id()));
    default:
      return make_ready_task(release_shard(message.snapshot_id(), request.rows));
  }
}

Task<> SnapshotCut::wait_until_resumed() {
  while (is_paused()) co_await gate_.wait_for_change();
}

Status SnapshotCut::check_paused(uint64_t snapshot_id) const {
  if (snapshot_id == snapshot_id_ && is_paused()) return {};
  return make_error(ErrorCode::kBusy, "shard {} has resumed after a timeout or an election", shard_.id);
}

Task<Status> SnapshotCut::pause_decisions(uint64_t snapshot_id, Duration timeout) {
  if (snapshot_id > snapshot_id_) {
    snapshot_id_ = snapshot_id;
    marker_index_ = 0;
    is_released_ = false;
    gate_.close_gate();
    timer_.start(timeout, [this] {
      count_event<"snapshot.pause_timed_out">();
      gate_.open_gate();
    });
  }
  while (check_paused(snapshot_id) && gate_.has_permits()) co_await gate_.wait_for_change();
  co_return check_paused(snapshot_id);
}

Status SnapshotCut::mark_snapshot(uint64_t snapshot_id) {
  HLFS_TRY(check_paused(snapshot_id));
  if (marker_index_ != 0) return {};
  // A delayed STEP_PAUSE can reach the successor of the leader that has answered it. If that successor has decided a
  // transaction after a participant's marker, the withheld reply to its Resolve keeps the permit.
  const auto& layers = saved_rows_.get_layers();
  if (gate_.has_permits() || (!layers.empty() && layers.rbegin()->id() >= snapshot_id) ||
      is_snapshot_deleted(shard_.router.get_maps().get_map()->snapshot_catalog(), snapshot_id)) {
    return make_error(ErrorCode::kBusy, "shard {} cannot log the marker of snapshot_id={}", shard_.id, snapshot_id);
  }
  marker_index_ = saved_rows_.propose_marker(snapshot_id);
  shard_.accesses.record_marker();
  return {};
}

Status SnapshotCut::release_shard(uint64_t snapshot_id, Batch& rows) {
  if (snapshot_id >= snapshot_id_) {
    is_released_ = snapshot_id == snapshot_id_ && (is_released_ || withholds_replies());
    snapshot_id_ = snapshot_id;  // A delayed STEP_PAUSE then has no effect.
    timer_.cancel();
    gate_.open_gate();
  }
  if (snapshot_id != snapshot_id_ || !is_released_) return check_paused(0);
  rows.set_dependency(marker_index_);
  return {};
}

}  // namespace hlfs
