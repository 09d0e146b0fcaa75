#include "replication/replica_blobs.h"

#include <spdlog/spdlog.h>

#include <tuple>
#include <utility>

#include "common/event_counter.h"
#include "replication/blob_rows.h"

namespace hlfs {

constexpr size_t kConcurrentBlobTransferCount = 8;

ReplicaBlobs::ReplicaBlobs(const ReplicaContext& context, ShardId shard, const RaftNode& node,
                           const StateMachine& state, std::unique_ptr<BlobStore> store)
    : context_(context),
      shard_(shard),
      node_(node),
      state_(state),
      store_(std::move(store)),
      transfer_slots_(kConcurrentBlobTransferCount) {}

Task<Status> ReplicaBlobs::store_upload(proto::BlobReference blob, Buffer content, bool is_move) {
  const Status status = co_await store_->put_upload(blob, std::move(content), is_move);
  track_file(blob.id(), status.has_value());
  if (!status) upload_failure_time_ = context_.runtime.get_time();
  co_return status;
}

bool ReplicaBlobs::has_durable_upload(const proto::BlobId& id) const {
  const auto found = pending_.find(BlobKey(id));
  return found != pending_.end() && found->second.is_durable;
}

void ReplicaBlobs::track_file(const proto::BlobId& id, bool is_durable) {
  if (state_.has_blob_row(id)) return;
  if (BlobKey(id) >= state_.get_watermark()) {
    pending_[BlobKey(id)].is_durable |= is_durable;
  } else {
    release_file(BlobKey(id));
  }
}

// The job runs although nothing awaits it. Applying the entry repeats it.
void ReplicaBlobs::reclaim_file(const proto::BlobId& id) { std::ignore = store_->remove_blob(id); }

bool ReplicaBlobs::remove_released_files() {
  while (!released_files_.empty() && released_files_.front().applied_index <= node_.get_durable_commit_index()) {
    remover_.add_file(released_files_.front().id);
    released_files_.pop_front();
  }
  remover_.start_removals();
  return !released_files_.empty();
}

void ReplicaBlobs::handle_applied(const proto::Command& command) {
  for (const proto::BlobReference& blob : command.added_blobs()) pending_.erase(BlobKey(blob.id()));
  for (const proto::BlobId& id : command.deleted_blobs()) release_file(BlobKey(id));
  while (!pending_.empty() && pending_.begin()->first < state_.get_watermark()) {
    const BlobKey id = pending_.extract(pending_.begin()).key();
    if (state_.has_blob_row(id.to_id())) continue;
    count_event<"replication.abandoned_upload_deleted">();
    release_file(id);
  }
}

Task<Result<Buffer>> ReplicaBlobs::fetch_blob(RequiredBlob required, bool may_repair) {
  proto::FetchBlobRequest request;
  request.set_shard(shard_);
  *request.mutable_id() = required.blob.id();
  request.set_added_index(required.added_index);
  request.set_may_repair(may_repair);
  // Without a leader, the list of peers may be outdated.
  bool have_all_answered = node_.get_leader().has_value();
  for (const ServerId peer : node_.list_peers()) {
    Buffer content;
    const auto response = co_await context_.call_peer(peer, kFetchBlobMethod, request, {}, &content);
    have_all_answered &= response.has_value();
    if (!response || response->is_missing()) continue;
    if (response->is_deleted()) co_return make_error(ErrorCode::kNotFound, "the blob was deleted");
    const uint32_t checksum = co_await compute_blob_checksum(context_.disk, content);
    if (content.size() == required.blob.size() && checksum == required.blob.checksum()) co_return content;
    have_all_answered = false;
  }
  co_return make_error(have_all_answered ? ErrorCode::kCorruption : ErrorCode::kUnreachable,
                       "no reachable replica of shard {} has a good copy of blob {}-{}", shard_, request.id().term(),
                       request.id().sequence());
}

Task<Status> ReplicaBlobs::acquire_blob(RequiredBlob required, bool may_use_reserve) {
  const bool was_durable = state_.has_blob_row(required.blob.id());
  HLFS_CO_TRY_ASSIGN(const bool is_stored, co_await store_->contains_blob(required.blob.id(), was_durable));
  if (is_stored) co_return Status{};
  const ScopeGuard slot = co_await transfer_slots_.acquire();
  const Result<Buffer> content = co_await fetch_blob(required, /*may_repair=*/true);
  if (content) {
    count_event<"replication.blob_fetched">();
    co_return co_await store_->put_blob(required.blob, *content, may_use_reserve);
  }
  if (has_error(content, ErrorCode::kNotFound)) {
    // This replica cannot lead before it has the committed entry that deleted the blob.
    count_event<"replication.deleted_blob_waived">();
  } else if (has_error(content, ErrorCode::kCorruption)) {
    // Waiting cannot bring the blob back, and would keep this replica from protecting the shard's other data.
    spdlog::error("{}", content.error().message);
  } else {
    co_return Failure(content.error());
  }
  co_return Status{};
}

Task<Status> ReplicaBlobs::acquire_blobs(std::vector<RequiredBlob> blobs, bool may_use_reserve) {
  // After a failure, at most one batch of transfers is wasted.
  constexpr size_t kBatchSize = 4 * kConcurrentBlobTransferCount;
  for (auto next = blobs.begin(); next != blobs.end();) {
    std::vector<Task<Status>> tasks;
    while (next != blobs.end() && tasks.size() < kBatchSize) tasks.push_back(acquire_blob(*next++, may_use_reserve));
    for (const Status& status : co_await wait_for_all(std::move(tasks))) HLFS_CO_TRY(status);
  }
  co_return Status{};
}

Task<Result<Buffer>> ReplicaBlobs::repair_blob(proto::BlobReference blob) {
  HLFS_CO_TRY_ASSIGN(const Buffer content,
                     co_await fetch_blob({blob, state_.get_applied().index}, /*may_repair=*/false));
  // A deletion after this check is ordered after the write.
  if (!state_.has_blob_row(blob.id())) co_return content;
  if (co_await store_->put_blob(blob, content)) count_event<"replication.blob_repaired">();
  co_return content;
}

Task<Result<Buffer>> ReplicaBlobs::read_blob(const proto::BlobReference& blob, uint32_t offset, uint32_t length) {
  return read_or_repair(store_->read_blob(blob.id(), offset, length), blob, offset, length);
}

Task<Result<Buffer>> ReplicaBlobs::export_blob(const proto::BlobReference& blob) {
  return read_or_repair(store_->export_blob(blob.id()), blob, 0, blob.size());
}

Task<Result<Buffer>> ReplicaBlobs::read_or_repair(Task<Result<Buffer>> local_read, proto::BlobReference blob,
                                                  uint32_t offset, uint32_t length) {
  Result<Buffer> local = co_await std::move(local_read);
  if (local) co_return local;
  if (!state_.has_blob_row(blob.id())) {
    co_return make_error(ErrorCode::kNotFound, "shard {} has no blob {}-{}", shard_, blob.id().term(),
                         blob.id().sequence());
  }
  const Result<Buffer> content = co_await repair_blob(blob);
  if (content) co_return content->get_slice(offset, length);
  if (!state_.has_blob_row(blob.id())) co_return make_error(ErrorCode::kNotFound, "the blob was deleted");
  // The local error may be transient.
  if (has_error(local, ErrorCode::kIoError)) co_return make_error(ErrorCode::kUnreachable, "{}", local.error().message);
  co_return content;
}

Task<> ReplicaBlobs::serve_fetch(proto::FetchBlobRequest request, IncomingCall call) {
  // Copied first, because the entry may be applied during the read.
  const auto pending = pending_.find(BlobKey(request.id()));
  const std::optional<Buffer> retained_content = pending == pending_.end() ? std::nullopt : pending->second.content;
  Result<Buffer> content = co_await store_->export_blob(request.id());
  if (!content && retained_content) content = *retained_content;
  const bool is_local_error_transient = has_error(content, ErrorCode::kIoError);
  if (!content && request.may_repair()) {
    const std::optional<std::string> row = state_.get_store().get(encode_blob_key(request.id()));
    if (row) content = co_await repair_blob(decode_blob_row(*row).value());
  }
  proto::FetchBlobResponse response;
  if (content) co_return call.send_reply(response, *content);
  // A transient error must not make the requester conclude that the blob is lost.
  if (is_local_error_transient || has_error(content, ErrorCode::kUnreachable))
    co_return call.send_error(content.error());
  response.set_is_deleted(state_.get_applied().index >= request.added_index() && !state_.has_blob_row(request.id()));
  response.set_is_missing(!response.is_deleted());
  call.send_reply(response);
}

}  // namespace hlfs
