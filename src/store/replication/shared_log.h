// Multiplexes the Raft logs of a server's replicas onto its write-ahead log. Appends are safe in a parallel phase.
#pragma once

#include <map>
#include <memory>
#include <string>

#include "proto/replication.pb.h"
#include "raft/raft_node.h"
#include "replication/replica_context.h"
#include "storage/write_ahead_log.h"

namespace hlfs {

class SharedLog {
 public:
  // Fails like WriteAheadLog::open().
  static Task<Result<std::unique_ptr<SharedLog>>> open(const ReplicaContext& context);

  WriteAheadLog& get_file() { return *file_; }
  // Returns what the replay found for `shard`, once. The log still needs RaftLog::rebase().
  RaftNode::DurableState take_replayed_state(ShardId shard);
  // Voids the records of the replayed shards for which `has_replica` returns false.
  void discard_unknown_shards(const std::function<bool(ShardId)>& has_replica);

  // Appends `write` and requests a sync.
  LogSequence append_write(ShardId shard, proto::LogWrite write);
  // Appends the term and the written entries after `previous_index` again, and releases the shard's earlier records.
  void append_checkpoint(ShardId shard, const RaftNode& node, LogIndex previous_index);
  // Voids and releases the records of `shard`. Returns the sequence at which that is durable.
  LogSequence discard_shard(ShardId shard);
  // Whether the log is too large, and cannot shrink before `shard` appends a checkpoint.
  bool is_blocked_by(ShardId shard) const;

 private:
  explicit SharedLog(const ReplicationOptions& options) : options_(options) {}

  void replay_record(LogSequence sequence, std::string_view bytes);
  LogSequence append_record(const proto::ReplicaRecord& record);
  LogSequence get_first_required_sequence() const;

  const ReplicationOptions& options_;
  std::unique_ptr<WriteAheadLog> file_;
  std::map<ShardId, RaftNode::DurableState> replayed_states_;
  std::map<ShardId, LogSequence> first_sequences_;  // Of the records that each shard needs.
  bool has_malformed_record_ = false;
};

}  // namespace hlfs
