#include "replication/snapshot_download.h"

#include <algorithm>
#include <optional>
#include <utility>
#include <vector>

#include "replication/blob_rows.h"
#include "replication/snapshot_chunk.h"

namespace hlfs {
namespace {

constexpr int kChunkAttemptCount = 3;

// Returns the key at which the chunk after `chunk` starts, or the empty key after the last one.
std::string get_next_start_key(const proto::SnapshotChunk& chunk) {
  return chunk.is_last() ? std::string() : chunk.rows().rbegin()->key() + '\0';
}

}  // namespace

Task<Result<proto::SnapshotChunk>> SnapshotDownload::read_chunk(uint64_t session, std::string start_key) {
  proto::ReadSnapshotRequest request;
  request.set_shard(shard_);
  request.set_requester(context_.self);
  request.set_session(session);
  request.set_start_key(start_key);
  for (int attempt = 1;; ++attempt) {
    if (node_.get_leader() && !node_.get_snapshot_source() && !reserve_guard_.is_paused() && !is_replacement_)
      co_return make_error(ErrorCode::kCanceled);
    Buffer payload;
    const auto response =
        co_await context_.call_peer(source_, kReadSnapshotMethod, request, {.reply_payload = &payload});
    if (response) {
      source_term_ = std::max(source_term_, response->term());
      co_return decode_snapshot_chunk(payload.get_view(), start_key);
    }
    if (attempt == kChunkAttemptCount || is_permanent(response.error().code) || node_.get_leader() != source_) {
      co_return Failure(response.error());
    }
    co_await sleep_for(context_.runtime, context_.options.raft.tick_interval);
  }
}

Task<Status> SnapshotDownload::acquire_blobs(const proto::SnapshotChunk& chunk, BlobKey first_id) {
  const bool may_defer = blobs_.may_defer_blobs(chunk.state().configuration());
  std::vector<RequiredBlob> required;
  for (const proto::RowWrite& row : chunk.rows()) {
    if (row.key() >= kBlobRowsEnd) break;
    const proto::BlobReference blob = decode_blob_row(row.value()).value();
    // The sweep finds the blobs that have a row here but no file.
    if (BlobKey(blob.id()) >= first_id && !state_.has_blob_row(blob.id()))
      required.push_back({blob, chunk.applied_index(), /*is_rebuild=*/true, /*may_defer=*/true});
  }
  // A metadata member confirms its files after a promotion.
  if (node_.is_metadata_member_in(chunk.state().configuration())) {
    has_deferred_blobs_ = true;
    required.clear();
  }
  // Each attempt of a full replica would transfer blobs that it cannot store.
  if (!has_deferred_blobs_) {
    const Status status = co_await blobs_.acquire_blobs(required);
    if (!has_error(status, ErrorCode::kNoSpace) || !may_defer) co_return status;
    has_deferred_blobs_ = true;
  }
  co_await blobs_.defer_blobs(chunk.applied_index(), std::move(required));
  co_return Status{};
}

// A full replica needs the space of the blobs that were deleted while it lagged.
void SnapshotDownload::remove_deleted_blobs(const proto::SnapshotChunk& chunk, const std::string& start_key) {
  if (chunk.applied_index() < state_.get_applied().index) return;
  const std::string end_key = chunk.is_last() ? std::string(kBlobRowsEnd) : get_next_start_key(chunk);
  const std::string_view begin_key = std::max<std::string_view>(start_key, kBlobRowsBegin);
  state_.get_store().scan(begin_key, end_key, [&](std::string_view key, std::string_view value) {
    const auto get_key = [](const proto::RowWrite& row) { return std::string_view(row.key()); };
    if (!std::ranges::binary_search(chunk.rows(), key, {}, get_key)) blobs_.reclaim_file(decode_blob_row(value)->id());
    return true;
  });
}

Task<Result<BlobKey>> SnapshotDownload::prefetch_blobs() {
  std::optional<BlobKey> watermark;
  std::string start_key;
  do {
    HLFS_CO_TRY_ASSIGN(const proto::SnapshotChunk chunk, co_await read_chunk(0, start_key));
    // A source that has restarted reads from an older state, so the lowest watermark counts.
    const BlobKey chunk_watermark(chunk.state().upload_watermark());
    watermark = std::min(watermark.value_or(chunk_watermark), chunk_watermark);
    remove_deleted_blobs(chunk, start_key);
    HLFS_CO_TRY(co_await acquire_blobs(chunk, {}));
    start_key = get_next_start_key(chunk);
  } while (!start_key.empty());
  co_return *watermark;
}

Task<Result<DownloadedSnapshot>> SnapshotDownload::download_snapshot() {
  HLFS_CO_TRY_ASSIGN(const BlobKey first_unfetched_id, co_await prefetch_blobs());
  co_return co_await download_rows(first_unfetched_id);
}

Task<Result<DownloadedSnapshot>> SnapshotDownload::download_replacement_rows() {
  is_replacement_ = has_deferred_blobs_ = true;
  return download_rows({});
}

Task<Result<bool>> SnapshotDownload::is_snapshot_smaller(uint64_t limit_bytes) {
  const uint64_t session = generate_session();
  uint64_t byte_count = 0;
  std::string start_key;
  do {
    HLFS_CO_TRY_ASSIGN(const proto::SnapshotChunk chunk, co_await read_chunk(session, start_key));
    for (const proto::RowWrite& row : chunk.rows()) byte_count += row.key().size() + row.value().size();
    start_key = get_next_start_key(chunk);
  } while (!start_key.empty() && byte_count < limit_bytes);
  co_return byte_count < limit_bytes;
}

Task<Result<DownloadedSnapshot>> SnapshotDownload::download_rows(BlobKey first_unfetched_id) {
  DownloadedSnapshot snapshot;
  HLFS_CO_TRY_ASSIGN(snapshot.loader, co_await state_.get_store().begin_replacement());
  const uint64_t session = generate_session();
  uint64_t loaded_bytes = 0;
  std::string start_key;
  do {
    HLFS_CO_TRY_ASSIGN(proto::SnapshotChunk chunk, co_await read_chunk(session, start_key));
    std::vector<Row> rows;
    if (start_key.empty()) {
      snapshot.state = chunk.state();
      snapshot.position = {chunk.state().applied_term(), chunk.applied_index()};
      rows.emplace_back(kReplicaStateKey, snapshot.state.SerializeAsString());
    }
    HLFS_CO_TRY(co_await acquire_blobs(chunk, first_unfetched_id));
    start_key = get_next_start_key(chunk);
    for (proto::RowWrite& row : *chunk.mutable_rows()) {
      loaded_bytes += row.key().size() + row.value().size();
      rows.emplace_back(std::move(*row.mutable_key()), std::move(*row.mutable_value()));
    }
    // The other replicas must still be able to flush.
    const DiskSpace space = context_.disks.get_primary().get_space();
    if (is_reserve_low(space, 0) && loaded_bytes > space.free_bytes) {
      co_return make_error(ErrorCode::kNoSpace, "no space for the rows: free_bytes={}", space.free_bytes);
    }
    HLFS_CO_TRY(co_await snapshot.loader->add_rows(std::move(rows)));
  } while (!start_key.empty());
  snapshot.source_term = source_term_;
  co_return snapshot;
}

}  // namespace hlfs
