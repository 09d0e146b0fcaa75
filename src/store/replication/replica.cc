#include "replication/replica.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <utility>

#include "common/check.h"
#include "common/event_counter.h"
#include "replication/substitute_repair.h"

namespace hlfs {
namespace {

// Bounds the time for which applying a backlog occupies the event loop.
constexpr uint64_t kMaximumApplyBytes = 512 << 10;
constexpr size_t kRetainedLogsPerServer = 8;
// A follower applies fewer committed entries at its next tick, which saves a wakeup.
constexpr LogIndex kMinimumApplyCount = 8;
constexpr Duration kMinimumCheckpointInterval = 250ms;
constexpr Duration kUploadFailureLifetime = 2s;
// A disk or a store that makes no progress for this many lease durations has stalled.
constexpr int kLeasesPerStall = 5;
constexpr Duration kReplacementRetryDelay = 2s;
constexpr Duration kImportIdleDuration = 3s;
// A leader change fails one snapshot. After this many consecutive failures, the cause is taken to persist.
constexpr int kSnapshotFailureLimit = 3;
// A full follower deletes its rows for a snapshot that is smaller by a quarter and these bytes, which a flush needs.
constexpr uint64_t kMinimumFreedRowBytes = 2 << 20;
// The comparison reads the leader's rows, so it pauses for this multiple of its duration.
constexpr int kComparisonIdleFactor = 50;

RaftNode::DurableState recover_durable_state(SharedLog& log, ShardId shard, const StateMachine& state) {
  RaftNode::DurableState durable = log.take_replayed_state(shard);
  // A sole voter starts without its log only after the operator has accepted that loss.
  if (log.is_new() && durable.log.get_last_index() == 0 && state.get_state().configuration().voters_size() > 1) {
    durable.has_lost_log = true;
    log.record_lost_entries(shard);
  }
  log.set_lost_log(shard, durable.has_lost_log);
  // A log that does not contain the applied position predates a snapshot, or belongs to a discarded store.
  durable.log.rebase(state.get_applied(), state.get_state().configuration());
  return durable;
}

Task<> store_and_reply(ReplicaBlobs& blobs, proto::StoreBlobRequest request, IncomingCall call) {
  const Status status = co_await blobs.store_upload(request.blob(), call.get_payload(), request.is_move());
  if (!status) co_return call.send_error(status.error());
  call.send_reply(proto::ReplicationAcknowledgment());
}

Task<> import_and_reply(ReplicaBlobs& blobs, proto::BlobReference blob, IncomingCall call) {
  const Status status = co_await blobs.get_store().put_blob(blob, call.get_payload());
  if (!status) co_return call.send_error(status.error());
  blobs.track_file(blob.id());
  blobs.record_misplaced_file(blob.id());  // The sweep may have counted it as lost.
  call.send_reply(proto::ReplicationAcknowledgment());
}

Task<> deliver_content(Task<Result<Buffer>> task, Future<Result<Buffer>> future) {
  const ScopeGuard on_cancel([future] {
    future.set_value(make_error(ErrorCode::kNotFound, "the replica was removed, or its disk has stalled"));
  });
  future.set_value(co_await task);
}

// Flushes delay the syncs of the log, and a few of them cause a compaction of all rows. So early ones are rarer with
// more free space and with more rows.
Duration compute_early_flush_interval(const BlobSpace& space, uint64_t row_bytes, Duration maximum_for_space) {
  constexpr uint64_t kFreeBytesPerMillisecond = 256 << 10;
  constexpr uint64_t kFreeInodesPerMillisecond = 4;
  constexpr uint64_t kRowBytesPerMillisecond = 128 << 10;
  uint64_t space_ms = space.available_bytes / kFreeBytesPerMillisecond;
  if (space.inode_count != 0) space_ms = std::min(space_ms, space.available_inode_count / kFreeInodesPerMillisecond);
  return std::max<Duration>(std::min<Duration>(1ms * space_ms, maximum_for_space),
                            1ms * (row_bytes / kRowBytesPerMillisecond));
}

}  // namespace

Replica::Replica(const ReplicaContext& context, SharedLog& log, ShardId shard, StateMachine state)
    : context_(context),
      log_(log),
      shard_(shard),
      state_(std::move(state)),
      node_(context.self, context.options.raft, recover_durable_state(log, shard, state_),
            context.runtime.generate_random(), context.runtime.get_time()),
      blobs_(context, shard, node_, state_),
      gate_(context, node_, blobs_, [this] { schedule_output(); }),
      sweeper_(context, state_, blobs_, /*has_recovered_entries=*/recovered_index_ > 0),
      scrubber_(context, shard, state_, blobs_, sweeper_),
      snapshot_source_(context, state_),
      output_timer_(context.runtime),
      deferral_timer_(context.runtime),
      apply_timer_(context.runtime),
      last_checkpoint_time_(context.runtime.get_time()) {
  node_.set_exit_detector([this](ServerId server) {
    const std::optional<Address> address = context_.handlers.resolve_address(server);
    return address && context_.rpc.is_refusing_connections(*address);
  });
  // The handler learns of the rows that were on disk.
  apply_timer_.start(0s, [this] {
    if (context_.handlers.on_rows_changed) context_.handlers.on_rows_changed(shard_);
  });
  read_failure_task_.spawn(end_term_after_read_failure());
  schedule_output();
}

Replica::~Replica() { leader_term_.reset(); }

// No request may see the state that an interrupted one has left.
Task<> Replica::end_term_after_read_failure() {
  co_await state_.get_store().get_read_failure().wait_for_error();
  leader_term_.reset();
}

void Replica::set_placement(const GroupPlacement& placement, StartMode mode) {
  node_.set_placement(placement.members, placement.version, placement.settled_version, placement.metadata_members);
  blobs_.set_placement(placement);
  node_.set_failed_members(blobs_.get_placement().failed_members);
  node_.set_failure_domains(blobs_.get_placement().failure_domains);
  node_.set_sole_voter_may_grow(placement.sole_voter_may_grow);
  node_.set_membership_frozen(placement.is_frozen);
  if (mode == StartMode::kBootstrap) {
    node_.bootstrap(placement.members, context_.runtime.get_time(),
                    placement.may_repeat_shard_id ? context_.get_recovery_term() : 0);
  }
  schedule_output();
}

bool Replica::force_recovery(const std::vector<ServerId>& lost_servers) {
  if (!node_.force_recovery(lost_servers, context_.runtime.get_time(), context_.get_recovery_term())) return false;
  spdlog::warn("shard {}: continuing without the lost servers {}", shard_, fmt::join(lost_servers, ", "));
  schedule_output();
  return true;
}

void Replica::force_promotion(LogPosition last_written) {
  if (!node_.force_promotion(last_written, context_.get_recovery_term())) return;
  spdlog::warn("shard {}: becoming a voter, because this server has the longest remaining log", shard_);
  schedule_output();
}

RaftNode::DurableState Replica::export_log() const {
  RaftNode::DurableState state{.term = node_.get_term(), .log = node_.get_log(), .has_lost_log = has_lost_log_};
  state.log.truncate_after(node_.get_written_index());
  state.committed = state.log.get_position(std::min(node_.get_commit_index(), node_.get_written_index()));
  return state;
}

RowOverlay Replica::read_unapplied_writes() const {
  RowOverlay writes;
  for (LogIndex index = state_.get_applied().index + 1; index <= node_.get_written_index(); ++index) {
    proto::Command command;
    HLFS_CHECK(command.ParseFromString(node_.get_log().get_entry(index).command()), "index={} is malformed", index);
    for (const proto::RowWrite& write : command.writes())
      writes[write.key()] = write.has_value() ? std::optional(write.value()) : std::nullopt;
  }
  return writes;
}

void Replica::handle_message(proto::RaftMessage message) {
  if (message.timeout_now().has_service_state())
    service_state_ = {message.term(), message.timeout_now().service_state()};
  if (message.has_append()) reserve_guard_.set_needed_for_majority(message.append().is_needed_for_majority());
  node_.receive(std::move(message), context_.runtime.get_time());
  handle_node_change();
  schedule_output();
}

void Replica::handle_durable_log() {
  LogSequence durable_sequence = log_.get_file().get_durable_sequence();
  if (unconfirmed_writes_.empty() || unconfirmed_writes_.front() > durable_sequence) return;
  // Damage to the log's last batch looks like a torn write, and no peer could return a sole voter's entries.
  if (node_.is_leader() && node_.get_log().get_latest_configuration().voters_size() == 1) {
    durable_sequence = log_.seal_records();
    if (unconfirmed_writes_.front() > durable_sequence) return;
  }
  const Instant now = context_.runtime.get_time();
  while (!unconfirmed_writes_.empty() && unconfirmed_writes_.front() <= durable_sequence) {
    unconfirmed_writes_.pop_front();
    node_.confirm_write(now);
  }
  handle_node_change();
  // A follower acknowledges at once. A leader first lets the resumed coroutines add to the next batch.
  if (node_.is_leader()) return schedule_output();
  flush_output();
}

void Replica::detect_stalls(Duration disk_stall_duration) {
  const Duration timeout = kLeasesPerStall * context_.options.raft.lease_duration;
  store_backlog_duration_ =
      state_.get_store().is_backlogged() ? store_backlog_duration_ + context_.options.raft.tick_interval : 0s;
  is_store_stalled_ = store_backlog_duration_ >= timeout;
  is_disk_stalled_ = disk_stall_duration >= timeout;
  // Their clients then ask the leader.
  if (is_disk_stalled_ && !node_.is_leader()) read_tasks_.cancel_all();
}

void Replica::tick(const DiskCondition& disk) {
  const Instant now = context_.runtime.get_time();
  detect_stalls(disk.stall_duration);
  reserve_guard_.set_low(disk.is_reserve_low);
  low_reserve_tick_count_ = disk.is_reserve_low ? low_reserve_tick_count_ + 1 : 0;
  // Disks often fill together. The answers show whether a follower has more space, before the leader declines.
  if (low_reserve_tick_count_ == 2 && node_.is_leader()) node_.request_confirmation();
  const bool lacks_reserve = low_reserve_tick_count_ > (node_.is_leader() ? 2 : 0);
  node_.set_full(disk.is_full || (gate_.get_error() && gate_.get_error()->code == ErrorCode::kNoSpace));
  const bool has_upload_failure = now < blobs_.get_upload_failure_time() + kUploadFailureLifetime;
  const bool is_blocked = (gate_.get_error() && !node_.is_leader()) ||
                          (node_.get_snapshot_source() && snapshot_failure_count_ >= kSnapshotFailureLimit);
  node_.set_declines_leadership(node_.is_stopping() || context_.disks.count_receiving_disks() == 0 || is_blocked ||
                                has_upload_failure || has_damaged_rows() || is_disk_stalled_ || is_store_stalled_ ||
                                lacks_reserve);
  node_.set_has_stalled_upload(disk.has_stalled_upload);
  node_.set_may_lack_blobs(sweeper_.may_lack_blobs());
  node_.tick(now);
  handle_node_change();
  if (!node_.is_leader() && !apply_timer_.is_running()) apply_entries();
  if (leader_term_) {
    leader_term_->update_availability();
    leader_term_->log_watermark_if_due(now);
  }
  snapshot_source_.expire_sessions(now);
  const std::optional<ServerId> leader = node_.get_leader();
  // While the log waits for space, the leader may send no further entry, so the commit index does not show the lag.
  const bool is_log_blocked = reserve_guard_.is_snapshot_due() && leader && !node_.is_leader() &&
                              has_unconfirmed_writes() && log_.get_file().is_short_of_space();
  const bool is_snapshot_due =
      (has_damaged_rows() && now >= next_replacement_time_) || is_log_blocked ||
      (reserve_guard_.is_snapshot_due() && (node_.get_commit_index() > node_.get_written_index() ||
                                            (checkpoint_error_ && checkpoint_error_->code == ErrorCode::kNoSpace)));
  if (is_snapshot_due && leader && !node_.is_leader() && snapshot_task_.empty()) {
    snapshot_task_.spawn(catch_up_by_snapshot(*leader));
  }
  // Without any row, every file would look like a pending upload. The first sweep also covers the recovered log.
  if (state_.get_applied().index >= std::max<LogIndex>(1, std::min(recovered_index_, node_.get_written_index()))) {
    sweeper_.tick();
  }
  if (is_log_blocked) blobs_.reclaim_released_files();
  if (blobs_.remove_released_files(checkpoint_error_)) node_.request_commit_write();
  compact_log();
  if (checkpoint_task_.empty() && is_checkpoint_due(now, disk)) checkpoint_task_.spawn(write_checkpoint());
  flush_output();
}

uint64_t Replica::count_pending_row_bytes() const {
  const RaftLog& log = node_.get_log();
  const LogIndex applied_index = std::min(state_.get_applied().index, node_.get_written_index());
  return flushing_bytes_ + unflushed_bytes_ + log.get_end_offset(node_.get_written_index()) -
         log.get_end_offset(applied_index);
}

// The leader reports the need only after this replica has declined the leadership, at kSnapshotFailureLimit.
bool Replica::may_delete_rows_for_space() const {
  return snapshot_failure_count_ > kSnapshotFailureLimit && snapshot_error_ &&
         snapshot_error_->code == ErrorCode::kNoSpace && node_.get_leader() && !node_.is_leader() &&
         !reserve_guard_.is_needed_for_majority();
}

bool Replica::has_current_rows() const {
  return node_.get_leader() && state_.get_applied().term == node_.get_term() && !has_damaged_rows();
}

void Replica::release_entries(Urgency urgency) {
  if (urgency == Urgency::kImmediate) {
    should_release_entries_ = true;
    schedule_output();
  } else if (!should_release_entries_ && !deferral_timer_.is_running()) {
    deferral_timer_.start(context_.options.deferral_delay, [this] { release_entries(Urgency::kImmediate); });
  }
}

void Replica::schedule_output() {
  if (!output_timer_.is_running()) output_timer_.start(0s, [this] { flush_output(); });
}

void Replica::flush_output() {
  output_timer_.cancel();
  if (std::exchange(should_release_entries_, false)) {
    deferral_timer_.cancel();
    node_.release_entries();
  }
  const LogIndex writable_index = is_backlogged() ? node_.get_written_index() : gate_.find_writable_index();
  while (std::optional<proto::LogWrite> write = node_.take_write(writable_index)) {
    unconfirmed_writes_.push_back(log_.append_write(shard_, std::move(*write)));
  }
  if (has_lost_log_ && node_.get_leader() && !node_.get_snapshot_source() &&
      node_.get_log().get_position(node_.get_written_index()).term == node_.get_term()) {
    has_lost_log_ = false;
    log_.set_lost_log(shard_, false);
  }
  // The gate may have passed an entry without its blobs since the last tick.
  node_.set_may_lack_blobs(sweeper_.may_lack_blobs());
  for (proto::RaftMessage& message : node_.take_messages(context_.runtime.get_time())) {
    message.set_shard(shard_);
    if (message.has_timeout_now() && service_state_ && service_state_->term == message.term()) {
      message.mutable_timeout_now()->set_service_state(std::exchange(service_state_, {})->bytes);
    }
    send_message(message);
  }
}

void Replica::send_message(const proto::RaftMessage& message) {
  // A reply does not use the connection of its append, so a leader that accepts no connection loses its majority.
  const std::optional<Address> address = context_.handlers.resolve_address(ServerId{message.receiver()});
  if (address) context_.rpc.send(*address, kRaftMessageMethod, message);
}

void Replica::handle_node_change() {
  // Before any entry is applied: the entry at an awaited index may now be another leader's.
  if (leader_term_ && !leader_term_->is_current()) {
    spdlog::info("shard {}: no longer the leader of term {}", shard_, leader_term_->get_term());
    if (std::optional<std::string> state = leader_term_->get_service()->export_state()) {
      service_state_ = {leader_term_->get_term(), std::move(*state)};
    }
    leader_term_.reset();
  }
  if (node_.is_leader()) {
    apply_entries();
  } else if (node_.get_commit_index() >= state_.get_applied().index + kMinimumApplyCount &&
             !apply_timer_.is_running()) {
    apply_timer_.start(context_.options.follower_apply_delay, [this] { apply_entries(); });
  }
  if (const std::optional<ServerId> source = node_.get_snapshot_source(); source && snapshot_task_.empty()) {
    snapshot_task_.spawn(catch_up_by_snapshot(*source));
  }
}

void Replica::apply_entries() {
  if (has_read_failure()) return;
  const RaftLog& log = node_.get_log();
  const LogIndex previous_index = state_.get_applied().index;
  const LogIndex limit = std::min(node_.get_commit_index(), node_.get_written_index());
  // The next tick resumes after a pause.
  const bool is_paused = is_installing_ || (is_replacing_damaged_rows_ && !node_.is_leader());
  if (previous_index < limit && !is_paused && !state_.get_store().is_backlogged()) {
    const uint64_t start_offset = log.get_end_offset(previous_index);
    LogIndex index = previous_index;
    while (index < limit && log.get_end_offset(index) - start_offset < kMaximumApplyBytes) {
      const proto::LogEntry& entry = log.get_entry(++index);
      has_unflushed_configuration_ |=
          entry.has_configuration() &&
          std::min(entry.configuration().voters_size(), state_.get_state().configuration().voters_size()) <= 1;
      blobs_.handle_applied(state_.apply_entry(entry));
    }
    store_backlog_duration_ = 0s;
    unflushed_bytes_ += log.get_end_offset(index) - start_offset;
    if (index < limit) apply_timer_.start(0s, [this] { apply_entries(); });
    compact_log();
    if (context_.handlers.on_rows_changed) context_.handlers.on_rows_changed(shard_);
  }
  if (leader_term_) {
    leader_term_->notify_waiters();
  } else if (node_.is_leading() && state_.get_applied().index >= node_.get_term_start_index()) {
    spdlog::info("shard {}: serving as the leader of term {}", shard_, node_.get_term());
    leader_term_ = std::make_unique<LeaderTerm>(
        context_, shard_, node_, state_, blobs_, blob_tasks_, [this](Urgency urgency) { release_entries(urgency); },
        [this] { schedule_output(); });
    leader_term_->start_service();
    // The leader of a term in between would have made the state incomplete.
    const std::optional<ServiceState> state = std::exchange(service_state_, {});
    if (state && state->term + 1 == node_.get_term()) leader_term_->get_service()->import_state(state->bytes);
  }
}

void Replica::compact_log() {
  if (store_lock_.get_used_count() > 0) return;
  const size_t retained_bytes = context_.options.maximum_retained_log_bytes * kRetainedLogsPerServer /
                                std::max(kRetainedLogsPerServer, context_.totals->replica_count.load());
  node_.compact_log(state_.get_applied().index, retained_bytes + snapshot_source_.get_sent_bytes());
}

bool Replica::is_backlogged() const {
  if (node_.is_leader() || is_installing_) return is_installing_;
  if (reserve_guard_.is_paused() && node_.get_leader()) return true;
  const RaftLog& log = node_.get_log();
  const LogIndex applied_index = state_.get_applied().index;
  const LogIndex limit = std::max(applied_index, std::min(node_.get_commit_index(), node_.get_written_index()));
  // A running checkpoint keeps the applied entries in memory too.
  const uint64_t pinned_bytes = store_lock_.get_used_count() > 0 ? unflushed_bytes_ : 0;
  return log.get_end_offset(limit) - log.get_end_offset(applied_index) + pinned_bytes >
         context_.options.maximum_backlog_bytes;
}

// If the log is corrupt, the flushed configuration tells whether there are peers to rebuild it from.
bool Replica::is_checkpoint_due(Instant now, const DiskCondition& disk) const {
  const Duration age = now - last_checkpoint_time_;
  if (age < kMinimumCheckpointInterval) return false;
  if (blobs_.needs_early_flush() && !checkpoint_error_) {
    // This server does not know how little space another one has left.
    const Duration limit = context_.options.flush_interval / (blobs_.is_short_of_space() ? 6 : 30);
    if (age >= compute_early_flush_interval(context_.disks.get_blob_space(), state_.get_store().estimate_size(), limit))
      return true;
  }
  // The replicas of a group apply the same entries. Different thresholds keep them from flushing at the same time.
  const size_t threshold_bytes =
      context_.options.flush_threshold_bytes / 64 * (64 - (29 * context_.self + 11 * shard_) % 32);
  // Deleted rows return their space only after a flush.
  const Duration flush_interval =
      reserve_guard_.is_low() || checkpoint_error_ ? 1s : context_.options.flush_interval / (disk.is_full ? 6 : 1);
  return has_unflushed_configuration_ || unflushed_bytes_ >= std::min(threshold_bytes, disk.maximum_unflushed_bytes) ||
         (unflushed_bytes_ > 0 && age >= flush_interval) || log_.is_blocked_by(shard_);
}

Task<> Replica::write_checkpoint() {
  const ScopeGuard lock = co_await store_lock_.acquire();
  const LogIndex flushed_index = state_.get_applied().index;
  flushing_bytes_ = std::exchange(unflushed_bytes_, 0);
  const ScopeGuard on_finish([this] { flushing_bytes_ = 0; });
  has_unflushed_configuration_ = false;
  if (state_.get_store().get_durable_index() < flushed_index) {
    const Result<LogIndex> flushed = co_await state_.get_store().flush();
    if (!flushed) {
      if (!checkpoint_error_) spdlog::error("shard {}: cannot flush: {}", shard_, describe_error(flushed.error()));
      checkpoint_error_ = flushed.error();
      unflushed_bytes_ += flushing_bytes_;
      last_checkpoint_time_ = context_.runtime.get_time();
      co_return;
    }
  }
  count_event<"replication.checkpoint_written">();
  log_.append_checkpoint(shard_, node_, flushed_index);
  checkpoint_error_.reset();
  last_checkpoint_time_ = context_.runtime.get_time();
}

Task<> Replica::catch_up_by_snapshot(ServerId source) {
  sweeper_.suspend();
  has_outdated_rows_ = false;
  const Instant start_time = context_.runtime.get_time();
  SnapshotDownload download(context_, shard_, source, node_, state_, blobs_, reserve_guard_);
  is_replacing_damaged_rows_ = has_damaged_rows() && !node_.get_snapshot_source();
  auto download_task = is_replacing_damaged_rows_ ? download.download_replacement_rows() : download.download_snapshot();
  Result<DownloadedSnapshot> snapshot = co_await download_task;
  Status status = snapshot.map([](const DownloadedSnapshot&) {});
  if (snapshot) status = co_await install_snapshot(std::move(*snapshot));
  sweeper_.request_sweep();
  is_replacing_damaged_rows_ = false;
  const Duration attempt_duration = context_.runtime.get_time() - start_time;
  reserve_guard_.postpone_snapshot(attempt_duration);
  next_replacement_time_ = context_.runtime.get_time() + attempt_duration + kReplacementRetryDelay;
  if (status || has_error(status, ErrorCode::kCanceled)) {
    snapshot_error_.reset();
    snapshot_failure_count_ = 0;
    co_return;
  }
  count_event<"replication.snapshot_failed">();
  snapshot_error_ = status.error();
  ++snapshot_failure_count_;
  if (may_delete_rows_for_space() && !has_damaged_rows()) co_await compare_row_sizes(download);
  co_await sleep_for(context_.runtime, has_error(status, ErrorCode::kNoSpace) ? 2s : 200ms);
}

Task<> Replica::compare_row_sizes(SnapshotDownload& download) {
  const Instant start_time = context_.runtime.get_time();
  const uint64_t row_bytes = state_.get_store().estimate_size();
  const uint64_t usable_bytes = (row_bytes - std::min(row_bytes, flushing_bytes_ + unflushed_bytes_)) / 4 * 3;
  if (usable_bytes <= kMinimumFreedRowBytes || start_time < next_comparison_time_) co_return;
  has_outdated_rows_ = (co_await download.is_snapshot_smaller(usable_bytes - kMinimumFreedRowBytes)).value_or(false);
  next_comparison_time_ = start_time + kComparisonIdleFactor * (context_.runtime.get_time() - start_time);
}

Task<Status> Replica::install_snapshot(DownloadedSnapshot snapshot) {
  const ScopeGuard lock = co_await store_lock_.acquire();
  const LogIndex index = snapshot.position.index;
  const LogIndex minimum_index = state_.get_applied().index + (has_damaged_rows() ? 0 : 1);
  if (index < minimum_index || node_.is_leader()) co_return make_error(ErrorCode::kCanceled);
  is_installing_ = true;
  const Status status = co_await snapshot.loader->commit(index);
  snapshot.loader.reset();
  // After a failure the store has its previous rows, but until a flush a restart could open the snapshot's.
  while (!status && !co_await state_.get_store().flush()) co_await sleep_for(context_.runtime, 1s);
  is_installing_ = false;
  HLFS_CO_TRY(status);

  count_event<"replication.snapshot_installed">();
  spdlog::info("shard {}: installed a snapshot at index {}", shard_, index);
  state_.adopt_state(snapshot.state);
  node_.restore_snapshot(snapshot.position, snapshot.state.configuration(), snapshot.source_term,
                         context_.runtime.get_time());
  blobs_.handle_applied({});
  schedule_output();
  if (context_.handlers.on_rows_changed) context_.handlers.on_rows_changed(shard_);
  co_return Status{};
}

void Replica::serve_store(proto::StoreBlobRequest request, IncomingCall call) {
  // Free space must go to the blob that the log waits for.
  if (gate_.get_error() && gate_.get_error()->code == ErrorCode::kNoSpace) return call.send_error(*gate_.get_error());
  blob_tasks_.spawn(store_and_reply(blobs_, std::move(request), std::move(call)));
}

void Replica::serve_import(const proto::StoreBlobRequest& request, IncomingCall call) {
  blob_tasks_.spawn(import_and_reply(blobs_, request.blob(), std::move(call)));
}

void Replica::serve_fetch(proto::FetchBlobRequest request, IncomingCall call) {
  if (is_installing_) return call.send_error({ErrorCode::kOverloaded, "the replica is installing a snapshot"});
  blob_tasks_.spawn(blobs_.serve_fetch(std::move(request), !sweeper_.may_lack_blobs(), std::move(call)));
}

void Replica::serve_copy_check(proto::CheckCopiesRequest request, IncomingCall call) {
  if (is_installing_ || !has_current_rows()) return call.send_error({ErrorCode::kBusy, "its rows are not current"});
  blob_tasks_.spawn(copy_verifier_.serve_check(std::move(request), std::move(call)));
}

void Replica::serve_keep(proto::KeepCopiesRequest request, IncomingCall call) {
  // A full server may wait for its snapshot for any time. A refusal would count as a possible copy.
  if (is_installing_) request.clear_should_fetch();
  blob_tasks_.spawn(serve_keep_copies(context_, state_, blobs_, std::move(request), std::move(call)));
}

void Replica::serve_snapshot(const proto::ReadSnapshotRequest& request, IncomingCall call) {
  // The term of a recovering replica can be older than its rows.
  if (is_installing_ || node_.is_recovering()) return call.send_error({ErrorCode::kBusy, "the replica is recovering"});
  // A read of the damaged block would close the replica. With a damaged manifest, only a snapshot saves the rows.
  if (state_.get_store().has_damaged_tables()) {
    return call.send_error({ErrorCode::kBusy, "the rows of the leader are damaged"});
  }
  Result<std::string> chunk = snapshot_source_.read_chunk(request);
  if (!chunk) return call.send_error(chunk.error());
  proto::ReadSnapshotResponse response;
  response.set_term(node_.get_term());
  call.send_reply(response, Buffer(std::move(*chunk)));
}

Task<Result<Buffer>> Replica::read_blob(const proto::BlobReference& blob, uint32_t offset, uint32_t length) {
  const Future<Result<Buffer>> future;
  read_tasks_.spawn(deliver_content(blobs_.read_blob(blob, offset, length), future));
  return future.take_value();
}

Result<LeaderService*> Replica::find_service() const {
  if (leader_term_ && leader_term_->get_service() != nullptr) return leader_term_->get_service();
  const std::optional<ServerId> leader = node_.get_expected_leader();
  if (!leader || *leader == context_.self) return make_error(ErrorCode::kNotLeader);
  return make_redirect(ErrorCode::kNotLeader, {.target = *leader});
}

proto::ReplicaStatus Replica::get_status() const {
  proto::ReplicaStatus status = node_.get_status(context_.runtime.get_time());
  status.set_shard(shard_);
  status.set_applied_index(state_.get_applied().index);
  status.set_is_serving(leader_term_ != nullptr);
  status.set_is_importing(!snapshot_task_.empty() ||
                          context_.runtime.get_time() < blobs_.get_move_upload_time() + kImportIdleDuration);
  if (blobs_.is_holder())
    status.set_damaged_blob_count(std::max(scrubber_.get_damaged_count(), sweeper_.count_lost_blobs()));
  status.set_row_bytes(state_.get_store().estimate_size());
  status.set_is_checking_blobs(blobs_.is_holder() && sweeper_.is_checking());
  status.set_is_removing_blobs(sweeper_.may_have_surplus_files());
  status.set_missing_blob_count(sweeper_.count_missing_blobs());
  status.set_misplaced_blob_count(sweeper_.count_misplaced_blobs());
  const auto report_error = [&](std::string_view activity, const std::optional<Error>& error) {
    if (error) status.set_blocked_reason(fmt::format("cannot {}: {}", activity, describe_error(*error)));
  };
  if (reserve_guard_.is_paused() && !node_.is_leader() && node_.get_written_index() < node_.get_commit_index()) {
    status.set_blocked_reason("cannot append entries: no space in the data directory");
    report_error("append entries or receive a snapshot", snapshot_error_);
  }
  if (is_store_stalled_) status.set_blocked_reason("cannot apply entries: the rows are not being written");
  const std::vector<ServerId>& failed_members = blobs_.get_placement().failed_members;
  if (sweeper_.has_unavailable_blobs() && !failed_members.empty()) {
    status.set_blocked_reason(
        fmt::format("only the failed servers {} may have its missing blobs. Start them, with empty data directories if "
                    "their disks are lost",
                    fmt::join(failed_members, ", ")));
  }
  report_error("check the blob files", sweeper_.get_listing_error());
  report_error("flush the rows", checkpoint_error_);
  report_error("store a blob", gate_.get_error());
  if (node_.get_snapshot_source()) report_error("receive a snapshot", snapshot_error_);
  report_error("read all rows", state_.get_store().get_damage());
  if (is_disk_stalled_) status.set_blocked_reason("the disk of the data directory does not respond");
  return status;
}

}  // namespace hlfs
