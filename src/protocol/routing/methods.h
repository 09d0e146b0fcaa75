// The RPC methods of clients and shards.
#pragma once

#include "proto/cluster_map.pb.h"
#include "proto/shard.pb.h"
#include "proto/write_age.pb.h"
#include "rpc/rpc.h"

namespace hlfs {

// A server that does not lead the request's shard fails the call with kNotLeader.
inline constexpr Method<proto::ShardRequest, proto::ShardReply> kShardMethod{20, Role::kClient};
inline constexpr Method<proto::GetMapRequest, proto::GetMapReply> kGetMapMethod{21, Role::kClient,
                                                                                /*allows_other_history=*/true};
inline constexpr Method<proto::AttestTermsRequest, proto::AttestTermsReply> kAttestTermsMethod{25, Role::kClient};
inline constexpr Method<proto::ReadExtentsRequest, proto::ReadExtentsReply> kReadExtentsMethod{27, Role::kClient};
inline constexpr Method<proto::RecallLeaseRequest, proto::RecallLeaseReply> kRecallLeaseMethod{22, Role::kServer};

// One-way: the subscription of a RenewHandle has ended.
inline constexpr Method<proto::FileNotification, proto::FileNotification> kAnnounceChangeMethod{32, Role::kServer};
// Answered once the descriptors that the client's applications have closed hold no lock.
inline constexpr Method<proto::FileNotification, proto::FileNotification> kFinishClosesMethod{33, Role::kServer};
inline constexpr Method<proto::SenderProbe, proto::SenderProbe> kProbeSenderMethod{38, Role::kServer};
inline constexpr Method<proto::GetWriteAgeRequest, proto::GetWriteAgeReply> kGetWriteAgeMethod{46, Role::kServer};
inline constexpr Method<proto::HolderRecallRequest, proto::HolderRecallReply> kRecallHolderMethod{47, Role::kServer};

// Whether the operation needs a server's key. A new one does until it is listed here.
inline bool is_from_server(const proto::ShardRequest& request) {
  switch (request.operation_case()) {
    case proto::ShardRequest::OPERATION_NOT_SET:
    case proto::ShardRequest::kLookup:
    case proto::ShardRequest::kGetAttributes:
    case proto::ShardRequest::kCreate:
    case proto::ShardRequest::kLink:
    case proto::ShardRequest::kRemove:
    case proto::ShardRequest::kRename:
    case proto::ShardRequest::kRead:
    case proto::ShardRequest::kWrite:
    case proto::ShardRequest::kSetAttributes:
    case proto::ShardRequest::kPunchHole:
    case proto::ShardRequest::kSeek:
    case proto::ShardRequest::kGetXattr:
    case proto::ShardRequest::kSetXattr:
    case proto::ShardRequest::kChangeLock:
    case proto::ShardRequest::kRenewHandle:
    case proto::ShardRequest::kChangeDelegation:
    case proto::ShardRequest::kRecall:
    case proto::ShardRequest::kPollOrphans:
    case proto::ShardRequest::kRenewOrphans:
    case proto::ShardRequest::kGetLayout:
    case proto::ShardRequest::kReleaseLease:
    case proto::ShardRequest::kRenewLeases:
    case proto::ShardRequest::kBeginListing:
    case proto::ShardRequest::kConfirmListing:
    case proto::ShardRequest::kContinueListing:
    case proto::ShardRequest::kTakeSnapshot:
    case proto::ShardRequest::kGetEntryChange:
    case proto::ShardRequest::kPing:
    case proto::ShardRequest::kGetReport:
    case proto::ShardRequest::kReadView:
    case proto::ShardRequest::kRewriteViews:
    case proto::ShardRequest::kImportRows:
      return false;
    default:
      return true;
  }
}

}  // namespace hlfs
