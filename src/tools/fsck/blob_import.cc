#include "fsck/blob_import.h"

#include "cluster_map/map_queries.h"
#include "fsck/facts.h"
#include "fsck/view_transaction.h"
#include "replication/replica_context.h"
#include "routing/methods.h"

namespace hlfs::fsck {
namespace {

constexpr Duration kTransferTimeout = 1min;

void add_replicas(const StatusIndex& statuses, uint32_t shard, const proto::BlobReference& blob,
                  std::vector<BlobOrigin>& origins) {
  for (ServerId id; id < statuses.size(); ++id.value) {
    if (find_replica(statuses[id], shard) != nullptr) origins.push_back({id, ShardId{shard}, blob});
  }
}

// One copy suffices, since the members fetch from each other.
Task<Status> store_on_voters(RpcEndpoint& rpc, const ClusterSnapshot& snapshot, const LostBlob& lost, Buffer content) {
  const proto::ShardRecord& record = snapshot.map->shards(static_cast<int>(lost.shard));
  const proto::ReplicaStatus* leader = find_leader(record, index_statuses(snapshot)).replica;
  if (leader == nullptr) co_return make_error(ErrorCode::kUnreachable, "shard {} has no leader", lost.shard);
  proto::StoreBlobRequest request;
  request.set_shard(lost.shard);
  *request.mutable_blob() = lost.blob;
  std::vector<Task<Result<proto::ReplicationAcknowledgment>>> calls;
  for (const uint32_t voter : leader->voters()) {
    calls.push_back(rpc.call(find_server(*snapshot.map, voter)->address(), kImportBlobMethod, request,
                             {.timeout = kTransferTimeout, .lane = Lane::kBulk, .payload = content}));
  }
  const auto replies = co_await wait_for_all(std::move(calls));
  if (std::ranges::any_of(replies, [](const auto& reply) { return reply.has_value(); })) co_return Status();
  co_return Failure(replies.front().error());
}

Task<Status> replace_forward(Router& router, const LostBlob& lost, Buffer content) {
  ShardCall call = make_fsck_call(router);
  call.lane = Lane::kBulk;
  call.payload = std::move(content);
  proto::ImportRows& message = *call.request.mutable_import_rows();
  message.set_file_id(lost.file_id);
  proto::RowWrite& row = *message.add_rows();
  row.set_key("Y" + encode_integer(lost.file_id, 8) + encode_integer(lost.blob.id().term(), 8) +
              encode_integer(lost.blob.id().sequence(), 8));
  row.set_value(lost.forwarding_row->SerializeAsString());
  HLFS_CO_TRY(co_await router.call_shard(ShardId{lost.shard}, call));
  co_return Status();
}

}  // namespace

Task<Result<Buffer>> read_blob_extents(RpcEndpoint& rpc, Address address, ShardId shard, const proto::Block& block) {
  proto::ReadExtentsRequest request;
  request.set_shard(shard);
  for (const proto::Extent& extent : block.extents()) {
    if (!extent.has_blob()) continue;
    (*request.add_extents() = extent).set_offset(request.length());
    request.set_length(request.length() + extent.length());
  }
  Buffer content;
  if (request.length() == 0) co_return content;
  HLFS_CO_TRY(co_await rpc.call(address, kReadExtentsMethod, request,
                                {.timeout = kTransferTimeout,
                                 .lane = Lane::kBulk,
                                 .reply_payload = &content,
                                 .traffic_class = TrafficClass::kClientData,
                                 .reply_payload_bytes = request.length()}));
  co_return content;
}

Task<Status> import_blob(AdminClient& admin, const ClusterSnapshot& snapshot, const LostBlob& lost,
                         const std::vector<BlobOrigin>& origins) {
  RpcEndpoint& rpc = admin.get_rpc();
  const StatusIndex statuses = index_statuses(snapshot);
  std::vector<BlobOrigin> candidates;
  add_replicas(statuses, lost.shard, lost.blob, candidates);
  if (lost.original) add_replicas(statuses, lost.original->first, lost.original->second, candidates);
  for (const BlobOrigin& origin : origins) {
    if (origin.blob.size() != lost.blob.size() || origin.blob.checksum() != lost.blob.checksum()) continue;
    if (origin.server) {
      candidates.push_back(origin);
    } else {
      add_replicas(statuses, origin.shard, origin.blob, candidates);
    }
  }
  for (const BlobOrigin& origin : candidates) {
    proto::Block block;
    proto::Extent& extent = *block.add_extents();
    extent.set_length(origin.blob.size());
    *extent.mutable_blob() = origin.blob;
    const Address& address = find_server(*snapshot.map, *origin.server)->address();
    Result<Buffer> content = co_await read_blob_extents(rpc, address, origin.shard, block);
    if (!content) continue;
    if (lost.forwarding_row) co_return co_await replace_forward(admin.get_router(), lost, std::move(*content));
    co_return co_await store_on_voters(rpc, snapshot, lost, std::move(*content));
  }
  co_return make_error(ErrorCode::kNotFound, "no copy has its content");
}

}  // namespace hlfs::fsck
