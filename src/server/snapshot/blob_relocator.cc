#include "snapshot/blob_relocator.h"

#include "cluster_map/snapshot_queries.h"
#include "common/event_counter.h"
#include "layout/layout_table.h"
#include "layout/name_hash.h"
#include "namespace/content.h"
#include "namespace/extents.h"
#include "rebalance/staging.h"

namespace hlfs {
namespace {

constexpr Duration kCopyTimeout = 1min;  // Twice the timeout of a fetch.

// A deleted file has no name, so its id alone selects the bucket of its retained blobs.
ShardId find_blob_owner(const proto::LayoutTable& table, FileId file_id, bool selects_ordinal) {
  const NameHash hash = hash_name(file_id, "retained");
  return find_owner(table, get_bucket(hash), selects_ordinal ? static_cast<uint32_t>(hash) : 0);
}

// A move copies whole blobs. So at the same data_version, the block has a blob with the content of `original`.
std::optional<proto::BlobReference> find_equal_blob(Batch& rows, const Inode& inode,
                                                    const proto::RetainedBlob& original) {
  if (inode.row.attributes().data_version() != original.data_version()) return std::nullopt;
  std::vector<proto::BlobReference> blobs =
      collect_blobs(rows.get_or_default<proto::Block>(make_block_key(inode.get_id(), original.block_index())));
  std::erase_if(blobs, [&](const proto::BlobReference& blob) {
    return blob.size() != original.blob().size() || blob.checksum() != original.blob().checksum();
  });
  return blobs.size() == 1 ? std::optional(blobs.front()) : std::nullopt;
}

// Retains `blob` for the snapshots of `original`, and names it in the reply. Returns false if those are deleted, whose
// sweep may have passed.
bool adopt_blob(Shard& shard, Request& request, int index, const proto::BlobReference& blob, bool is_live) {
  const proto::AdoptBlobs& message = request.message.adopt_blobs();
  proto::RetainedBlob row = message.blobs(index);
  if (are_snapshots_deleted(shard.router.get_maps().get_map()->snapshot_catalog(), row.first_snapshot_id(),
                            row.last_snapshot_id())) {
    return false;
  }
  *request.reply.mutable_adopt_blobs()->mutable_blobs(index) = *row.mutable_blob() = blob;
  row.set_is_live(is_live);
  extend_retention(shard, request.rows, FileId{message.file_id()}, std::move(row));
  return true;
}

void forward_blobs(Shard& shard, Batch& rows, const proto::AdoptBlobs& request, const proto::ShardReply& reply) {
  const FileId file_id{request.file_id()};
  for (int index = 0; const proto::BlobReference& adopted : reply.adopt_blobs().blobs()) {
    const proto::BlobId& blob_id = request.blobs().at(index++).blob().id();
    auto row = rows.get<proto::RetainedBlob>(make_retained_blob_key(file_id, blob_id));
    if (!adopted.has_id() || !row || !owns_blob(*row)) continue;
    request.has_source_shard() ? count_event<"snapshot.blob_copied">() : count_event<"snapshot.blob_shared">();
    row->mutable_forward()->set_shard(reply.shard());
    *row->mutable_forward()->mutable_blob() = adopted;
    store_retained_blob(shard, rows, file_id, blob_id, &*row);
  }
}

}  // namespace

BlobRelocator::BlobRelocator(Shard& shard, RebalanceLimits& limits)
    : shard_(shard),
      limits_(limits),
      worker_(shard, {.queue = Queue::kRetainedBlobs,
                      .concurrency = concurrency_,
                      .process = [this](QueueItem item) { return relocate_blobs(item); },
                      .pass_interval = 100ms,
                      .get_order_limit = [this] { return limits_.is_paused() ? 0 : kNewTable + 1; }}) {}

bool BlobRelocator::is_misplaced(FileId file_id, LayoutEpoch old_epoch) const {
  if (shard_.get_record().table_weight() == 0) return true;
  const MapCache& maps = shard_.router.get_maps();
  const proto::LayoutTable* old_table = maps.find_table(old_epoch);
  return old_table != nullptr && find_blob_owner(*old_table, file_id, /*selects_ordinal=*/false) !=
                                     find_blob_owner(*maps.find_table(maps.get_newest_epoch()), file_id, false);
}

void BlobRelocator::add_to_report(Batch& rows, proto::ShardReport& report) {
  const proto::ShardState& state = report.state();
  if (state.retained_blob_count() == 0) return;
  bool is_misplaced = state.retained_blob_epoch() < state.adopted_epoch();
  rows.scan(make_queue_key(Queue::kRetainedBlobs, {kNewTable, FileId{}}),
            make_prefix_end(make_queue_prefix(Queue::kRetainedBlobs)), [&](std::string_view, std::string_view) {
              is_misplaced = true;
              return false;
            });
  if (!is_misplaced) return;
  report.set_has_misplaced_retained_blobs(true);
  report.set_has_layout_work(true);
  if (report.blocked_reason().empty()) report.set_blocked_reason(worker_.get_blocked_reason());
}

Task<Status> BlobRelocator::relocate_blobs(QueueItem item) {
  Batch rows(shard_.store);
  // The deletion of a file's rows can take several log entries, each of which queues the item again.
  if (const auto residue = rows.get<proto::Residue>(make_residue_key(item.file_id));
      residue && residue->move_id() == 0 && !residue->has_retained_inode()) {
    co_return Status{};
  }
  const Status status = co_await offer_blobs(item.file_id, std::nullopt);
  if (!has_error(status, ErrorCode::kFileDeleted)) HLFS_CO_TRY(status);
  if (item.order == kNewTable) {
    const ScopeGuard lock = co_await copy_mutex_.acquire();
    const MapCache& maps = shard_.router.get_maps();
    const ShardId destination = find_blob_owner(*maps.find_table(maps.get_newest_epoch()), item.file_id, true);
    if (destination != shard_.id) HLFS_CO_TRY(co_await offer_blobs(item.file_id, destination));
  }
  rows.dequeue(Queue::kRetainedBlobs, item);
  rows.propose_writes(Urgency::kDeferred);
  co_return Status{};
}

Task<Status> BlobRelocator::offer_blobs(FileId file_id, std::optional<ShardId> destination) {
  std::string cursor = make_retained_blob_prefix(file_id);
  const std::string end = make_prefix_end(cursor);
  while (!cursor.empty()) {
    proto::AdoptBlobs request;
    request.set_file_id(file_id);
    if (destination) request.set_source_shard(shard_.id);
    uint64_t copied_bytes = 0;
    Batch rows(shard_.store);
    rows.scan_page(cursor, end, [&](std::string_view /*key*/, std::string_view value) {
      auto row = parse_row<proto::RetainedBlob>(value);
      if (!owns_blob(row)) return true;
      if (destination) copied_bytes += row.blob().size();
      *request.add_blobs() = std::move(row);
      return copied_bytes < kBlockBytes && std::cmp_less(request.blobs_size(), shard_.options.batch_row_count);
    });
    if (request.blobs().empty()) {
      if (!cursor.empty()) co_await sleep_for(shard_.runtime, 0s);
      continue;
    }
    if (destination) co_await limits_.bandwidth.charge_bytes(copied_bytes, Duration::max());
    if (limits_.is_paused()) co_return make_error(ErrorCode::kConflict, "the rebalance is paused");
    co_await rows.wait_until_committed(Urgency::kDeferred);
    ShardCall call = shard_.router.make_call(destination ? kCopyTimeout : kPeerTimeout, Delivery::kAtMostOnce);
    *call.request.mutable_adopt_blobs() = request;
    Task<ShardResult> adoption =
        destination ? shard_.router.call_shard(*destination, call) : shard_.router.call_home(file_id, call);
    HLFS_CO_TRY_ASSIGN(const proto::ShardReply reply, co_await adoption);
    forward_blobs(shard_, rows, request, reply);
    rows.propose_writes(Urgency::kDeferred);
  }
  co_return Status{};
}

Task<Status> BlobRelocator::handle_adopt_blobs(Request& request) {
  const proto::AdoptBlobs& message = request.message.adopt_blobs();
  for (int index = 0; index < message.blobs_size(); ++index) request.reply.mutable_adopt_blobs()->add_blobs();
  request.urgency = Urgency::kDeferred;
  return message.has_source_shard() ? copy_blobs(request) : share_live_blobs(request);
}

Task<Status> BlobRelocator::share_live_blobs(Request& request) {
  const proto::AdoptBlobs& message = request.message.adopt_blobs();
  HLFS_CO_TRY_ASSIGN(const Inode inode,
                     co_await wait_for_readable_inode(shard_, request.rows, FileId{message.file_id()}));
  for (int index = 0; index < message.blobs_size(); ++index) {
    if (const auto blob = find_equal_blob(request.rows, inode, message.blobs(index)))
      adopt_blob(shard_, request, index, *blob, /*is_live=*/true);
  }
  request.rows.propose_writes(Urgency::kDeferred);
  co_return Status{};
}

Task<Status> BlobRelocator::copy_blobs(Request& request) {
  const proto::AdoptBlobs& message = request.message.adopt_blobs();
  HLFS_CO_TRY(check_free_space(shard_));
  std::vector<std::pair<int, Upload>> uploads;
  for (int index = 0; index < message.blobs_size(); ++index) {
    const proto::BlobReference& original = message.blobs(index).blob();
    Result<Buffer> fetched = co_await fetch_moving_blob(shard_, ShardId{message.source_shard()}, original);
    if (has_error(fetched, ErrorCode::kCorruption)) continue;  // A damaged blob must not block the drain.
    HLFS_CO_TRY(fetched);
    HLFS_CO_TRY_ASSIGN(Upload upload, co_await shard_.leadership.upload_blob(std::move(*fetched), /*is_move=*/true));
    if (upload.blob.size() == original.size() && upload.blob.checksum() == original.checksum())
      uploads.emplace_back(index, std::move(upload));
  }
  // The sweep of a drained shard has ended.
  if (shard_.get_record().table_weight() == 0)
    co_return make_error(ErrorCode::kConflict, "shard {} is in no layout table", shard_.id);
  for (const auto& [index, upload] : uploads) {
    if (adopt_blob(shard_, request, index, upload.blob, /*is_live=*/false)) request.rows.add_blob(upload.blob);
  }
  request.rows.propose_writes();
  co_return Status{};
}

}  // namespace hlfs
