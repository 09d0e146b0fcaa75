#include "snapshot/snapshot_service.h"

#include "cluster_map/snapshot_queries.h"
#include "common/event_counter.h"
#include "snapshot/retained_blobs.h"
#include "snapshot/snapshot_reads.h"

namespace hlfs {
namespace {

// Between two batches of cleanup, which then takes a few percent of the shard's thread.
constexpr Duration kStepInterval = 10ms;
constexpr Duration kSpacePollInterval = 1s;

}  // namespace

SnapshotService::Preserver::Preserver(Shard& shard) : shard_(shard), saved_rows_(shard) {
  shard.is_in_snapshot = [this](FileId file_id) { return saved_rows_.has_named_inode(file_id); };
  shard.store.set_snapshot_hook([this](Batch& rows) {
    retain_deleted_blobs(shard_, saved_rows_, rows);
    saved_rows_.save_replaced_rows(rows);
  });
}

SnapshotService::SnapshotService(Shard& shard, Preserver& preserver, DecisionGate& gate, RebalanceLimits& limits)
    : shard_(shard),
      saved_rows_(preserver.get_saved_rows()),
      cut_(shard, gate, saved_rows_),
      relocator_(shard, limits) {
  tasks_.spawn(follow_map());
}

Task<Status> SnapshotService::handle_request(Request& request) {
  if (request.message.has_cut_snapshot()) return cut_.handle_step(request);
  if (request.message.has_adopt_blobs()) return relocator_.handle_adopt_blobs(request);
  if (request.message.has_read_retained_blob()) return handle_read_retained_blob(shard_, request);
  return handle_snapshot_read(shard_, saved_rows_, request);
}

void SnapshotService::add_to_report(Batch& rows, proto::ShardReport& report) {
  relocator_.add_to_report(rows, report);
  if (needs_sweep(report.state()) || saved_rows_.has_deleted_layer()) report.set_has_cleanup_work(true);
}

bool SnapshotService::needs_sweep(const proto::ShardState& state) const {
  const MapCache& maps = shard_.router.get_maps();
  return state.retained_blob_count() > 0 &&
         (state.swept_deletion_count() != maps.get_map()->snapshot_catalog().deletion_count() ||
          state.retained_blob_epoch() < maps.get_newest_epoch());
}

Task<> SnapshotService::follow_map() {
  MapCache& maps = shard_.router.get_maps();
  while (true) {
    relocator_.start_pass();
    // A blob that is retained from here on is not retained for these snapshots, so one sweep suffices.
    saved_rows_.mark_deleted_layers(maps.get_map()->snapshot_catalog());
    Batch rows(shard_.store);
    if (needs_sweep(shard_.read_state())) {
      co_await sweep_retained_blobs();
    } else if (saved_rows_.merge_deleted_layer(rows, /*may_copy_rows=*/!shard_.leadership.is_full())) {
      rows.propose_writes();
      co_await rows.wait_until_committed();
      co_await sleep_for(shard_.runtime, kStepInterval);
    } else if (saved_rows_.has_deleted_layer()) {
      co_await sleep_for(shard_.runtime, kSpacePollInterval);
    } else {
      co_await maps.wait_for_change();
    }
  }
}

Task<> SnapshotService::sweep_retained_blobs() {
  const ClusterMapHandle map = shard_.router.get_maps().get_map();
  const LayoutEpoch old_epoch{shard_.read_state().retained_blob_epoch()};
  const bool has_new_table = std::cmp_less(old_epoch.value, map->tables_size());
  Batch rows(shard_.store);
  for (std::string cursor(kRetainedBlobPrefix); !cursor.empty();) {
    size_t row_count = 0;
    rows.scan(std::exchange(cursor, {}), make_prefix_end(kRetainedBlobPrefix),
              [&](std::string_view key, std::string_view value) {
                const FileId file_id = parse_file_id(key);
                const auto row = parse_row<proto::RetainedBlob>(value);
                if (are_snapshots_deleted(map->snapshot_catalog(), row.first_snapshot_id(), row.last_snapshot_id())) {
                  count_event<"snapshot.retention_ended">();
                  store_retained_blob(shard_, rows, file_id, row.blob().id(), nullptr);
                } else if (has_new_table && owns_blob(row) && relocator_.is_misplaced(file_id, old_epoch)) {
                  rows.enqueue(Queue::kRetainedBlobs, {kNewTable, file_id});
                }
                if (++row_count == shard_.options.batch_row_count) cursor = make_next_key(key);
                return cursor.empty();
              });
    if (cursor.empty()) {
      update_shard_state(rows, [&](proto::ShardState& state) {
        state.set_swept_deletion_count(map->snapshot_catalog().deletion_count());
        state.set_retained_blob_epoch(std::max<uint32_t>(state.retained_blob_epoch(), map->tables_size()));
      });
    }
    rows.propose_writes();
    co_await rows.wait_until_committed();
    co_await sleep_for(shard_.runtime, kStepInterval);
  }
}

}  // namespace hlfs
