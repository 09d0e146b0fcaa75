// The server side of fsck: RPC methods 80-86, for administrators. It changes no file of a user.
#pragma once

#include <cstdint>
#include <map>
#include <memory>
#include <utility>

#include "cluster_map/inspection_methods.h"
#include "common/ids.h"
#include "proto/inspection.pb.h"
#include "replication/replica_host.h"
#include "rpc/rpc.h"

namespace hlfs {

// The references must outlive the service, and `rpc` must deliver no request after its destruction.
class InspectionService {
 public:
  InspectionService(Runtime& runtime, RpcEndpoint& rpc, ReplicaHost& host);

 private:
  struct Snapshot {
    explicit Snapshot(Runtime& runtime) : expiry_timer(runtime) {}
    std::shared_ptr<const KeyValueReader> rows;
    LogIndex applied_index = 0;
    Timer expiry_timer;
  };
  using SnapshotKey = std::pair<uint64_t, uint32_t>;  // The check id and the shard.

  Task<Result<proto::PinRowsReply>> pin_rows(proto::PinRowsRequest request);
  Task<Result<proto::ScanRowsReply>> scan_rows(proto::ScanRowsRequest request);
  Task<Result<proto::VerifyRowsReply>> verify_rows(proto::VerifyRowsRequest request);
  Task<Result<proto::CheckBlobsReply>> check_blobs(proto::CheckBlobsRequest request);
  Task<bool> is_blob_intact(const proto::CheckBlobsRequest& request, const proto::BlobReference& blob);
  Task<Result<proto::CountUnreferencedBlobsReply>> count_unreferenced_blobs(
      proto::CountUnreferencedBlobsRequest request);

  Runtime& runtime_;
  ReplicaHost& host_;
  std::map<SnapshotKey, Snapshot> snapshots_;
  TaskScope tasks_;
};

}  // namespace hlfs
