// Makes the shards of a reset log wait for the repair of names.
#pragma once

#include "identity/server_identity.h"
#include "replication/replica_host.h"

namespace hlfs {

// Returns once the stored map has ShardRecord.awaits_rebuild for each shard whose only voter is this server, and
// kLogResetPath is deleted. Until then a restart repeats this, and no shard of the server may start its service.
Task<> finish_log_reset(Runtime& runtime, RpcEndpoint& rpc, Disk& disk, const ServerIdentity& identity, MapCache& maps,
                        const ReplicaHost& host);

}  // namespace hlfs
