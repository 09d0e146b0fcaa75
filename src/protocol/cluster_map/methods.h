// The RPC methods of cluster management.
#pragma once

#include "proto/management.pb.h"
#include "proto/metrics.pb.h"
#include "proto/restore.pb.h"
#include "rpc/rpc.h"

namespace hlfs {

inline constexpr Method<proto::GetServerStatusRequest, proto::ServerStatus> kGetServerStatusMethod{
    40, Role::kClient, /*allows_other_history=*/true};
inline constexpr Method<proto::InstallMapRequest, proto::EmptyReply> kInstallMapMethod{41, Role::kServer,
                                                                                       /*allows_other_history=*/true};
// From the map leader: creates the groups of new shards.
inline constexpr Method<proto::BootstrapRequest, proto::EmptyReply> kBootstrapShardsMethod{42, Role::kServer};
// From the administrator who creates the cluster: creates the map group.
inline constexpr Method<proto::BootstrapRequest, proto::EmptyReply> kBootstrapMapMethod{43, Role::kAdministrator,
                                                                                        /*allows_other_history=*/true};
inline constexpr Method<proto::ChangeClusterRequest, proto::ChangeClusterReply> kChangeClusterMethod{
    44, Role::kAdministrator};
inline constexpr Method<proto::ForceRecoveryRequest, proto::ForceRecoveryReply> kForceRecoveryMethod{
    45, Role::kAdministrator};
inline constexpr Method<proto::RestoreRequest, proto::RestoreReply> kRestoreMethod{48, Role::kAdministrator,
                                                                                   /*allows_other_history=*/true};
// Has an effect only if the map has abandoned the receiver's history.
inline constexpr Method<proto::ClusterMap, proto::EmptyReply> kAnnounceHistoryMethod{49, Role::kServer,
                                                                                     /*allows_other_history=*/true};
// To the map leader.
inline constexpr Method<proto::GetSnapshotCatalogRequest, proto::SnapshotCatalog> kGetSnapshotCatalogMethod{
    70, Role::kClient};
inline constexpr Method<proto::GetLatenciesRequest, proto::GetLatenciesReply> kGetLatenciesMethod{50, Role::kServer};
inline constexpr Method<proto::GetMetricsRequest, proto::ServerMetrics> kGetMetricsMethod{
    60, Role::kClient, /*allows_other_history=*/true};

}  // namespace hlfs
