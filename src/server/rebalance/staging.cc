#include "rebalance/staging.h"

#include "cluster_map/map_queries.h"
#include "common/copy_count.h"
#include "common/event_counter.h"
#include "namespace/content.h"
#include "namespace/extents.h"
#include "namespace/retained_copies.h"
#include "rebalance/precopied_blobs.h"
#include "transaction/transaction.h"

namespace hlfs {
namespace {

constexpr Duration kFetchTimeout = 30s;
// Well below the source's timeout for the request.
constexpr Duration kAdmissionTimeout = 20s;

struct BlobCopy {
  proto::BlobReference original;
  Upload upload;  // Has no registration if is_precopied.
  bool is_precopied;
};

bool is_stored_block(const proto::StageRows::Row& row) {
  return parse_file_row_kind(row.key()) == FileRow::kBlock && row.has_value();
}

uint64_t count_staged_blob_bytes(const proto::StageRows& request) {
  uint64_t byte_count = 0;
  for (const proto::StageRows::Row& row : request.rows()) {
    if (is_stored_block(row)) byte_count += count_blob_bytes(collect_blobs(parse_row<proto::Block>(row.value())));
  }
  return byte_count;
}

Task<ScopeGuard> wait_for_admission(RebalanceLimits& limits, uint64_t byte_count, bool is_continuation) {
  ScopeGuard queue_lock;
  if (!is_continuation) queue_lock = co_await limits.incoming_queue.acquire();
  co_return co_await limits.incoming_blobs.acquire_bytes(std::max(byte_count, kMinimumTransferBytes));
}

// Waits until blobs of `byte_count` may be copied. If the wait is long, the first request of a move fails, and the
// source repeats the move later. A later request proceeds, because a refusal would discard the staged rows.
Task<Result<ScopeGuard>> admit_transfer(RebalanceLimits& limits, uint64_t byte_count, bool is_continuation) {
  std::optional<ScopeGuard> admission = co_await run_with_timeout(
      limits.shard.runtime, kAdmissionTimeout, wait_for_admission(limits, byte_count, is_continuation));
  if (!is_continuation && limits.is_paused()) co_return make_error(ErrorCode::kConflict, "the rebalance is paused");
  if (admission || is_continuation) co_return std::move(admission).value_or(ScopeGuard());
  count_event<"move.admission_timed_out">();
  co_return make_error(ErrorCode::kConflict, "too many moves wait for shard {}", limits.shard.id);
}

Task<Result<BlobCopy>> copy_blob(Shard& shard, ShardId source_shard, proto::BlobReference blob) {
  Batch rows(shard.store);
  if (std::optional<proto::BlobReference> copy = find_precopied_blob(rows, source_shard, blob)) {
    co_return BlobCopy{std::move(blob), {.blob = std::move(*copy)}, /*is_precopied=*/true};
  }
  HLFS_CO_TRY_ASSIGN(Buffer content, co_await fetch_moving_blob(shard, source_shard, blob));
  HLFS_CO_TRY_ASSIGN(Upload upload, co_await shard.leadership.upload_blob(std::move(content), /*is_move=*/true));
  if (upload.blob.checksum() != blob.checksum() || upload.blob.size() != blob.size()) {
    co_return make_error(ErrorCode::kCorruption, "the copy of blob {}.{} of shard {} has another checksum",
                         blob.id().term(), blob.id().sequence(), source_shard);
  }
  co_return BlobCopy{std::move(blob), std::move(upload), /*is_precopied=*/false};
}

template <class Blobs>
std::vector<Task<Result<BlobCopy>>> make_copy_tasks(Shard& shard, ShardId source_shard, const Blobs& blobs) {
  std::vector<Task<Result<BlobCopy>>> tasks;
  tasks.reserve(blobs.size());
  for (const proto::BlobReference& blob : blobs) tasks.push_back(copy_blob(shard, source_shard, blob));
  return tasks;
}

// Copies the blobs of a block row, and makes the row refer to the copies, which it appends to `all_copies`.
Task<Status> copy_block(Shard& shard, ShardId source_shard, proto::StageRows::Row& row,
                        std::vector<BlobCopy>& all_copies) {
  auto block = parse_row<proto::Block>(row.value());
  const std::vector<proto::BlobReference> blobs = collect_blobs(block);
  if (blobs.empty()) co_return Status{};
  const std::vector<proto::BlobReference> staged_blobs =
      collect_blobs(Batch(shard.store).get_or_default<proto::Block>(row.key()));
  std::vector<std::pair<proto::BlobReference, proto::BlobReference>> replacements;
  std::vector<proto::BlobReference> missing_blobs;
  for (int index = 0; const proto::BlobReference& blob : blobs) {
    const int staged_index = row.staged_blob_indexes().at(index++);
    if (staged_index < 0) {
      missing_blobs.push_back(blob);
    } else if (staged_index < std::ssize(staged_blobs) && staged_blobs[staged_index].size() == blob.size() &&
               staged_blobs[staged_index].checksum() == blob.checksum()) {
      replacements.emplace_back(blob, staged_blobs[staged_index]);
    } else {
      co_return make_error(ErrorCode::kConflict, "a staged blob of shard {} was discarded", source_shard);
    }
  }
  HLFS_CO_TRY_ASSIGN(std::vector<BlobCopy> copies,
                     co_await wait_for_all_values(make_copy_tasks(shard, source_shard, missing_blobs)));
  for (const BlobCopy& copy : copies) replacements.emplace_back(copy.original, copy.upload.blob);
  for (proto::Extent& extent : *block.mutable_extents()) {
    if (!extent.has_blob()) continue;
    const auto is_original = [&](const auto& replacement) { return is_same_blob(replacement.first, extent.blob()); };
    *extent.mutable_blob() = std::ranges::find_if(replacements, is_original)->second;
  }
  row.set_value(block.SerializeAsString());
  std::ranges::move(copies, std::back_inserter(all_copies));
  co_return Status{};
}

// Copies the blobs of all rows of `message`. A write may have replaced a block since the source read it. Failing for
// that would starve the move of a busy file, so the block is staged as empty, and `reply` asks for it again.
Task<Result<std::vector<BlobCopy>>> copy_blocks(Shard& shard, proto::StageRows& message, proto::ShardReply& reply) {
  std::vector<int> row_indexes;
  std::vector<BlobCopy> copies;
  std::vector<Task<Status>> tasks;
  for (int index = 0; index < message.rows_size(); ++index) {
    proto::StageRows::Row& row = *message.mutable_rows(index);
    if (!is_stored_block(row)) continue;
    row_indexes.push_back(index);
    tasks.push_back(copy_block(shard, ShardId{message.source_shard()}, row, copies));
  }
  const std::vector<Status> results = co_await wait_for_all(std::move(tasks));
  for (size_t index = 0; index < results.size(); ++index) {
    if (message.is_throttled() && has_error(results[index], ErrorCode::kConflict)) {
      count_event<"move.replaced_block_skipped">();
      message.mutable_rows(row_indexes[index])->clear_value();
      reply.mutable_stage_rows()->add_skipped_indexes(row_indexes[index]);
      continue;
    }
    HLFS_CO_TRY(results[index]);
  }
  co_return copies;
}

// Gives `copies` to the blocks that the request stages. Writes nothing if it fails.
Status adopt_copies(Request& request, const std::vector<BlobCopy>& copies) {
  const ShardId source_shard{request.message.stage_rows().source_shard()};
  for (const BlobCopy& copy : copies) {
    if (!copy.is_precopied) continue;
    // While the other blobs were fetched, this one may have been deleted, or claimed by another attempt.
    const auto current = find_precopied_blob(request.rows, source_shard, copy.original);
    if (current && is_same_blob(*current, copy.upload.blob)) continue;
    count_event<"precopy.blob_lost_before_claim">();
    return make_error(ErrorCode::kConflict, "a precopied blob of shard {} no longer exists", source_shard);
  }
  proto::StageRowsReply& reply = *request.reply.mutable_stage_rows();
  for (const BlobCopy& copy : copies) {
    if (copy.is_precopied) {
      claim_precopied_blob(request.rows, source_shard, copy.original);
      reply.set_precopied_bytes(reply.precopied_bytes() + copy.original.size());
    } else {
      request.rows.add_blob(copy.upload.blob);
    }
  }
  return {};
}

// Deletes what an earlier move of the file left here, then starts the staging of `move_id`.
Task<Status> begin_staging(Shard& shard, Batch& rows, FileId file_id, uint64_t move_id) {
  const Instant deadline = shard.runtime.get_time() + kPeerTimeout / 2;
  while (true) {
    HLFS_CO_TRY(co_await shard.locks.wait_until_writable(make_inode_lock(file_id)));
    if (Inode::find(rows, file_id)) co_return make_error(ErrorCode::kConflict, "file_id={} is already here", file_id);
    if (find_retained_copy(rows, file_id)) {
      count_event<"move.returned_to_retained_copy">();
      // A member that is down must not stop the rebalance.
      HLFS_CO_TRY(co_await retry_conflicts(
          shard,
          [&](Timestamp /*priority*/) {
            return release_retained_copy(shard, file_id, {.requires_all_members = false, .is_urgent = true});
          },
          [&] { return shard.runtime.get_time() < deadline; }));
      continue;
    }
    const bool has_residue = rows.contains(make_residue_key(file_id));
    const bool is_empty = !has_residue || erase_file_rows(shard, rows, file_id);
    put_residue(rows, file_id, is_empty ? move_id : 0);
    rows.propose_writes(Urgency::kDeferred);
    if (is_empty) co_return Status{};
    co_await rows.wait_until_committed();
  }
}

Task<Status> wait_for_staging(Shard& shard, Batch& rows, FileId file_id, uint64_t move_id) {
  HLFS_CO_TRY(co_await shard.locks.wait_until_writable(make_inode_lock(file_id)));
  if (rows.get_or_default<proto::Residue>(make_residue_key(file_id)).move_id() == move_id) co_return Status{};
  co_return make_error(ErrorCode::kConflict, "the staged rows of file_id={} were discarded", file_id);
}

// Returns the block of an import, whose extents with a blob refer to consecutive parts of the request's payload.
Result<proto::Block> validate_import(const Request& request) {
  if (request.call.get_role() < Role::kAdministrator)
    return make_error(ErrorCode::kUnauthenticated, "ImportRows needs the administrator key");
  const proto::ImportRows& message = request.message.import_rows();
  const std::string prefix = make_file_prefix(FileId{message.file_id()});
  bool is_valid = message.import_id() != 0;
  if (message.has_inode())
    is_valid &= Inode(message.inode()).has_name() && Inode(message.inode()).get_id() == message.file_id();
  proto::Block block;
  for (const proto::RowWrite& row : message.rows()) {
    is_valid = is_valid && block.extents().empty() && row.key().size() > prefix.size() &&
               row.key().starts_with(prefix) && parse_file_row_kind(row.key()) != FileRow::kInode &&
               (parse_file_row_kind(row.key()) != FileRow::kBlock || block.ParseFromString(row.value()));
  }
  uint64_t byte_count = 0;
  for (proto::Extent& extent : *block.mutable_extents()) {
    if (extent.has_blob()) extent.set_blob_offset(std::exchange(byte_count, byte_count + extent.length()));
  }
  if (is_valid && byte_count == request.call.get_payload().size() && byte_count <= kBlockBytes) return block;
  return make_error(ErrorCode::kInvalidArgument, "the import of file_id={} is malformed", message.file_id());
}

}  // namespace

Task<Status> handle_stage_rows(Shard& shard, Reclaimer& reclaimer, RebalanceLimits& limits, StagingSpace& space,
                               Request& request) {
  proto::StageRows& message = *request.message.mutable_stage_rows();
  const FileId file_id{message.file_id()};
  Batch& rows = request.rows;
  if (message.is_canceled()) {
    HLFS_CO_TRY(co_await wait_for_staging(shard, rows, file_id, message.move_id()));
    put_residue(rows, file_id, 0);
    request.propose_outcome();
    co_return Status{};
  }
  HLFS_CO_TRY(check_free_space(shard));
  const ScopeGuard protection = reclaimer.protect_staged_rows(file_id);
  ScopeGuard admission;
  if (message.is_throttled() && !message.is_urgent()) {
    HLFS_CO_TRY_ASSIGN(admission,
                       co_await admit_transfer(limits, count_staged_blob_bytes(message), message.sequence() > 0));
  }
  if (message.remaining_bytes() > 0) HLFS_CO_TRY(co_await space.reserve_space(message));
  if (message.sequence() == 0) HLFS_CO_TRY(co_await begin_staging(shard, rows, file_id, message.move_id()));

  HLFS_CO_TRY_ASSIGN(const std::vector<BlobCopy> copies, co_await copy_blocks(shard, message, request.reply));
  if (std::ranges::any_of(copies, &BlobCopy::is_precopied)) co_await shard.reach_step("precopy.found", file_id);

  HLFS_CO_TRY(co_await wait_for_staging(shard, rows, file_id, message.move_id()));
  HLFS_CO_TRY(adopt_copies(request, copies));
  for (proto::StageRows::Row& row : *message.mutable_rows()) {
    if (parse_file_row_kind(row.key()) == FileRow::kBlock) {
      save_block(rows, row.key(), rows.get_or_default<proto::Block>(row.key()), parse_row<proto::Block>(row.value()));
    } else if (row.has_value()) {
      rows.put_bytes(row.key(), std::move(*row.mutable_value()));
    } else {
      rows.erase(row.key());
    }
  }
  request.propose_outcome();
  co_return Status{};
}

Task<Status> handle_import_rows(NamespaceShard& shard, Reclaimer& reclaimer, Request& request) {
  HLFS_CO_TRY_ASSIGN(proto::Block block, validate_import(request));
  const proto::ImportRows& message = request.message.import_rows();
  const FileId file_id{message.file_id()};
  Batch& rows = request.rows;
  HLFS_CO_TRY(check_free_space(shard));
  const ScopeGuard protection = reclaimer.protect_staged_rows(file_id);
  if (message.is_first()) HLFS_CO_TRY(co_await begin_staging(shard, rows, file_id, message.import_id()));
  Upload upload;
  const bool has_blob = !request.call.get_payload().empty();
  if (has_blob) {
    HLFS_CO_TRY_ASSIGN(upload, co_await shard.leadership.upload_blob(request.call.get_payload(), /*is_move=*/false));
  }
  HLFS_CO_TRY(co_await wait_for_staging(shard, rows, file_id, message.import_id()));
  if (has_blob) rows.add_blob(upload.blob);
  for (proto::Extent& extent : *block.mutable_extents()) {
    if (extent.has_blob()) *extent.mutable_blob() = upload.blob;
  }
  for (const proto::RowWrite& row : message.rows()) {
    if (parse_file_row_kind(row.key()) == FileRow::kBlock) {
      save_block(rows, row.key(), {}, block);
    } else {
      rows.put_bytes(row.key(), row.value());
    }
  }
  if (message.has_inode()) {
    count_event<"restore.file_imported">();
    Inode inode(message.inode());
    inode.row.clear_arrival_index();
    erase_residue(rows, file_id);
    retain_copy(shard, rows, inode);
  }
  request.propose_outcome();
  co_return Status{};
}

Task<Status> handle_precopy_blobs(Shard& shard, RebalanceLimits& limits, Request& request) {
  const proto::PrecopyBlobs& message = request.message.precopy_blobs();
  const ShardId source_shard{message.source_shard()};
  HLFS_CO_TRY(check_free_space(shard));
  HLFS_CO_TRY_ASSIGN(const ScopeGuard admission,
                     co_await admit_transfer(limits, count_blob_bytes(message.blobs()), /*is_continuation=*/false));
  const std::vector<Result<BlobCopy>> copies =
      co_await wait_for_all(make_copy_tasks(shard, source_shard, message.blobs()));
  if (!accepts_precopied_blobs(*shard.router.get_maps().get_map(), shard.id)) {
    co_return make_error(ErrorCode::kConflict, "the map has no precopy to shard {}", shard.id);
  }
  for (const Result<BlobCopy>& copy : copies) {
    // A blob that the source has deleted needs no copy, and the move reports a damaged one.
    if (!copy && !has_error(copy, ErrorCode::kConflict) && !has_error(copy, ErrorCode::kCorruption)) {
      co_return Failure(copy.error());
    }
  }
  for (const Result<BlobCopy>& copy : copies) {
    if (!copy || copy->is_precopied) continue;
    add_precopied_blob(shard, request.rows, source_shard, copy->original, copy->upload.blob);
  }
  request.rows.propose_writes();
  co_return Status{};
}

Task<Result<Buffer>> fetch_moving_blob(Shard& shard, ShardId source_shard, proto::BlobReference blob) {
  ShardCall call = shard.router.make_call(kFetchTimeout, Delivery::kAtMostOnce);
  call.lane = Lane::kBulk;
  proto::FetchBlob& message = *call.request.mutable_fetch_blob();
  *message.mutable_blob() = std::move(blob);
  const std::vector<ServerId> voters = list_voters(shard.get_record());
  const std::vector<ServerId> full_voters = shard.leadership.list_full_voters();
  const auto full_count = std::ranges::count_if(voters, [&](ServerId id) { return contains_id(full_voters, id); });
  if (full_count > 0 && std::ssize(voters) - full_count < kBlobCopyCount)
    message.mutable_full_destination_voters()->Assign(voters.begin(), voters.end());
  HLFS_CO_TRY(co_await shard.router.call_shard(source_shard, call));
  co_return std::move(call.reply_payload);
}

Task<Status> handle_fetch_blob(Shard& shard, Request& request) {
  if (const auto& voters = request.message.fetch_blob().full_destination_voters();
      !voters.empty() &&
      std::ranges::all_of(shard.leadership.list_full_voters(), [&](ServerId id) { return contains_id(voters, id); })) {
    co_return make_error(ErrorCode::kNoSpace, "one of servers {} has no free space for its copy",
                         fmt::join(voters, ", "));
  }
  Result<Buffer> content = co_await shard.leadership.export_blob(request.message.fetch_blob().blob());
  HLFS_CO_TRY_ASSIGN(request.reply_payload, convert_blob_deletion(std::move(content)));
  co_return Status{};
}

}  // namespace hlfs
