#include "rebalance/staging.h"

#include "common/event_counter.h"
#include "namespace/content.h"
#include "namespace/extents.h"

namespace hlfs {
namespace {

constexpr Duration kFetchTimeout = 30s;
// Well below the source's timeout for the request.
constexpr Duration kAdmissionTimeout = 20s;

bool is_stored_block(const proto::StageRows::Row& row) {
  return parse_file_row_kind(row.key()) == FileRow::kBlock && row.has_value();
}

uint64_t count_blob_bytes(const proto::StageRows& request) {
  uint64_t byte_count = 0;
  for (const proto::StageRows::Row& row : request.rows()) {
    if (!is_stored_block(row)) continue;
    for (const auto& blob : collect_blobs(parse_row<proto::Block>(row.value()))) byte_count += blob.size();
  }
  return byte_count;
}

Task<ScopeGuard> wait_for_admission(RebalanceLimits& limits, uint64_t byte_count, bool is_continuation) {
  co_await limits.incoming_bytes.admit_transfer(byte_count, is_continuation);
  co_return co_await limits.incoming_blobs.admit_step(1, is_continuation);
}

// Waits until the blobs of `request` may be copied. If the wait is long, the first request of a move fails, and the
// source repeats the move later. A later request proceeds, because a refusal would discard the staged rows.
Task<Result<ScopeGuard>> admit_transfer(RebalanceLimits& limits, const proto::StageRows& request) {
  limits.monitor.record_source_baseline(std::chrono::microseconds(request.baseline_latency_us()));
  const bool is_continuation = request.sequence() > 0;
  std::optional<ScopeGuard> admission = co_await run_with_timeout(
      limits.shard.runtime, kAdmissionTimeout, wait_for_admission(limits, count_blob_bytes(request), is_continuation));
  if (admission || is_continuation) co_return std::move(admission).value_or(ScopeGuard());
  count_event<"move.admission_timed_out">();
  co_return make_error(ErrorCode::kConflict, "too many moves wait for shard {}", limits.shard.id);
}

Task<Result<Upload>> copy_blob(Shard& shard, ShardId source_shard, proto::BlobReference blob) {
  ShardCall call = shard.router.make_call(kFetchTimeout, Delivery::kAtMostOnce);
  call.lane = Lane::kBulk;
  *call.request.mutable_fetch_blob()->mutable_blob() = blob;
  HLFS_CO_TRY(co_await shard.router.call_shard(source_shard, call));
  HLFS_CO_TRY_ASSIGN(Upload upload,
                     co_await shard.leadership.upload_blob(std::move(call.reply_payload), /*is_move=*/true));
  if (upload.blob.checksum() != blob.checksum() || upload.blob.size() != blob.size()) {
    co_return make_error(ErrorCode::kCorruption, "the copy of blob {}.{} of shard {} has another checksum",
                         blob.id().term(), blob.id().sequence(), source_shard);
  }
  co_return upload;
}

// Copies the blobs of a block row, and makes the row refer to the copies, which it appends to `all_uploads`.
Task<Status> copy_block(Shard& shard, ShardId source_shard, std::string& row, std::vector<Upload>& all_uploads) {
  auto block = parse_row<proto::Block>(row);
  const std::vector<proto::BlobReference> blobs = collect_blobs(block);
  std::vector<Task<Result<Upload>>> copies;
  copies.reserve(blobs.size());
  for (const proto::BlobReference& blob : blobs) copies.push_back(copy_blob(shard, source_shard, blob));
  HLFS_CO_TRY_ASSIGN(std::vector<Upload> uploads, co_await wait_for_all_values(std::move(copies)));
  for (proto::Extent& extent : *block.mutable_extents()) {
    if (!extent.has_blob()) continue;
    const auto original =
        std::ranges::find_if(blobs, [&](const auto& blob) { return is_same_blob(blob, extent.blob()); });
    *extent.mutable_blob() = uploads[original - blobs.begin()].blob;
  }
  if (!uploads.empty()) row = block.SerializeAsString();
  std::ranges::move(uploads, std::back_inserter(all_uploads));
  co_return Status{};
}

// Copies the blobs of all rows of `message`. A write may have replaced a block since the source read it. Failing for
// that would starve the move of a busy file, so the block is staged as empty, and `reply` asks for it again.
Task<Result<std::vector<Upload>>> copy_blocks(Shard& shard, proto::StageRows& message, proto::ShardReply& reply) {
  std::vector<int> row_indexes;
  std::vector<Upload> uploads;
  std::vector<Task<Status>> copies;
  for (int index = 0; index < message.rows_size(); ++index) {
    proto::StageRows::Row& row = *message.mutable_rows(index);
    if (!is_stored_block(row)) continue;
    row_indexes.push_back(index);
    copies.push_back(copy_block(shard, ShardId{message.source_shard()}, *row.mutable_value(), uploads));
  }
  const std::vector<Status> results = co_await wait_for_all(std::move(copies));
  for (size_t index = 0; index < results.size(); ++index) {
    if (message.is_throttled() && has_error(results[index], ErrorCode::kConflict)) {
      count_event<"move.replaced_block_skipped">();
      message.mutable_rows(row_indexes[index])->clear_value();
      reply.add_skipped_indexes(row_indexes[index]);
      continue;
    }
    HLFS_CO_TRY(results[index]);
  }
  co_return uploads;
}

// Deletes what an earlier move of the file left here, then starts the staging of `move_id`.
Task<Status> begin_staging(Shard& shard, Batch& rows, FileId file_id, uint64_t move_id) {
  while (true) {
    HLFS_CO_TRY(co_await shard.locks.wait_until_writable(make_inode_lock(file_id)));
    if (Inode::find(rows, file_id)) co_return make_error(ErrorCode::kConflict, "file_id={} is already here", file_id);
    const bool has_residue = rows.contains(make_residue_key(file_id));
    const bool is_empty = !has_residue || erase_file_rows(shard, rows, file_id);
    put_residue(rows, file_id, is_empty ? move_id : 0);
    rows.commit(Urgency::kDeferred);
    if (is_empty) co_return Status{};
    co_await rows.wait_until_committed();
  }
}

Task<Status> wait_for_staging(Shard& shard, Batch& rows, FileId file_id, uint64_t move_id) {
  HLFS_CO_TRY(co_await shard.locks.wait_until_writable(make_inode_lock(file_id)));
  if (rows.get_or_default<proto::Residue>(make_residue_key(file_id)).move_id() == move_id) co_return Status{};
  co_return make_error(ErrorCode::kConflict, "the staged rows of file_id={} were discarded", file_id);
}

}  // namespace

Task<Status> handle_stage_rows(Shard& shard, Reclaimer& reclaimer, RebalanceLimits& limits, Request& request) {
  proto::StageRows& message = *request.message.mutable_stage_rows();
  const FileId file_id{message.file_id()};
  Batch& rows = request.rows;
  if (message.is_canceled()) {
    HLFS_CO_TRY(co_await wait_for_staging(shard, rows, file_id, message.move_id()));
    put_residue(rows, file_id, 0);
    request.commit();
    co_return Status{};
  }
  HLFS_CO_TRY(check_free_space(shard));
  const ScopeGuard protection = reclaimer.protect_staged_rows(file_id);
  ScopeGuard admission;
  if (message.is_throttled()) {
    HLFS_CO_TRY_ASSIGN(admission, co_await admit_transfer(limits, message));
  }
  if (message.sequence() == 0) HLFS_CO_TRY(co_await begin_staging(shard, rows, file_id, message.move_id()));

  HLFS_CO_TRY_ASSIGN(const std::vector<Upload> uploads, co_await copy_blocks(shard, message, request.reply));

  HLFS_CO_TRY(co_await wait_for_staging(shard, rows, file_id, message.move_id()));
  for (const Upload& upload : uploads) rows.add_blob(upload.blob);
  for (proto::StageRows::Row& row : *message.mutable_rows()) {
    if (parse_file_row_kind(row.key()) == FileRow::kBlock) {
      save_block(rows, row.key(), rows.get_or_default<proto::Block>(row.key()), parse_row<proto::Block>(row.value()));
    } else if (row.has_value()) {
      rows.put_bytes(row.key(), std::move(*row.mutable_value()));
    } else {
      rows.erase(row.key());
    }
  }
  request.commit();
  co_return Status{};
}

Task<Status> handle_fetch_blob(Shard& shard, Request& request) {
  Result<Buffer> content = co_await shard.leadership.export_blob(request.message.fetch_blob().blob());
  HLFS_CO_TRY_ASSIGN(request.reply_payload, convert_blob_deletion(std::move(content)));
  co_return Status{};
}

}  // namespace hlfs
