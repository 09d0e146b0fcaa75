// What the replicas of one server share, and the RPC methods between servers.
#pragma once

#include <optional>
#include <utility>

#include "proto/raft.pb.h"
#include "proto/replication.pb.h"
#include "replication/replica_host.h"
#include "rpc/rpc.h"
#include "storage/disk.h"

namespace hlfs {

inline constexpr Method<proto::RaftMessage, proto::ReplicationAcknowledgment> kRaftMessageMethod{1, Role::kServer};
inline constexpr Method<proto::StoreBlobRequest, proto::ReplicationAcknowledgment> kStoreBlobMethod{2, Role::kServer};
inline constexpr Method<proto::FetchBlobRequest, proto::FetchBlobResponse> kFetchBlobMethod{3, Role::kServer};
inline constexpr Method<proto::ReadSnapshotRequest, proto::ReadSnapshotResponse> kReadSnapshotMethod{4, Role::kServer};

inline constexpr const char* kReplicasDirectory = "replicas";

inline std::string get_replica_directory(ShardId shard) { return fmt::format("{}/{}", kReplicasDirectory, shard); }

struct ReplicaContext {
  Runtime& runtime;
  RpcEndpoint& rpc;
  Disk& disk;
  ServerId self;
  ReplicationOptions options;
  ReplicaHostHandlers handlers;

  // Calls `server` on the bulk lane.
  template <class M>
  Task<Result<typename M::Response>> call_peer(ServerId server, M method, const typename M::Request& request,
                                               Buffer payload = {}, Buffer* reply_payload = nullptr) const {
    const std::optional<Address> address = handlers.resolve_address(server);
    if (!address) co_return make_error(ErrorCode::kUnreachable, "the address of server {} is unknown", server);
    co_return co_await rpc.call(*address, method, request,
                                {options.bulk_timeout, Lane::kBulk, std::move(payload), reply_payload});
  }
};

}  // namespace hlfs
