#include "daemon/inspection_service.h"

#include <xxhash.h>

#include <set>

#include "daemon/older_copies.h"
#include "replication/blob_rows.h"
#include "storage/blob_store.h"

namespace hlfs {
namespace {

// One page blocks the protocol thread for about a millisecond.
constexpr size_t kPageBytes = 1 << 20;
constexpr size_t kPageRowCount = 2048;
constexpr size_t kListedBlobsPerCall = 20'000;
// Each listing of a partition can wait behind the verifications of all other shards.
constexpr Duration kListingDurationPerCall = 10s;
constexpr size_t kMaximumCheckCount = 16;  // Each pins one snapshot of every replica.

Failure make_no_replica_error(uint32_t shard) {
  return make_error(ErrorCode::kUnreachable, "this server has no replica of shard {}", shard);
}

template <class Response>
Task<> reply_with_result(Task<Result<Response>> task, IncomingCall call) {
  Result<Response> result;
  try {
    result = co_await task;
  } catch (const Interruption&) {
    result = make_error(ErrorCode::kBusy, "a replica has damaged rows; see `hlfs status`");
  }
  result ? call.send_reply(*result) : call.send_error(result.error());
}

}  // namespace

InspectionService::InspectionService(Runtime& runtime, RpcEndpoint& rpc, ReplicaHost& host)
    : runtime_(runtime), host_(host) {
  const auto register_method = [this, &rpc](const auto& method, auto handler) {
    rpc.register_handler(method, [this, handler](auto request, IncomingCall call) {
      tasks_.spawn(reply_with_result((this->*handler)(std::move(request)), std::move(call)));
    });
  };
  register_method(kPinRowsMethod, &InspectionService::pin_rows);
  register_method(kScanRowsMethod, &InspectionService::scan_rows);
  register_method(kVerifyRowsMethod, &InspectionService::verify_rows);
  register_method(kCheckBlobsMethod, &InspectionService::check_blobs);
  register_method(kCountUnreferencedBlobsMethod, &InspectionService::count_unreferenced_blobs);
  const auto register_function = [this, &rpc](const auto& method, auto function) {
    rpc.register_handler(method, [this, function](const auto& request, IncomingCall call) {
      tasks_.spawn(reply_with_result(make_ready_task(function(host_, request)), std::move(call)));
    });
  };
  register_function(kFindOlderCopiesMethod, &find_older_copies);
  register_function(kReadOlderCopyMethod, &read_older_copy);
}

Task<Result<proto::PinRowsReply>> InspectionService::pin_rows(proto::PinRowsRequest request) {
  const SnapshotKey key{request.check_id(), request.shard()};
  proto::PinRowsReply reply;
  if (request.release()) {
    snapshots_.erase(key);
    co_return reply;
  }
  const ShardId shard{request.shard()};
  const std::optional<proto::ReplicaStatus> status = host_.get_status(shard);
  if (!status) co_return make_no_replica_error(shard);
  if (!snapshots_.contains(key)) {
    std::set<uint64_t> check_ids{request.check_id()};
    for (const auto& [other_key, snapshot] : snapshots_) check_ids.insert(other_key.first);
    if (check_ids.size() > kMaximumCheckCount) co_return make_error(ErrorCode::kOverloaded);
    std::shared_ptr<const KeyValueReader> rows = host_.pin_rows(shard);
    if (!rows) co_return make_no_replica_error(shard);
    Snapshot& snapshot = snapshots_.try_emplace(key, runtime_).first->second;
    snapshot.rows = std::move(rows);
    snapshot.applied_index = status->applied_index();
  }
  Snapshot& snapshot = snapshots_.at(key);
  snapshot.expiry_timer.start(kSnapshotPinLifetime, [this, key] { snapshots_.erase(key); });
  // Provisional records and intents.
  snapshot.rows->scan("H", "J", [&reply](std::string_view /*key*/, std::string_view /*value*/) {
    reply.set_has_intents(true);
    return false;
  });
  reply.set_snapshot_index(snapshot.applied_index);
  reply.set_last_index(status->last_index());
  reply.set_term(status->term());
  reply.set_is_serving(status->is_serving());
  co_return reply;
}

Task<Result<proto::ScanRowsReply>> InspectionService::scan_rows(proto::ScanRowsRequest request) {
  const auto snapshot = snapshots_.find({request.check_id(), request.shard()});
  if (snapshot == snapshots_.end() || snapshot->second.applied_index != request.snapshot_index()) {
    co_return make_error(ErrorCode::kSnapshotExpired, "the snapshot of shard {} has expired", request.shard());
  }
  if (host_.has_damaged_rows(ShardId{request.shard()})) {
    co_return make_error(ErrorCode::kBusy, "a replica of shard {} has damaged rows; see `hlfs status`",
                         request.shard());
  }
  proto::ScanRowsReply reply;
  size_t byte_count = 0;
  size_t row_count = 0;
  snapshot->second.rows->scan(request.begin(), request.end(), [&](std::string_view key, std::string_view value) {
    if (byte_count >= kPageBytes || row_count++ == kPageRowCount) {
      reply.set_next_key(key.data(), key.size());
      return false;
    }
    byte_count += key.size() + value.size();
    reply.set_digest(
        XXH3_64bits_withSeed(value.data(), value.size(), XXH3_64bits_withSeed(key.data(), key.size(), reply.digest())));
    if (!request.is_digest_only()) {
      reply.add_keys(key.data(), key.size());
      reply.add_values(value.data(), value.size());
    }
    return true;
  });
  co_return reply;
}

Task<Result<proto::VerifyRowsReply>> InspectionService::verify_rows(proto::VerifyRowsRequest request) {
  const Status status = co_await host_.verify_rows(ShardId{request.shard()});
  if (has_error(status, ErrorCode::kNotFound)) co_return make_no_replica_error(request.shard());
  if (!has_error(status, ErrorCode::kCorruption)) HLFS_CO_TRY(status);
  proto::VerifyRowsReply reply;
  reply.set_is_damaged(!status);
  co_return reply;
}

Task<bool> InspectionService::is_blob_intact(const proto::CheckBlobsRequest& request,
                                             const proto::BlobReference& blob) {
  const ShardId shard{request.shard()};
  BlobStore* store = host_.find_blobs(shard);
  if (store == nullptr) co_return false;
  if (request.verify_content()) {
    const Status status = co_await store->verify_blob(blob);
    if (status) co_return true;
  } else {
    const Result<bool> is_present = co_await store->contains_blob(blob, /*was_durable=*/true);
    if (is_present && *is_present) co_return true;
  }
  // A blob that was deleted after the snapshot is not missing.
  const KeyValueReader* rows = host_.find_rows(shard);
  if (rows == nullptr) co_return false;
  if (host_.get_status(shard)->applied_index() > request.snapshot_index() && !rows->get(encode_blob_key(blob.id())))
    co_return true;
  if (request.verify_content()) host_.request_blob_repair(shard, blob);
  co_return false;
}

Task<Result<proto::CheckBlobsReply>> InspectionService::check_blobs(proto::CheckBlobsRequest request) {
  proto::CheckBlobsReply reply;
  for (int index = 0; index < request.blobs_size(); ++index) {
    if (!co_await is_blob_intact(request, request.blobs(index))) reply.add_missing_indexes(index);
  }
  co_return reply;
}

Task<Result<proto::CountUnreferencedBlobsReply>> InspectionService::count_unreferenced_blobs(
    proto::CountUnreferencedBlobsRequest request) {
  const ShardId shard{request.shard()};
  proto::CountUnreferencedBlobsReply reply;
  size_t listed_count = 0;
  size_t partition = request.first_partition();
  const Instant deadline = runtime_.get_time() + kListingDurationPerCall;
  BlobStore* store = host_.find_blobs(shard);
  if (store == nullptr) co_return make_no_replica_error(shard);
  HLFS_CO_TRY_ASSIGN(const BlobPartitionSet existing_partitions, co_await store->list_partitions());
  for (; partition < kBlobPartitionCount && listed_count < kListedBlobsPerCall; ++partition) {
    if (!existing_partitions.test(partition)) continue;
    if (partition > request.first_partition() && runtime_.get_time() >= deadline) break;
    store = host_.find_blobs(shard);
    if (store == nullptr) co_return make_no_replica_error(shard);
    HLFS_CO_TRY_ASSIGN(const std::vector<StoredBlob> blobs, co_await store->list_partition(partition));
    const KeyValueReader* rows = host_.find_rows(shard);
    if (rows == nullptr) co_return make_no_replica_error(shard);
    listed_count += blobs.size();
    for (const StoredBlob& blob : blobs) {
      if (!rows->get(encode_blob_key(blob.name.to_id()))) reply.set_blob_count(reply.blob_count() + 1);
    }
  }
  reply.set_next_partition(partition < kBlobPartitionCount ? partition : 0);
  co_return reply;
}

}  // namespace hlfs
