// Reads files from the replicas that a restore has not continued. See ShardRecord.keeps_older_copies.
//
// Such a replica cannot learn which of its last entries were committed, so they all count, as in the longest log.
#pragma once

#include "proto/inspection.pb.h"
#include "replication/replica_host.h"

namespace hlfs {

// Omits the replicas that are closed or have damaged rows.
Result<proto::FindOlderCopiesReply> find_older_copies(const ReplicaHost& host,
                                                      const proto::FindOlderCopiesRequest& request);
Result<proto::ReadOlderCopyReply> read_older_copy(const ReplicaHost& host, const proto::ReadOlderCopyRequest& request);

}  // namespace hlfs
