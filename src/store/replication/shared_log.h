// Multiplexes the Raft logs of a server's replicas onto its write-ahead log. Appends are safe in a parallel phase.
#pragma once

#include <map>
#include <memory>
#include <set>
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
  // Takes the state of a suspended replica back. Its log may begin after the flushed rows, so rewrite_replayed_states()
  // must not be called before it is taken again.
  void return_state(ShardId shard, RaftNode::DurableState state) { replayed_states_[shard] = std::move(state); }
  // Applies `plan` to the replayed states, and appends the changes. Idempotent.
  void apply_restore_plan(const proto::RestorePlan& plan);
  // The states that take_replayed_state() has not returned yet.
  const std::map<ShardId, RaftNode::DurableState>& get_replayed_states() const { return replayed_states_; }

  // Whether no record had ever been durable when the log was opened. Rows that existed then have lost their log.
  bool is_new() const { return initial_sequence_ == 0; }
  LogSequence get_initial_sequence() const { return initial_sequence_; }
  // Appends a record if the value changes. Each later record of `shard` repeats it, so it survives checkpoints.
  void set_lost_log(ShardId shard, bool has_lost_log);
  bool has_lost_log(ShardId shard) const;
  // Like set_lost_log(), and sets ReplicaRecord.has_lost_entries for as long.
  void record_lost_entries(ShardId shard);
  bool has_lost_entries(ShardId shard) const;

  // Appends `write` and requests a sync.
  LogSequence append_write(ShardId shard, proto::LogWrite write);
  // Returns the sequence up to which damage to the log is detected, and lets it reach the durable one.
  LogSequence seal_records();
  // Raises the term of the replayed state of `shard`, and appends it.
  LogSequence raise_replayed_term(ShardId shard, Term minimum_term);
  // Appends the term and the written entries after `previous_index` again, and releases the shard's earlier records.
  void append_checkpoint(ShardId shard, const RaftNode& node, LogIndex previous_index);
  // Appends the replayed states that keep the log from shrinking again. Their replicas cannot be opened.
  void rewrite_replayed_states();
  // Voids and releases the records of `shard`. Returns the sequence at which that is durable.
  LogSequence discard_shard(ShardId shard);
  // Whether the log is too large, and cannot shrink before `shard` appends a checkpoint.
  bool is_blocked_by(ShardId shard) const;

 private:
  explicit SharedLog(const ReplicationOptions& options) : options_(options) {}

  void replay_record(LogSequence sequence, std::string_view bytes);
  void rewrite_records(ShardId shard, Term term, const RaftLog& log, LogIndex previous_index, LogIndex last_index,
                       LogIndex commit_index);
  LogSequence append_record(const proto::ReplicaRecord& record);
  LogSequence get_first_required_sequence() const;

  const ReplicationOptions& options_;
  std::unique_ptr<WriteAheadLog> file_;
  std::map<ShardId, RaftNode::DurableState> replayed_states_;
  std::map<ShardId, LogSequence> first_sequences_;  // Of the records that each shard needs.
  LogSequence rewrite_sequence_ = 0;                // Of the last record of rewrite_replayed_states().
  std::set<ShardId> lost_log_shards_;
  std::set<ShardId> lost_entry_shards_;  // A subset of lost_log_shards_.
  LogSequence initial_sequence_ = 0;
  bool has_malformed_record_ = false;
};

}  // namespace hlfs
