// What the replicas of one server share, and the RPC methods between servers.
#pragma once

#include <atomic>
#include <memory>
#include <optional>
#include <utility>

#include "proto/raft.pb.h"
#include "proto/replication.pb.h"
#include "replication/recent_blob_cache.h"
#include "replication/replica_host.h"
#include "rpc/rpc.h"
#include "storage/disk_set.h"

namespace hlfs {

inline constexpr Method<proto::RaftMessage, proto::ReplicationAcknowledgment> kRaftMessageMethod{1, Role::kServer};
inline constexpr Method<proto::StoreBlobRequest, proto::ReplicationAcknowledgment> kStoreBlobMethod{2, Role::kServer};
inline constexpr Method<proto::FetchBlobRequest, proto::FetchBlobResponse> kFetchBlobMethod{3, Role::kServer};
inline constexpr Method<proto::ReadSnapshotRequest, proto::ReadSnapshotResponse> kReadSnapshotMethod{4, Role::kServer};
// From a restore or a recovery that has found the content of a lost blob elsewhere.
inline constexpr Method<proto::StoreBlobRequest, proto::ReplicationAcknowledgment> kImportBlobMethod{
    19, Role::kAdministrator};

inline constexpr const char* kReplicasDirectory = "replicas";

inline std::string get_replica_directory(ShardId shard) { return fmt::format("{}/{}", kReplicasDirectory, shard); }

// The totals of all replicas of a server, by which they divide its budgets.
struct ServerTotals {
  std::atomic<uint64_t> transfer_bytes = 0;
  std::atomic<uint32_t> scrub_count = 0;
  std::atomic<size_t> replica_count = 0;
  std::atomic<size_t> late_transfer_bytes = 0;
};

struct HostContext {
  RpcEndpoint& rpc;
  const DiskSet& disks;
  ServerId self;
  ReplicationOptions options;
  ReplicaHostHandlers handlers;
  std::shared_ptr<ServerTotals> totals = std::make_shared<ServerTotals>();
  std::shared_ptr<RecentBlobCache> recent_blobs = std::make_shared<RecentBlobCache>(options.recent_blob_bytes);

  // Calls `server` on the bulk lane, with the bulk timeout.
  template <class M>
  Task<Result<typename M::Response>> call_peer(ServerId server, M method, const typename M::Request& request,
                                               CallOptions call_options) const {
    const std::optional<Address> address = handlers.resolve_address(server);
    if (!address) co_return make_error(ErrorCode::kUnreachable, "the address of server {} is unknown", server);
    call_options.timeout = options.bulk_timeout;
    call_options.lane = Lane::kBulk;
    co_return co_await rpc.call(*address, method, request, std::move(call_options));
  }
};

struct ReplicaContext : HostContext {
  Runtime& runtime;

  // The minimum term after a loss of log entries. Other shards' fences and the ids of files, transactions and blobs may
  // still name the lost terms. Elections advance the term more slowly than the wall clock's milliseconds.
  Term get_recovery_term() const { return static_cast<Term>(Duration(runtime.get_wall_time()) / 1ms); }
};

}  // namespace hlfs
