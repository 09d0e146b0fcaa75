// The RPC methods through which fsck reads a server's replicas.
#pragma once

#include "proto/inspection.pb.h"
#include "rpc/rpc.h"

namespace hlfs {

inline constexpr Method<proto::PinRowsRequest, proto::PinRowsReply> kPinRowsMethod{80, Role::kAdministrator};
inline constexpr Method<proto::ScanRowsRequest, proto::ScanRowsReply> kScanRowsMethod{81, Role::kAdministrator};
inline constexpr Method<proto::CheckBlobsRequest, proto::CheckBlobsReply> kCheckBlobsMethod{82, Role::kAdministrator};
inline constexpr Method<proto::CountUnreferencedBlobsRequest, proto::CountUnreferencedBlobsReply>
    kCountUnreferencedBlobsMethod{83, Role::kAdministrator};
inline constexpr Method<proto::VerifyRowsRequest, proto::VerifyRowsReply> kVerifyRowsMethod{84, Role::kAdministrator};
inline constexpr Method<proto::FindOlderCopiesRequest, proto::FindOlderCopiesReply> kFindOlderCopiesMethod{
    85, Role::kAdministrator};
inline constexpr Method<proto::ReadOlderCopyRequest, proto::ReadOlderCopyReply> kReadOlderCopyMethod{
    86, Role::kAdministrator};

// A snapshot is released when it has not been pinned again for this long.
inline constexpr Duration kSnapshotPinLifetime = 60s;

}  // namespace hlfs
