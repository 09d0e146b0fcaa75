#include "snapshot/retained_blobs.h"

#include <ranges>
#include <set>
#include <vector>

#include "common/event_counter.h"
#include "namespace/content.h"
#include "namespace/extents.h"
#include "namespace/inode.h"

namespace hlfs {
namespace {

constexpr Duration kForwardedReadTimeout = 8s;

using BlobKeys = std::set<std::pair<uint64_t, uint64_t>>;

BlobKeys::value_type make_blob_key(const proto::BlobId& id) { return {id.term(), id.sequence()}; }

int64_t count_owned_bytes(const proto::RetainedBlob* row) {
  return row != nullptr && owns_blob(*row) ? row->blob().size() : 0;
}

std::optional<proto::RetainedBlob> find_retained_blob(Shard& shard, FileId file_id, const proto::BlobReference& blob) {
  return Batch(shard.store).get<proto::RetainedBlob>(make_retained_blob_key(file_id, blob.id()));
}

// Returns nothing unless `row` is an inode with a name.
std::optional<uint64_t> parse_data_version(const RowValue& row) {
  if (!row) return std::nullopt;
  const Inode inode(parse_row<proto::Inode>(*row));
  return inode.has_name() ? std::optional(inode.row.attributes().data_version()) : std::nullopt;
}

// Sets the snapshots and the data_version of each of `blobs`, which the live row `block_key` references. Rows without
// a named inode belong to a move or await deletion, so no snapshot reads them.
void find_reading_snapshots(ShardStore& store, const SavedRows& saved_rows, const std::string& block_key,
                            std::vector<proto::RetainedBlob>& blobs) {
  const std::string inode_key = make_file_key(parse_file_id(block_key), FileRow::kInode);
  std::optional<uint64_t> data_version = parse_data_version(Batch(store).get_bytes(inode_key));
  std::vector<proto::RetainedBlob*> referenced_blobs;
  referenced_blobs.reserve(blobs.size());
  for (proto::RetainedBlob& blob : blobs) referenced_blobs.push_back(&blob);
  for (const auto& layer : std::ranges::subrange(saved_rows.get_layers().rbegin(), saved_rows.get_layers().rend())) {
    if (const std::optional<RowValue> saved = find_saved_row(store, layer.id(), block_key)) {
      const auto block = parse_row<proto::Block>(saved->value_or(""));
      std::erase_if(referenced_blobs, [&](const proto::RetainedBlob* blob) {
        return std::ranges::none_of(block.extents(), [&](const proto::Extent& extent) {
          return extent.has_blob() && is_same_blob(extent.blob(), blob->blob());
        });
      });
      if (referenced_blobs.empty()) return;
    }
    if (const std::optional<RowValue> saved = find_saved_row(store, layer.id(), inode_key))
      data_version = parse_data_version(*saved);
    if (layer.is_deleted() || !data_version) continue;
    for (proto::RetainedBlob* blob : referenced_blobs) {
      blob->set_first_snapshot_id(layer.id());
      blob->set_last_snapshot_id(std::max(blob->last_snapshot_id(), layer.id()));
      blob->set_data_version(std::max(blob->data_version(), *data_version));
    }
  }
}

// Retains those of the block's blobs in `deleted_blobs` that a snapshot needs, and removes them from that set.
void retain_block_blobs(Shard& shard, const SavedRows& saved_rows, Batch& rows, const std::string& block_key,
                        BlobKeys& deleted_blobs) {
  const FileId file_id = parse_file_id(block_key);
  Batch live_rows(shard.store);
  std::vector<proto::RetainedBlob> blobs;
  for (const proto::BlobReference& blob : collect_blobs(live_rows.get_or_default<proto::Block>(block_key))) {
    if (deleted_blobs.contains(make_blob_key(blob.id()))) *blobs.emplace_back().mutable_blob() = blob;
  }
  if (blobs.empty()) return;
  find_reading_snapshots(shard.store, saved_rows, block_key, blobs);
  for (proto::RetainedBlob& blob : blobs) {
    if (blob.last_snapshot_id() == 0 && !live_rows.contains(make_retained_blob_key(file_id, blob.blob().id())))
      continue;
    count_event<"snapshot.blob_retained">();
    // The new home of a moved file has continued from the version of its retained copy.
    const auto residue = live_rows.get<proto::Residue>(make_residue_key(file_id));
    if (residue)
      blob.set_data_version(std::max(blob.data_version(), residue->retained_inode().attributes().data_version()));
    blob.set_block_index(parse_block_key(block_key));
    deleted_blobs.erase(make_blob_key(blob.blob().id()));
    extend_retention(shard, rows, file_id, std::move(blob));
    if (shard.get_record().table_weight() == 0) {
      rows.enqueue(Queue::kRetainedBlobs, {kNewTable, file_id});
    } else if (residue) {
      rows.enqueue(Queue::kRetainedBlobs, {kFileMoved, file_id});
    }
  }
}

}  // namespace

void store_retained_blob(Shard& shard, Batch& rows, FileId file_id, const proto::BlobId& blob_id,
                         const proto::RetainedBlob* row) {
  std::string key = make_retained_blob_key(file_id, blob_id);
  const auto old_row = rows.peek<proto::RetainedBlob>(key);
  update_shard_state(rows, [&](proto::ShardState& state) {
    if (state.retained_blob_count() == 0) state.set_retained_blob_epoch(state.adopted_epoch());
    state.set_retained_blob_count(state.retained_blob_count() + int{row != nullptr} - int{old_row.has_value()});
    state.set_retained_blob_bytes(state.retained_blob_bytes() + count_owned_bytes(row) -
                                  count_owned_bytes(old_row ? &*old_row : nullptr));
  });
  if (old_row && owns_blob(*old_row) && (row == nullptr || !owns_blob(*row))) {
    HLFS_CHECK(row == nullptr || !row->is_live(), "shard {}: file_id={} has regained a blob", shard.id, file_id);
    rows.delete_blob(blob_id);
  }
  row != nullptr ? rows.put(std::move(key), *row) : rows.erase(std::move(key));
}

void extend_retention(Shard& shard, Batch& rows, FileId file_id, proto::RetainedBlob retained) {
  if (const auto row = rows.peek<proto::RetainedBlob>(make_retained_blob_key(file_id, retained.blob().id()))) {
    if (retained.first_snapshot_id() == 0 || row->first_snapshot_id() < retained.first_snapshot_id())
      retained.set_first_snapshot_id(row->first_snapshot_id());
    retained.set_last_snapshot_id(std::max(retained.last_snapshot_id(), row->last_snapshot_id()));
    retained.set_data_version(std::max(retained.data_version(), row->data_version()));
  }
  store_retained_blob(shard, rows, file_id, retained.blob().id(), &retained);
}

void retain_deleted_blobs(Shard& shard, const SavedRows& saved_rows, Batch& rows) {
  auto& blob_ids = rows.get_deleted_blobs();
  if (blob_ids.empty() || (saved_rows.get_layers().empty() && shard.read_state().retained_blob_count() == 0)) return;
  BlobKeys deleted_blobs;
  for (const proto::BlobId& id : blob_ids) deleted_blobs.insert(make_blob_key(id));
  // Insertions do not invalidate the iterators of the writes, and add no block row.
  for (const auto& [key, value] : rows.get_writes()) {
    if (is_file_key(key) && parse_file_row_kind(key) == FileRow::kBlock)
      retain_block_blobs(shard, saved_rows, rows, key, deleted_blobs);
  }
  const auto is_retained = [&](const proto::BlobId& id) { return !deleted_blobs.contains(make_blob_key(id)); };
  blob_ids.erase(std::remove_if(blob_ids.begin(), blob_ids.end(), is_retained), blob_ids.end());
}

Task<Result<Buffer>> read_retained_blob(Shard& shard, FileId file_id, proto::BlobReference blob, uint32_t offset,
                                        uint32_t length) {
  const auto row = find_retained_blob(shard, file_id, blob);
  if (!row || !row->has_forward())
    co_return convert_blob_deletion(co_await shard.leadership.read_blob(std::move(blob), offset, length));
  proto::BlobLocation location = row->forward();
  // This shard follows the whole chain, because a handler may await no call of its own TrafficClass.
  while (true) {
    count_event<"snapshot.blob_read_forwarded">();
    ShardCall call = shard.router.make_call(kForwardedReadTimeout, Delivery::kAtMostOnce);
    call.lane = Lane::kBulk;
    proto::ReadRetainedBlob& request = *call.request.mutable_read_retained_blob();
    request.set_file_id(file_id);
    *request.mutable_blob() = location.blob();
    request.set_offset(offset);
    request.set_length(length);
    HLFS_CO_TRY_ASSIGN(const proto::ShardReply reply,
                       co_await shard.router.call_shard(ShardId{location.shard()}, call));
    if (!reply.has_blob_forward()) co_return std::move(call.reply_payload);
    location = reply.blob_forward();
  }
}

Task<Status> handle_read_retained_blob(Shard& shard, Request& request) {
  const proto::ReadRetainedBlob& message = request.message.read_retained_blob();
  const auto row = find_retained_blob(shard, FileId{message.file_id()}, message.blob());
  // The row was committed before the sender's forward, so no repetition would find it.
  if (!row) {
    co_return make_error(ErrorCode::kSnapshotDeleted,
                         "the snapshot has been deleted, or shard {} has lost its content in a restore or a recovery",
                         shard.id);
  }
  if (row->has_forward()) {
    *request.reply.mutable_blob_forward() = row->forward();
    co_return Status{};
  }
  Result<Buffer> content = co_await shard.leadership.read_blob(message.blob(), message.offset(), message.length());
  HLFS_CO_TRY_ASSIGN(request.reply_payload, convert_blob_deletion(std::move(content)));
  co_return Status{};
}

}  // namespace hlfs
