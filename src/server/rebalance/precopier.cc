#include "rebalance/precopier.h"

#include "cluster_map/map_queries.h"
#include "common/event_counter.h"
#include "layout/layout_table.h"
#include "layout/narrow_layout.h"
#include "namespace/create.h"
#include "namespace/extents.h"
#include "namespace/inode.h"

namespace hlfs {
namespace {

// The shards of a server together scan this many bytes per pause. A row counts as at least kMinimumRowBytes.
constexpr size_t kScanBatchBytes = 256 << 10;
constexpr size_t kMinimumRowBytes = 2 << 10;
constexpr Duration kScanPause = 10ms;
// Spreads the first reads and TLS handshakes of a server's shards.
constexpr Duration kStartDelayPerShard = 350ms;
constexpr Duration kProgressInterval = 5s;
// The pause between two scans is this part of the precopy's duration, and at least half of ShardOptions::move_delay.
constexpr int kRescanDelayDivisor = 8;
// A file with more names most likely keeps an entry on this shard.
constexpr size_t kMaximumNameCount = 8;
constexpr Duration kRequestTimeout = 60s;
constexpr Duration kRetryDelay = 500ms;
// The scan omits a destination that has failed for this long, so that the others get their names.
constexpr Duration kDestinationTimeout = 5min;

}  // namespace

Precopier::Precopier(Shard& shard, RebalanceLimits& limits, ProgressMeter& meter)
    : shard_(shard),
      limits_(limits),
      meter_(meter),
      progress_(Batch(shard.store).get_or_default<proto::PrecopyProgress>(kPrecopyProgressKey)) {
  tasks_.spawn(follow_map());
}

void Precopier::add_to_report(proto::ShardReport& report) const {
  if (progress_.cursor().empty()) return report.set_finished_precopy_version(progress_.version());
  if (failures_.empty() || !report.blocked_reason().empty()) return;
  const auto& [destination, failure] = *failures_.begin();
  report.set_blocked_reason(fmt::format("cannot precopy to shard {}: {}", destination, describe_error(failure.error)));
}

Task<> Precopier::follow_map() {
  MapCache& maps = shard_.router.get_maps();
  const auto get_version = [&] { return maps.get_map()->has_planned_table() ? maps.get_map()->precopy_version() : 0; };
  while (true) {
    active_keys_.clear();
    failures_.clear();
    const uint64_t version = get_version();
    TaskScope scan;
    if (version != 0) scan.spawn(run_scans(maps.get_map()));
    while (get_version() == version) co_await maps.wait_for_change();
  }
}

Task<> Precopier::run_scans(ClusterMapHandle map) {
  meter_.restart_measurement();
  if (progress_.version() != map->precopy_version()) {
    progress_.set_version(map->precopy_version());
    progress_.set_start_index(shard_.leadership.get_next_index());
    progress_.set_cursor(std::string(kFilePrefix));
  }
  const Instant start_time = shard_.runtime.get_time();
  IndexRange range{0, progress_.start_index()};
  if (!progress_.cursor().empty()) {
    co_await sleep_for(shard_.runtime, shard_.runtime.generate_delay(kStartDelayPerShard * limits_.shard_count));
    co_await run_scan(*map, progress_.cursor(), range);
    save_progress("");
  }
  // The copies of short-lived files occupy their destinations until the rebalance ends.
  const double lost_fraction = compute_lost_fraction(*map->tables().rbegin(), map->planned_table(), shard_.id);
  if (lost_fraction <= 0) co_return;
  for (double byte_count = 0;;) {
    const Duration elapsed = shard_.runtime.get_time() - start_time;
    co_await sleep_for(shard_.runtime,
                       std::max({elapsed / kRescanDelayDivisor, shard_.options.move_delay / 2, kScanPause}));
    if (byte_count >= lost_fraction * static_cast<double>(shard_.read_state().data_bytes())) continue;
    count_event<"precopy.scan_repeated">();
    range = {range.end, shard_.leadership.get_next_index()};
    byte_count += static_cast<double>(co_await run_scan(*map, std::string(kFilePrefix), range));
  }
}

Task<uint64_t> Precopier::run_scan(const proto::ClusterMap& map, std::string cursor, IndexRange range) {
  TaskScope transfers;
  uint64_t sent_bytes = 0;
  FileId file_id;
  std::optional<ShardId> destination;
  Instant save_time = shard_.runtime.get_time();
  while (std::optional<PendingBlock> block = co_await find_next_block(cursor)) {
    // Only the first scan has a durable cursor.
    if (!progress_.cursor().empty() && shard_.runtime.get_time() >= save_time + kProgressInterval) {
      save_time = shard_.runtime.get_time();
      save_progress(active_keys_.empty() ? block->key : *active_keys_.begin());
    }
    if (parse_file_id(block->key) != file_id) {
      file_id = parse_file_id(block->key);
      destination = co_await predict_destination(map, file_id, range);
    }
    if (!destination || is_abandoned(*destination)) {
      cursor = make_prefix_end(make_file_prefix(file_id));
      continue;
    }
    cursor = make_next_key(block->key);
    const uint64_t byte_count = count_blob_bytes(block->blobs);
    sent_bytes += byte_count;
    co_await limits_.bandwidth.charge_bytes(byte_count, Duration::max());
    ScopeGuard transfer = co_await limits_.admit_outgoing_blobs(std::max(byte_count, kMinimumTransferBytes));
    transfers.spawn(send_block(*destination, std::move(*block), std::move(transfer)));
  }
  const ScopeGuard wait = limits_.waits.register_wait(proto::BOTTLENECK_TRANSFERS);
  co_await transfers.wait_until_empty();
  co_return sent_bytes;
}

Task<std::optional<Precopier::PendingBlock>> Precopier::find_next_block(std::string cursor) {
  std::optional<PendingBlock> block;
  while (!block && !cursor.empty()) {
    if (unpaced_bytes_ >= kScanBatchBytes) {
      unpaced_bytes_ = 0;
      co_await sleep_for(shard_.runtime, kScanPause * get_shards_per_server(*shard_.router.get_maps().get_map()));
    }
    const auto visit_row = [&](std::string_view key, std::string_view value) {
      unpaced_bytes_ += std::max(value.size(), kMinimumRowBytes);
      if (parse_file_row_kind(key) == FileRow::kBlock) {
        std::vector<proto::BlobReference> blobs = collect_blobs(parse_row<proto::Block>(value));
        if (!blobs.empty()) block = {std::string(key), std::move(blobs)};
      }
      if (block || unpaced_bytes_ >= kScanBatchBytes) cursor = make_next_key(key);
      return cursor.empty();
    };
    Batch(shard_.store).scan(std::exchange(cursor, {}), make_prefix_end(kFilePrefix), visit_row);
  }
  co_return block;
}

Task<std::optional<ShardId>> Precopier::predict_holder(const proto::LayoutTable& table, NameInDirectory name) {
  const proto::Attributes* directory = directories_.find(name.directory_id);
  if (directory == nullptr) {
    ShardCall call = shard_.router.make_call(kPeerTimeout);
    call.request.mutable_get_attributes()->set_file_id(name.directory_id);
    const ShardResult reply = co_await shard_.router.call_home(name.directory_id, call);
    if (!reply) co_return std::nullopt;
    directory = &directories_.insert(name.directory_id, reply->attributes());
  }
  const Bucket bucket = get_bucket(hash_name(name.directory_id, name.name));
  co_return find_bucket_owner(table, name.directory_id, directory->narrow_buckets(), get_anchor_bucket(*directory),
                              bucket);
}

// Follows Move::select_destination().
Task<std::optional<ShardId>> Precopier::predict_destination(const proto::ClusterMap& map, FileId file_id,
                                                            IndexRange range) {
  Batch rows(shard_.store);
  const std::optional<Inode> inode = Inode::find(rows, file_id);
  if (!inode || inode->row.attributes().link_count() > kMaximumNameCount) co_return std::nullopt;
  const auto has_appeared_since = [&](LogIndex index) {
    return inode->row.arrival_index() >= index ||
           (get_birth_shard(file_id) == shard_.id && file_id >= make_local_file_id(shard_, index));
  };
  // With the files that have appeared since its start, a scan might never end.
  if (!has_appeared_since(range.begin) || has_appeared_since(range.end) ||
      rows.get_or_default<proto::Placement>(make_placement_key(file_id)).misplaced_queue() != 0) {
    co_return std::nullopt;
  }
  std::vector<NameInDirectory> names;
  rows.scan_prefix(make_file_key(file_id, FileRow::kName), [&](std::string_view key, std::string_view /*value*/) {
    names.push_back(parse_name_key(key));
    return true;
  });
  std::optional<ShardId> destination;
  std::ranges::sort(names, {}, [](const NameInDirectory& name) {
    return std::pair(name.directory_id, hash_name(name.directory_id, name.name));
  });
  for (const NameInDirectory& name : names) {
    const std::optional<ShardId> holder = co_await predict_holder(map.planned_table(), name);
    if (!holder || holder == shard_.id) co_return std::nullopt;
    if (destination || co_await predict_holder(*map.tables().rbegin(), name) != shard_.id) continue;
    if (!get_owned_buckets(*map.tables().rbegin(), *holder).empty()) co_return std::nullopt;
    destination = holder;
  }
  co_return destination;
}

Task<> Precopier::send_block(ShardId destination, PendingBlock block, ScopeGuard /*transfer*/) {
  active_keys_.insert(block.key);
  co_await shard_.reach_step("precopy.selected", parse_file_id(block.key));
  while (!is_abandoned(destination)) {
    while (limits_.is_paused()) co_await shard_.router.get_maps().wait_for_change();
    ShardCall call = shard_.router.make_call(kRequestTimeout, Delivery::kAtMostOnce);
    call.request.mutable_precopy_blobs()->set_source_shard(shard_.id);
    call.request.mutable_precopy_blobs()->mutable_blobs()->Add(block.blobs.begin(), block.blobs.end());
    const Instant start_time = shard_.runtime.get_time();
    const ShardResult reply = co_await shard_.router.call_shard(destination, call);
    if (reply) {
      failures_.erase(destination);
      meter_.record_bytes(count_blob_bytes(block.blobs));
      break;
    }
    count_event<"precopy.request_failed">();
    // A pause fails the requests that wait at the destination.
    if (limits_.is_paused()) {
      failures_.erase(destination);
    } else {
      failures_.try_emplace(destination, DestinationFailure{start_time, reply.error()});
    }
    co_await sleep_for(shard_.runtime, kRetryDelay);
  }
  active_keys_.erase(block.key);
}

bool Precopier::is_abandoned(ShardId destination) const {
  const auto failure = failures_.find(destination);
  return failure != failures_.end() && shard_.runtime.get_time() >= failure->second.first_time + kDestinationTimeout;
}

void Precopier::save_progress(const std::string& cursor) {
  progress_.set_cursor(cursor);
  Batch rows(shard_.store);
  rows.put(std::string(kPrecopyProgressKey), progress_);
  rows.propose_writes(Urgency::kDeferred);
}

}  // namespace hlfs
