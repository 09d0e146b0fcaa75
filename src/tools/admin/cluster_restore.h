// The operator's side of `hlfs cluster restore`. docs/internals/history.md describes the protocol.
#pragma once

#include "admin/admin_client.h"

namespace hlfs {

struct RestoreOptions {
  // Continues without the servers that do not answer and without lost logs, and creates the shards of which no server
  // has a copy empty.
  bool accepts_data_loss = false;
  Duration timeout = 2min;
};

struct RestoreSummary {
  uint64_t history_id = 0;
  std::vector<ServerId> absent_servers;
  std::vector<ShardId> empty_shards;
  std::vector<ShardId> shards_with_lost_logs;  // They may lack writes from before the first copy.
  // Their longest logs reference blobs that no copy has.
  std::vector<ShardId> shards_with_older_logs;
  std::vector<ShardId> shards_with_outdated_logs;  // Those of them that may lack writes from before the first copy.
};

// Whether a server has a restored data directory, and no other one that answers has a log.
bool has_only_restored_logs(const ClusterSnapshot& snapshot);
// Fails if, in addition, every member has answered, so that nothing but a restore can make the cluster serve.
Status check_no_restore_required(const ClusterSnapshot& snapshot);

// Starts a new history from each shard's newest copy whose blobs exist, and returns once every shard has a leader. The
// shards may be from different times, so they wait for rebuild_derived_rows(). On current data directories it loses
// nothing. After a failure, the servers may stay suspended until a further call succeeds.
Task<Result<RestoreSummary>> restore_cluster(Runtime& runtime, AdminClient& admin, RestoreOptions options = {});

}  // namespace hlfs
