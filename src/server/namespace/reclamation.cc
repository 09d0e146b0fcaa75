#include "namespace/reclamation.h"

#include "common/event_counter.h"
#include "namespace/content.h"
#include "namespace/extents.h"

namespace hlfs {
namespace {

// In multiples of ShardOptions::handle_timeout. A mover sends its next request sooner.
constexpr int kStagingTimeoutFactor = 3;
// The copies of smaller rows take about as much space as the rows of a residue.
constexpr uint64_t kMinimumPostponedBytes = 512;
// Of one residue, while space is short. A compaction must return the space of the originals meanwhile.
constexpr uint64_t kCopiedBytesPerMillisecond = 1 << 10;

// Returns the bytes that a snapshot would copy of the rows that erase_file_rows() erases next. Returns 0 if the server
// has ample space, or if those rows are small beside their blobs, whose space their erasure may return.
uint64_t count_scarce_copied_bytes(Shard& shard, FileId file_id, const std::string& cursor) {
  if (!shard.leadership.is_short_of_space() || !shard.is_in_snapshot(file_id)) return 0;
  size_t row_count = 0;
  uint64_t row_bytes = 0;
  uint64_t blob_bytes = 0;
  const std::string prefix = make_file_prefix(file_id);
  Batch(shard.store)
      .scan(std::max(cursor, prefix), make_prefix_end(prefix), [&](std::string_view key, std::string_view value) {
        const FileRow kind = parse_file_row_kind(key);
        if (kind == FileRow::kInode) return true;
        row_bytes += value.size();
        if (kind == FileRow::kBlock) {
          for (const proto::BlobReference& blob : collect_blobs(parse_row<proto::Block>(value)))
            blob_bytes += blob.size();
        }
        return ++row_count < shard.options.batch_row_count && row_bytes < get_removal_limit_bytes(shard.options);
      });
  return row_bytes >= std::max(kMinimumPostponedBytes, blob_bytes) ? row_bytes : 0;
}

void dequeue_residue(Batch& rows, FileId file_id) {
  if (const auto residue = rows.get<proto::Residue>(make_residue_key(file_id)))
    rows.dequeue(Queue::kResidue, {residue->queue_order(), file_id});
}

}  // namespace

bool erase_file_rows(Shard& shard, Batch& rows, FileId file_id, std::string* cursor) {
  size_t row_count = 0;
  size_t entry_bytes = 0;
  bool has_more = false;
  const std::string prefix = make_file_prefix(file_id);
  const std::string begin = cursor != nullptr ? std::max(*cursor, prefix) : prefix;
  rows.scan(begin, make_prefix_end(prefix), [&](std::string_view key, std::string_view value) {
    if (cursor != nullptr) *cursor = key;
    const FileRow kind = parse_file_row_kind(key);
    if (kind == FileRow::kInode) return true;
    has_more = ++row_count > shard.options.batch_row_count || entry_bytes >= get_removal_limit_bytes(shard.options);
    if (has_more) return false;
    if (kind == FileRow::kBlock) {
      const auto block = parse_row<proto::Block>(value);
      entry_bytes += count_removal_bytes(block, value.size());
      save_block(rows, std::string(key), block, {});
    } else {
      entry_bytes += value.size();
      rows.erase(std::string(key));
    }
    return true;
  });
  return !has_more;
}

void discard_file_rows(Shard& shard, Batch& rows, FileId file_id) {
  if (count_scarce_copied_bytes(shard, file_id, {}) > 0 || !erase_file_rows(shard, rows, file_id))
    put_residue(rows, file_id, 0);
}

void erase_inode(NamespaceShard& shard, Batch& rows, Inode& inode) {
  inode.erase(rows);
  if (inode.row.arrival_index() != 0) rows.dequeue(Queue::kRepair, {inode.row.arrival_index(), inode.get_id()});
  shard.handles.erase_handles(inode.get_id());
}

void erase_file(NamespaceShard& shard, Batch& rows, Inode& inode) {
  erase_inode(shard, rows, inode);
  discard_file_rows(shard, rows, inode.get_id());
}

void put_residue(Batch& rows, FileId file_id, uint64_t move_id, uint64_t queue_order) {
  dequeue_residue(rows, file_id);
  proto::Residue residue;
  residue.set_move_id(move_id);
  residue.set_queue_order(queue_order);
  rows.put(make_residue_key(file_id), residue);
  rows.enqueue(Queue::kResidue, {queue_order, file_id});
}

void erase_residue(Batch& rows, FileId file_id) {
  dequeue_residue(rows, file_id);
  rows.erase(make_residue_key(file_id));
}

Reclaimer::Reclaimer(NamespaceShard& shard)
    : shard_(shard),
      orphans_(shard, {.queue = Queue::kOrphan,
                       .concurrency = orphan_concurrency_,
                       .process = [this](QueueItem item) { return delete_orphan(item); },
                       .item_delay = shard.handles.get_timeout()}),
      residues_(shard, {.queue = Queue::kResidue,
                        .concurrency = residue_concurrency_,
                        .process = [this](QueueItem item) { return delete_residue(item.file_id); },
                        .pass_interval = 200ms,
                        .get_order_limit =
                            [this] { return shard_.leadership.is_full() ? get_postponement_order() : UINT64_MAX; },
                        .polls_order_limit = true}),
      tombstones_(shard, {.queue = Queue::kTombstone,
                          .concurrency = tombstone_concurrency_,
                          .process = [this](QueueItem item) { return notify_birth_shard(item.file_id); },
                          .pass_interval = 100ms}),
      truncations_(shard, {.queue = Queue::kTruncated,
                           .concurrency = truncation_concurrency_,
                           .process = [this](QueueItem item) { return finish_truncation(item.file_id); }}) {}

Task<Status> Reclaimer::delete_orphan(QueueItem item) {
  Batch rows(shard_.store);
  HLFS_CO_TRY_ASSIGN(Inode inode, co_await wait_for_writable_inode(shard_, rows, item.file_id));
  HLFS_CHECK(!inode.has_name(), "file_id={} is in the orphan queue", item.file_id);
  rows.dequeue(Queue::kOrphan, item);
  if (shard_.handles.is_open(item.file_id)) {
    count_event<"orphan.kept_open">();
    rows.enqueue(Queue::kOrphan, {rows.get_next_index(), item.file_id});
  } else {
    erase_file(shard_, rows, inode);
    if (get_birth_shard(item.file_id) != shard_.id || (inode.row.generation() > 0 && keeps_tombstones()))
      rows.enqueue(Queue::kTombstone, {0, item.file_id});
  }
  rows.propose_writes(Urgency::kDeferred);
  co_await rows.wait_until_committed(Urgency::kDeferred);
  co_return Status{};
}

ScopeGuard Reclaimer::protect_staged_rows(FileId file_id) {
  ++stagings_[file_id].request_count;
  return ScopeGuard([this, file_id] {
    Staging& staging = stagings_[file_id];
    --staging.request_count;
    staging.expiry = shard_.runtime.get_time() + kStagingTimeoutFactor * shard_.options.handle_timeout;
    if (!Batch(shard_.store).contains(make_residue_key(file_id))) erase_staging(file_id);
  });
}

void Reclaimer::erase_staging(FileId file_id) {
  const auto found = stagings_.find(file_id);
  if (found != stagings_.end() && found->second.request_count == 0) stagings_.erase(found);
}

Task<Status> Reclaimer::delete_residue(FileId file_id) {
  Batch rows(shard_.store);
  std::string cursor;
  while (const auto residue = rows.get<proto::Residue>(make_residue_key(file_id))) {
    if (!shard_.locks.is_writable(make_inode_lock(file_id))) break;
    if (residue->move_id() != 0) {
      if (!stagings_.contains(file_id)) std::ignore = protect_staged_rows(file_id);
      const Staging& staging = stagings_[file_id];
      if (staging.request_count > 0 || staging.expiry > shard_.runtime.get_time()) break;
      count_event<"move.abandoned_staging_deleted">();
    }
    erase_staging(file_id);
    HLFS_CHECK(!rows.peek_presence(make_file_key(file_id, FileRow::kInode)), "file_id={} has an inode and a residue",
               file_id);
    const uint64_t copied_bytes = count_scarce_copied_bytes(shard_, file_id, cursor);
    if (copied_bytes > 0 && shard_.leadership.is_full()) {
      count_event<"snapshot.reclamation_postponed">();
      put_residue(rows, file_id, 0, get_postponement_order());
      rows.propose_writes();
      co_await rows.wait_until_committed();
      break;
    }
    // A move may have staged rows before the cursor meanwhile, so only a scan of all rows shows that none is left.
    const bool is_full_scan = cursor.empty();
    const bool has_reached_end = erase_file_rows(shard_, rows, file_id, &cursor);
    if (has_reached_end) cursor.clear();
    if (has_reached_end && is_full_scan) {
      erase_residue(rows, file_id);
    } else {
      put_residue(rows, file_id, 0);
    }
    rows.propose_writes();
    co_await rows.wait_until_committed();
    if (copied_bytes > 0) co_await sleep_for(shard_.runtime, 1ms * (copied_bytes / kCopiedBytesPerMillisecond));
  }
  co_return Status{};
}

uint64_t Reclaimer::get_postponement_order() {
  return Batch(shard_.store).get_or_default<proto::SnapshotLayers>(kSnapshotLayersKey).deletion_count() + 1;
}

Task<Status> Reclaimer::finish_truncation(FileId file_id) {
  Batch rows(shard_.store);
  HLFS_CO_TRY_ASSIGN(Inode inode, co_await wait_for_writable_inode(shard_, rows, file_id));
  if (inode.row.has_truncated_blocks()) co_await delete_truncated_blocks(shard_, rows, inode);
  co_return Status{};
}

// A recovery may have returned a former home to a time before the file left it. The rebuild must not revive that inode.
bool Reclaimer::keeps_tombstones() {
  const ClusterMapHandle map = shard_.router.get_maps().get_map();
  if (std::exchange(checked_map_version_, map->version()) != map->version()) {
    keeps_tombstones_ =
        !shard_.awaits_rebuild() && std::ranges::any_of(map->shards(), &proto::ShardRecord::awaits_rebuild);
  }
  return keeps_tombstones_;
}

Task<Status> Reclaimer::notify_birth_shard(FileId file_id) {
  while (keeps_tombstones()) co_await shard_.router.get_maps().wait_for_change();
  Batch rows(shard_.store);
  if (!rows.contains(make_queue_key(Queue::kTombstone, {0, file_id}))) co_return Status{};
  co_await rows.wait_until_committed(Urgency::kDeferred);
  ShardCall call = shard_.router.make_call(kPeerTimeout);
  call.request.mutable_drop_forward()->set_file_id(file_id);
  HLFS_CO_TRY(co_await shard_.router.call_shard(get_birth_shard(file_id), call));
  rows.dequeue(Queue::kTombstone, {0, file_id});
  rows.propose_writes(Urgency::kDeferred);
  co_return Status{};
}

Task<Status> Reclaimer::handle_drop_forward(Request& request) {
  const FileId file_id{request.message.drop_forward().file_id()};
  HLFS_CO_TRY(co_await shard_.locks.wait_until_writable(make_inode_lock(file_id)));
  HLFS_CHECK(get_birth_shard(file_id) == shard_.id, "file_id={} was not born on shard {}", file_id, shard_.id);
  request.rows.erase(make_forward_key(file_id));
  request.urgency = Urgency::kDeferred;
  request.rows.propose_writes(request.urgency);
  co_return Status{};
}

}  // namespace hlfs
