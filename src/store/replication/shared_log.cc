#include "replication/shared_log.h"

#include <algorithm>
#include <utility>

#include "runtime/parallel_phase.h"

namespace hlfs {

Task<Result<std::unique_ptr<SharedLog>>> SharedLog::open(const ReplicaContext& context) {
  std::unique_ptr<SharedLog> log(new SharedLog(context.options));
  const auto visitor = [&log](LogSequence sequence, std::string_view bytes) { log->replay_record(sequence, bytes); };
  HLFS_CO_TRY_ASSIGN(log->file_, co_await WriteAheadLog::open(context.runtime, context.disks.get_primary(), visitor,
                                                              context.options.log));
  if (log->has_malformed_record_) co_return make_error(ErrorCode::kCorruption, "the log contains a malformed record");
  log->initial_sequence_ = log->file_->get_last_sequence();
  for (const auto& [shard, state] : log->replayed_states_) {
    if (state.has_lost_log) log->lost_log_shards_.insert(shard);
  }
  co_return log;
}

void SharedLog::replay_record(LogSequence sequence, std::string_view bytes) {
  proto::ReplicaRecord record;
  has_malformed_record_ |= !record.ParseFromArray(bytes.data(), static_cast<int>(bytes.size()));
  const ShardId shard{record.shard()};
  lost_entry_shards_.erase(shard);
  if (record.has_lost_entries()) lost_entry_shards_.insert(shard);
  if (!record.has_write()) {
    replayed_states_.erase(shard);
    first_sequences_.erase(shard);
    return;
  }
  first_sequences_.emplace(shard, sequence);
  RaftNode::DurableState& state = replayed_states_[shard];
  state.term = std::max(state.term, record.write().term());
  state.committed = std::max(state.committed, decode_position(record.write().committed()));
  state.has_lost_log = record.has_lost_log();
  state.log.replay(std::move(*record.mutable_write()));
}

RaftNode::DurableState SharedLog::take_replayed_state(ShardId shard) {
  auto replayed = replayed_states_.extract(shard);
  return replayed ? std::move(replayed.mapped()) : RaftNode::DurableState{};
}

LogSequence SharedLog::append_record(const proto::ReplicaRecord& record) {
  const std::string bytes = record.SerializeAsString();
  const SharedStateLock lock;
  const LogSequence sequence = file_->append(bytes);
  first_sequences_.try_emplace(ShardId{record.shard()}, sequence);
  file_->request_sync();
  return sequence;
}

LogSequence SharedLog::append_write(ShardId shard, proto::LogWrite write) {
  proto::ReplicaRecord record;
  record.set_shard(shard);
  *record.mutable_write() = std::move(write);
  record.set_has_lost_log(has_lost_log(shard));
  record.set_has_lost_entries(record.has_lost_log() && has_lost_entries(shard));
  return append_record(record);
}

LogSequence SharedLog::seal_records() {
  const SharedStateLock lock;
  file_->request_seal();
  return file_->get_sealed_sequence();
}

void SharedLog::set_lost_log(ShardId shard, bool has_lost_log) {
  const SharedStateLock lock;
  if (!has_lost_log) lost_entry_shards_.erase(shard);
  const bool is_changed = has_lost_log ? lost_log_shards_.insert(shard).second : lost_log_shards_.erase(shard) > 0;
  if (is_changed) append_write(shard, {});
}

bool SharedLog::has_lost_log(ShardId shard) const {
  const SharedStateLock lock;
  return lost_log_shards_.contains(shard);
}

void SharedLog::record_lost_entries(ShardId shard) {
  const SharedStateLock lock;
  lost_log_shards_.insert(shard);
  if (lost_entry_shards_.insert(shard).second) append_write(shard, {});
}

bool SharedLog::has_lost_entries(ShardId shard) const {
  const SharedStateLock lock;
  return lost_entry_shards_.contains(shard);
}

LogSequence SharedLog::raise_replayed_term(ShardId shard, Term minimum_term) {
  Term& term = replayed_states_[shard].term;
  proto::LogWrite write;
  write.set_term(term = std::max(term, minimum_term));
  return append_write(shard, std::move(write));
}

void SharedLog::apply_restore_plan(const proto::RestorePlan& plan) {
  for (auto& [shard, state] : replayed_states_) {
    if (contains_id(plan.current_shards(), shard)) continue;
    const auto group = std::ranges::find(plan.groups(), shard.value, &proto::RestorePlan::Group::shard);
    state.has_lost_log = group == plan.groups().end();
    set_lost_log(shard, state.has_lost_log);
    proto::LogWrite write;
    write.set_term(state.term = std::max(state.term, plan.term()));
    if (!state.has_lost_log && state.log.get_last().term < plan.term()) {
      *write.mutable_previous() = encode_position(state.log.get_last());
      proto::LogEntry& entry = *write.add_entries();
      entry.set_term(plan.term());
      *entry.mutable_configuration() = group->configuration();
      state.log.append(entry);
    }
    append_write(shard, std::move(write));
  }
}

void SharedLog::rewrite_records(ShardId shard, Term term, const RaftLog& log, LogIndex previous_index,
                                LogIndex last_index, LogIndex commit_index) {
  const SharedStateLock lock;
  first_sequences_.erase(shard);
  do {
    proto::LogWrite write;
    write.set_term(term);
    *write.mutable_previous() = encode_position(log.get_position(previous_index));
    previous_index =
        log.copy_entries(previous_index, last_index, options_.raft.maximum_append_bytes, *write.mutable_entries());
    *write.mutable_committed() = encode_position(log.get_position(std::min(commit_index, previous_index)));
    append_write(shard, std::move(write));
  } while (previous_index < last_index);
  file_->release_before(get_first_required_sequence());
}

void SharedLog::append_checkpoint(ShardId shard, const RaftNode& node, LogIndex previous_index) {
  rewrite_records(shard, node.get_term(), node.get_log(), previous_index, node.get_written_index(),
                  node.get_commit_index());
}

void SharedLog::rewrite_replayed_states() {
  // The rewritten entries alone must not reach the threshold again.
  uint64_t threshold_bytes = options_.maximum_log_bytes;
  for (const auto& [shard, state] : replayed_states_) {
    threshold_bytes += 2 * state.log.get_bytes_after(state.log.get_base().index);
  }
  if (file_->get_retained_bytes() <= threshold_bytes || file_->get_durable_sequence() < rewrite_sequence_) return;
  for (const auto& [shard, state] : replayed_states_) {
    if (!is_blocked_by(shard)) continue;
    const LogIndex base_index = state.log.get_base().index;
    rewrite_records(shard, state.term, state.log, base_index, state.log.get_last_index(),
                    state.log.contains(state.committed) ? state.committed.index : base_index);
    rewrite_sequence_ = file_->get_last_sequence();
  }
}

LogSequence SharedLog::discard_shard(ShardId shard) {
  proto::ReplicaRecord record;
  record.set_shard(shard);
  const LogSequence sequence = append_record(record);
  replayed_states_.erase(shard);
  lost_log_shards_.erase(shard);
  lost_entry_shards_.erase(shard);
  first_sequences_.erase(shard);
  file_->release_before(get_first_required_sequence());
  return sequence;
}

LogSequence SharedLog::get_first_required_sequence() const {
  LogSequence first = file_->get_last_sequence() + 1;
  for (const auto& [shard, sequence] : first_sequences_) first = std::min(first, sequence);
  return first;
}

bool SharedLog::is_blocked_by(ShardId shard) const {
  if (file_->get_retained_bytes() <= options_.maximum_log_bytes && !file_->is_short_of_space()) return false;
  return first_sequences_.contains(shard) && first_sequences_.at(shard) == get_first_required_sequence();
}

}  // namespace hlfs
