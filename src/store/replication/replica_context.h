// What the replicas of one server share, and the RPC methods between servers.
#pragma once

#include <atomic>
#include <functional>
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
inline constexpr Method<proto::CheckCopiesRequest, proto::CheckCopiesResponse> kCheckCopiesMethod{9, Role::kServer};
inline constexpr Method<proto::KeepCopiesRequest, proto::KeepCopiesResponse> kKeepCopiesMethod{10, Role::kServer};
// From a SurplusCopyRemover, a restore or a recovery that has the content of a damaged or lost blob.
inline constexpr Method<proto::StoreBlobRequest, proto::ReplicationAcknowledgment> kImportBlobMethod{
    19, Role::kAdministrator};

inline constexpr const char* kReplicasDirectory = "replicas";

inline std::string get_replica_directory(ShardId shard) { return fmt::format("{}/{}", kReplicasDirectory, shard); }
inline std::string get_blob_directory(ShardId shard) { return get_replica_directory(shard) + "/blobs"; }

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

// Returns the result of `task`, or cancels it once `should_cancel` returns true, which is evaluated on every tick.
template <class Value>
Task<Result<Value>> run_unless(const ReplicaContext& context, Task<Result<Value>> task,
                               std::function<bool()> should_cancel) {
  std::optional<Result<Value>> result;
  Notifier finished;
  TaskScope scope;
  scope.spawn(store_result(std::move(task), result, &finished));
  while (!result) {
    co_await wait_with_timeout(context.runtime, finished, context.options.raft.tick_interval);
    if (!result && should_cancel()) co_return make_error(ErrorCode::kUnreachable, "the request was cancelled");
  }
  co_return std::move(*result);
}

}  // namespace hlfs
