// The RPC methods of clients and shards.
#pragma once

#include "proto/cluster_map.pb.h"
#include "proto/shard.pb.h"
#include "rpc/rpc.h"

namespace hlfs {

// A server that does not lead the request's shard fails the call with kNotLeader.
inline constexpr Method<proto::ShardRequest, proto::ShardReply> kShardMethod{20, Role::kClient};
inline constexpr Method<proto::GetMapRequest, proto::GetMapReply> kGetMapMethod{21, Role::kClient};
inline constexpr Method<proto::RecallLeaseRequest, proto::RecallLeaseReply> kRecallLeaseMethod{22, Role::kServer};
inline constexpr Method<proto::RecallReadLeaseRequest, proto::RecallLeaseReply> kRecallReadLeaseMethod{29,
                                                                                                       Role::kServer};

}  // namespace hlfs
