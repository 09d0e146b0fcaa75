// Replaces the substitute copies that a group loses while a blob holder is full, which can last for any time.
#pragma once

#include <vector>

#include "replication/replica_blobs.h"

namespace hlfs {

// On a full holder that lacks `blobs`: makes metadata members fetch those with fewer than three copies. A peer that
// does not answer may have a copy; its replacement will answer. A later call repeats what has failed.
Task<> repair_substitutes(const ReplicaContext& context, ShardId shard, proto::Configuration configuration,
                          std::vector<proto::BlobReference> blobs);

Task<> serve_keep_copies(const ReplicaContext& context, const StateMachine& state, ReplicaBlobs& blobs,
                         proto::KeepCopiesRequest request, IncomingCall call);

}  // namespace hlfs
