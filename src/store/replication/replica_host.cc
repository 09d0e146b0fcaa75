// Opens, creates and removes replicas, and dispatches events to them.
#include "replication/replica_host.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <charconv>
#include <map>
#include <set>
#include <string>
#include <utility>

#include "common/check.h"
#include "common/event_counter.h"
#include "replication/disk_watchdog.h"
#include "replication/replica.h"
#include "replication/surplus_copies.h"
#include "replication/suspended_blobs.h"
#include "storage/log_segments.h"
#include "storage/quarantine.h"

namespace hlfs {
namespace {

constexpr Duration kRetryDelay = 500ms;
// Corrupt rows that no peer replaces are verified after this delay, and then during at most a tenth of the time.
constexpr Duration kVerificationDelay = 5s;
constexpr int kVerificationIdleFactor = 10;
// An idle server writes to its log at this interval, which reveals a failed or hung disk.
constexpr Duration kIdleWriteInterval = 10s;

std::string get_rows_directory(ShardId shard) { return get_replica_directory(shard) + "/rows"; }

Failure make_missing_replica_error(ShardId shard) {
  return make_error(ErrorCode::kNotFound, "this server has no replica of shard {}", shard);
}

Task<Result<std::vector<ShardId>>> list_stored_shards(Disk& disk) {
  const Result<std::vector<std::string>> names = co_await disk.list_directory(kReplicasDirectory);
  if (!has_error(names, ErrorCode::kNotFound)) HLFS_CO_TRY(names);
  std::vector<ShardId> shards;
  for (const std::string& name : names.value_or(std::vector<std::string>())) {
    ShardId shard;
    std::from_chars(name.data(), name.data() + name.size(), shard.value);
    if (name == fmt::to_string(shard)) shards.push_back(shard);
  }
  co_return shards;
}

// Fails with kCorruption if `directory` is missing or empty.
Task<Status> require_files(Disk& disk, std::string directory) {
  const Result<std::vector<std::string>> names = co_await disk.list_directory(directory);
  if (!has_error(names, ErrorCode::kNotFound)) HLFS_CO_TRY(names);
  if (!names || names->empty()) co_return make_error(ErrorCode::kCorruption, "the files of {} are missing", directory);
  co_return Status{};
}

// Lets the rows in `directory` open again if the read error that has marked them as corrupt was temporary.
Task<Status> verify_marked_rows(Disk& disk, std::string directory) {
  return disk.run_job(DiskQueue::kBackground, directory, [directory](FileSystem& files) -> Status {
    HLFS_TRY_ASSIGN(const auto names, list_directory_if_exists(files, directory));
    for (const std::string& name : names) HLFS_TRY(files.verify_marked_database(fmt::format("{}/{}", directory, name)));
    return {};
  });
}

class LocalReplicaHost final : public ReplicaHost {
 public:
  LocalReplicaHost(PartitionScheduler& partitions, ReplicaContext context)
      : partitions_(partitions), context_(std::move(context)), timer_(context_.runtime) {}
  ~LocalReplicaHost() override { stop_replicas(); }

  Task<Status> recover_from_disk();

  Status start_replica(ShardId shard, const GroupPlacement& placement, StartMode mode) override;
  void set_placement(ShardId shard, const GroupPlacement& placement) override;
  Status remove_replica(ShardId shard) override;
  Status discard_replica(ShardId shard) override;
  bool force_recovery(ShardId shard, const std::vector<ServerId>& lost_servers) override;
  void force_promotion(ShardId shard, const proto::LogPosition& last_written) override;
  Task<> prepare_stop() override;
  void set_slow(bool is_slow) override { is_slow_ = is_slow; }
  void set_avoids_leadership(bool avoids_leadership) override { avoids_leadership_ = avoids_leadership; }
  SyncStatistics get_sync_statistics() const override { return log_->get_file().get_sync_statistics(); }
  uint64_t get_initial_log_sequence() const override { return log_->get_initial_sequence(); }
  uint64_t get_durable_log_sequence() const override { return log_->get_file().get_durable_sequence(); }
  bool was_log_reset() const override { return was_log_reset_; }
  Task<> suspend_replicas() override;
  void resume_replicas() override;
  bool is_suspended() const override { return is_suspended_; }
  std::vector<proto::LogSummary> summarize_logs() const override;
  Task<Result<proto::BlobQueryReply>> query_blobs(const proto::BlobQuery& query) const override;
  Task<Status> apply_restore_plan(proto::RestorePlan plan) override;
  Task<> discard_rows() override;
  bool knows_leader() const override;
  Result<LeaderService*> find_service(ShardId shard) override;
  bool is_becoming_leader(ShardId shard) const override;
  std::optional<Term> attest_term(ShardId shard) override;
  std::vector<ShardId> list_replicas() const override;
  std::optional<proto::ReplicaStatus> get_status(ShardId shard) const override;
  bool has_lost_entries(ShardId shard) const override { return log_->has_lost_entries(shard); }
  const KeyValueReader* find_rows(ShardId shard) const override;
  RowOverlay read_unapplied_writes(ShardId shard) const override;
  std::shared_ptr<const KeyValueReader> pin_rows(ShardId shard) const override;
  Task<Status> verify_rows(ShardId shard) override;
  bool has_damaged_rows(ShardId shard) const override;
  void request_blob_repair(ShardId shard, const proto::BlobReference& blob) override;
  BlobStore* find_blobs(ShardId shard) override;
  Task<Result<Buffer>> read_blob(ShardId shard, proto::BlobReference blob, uint32_t offset, uint32_t length) override;

 private:
  enum class Cleanup : uint8_t { kNone, kRows, kEverything };

  // What a replica has left after a failed read of its rows.
  struct UnreadableState {
    std::shared_ptr<KeyValueStore> store;
    RaftNode::DurableState log;
  };

  // A replica, or the work that remains to open or remove it.
  struct Slot {
    std::optional<ReplicaContext> context;  // With the runtime of the shard's partition.
    std::unique_ptr<Replica> replica;
    std::optional<StateMachine> suspended_rows;  // Instead of `replica`. SharedLog then has the log.
    std::optional<UnreadableState> unreadable_state;
    std::weak_ptr<KeyValueStore> store;
    GroupPlacement placement;
    StartMode mode = StartMode::kRecover;
    bool should_exist = true;
    bool is_reconciling = false;
    Cleanup cleanup = Cleanup::kNone;
    std::optional<Error> error;
    bool may_have_quarantined_rows = false;
    bool needs_space_of_rows = false;  // The cleanup deletes them at once.
    bool had_damaged_rows = false;     // At the last tick.
    // What the messages since the replica was closed have shown.
    std::set<ServerId> contacts;
    bool has_other_voter = false;
  };

  Replica* find_replica(ShardId shard) const;
  void run_replica(ShardId shard, StateMachine state);
  bool suspend_replica(ShardId shard);
  Status close_unreadable_replica(ShardId shard);
  Task<Status> release_unreadable_state(ShardId shard);
  void report_fatal_error(const Error& error);
  Task<Result<StateMachine>> open_state(ShardId shard);
  Task<Result<std::unique_ptr<SharedLog>>> open_expected_log();
  Task<Status> open_log();
  Task<Status> raise_terms_after_log_reset();
  Task<Status> open_replica(ShardId shard);
  void probe_peers(ShardId shard);
  void record_contact(const proto::RaftMessage& message);
  Task<Status> remove_replica_files(ShardId shard);
  Task<bool> remove_former_replica(ShardId shard);
  void remove_replaced_files();
  Task<> remove_orphaned_blobs();
  void start_reconciling(ShardId shard);
  Task<> reconcile_slot(ShardId shard);
  void handle_durable_log();
  void register_methods();
  DiskCondition check_disks();
  void write_log_if_idle();
  void tick();
  void stop_replicas();

  PartitionScheduler& partitions_;
  const ReplicaContext context_;
  std::unique_ptr<SharedLog> log_;
  std::map<ShardId, Slot> slots_;
  // Of all groups, since a blob disk can have the files of any of them.
  std::map<ShardId, GroupPlacement> placements_;
  bool was_log_reset_ = false;
  bool is_stopped_ = false;
  bool is_suspended_ = false;
  bool is_slow_ = false;
  bool avoids_leadership_ = false;
  bool may_have_quarantined_log_ = true;
  DiskWatchdog watchdog_{context_.disks.get_primary()};
  Instant idle_check_time_ = context_.runtime.get_time();
  LogSequence idle_check_sequence_ = 0;
  Timer timer_;
  TaskScope tasks_;
};

Task<Result<StateMachine>> LocalReplicaHost::open_state(ShardId shard) {
  // A replica's rows precede its first log record, outlast its last one, and are flushed before entries are released.
  std::optional<LogIndex> released_index;
  if (log_ && log_->get_replayed_states().contains(shard)) {
    released_index = log_->get_replayed_states().at(shard).log.get_base().index;
    HLFS_CO_TRY(co_await require_files(context_.disks.get_primary(), get_rows_directory(shard)));
  }
  HLFS_CO_TRY_ASSIGN(std::shared_ptr<KeyValueStore> store,
                     co_await KeyValueStore::open(partitions_.get_runtime(shard), context_.disks.get_primary(),
                                                  get_rows_directory(shard), context_.options.store));
  slots_.at(shard).store = store;
  if (store->get_applied_index() < released_index.value_or(0)) {
    co_return make_error(ErrorCode::kCorruption, "{} ends at index {}, but the log begins after index {}",
                         get_rows_directory(shard), store->get_applied_index(), released_index.value_or(0));
  }
  co_return StateMachine::create(std::move(store));
}

// The log precedes the first replica.
Task<Result<std::unique_ptr<SharedLog>>> LocalReplicaHost::open_expected_log() {
  if (!slots_.empty()) HLFS_CO_TRY(co_await require_files(context_.disks.get_primary(), kLogDirectory));
  co_return co_await SharedLog::open(context_);
}

Task<Status> LocalReplicaHost::open_log() {
  Result<std::unique_ptr<SharedLog>> log = co_await open_expected_log();
  if (has_error(log, ErrorCode::kCorruption)) {
    for (const auto& [shard, slot] : slots_) {
      const Result<StateMachine> state = co_await open_state(shard);
      if (!has_error(state, ErrorCode::kCorruption)) HLFS_CO_TRY(state);
      if (!state || state->get_state().configuration().voters_size() != 1) continue;
      if (state->get_state().configuration().voters(0) != context_.self) continue;
      co_return make_error(ErrorCode::kCorruption,
                           "{}; shard {} has no other voter to rebuild from. Restore the log, or continue without the "
                           "latest writes: move the directory 'log' away and create the empty file '{}'",
                           describe_error(log.error()), shard, kLogResetPath);
    }
    spdlog::error("quarantining the log, to rebuild it from the peers: {}", describe_error(log.error()));
    count_event<"replication.corrupt_log_discarded">();
    HLFS_CO_TRY(co_await quarantine_directory(context_.disks.get_primary(), kLogDirectory));
    log = co_await SharedLog::open(context_);
  }
  HLFS_CO_TRY_ASSIGN(log_, std::move(log));
  for (const auto& [shard, state] : log_->get_replayed_states()) slots_.try_emplace(shard);
  co_return co_await raise_terms_after_log_reset();
}

Task<Status> LocalReplicaHost::raise_terms_after_log_reset() {
  Disk& disk = context_.disks.get_primary();
  HLFS_CO_TRY_ASSIGN(const std::vector<std::string> names, co_await disk.list_directory(kLogDirectory));
  const auto get_path = [](const std::string& name) { return fmt::format("{}/{}", kLogDirectory, name); };
  was_log_reset_ = std::ranges::count(names, kLogResetPath, get_path) > 0;
  if (!was_log_reset_) co_return Status{};
  for (const auto& [shard, slot] : slots_) {
    // A replica with a log record must have rows.
    if (has_error(co_await require_files(disk, get_rows_directory(shard)), ErrorCode::kCorruption)) continue;
    co_await log_->get_file().wait_until_durable(log_->raise_replayed_term(shard, context_.get_recovery_term()));
  }
  co_return Status{};
}

Task<Status> LocalReplicaHost::recover_from_disk() {
  HLFS_CO_TRY_ASSIGN(const auto shards, co_await list_stored_shards(context_.disks.get_primary()));
  for (const ShardId shard : shards) slots_.try_emplace(shard);
  HLFS_CO_TRY(co_await open_log());

  // No replica runs before the caller has the host, because its handlers would run too.
  std::map<ShardId, StateMachine> states;
  for (auto& [shard, slot] : slots_) {
    slot.may_have_quarantined_rows = true;
    Result<StateMachine> opened = co_await open_state(shard);
    if (has_error(opened, ErrorCode::kCorruption) || has_error(opened, ErrorCode::kNoSpace)) continue;
    HLFS_CO_TRY(opened.map([](const StateMachine&) {}));
    states.emplace(shard, std::move(*opened));
  }
  log_->get_file().set_handlers({.on_durable = [this] { handle_durable_log(); },
                                 .on_failed =
                                     [this](const Error& error) {
                                       count_event<"replication.log_failed">();
                                       stop_replicas();
                                       report_fatal_error(error);
                                     }});
  for (auto& [shard, state] : states) run_replica(shard, std::move(state));
  for (auto& [shard, slot] : slots_) {
    if (!slot.replica) start_reconciling(shard);
  }
  register_methods();
  if (context_.disks.get_disk_count() > 1) tasks_.spawn(remove_orphaned_blobs());
  timer_.start(context_.runtime.align_delay(context_.options.raft.tick_interval), [this] { tick(); });
  co_return Status{};
}

void LocalReplicaHost::run_replica(ShardId shard, StateMachine state) {
  Slot& slot = slots_.at(shard);
  slot.contacts.clear();
  slot.has_other_voter = false;
  slot.context.emplace(context_, partitions_.get_runtime(shard));
  slot.replica = std::make_unique<Replica>(*slot.context, *log_, shard, std::move(state));
  if (!slot.placement.members.empty()) slot.replica->set_placement(slot.placement, slot.mode);
  if (is_suspended_) suspend_replica(shard);
}

// Returns false if the replica must first finish a write of its rows.
bool LocalReplicaHost::suspend_replica(ShardId shard) {
  Slot& slot = slots_.at(shard);
  if (!slot.replica) return true;
  if (slot.replica->is_writing_rows() || slot.replica->has_read_failure()) return false;
  log_->return_state(shard, slot.replica->export_log());
  slot.suspended_rows = slot.replica->get_state();
  slot.replica.reset();
  return true;
}

// Closes the replica if a read of its rows has failed. It then opens as after a restart. Fails if that read has
// interrupted a task that does not belong to the replica, and so would never end.
Status LocalReplicaHost::close_unreadable_replica(ShardId shard) {
  Slot& slot = slots_.at(shard);
  const std::shared_ptr<KeyValueStore> store = slot.store.lock();
  if (store == nullptr || !store->get_read_failure().get_error()) return {};
  const ReadFailure& failure = store->get_read_failure();
  if (slot.replica) {
    spdlog::error("shard {}: closing the replica: {}", shard, describe_error(*failure.get_error()));
    count_event<"replication.corrupt_rows_detected">();
    slot.unreadable_state = {store, slot.replica->export_log()};
    slot.replica.reset();
    slot.mode = StartMode::kRecover;
    start_reconciling(shard);
  }
  if (failure.has_interrupted_tasks() || slot.suspended_rows) return Failure(*failure.get_error());
  return {};
}

// The log in memory lacks the applied entries, so it may replace the records on disk only after a flush.
Task<Status> LocalReplicaHost::release_unreadable_state(ShardId shard) {
  Slot& slot = slots_.at(shard);
  if (slot.cleanup == Cleanup::kNone) {
    HLFS_CO_TRY(co_await slot.unreadable_state->store->flush());
    co_await log_->get_file().wait_until_durable(log_->get_file().get_last_sequence());
    log_->return_state(shard, std::move(slot.unreadable_state->log));
  }
  slot.unreadable_state.reset();
  co_return Status{};
}

// This also ends the ticks.
void LocalReplicaHost::report_fatal_error(const Error& error) {
  timer_.start(0s, [handler = context_.handlers.on_fatal_error, error] { handler(error); });
}

Task<> LocalReplicaHost::suspend_replicas() {
  is_suspended_ = true;
  for (auto& [shard, placement] : placements_) placement = {.is_frozen = true};
  const auto is_still_running = [this](const auto& item) { return !suspend_replica(item.first); };
  while (std::ranges::count_if(slots_, is_still_running) > 0) {
    co_await sleep_for(context_.runtime, context_.options.raft.tick_interval);
  }
  co_await log_->get_file().wait_until_durable(log_->get_file().get_last_sequence());
}

void LocalReplicaHost::resume_replicas() {
  if (!std::exchange(is_suspended_, false) || is_stopped_) return;
  for (auto& [shard, slot] : slots_) {
    slot.placement = {};
    slot.mode = StartMode::kRecover;
    if (auto rows = std::exchange(slot.suspended_rows, std::nullopt)) run_replica(shard, std::move(*rows));
  }
}

std::vector<proto::LogSummary> LocalReplicaHost::summarize_logs() const {
  HLFS_CHECK(is_suspended_);
  std::vector<proto::LogSummary> summaries;
  for (const auto& [shard, slot] : slots_) {
    if (!slot.suspended_rows || slot.cleanup != Cleanup::kNone) continue;
    const RaftNode::DurableState& state = log_->get_replayed_states().at(shard);
    proto::LogSummary& summary = summaries.emplace_back();
    summary.set_shard(shard);
    summary.set_term(std::max(state.term, context_.get_recovery_term()));
    summary.set_is_metadata_member(state.log.lists_metadata_member_from(state.log.get_last_index(), context_.self));
    summary.set_is_new_blob_holder(contains_id(state.log.get_latest_configuration().new_blob_holders(), context_.self));
    summary.set_has_lost_entries(log_->has_lost_entries(shard));
    *summary.mutable_configuration() = state.log.get_latest_configuration();
    *summary.mutable_last() = encode_position(state.log.get_last());
    for (LogIndex index = state.log.get_last_index();
         shard == kMapShard && index > state.log.get_base().index && summary.last_command().empty(); --index) {
      summary.set_last_command(state.log.get_entry(index).command());
    }
  }
  return summaries;
}

Task<Result<proto::BlobQueryReply>> LocalReplicaHost::query_blobs(const proto::BlobQuery& query) const {
  HLFS_CHECK(is_suspended_);
  std::optional<LoggedBlobRows> rows;
  const auto slot = slots_.find(ShardId{query.shard()});
  if (slot != slots_.end() && slot->second.suspended_rows &&
      !slot->second.suspended_rows->get_store().has_damaged_tables()) {
    rows.emplace(*slot->second.suspended_rows, log_->get_replayed_states().at(slot->first).log, context_.self);
  }
  return answer_blob_query(context_.disks, query, rows);
}

Task<Status> LocalReplicaHost::apply_restore_plan(proto::RestorePlan plan) {
  HLFS_CHECK(is_suspended_);
  // A replica with a log record must have rows, also if the plan creates its group.
  for (const proto::RestorePlan::Group& group : plan.groups()) {
    const ShardId shard{group.shard()};
    slots_[shard].should_exist = true;
    while (!slots_.at(shard).suspended_rows) {
      if (const std::optional<Error>& error = slots_.at(shard).error) co_return Failure(*error);
      start_reconciling(shard);
      co_await sleep_for(context_.runtime, context_.options.raft.tick_interval);
    }
  }
  log_->apply_restore_plan(plan);
  co_await log_->get_file().wait_until_durable(log_->get_file().get_last_sequence());
  co_return Status{};
}

Task<> LocalReplicaHost::discard_rows() {
  HLFS_CHECK(is_suspended_);
  for (auto& [shard, slot] : slots_) {
    slot.cleanup = std::max(slot.cleanup, Cleanup::kRows);
    start_reconciling(shard);
  }
  while (std::ranges::any_of(slots_, [](const auto& item) { return item.second.cleanup != Cleanup::kNone; })) {
    co_await sleep_for(context_.runtime, context_.options.raft.tick_interval);
  }
}

bool LocalReplicaHost::knows_leader() const {
  return std::ranges::any_of(
      slots_, [](const auto& item) { return item.second.replica && item.second.replica->get_status().has_leader(); });
}

Task<Status> LocalReplicaHost::open_replica(ShardId shard) {
  // A check may still pin the rows of a replica that was closed.
  while (!slots_.at(shard).store.expired()) co_await sleep_for(context_.runtime, kRetryDelay);
  Result<StateMachine> state = co_await open_state(shard);
  Slot& slot = slots_.at(shard);
  const auto is_peer = [this](ServerId member) { return member != context_.self; };
  if (has_error(state, ErrorCode::kCorruption) && std::ranges::any_of(slot.placement.members, is_peer)) {
    // The last copy keeps its files and its log records, however damaged it is. A new group has no data.
    if (!slot.has_other_voter && slot.mode != StartMode::kBootstrap) {
      probe_peers(shard);
      co_return make_error(ErrorCode::kCorruption, "{}; no peer has reported a copy", state.error().message);
    }
    spdlog::error("shard {}: quarantining the rows, to rebuild them: {}", shard, describe_error(state.error()));
    count_event<"replication.corrupt_store_discarded">();
    slot.cleanup = std::max(slot.cleanup, Cleanup::kRows);
    co_return Status{};
  }
  if (!state) co_return Failure(state.error());
  run_replica(shard, std::move(*state));
  co_return Status{};
}

void LocalReplicaHost::probe_peers(ShardId shard) {
  Slot& slot = slots_.at(shard);
  slot.contacts.insert(slot.placement.members.begin(), slot.placement.members.end());
  slot.contacts.erase(context_.self);
  proto::RaftMessage message;
  message.set_shard(shard);
  message.set_sender(context_.self);
  message.mutable_probe();
  for (const ServerId peer : slot.contacts) {
    message.set_receiver(peer);
    const std::optional<Address> address = context_.handlers.resolve_address(peer);
    if (address) context_.rpc.send(*address, kRaftMessageMethod, message);
  }
}

// Runs in the partition of the message's shard, whose replica is closed.
void LocalReplicaHost::record_contact(const proto::RaftMessage& message) {
  const auto found = slots_.find(ShardId{message.shard()});
  if (found == slots_.end()) return;
  found->second.contacts.emplace(message.sender());
  found->second.has_other_voter |= std::ranges::any_of(message.probe_reply().configuration().voters(),
                                                       [this](uint32_t voter) { return voter != context_.self; });
}

// After a crash at any step, what remains is a consistent older state of the replica.
Task<Status> LocalReplicaHost::remove_replica_files(ShardId shard) {
  Slot& slot = slots_.at(shard);
  const Cleanup cleanup = slot.cleanup;
  slot.replica.reset();
  slot.suspended_rows.reset();
  while (!slot.store.expired()) co_await sleep_for(context_.runtime, kRetryDelay);
  // The log may be waiting for that space. After a crash, missing rows are damage, and are rebuilt too.
  if (slot.needs_space_of_rows) {
    Disk& disk = context_.disks.get_primary();
    HLFS_CO_TRY(co_await quarantine_directory(disk, get_rows_directory(shard)));
    HLFS_CO_TRY(co_await remove_quarantined_directories(disk, get_rows_directory(shard), get_rows_directory(shard)));
    slot.needs_space_of_rows = false;
  }
  co_await log_->get_file().wait_until_durable(log_->discard_shard(shard));
  HLFS_CO_TRY(co_await quarantine_directory(context_.disks.get_primary(), get_rows_directory(shard)));
  slot.may_have_quarantined_rows = true;
  if (cleanup == Cleanup::kEverything) {
    HLFS_CO_TRY(co_await remove_replica_directories(context_.disks, shard, /*includes_blobs=*/true));
  }
  if (slot.cleanup == cleanup) slot.cleanup = Cleanup::kNone;
  co_return Status{};
}

// Returns whether nothing is left. It ends early if the slot gets other work.
Task<bool> LocalReplicaHost::remove_former_replica(ShardId shard) {
  Slot& slot = slots_.at(shard);
  Runtime& runtime = context_.runtime;
  const auto is_interrupted = [&slot] { return slot.should_exist || slot.cleanup != Cleanup::kNone; };
  std::ignore = co_await remove_quarantined_directories(context_.disks.get_primary(), get_rows_directory(shard),
                                                        get_rows_directory(shard));
  const Instant start_time = runtime.get_time();
  // A shard that no map has listed gets no blob holders.
  auto removal = remove_replica_blobs(context_, shard, placements_[shard]);
  Status status = co_await run_unless(context_, std::move(removal), is_interrupted);
  if (status && !is_interrupted())
    status = co_await remove_replica_directories(context_.disks, shard, /*includes_blobs=*/false);
  if (status || is_interrupted()) {
    slot.error.reset();
    co_return !is_interrupted();
  }
  if (!std::exchange(slot.error, status.error()))
    spdlog::info("shard {}: keeping the blobs of the former replica: {}", shard, describe_error(status.error()));
  const Duration attempt_duration = runtime.get_time() - start_time;
  const Instant retry_time = runtime.get_time() + (has_error(status, ErrorCode::kBusy)
                                                       ? SurplusCopyRemover::compute_retry_delay(attempt_duration)
                                                       : context_.options.maximum_sweep_retry_delay +
                                                             kVerificationIdleFactor * attempt_duration);
  while (!is_interrupted() && runtime.get_time() < retry_time)
    co_await sleep_for(runtime, context_.options.raft.tick_interval);
  if (is_interrupted()) slot.error.reset();
  co_return false;
}

// The jobs run although nothing awaits them. The next start repeats one that fails.
void LocalReplicaHost::remove_replaced_files() {
  Disk& disk = context_.disks.get_primary();
  bool is_log_replaced = !slots_.empty();
  for (auto& [shard, slot] : slots_) {
    const Replica* replica = find_replica(shard);
    const bool is_replaced = replica != nullptr && replica->has_current_rows();
    is_log_replaced &= is_replaced;
    const bool may_delete = is_replaced || (replica != nullptr && replica->may_delete_rows_for_space());
    if (may_delete && std::exchange(slot.may_have_quarantined_rows, false)) {
      std::ignore = remove_quarantined_directories(disk, get_rows_directory(shard), get_rows_directory(shard));
    }
  }
  if (is_log_replaced && std::exchange(may_have_quarantined_log_, false)) {
    std::ignore = remove_quarantined_directories(disk, kLogDirectory, /*order_key=*/"quarantined logs");
  }
}

// A blob disk keeps the files of a replica that was removed while it was unavailable, or that the server has forgotten
// with its primary disk. Such a server may be about to start that replica again, and then needs no transfer.
Task<> LocalReplicaHost::remove_orphaned_blobs() {
  while (true) {
    // A server that has been in contact with a peer for the whole delay has received the current map.
    const bool has_contact = knows_leader();
    co_await sleep_for(context_.runtime, context_.options.orphan_removal_delay);
    for (size_t index = 0; has_contact && index + 1 < context_.disks.get_disk_count(); ++index) {
      if (!context_.disks.is_available(index)) continue;
      const auto shards = co_await list_stored_shards(context_.disks.get_disk(index));
      for (const ShardId shard : shards.value_or(std::vector<ShardId>())) {
        if (!slots_.try_emplace(shard, Slot{.should_exist = false}).second) continue;
        count_event<"replication.orphaned_blobs_removed">();
        start_reconciling(shard);
      }
    }
  }
}

void LocalReplicaHost::start_reconciling(ShardId shard) {
  if (!std::exchange(slots_.at(shard).is_reconciling, true)) tasks_.spawn(reconcile_slot(shard));
}

Task<> LocalReplicaHost::reconcile_slot(ShardId shard) {
  // The caller may be a handler or a service of the replica.
  co_await sleep_for(context_.runtime, 0s);
  Slot& slot = slots_.at(shard);
  Instant verification_time = context_.runtime.get_time() + kVerificationDelay;
  while (slot.cleanup != Cleanup::kNone || (!slot.replica && !slot.suspended_rows)) {
    if (slot.unreadable_state) {
      // A restart replays the records instead.
      if (const Status status = co_await release_unreadable_state(shard); !status)
        co_return report_fatal_error(status.error());
      continue;
    }
    if (slot.cleanup == Cleanup::kNone && !slot.should_exist) {
      if (co_await remove_former_replica(shard)) break;
      continue;
    }
    Task<Status> step = slot.cleanup != Cleanup::kNone ? remove_replica_files(shard) : open_replica(shard);
    const Status status = co_await step;
    if (status) continue;
    if (!slot.error || (has_error(status, ErrorCode::kCorruption) && slot.error->message != status.error().message)) {
      spdlog::error("shard {}: {}", shard, describe_error(status.error()));
    }
    slot.error = status.error();
    if (const Instant start_time = context_.runtime.get_time();
        has_error(status, ErrorCode::kCorruption) && start_time >= verification_time) {
      const Status result = co_await verify_marked_rows(context_.disks.get_primary(), get_rows_directory(shard));
      if (!result) spdlog::error("shard {}: cannot verify the rows: {}", shard, describe_error(result.error()));
      const Instant end_time = context_.runtime.get_time();
      verification_time = end_time + kVerificationDelay + kVerificationIdleFactor * (end_time - start_time);
    }
    co_await sleep_for(context_.runtime, kRetryDelay);
  }
  slot.is_reconciling = false;
  slot.error.reset();
  if (!slot.should_exist) slots_.erase(shard);
}

void LocalReplicaHost::handle_durable_log() {
  for (const auto& [shard, slot] : slots_) {
    if (!slot.replica || !slot.replica->has_unconfirmed_writes()) continue;
    partitions_.post_event(shard, [this, shard] {
      if (Replica* replica = find_replica(shard)) replica->handle_durable_log();
    });
  }
}

void LocalReplicaHost::register_methods() {
  context_.rpc.register_handler(kRaftMessageMethod, [this](proto::RaftMessage message, IncomingCall /*call*/) {
    // The sender's map may give this server's address to another server.
    if (message.receiver() != context_.self) return;
    const ShardId shard{message.shard()};
    partitions_.post_event(shard, [this, shard, message = std::move(message)]() mutable {
      if (Replica* replica = find_replica(shard)) return replica->handle_message(std::move(message));
      record_contact(message);
    });
  });
  const auto register_replica_method = [this](const auto& method, auto serve) {
    context_.rpc.register_handler(method, [this, serve](auto request, IncomingCall call) {
      const ShardId shard{request.shard()};
      Replica* replica = find_replica(shard);
      if (replica == nullptr) return call.send_error(make_missing_replica_error(shard).value());
      (replica->*serve)(std::move(request), std::move(call));
    });
  };
  register_replica_method(kStoreBlobMethod, &Replica::serve_store);
  register_replica_method(kImportBlobMethod, &Replica::serve_import);
  register_replica_method(kFetchBlobMethod, &Replica::serve_fetch);
  register_replica_method(kCheckCopiesMethod, &Replica::serve_copy_check);
  register_replica_method(kKeepCopiesMethod, &Replica::serve_keep);
  register_replica_method(kReadSnapshotMethod, &Replica::serve_snapshot);
}

DiskCondition LocalReplicaHost::check_disks() {
  uint64_t row_bytes = 0;
  for (const auto& [shard, slot] : slots_) row_bytes += slot.replica ? slot.replica->count_pending_row_bytes() : 0;
  // The log allocates up to two segments ahead.
  const uint64_t pending_bytes = row_bytes + 2 * context_.options.log.maximum_segment_bytes;
  const DiskSpace space = context_.disks.get_primary().get_space();
  DiskCondition disk{context_.disks.is_full(kDiskBlockBytes), is_reserve_low(space, pending_bytes),
                     watchdog_.measure_stall(context_.options.raft.tick_interval)};
  disk.has_stalled_upload = std::ranges::any_of(
      slots_, [](const auto& item) { return item.second.replica && item.second.replica->has_stalled_upload(); });
  // Writers can outpace the flushes. Only a small disk has a reserve that their rows could exhaust.
  disk.is_full |= space.free_bytes < space.get_reserved_bytes() / 2 + row_bytes;
  // The rows that are still in memory when the disk becomes full take at most an eighth of the reserve.
  if (space.get_available_bytes() < pending_bytes && !slots_.empty()) {
    disk.maximum_unflushed_bytes = 1 + space.get_reserved_bytes() / 8 / slots_.size();
  }
  return disk;
}

void LocalReplicaHost::write_log_if_idle() {
  if (context_.runtime.get_time() < idle_check_time_ + kIdleWriteInterval / 2) return;
  idle_check_time_ = context_.runtime.get_time();
  const LogSequence sequence = log_->get_file().get_last_sequence();
  if (std::exchange(idle_check_sequence_, sequence) != sequence) return;
  const auto found = std::ranges::find_if(slots_, [](const auto& item) { return item.second.replica != nullptr; });
  if (found != slots_.end()) found->second.replica->request_log_write();
}

void LocalReplicaHost::tick() {
  timer_.start(context_.runtime.align_delay(context_.options.raft.tick_interval), [this] { tick(); });
  // A waiting message may disprove a timeout.
  partitions_.run_partitions();
  context_.recent_blobs->remove_expired_blobs(context_.runtime.get_time());
  context_.totals->replica_count = slots_.size();
  const DiskCondition disk = check_disks();
  log_->get_file().set_space_low(disk.is_reserve_low);
  write_log_if_idle();
  for (auto& [shard, slot] : slots_) {
    if (const Status status = close_unreadable_replica(shard); !status) return report_fatal_error(status.error());
    if (!slot.replica) continue;
    slot.replica->set_slow(is_slow_);
    slot.replica->set_avoids_leadership(avoids_leadership_);
    if (!run_interruptible([&replica = *slot.replica, &disk] { replica.tick(disk); })) continue;
    if (!std::exchange(slot.had_damaged_rows, slot.replica->has_damaged_rows()) && slot.had_damaged_rows) {
      count_event<"replication.corrupt_rows_detected">();
    }
    if (slot.cleanup != Cleanup::kNone) continue;
    if (slot.replica->has_diverged()) {
      spdlog::error("shard {}: the leader's log contradicts committed entries; quarantining the local rows", shard);
      count_event<"replication.diverged_replica_discarded">();
    } else if (slot.replica->has_damaged_rows() && slot.replica->may_delete_rows_for_space()) {
      spdlog::error("shard {}: quarantining the damaged rows, to rebuild them", shard);
      count_event<"replication.corrupt_store_discarded">();
    } else if (slot.replica->should_delete_outdated_rows()) {
      spdlog::warn("shard {}: deleting the outdated rows, because the leader's smaller ones fit only instead", shard);
      count_event<"store.outdated_rows_deleted">();
      slot.needs_space_of_rows = true;
    } else {
      continue;
    }
    slot.cleanup = Cleanup::kRows;
    start_reconciling(shard);
  }
  if (!is_suspended_) log_->rewrite_replayed_states();
  remove_replaced_files();
}

void LocalReplicaHost::stop_replicas() {
  is_stopped_ = true;
  timer_.cancel();
  tasks_.cancel_all();
  for (auto& [shard, slot] : slots_) slot.replica.reset();
}

Status LocalReplicaHost::start_replica(ShardId shard, const GroupPlacement& placement, StartMode mode) {
  if (is_stopped_) return make_error(ErrorCode::kIoError, "the log has failed");
  if (placement.members.empty() ||
      std::set(placement.members.begin(), placement.members.end()).size() != placement.members.size()) {
    return make_error(ErrorCode::kInvalidArgument, "the members of shard {} are empty or contain a duplicate", shard);
  }
  Slot& slot = slots_[shard];
  slot.should_exist = true;
  if (placement.version >= slot.placement.version) {
    slot.placement = placement;
    slot.mode = mode;
  }
  if (slot.replica) {
    slot.replica->set_placement(slot.placement, slot.mode);
  } else {
    start_reconciling(shard);
  }
  return {};
}

void LocalReplicaHost::set_placement(ShardId shard, const GroupPlacement& placement) {
  if (GroupPlacement& known = placements_[shard]; !is_suspended_ && placement.version >= known.version)
    known = placement;
  const auto found = slots_.find(shard);
  if (found == slots_.end() || placement.version < found->second.placement.version) return;
  Slot& slot = found->second;
  if (placement.members != slot.placement.members) slot.mode = StartMode::kRecover;
  slot.placement = placement;
  if (slot.replica) slot.replica->set_placement(placement, StartMode::kRecover);
}

Status LocalReplicaHost::remove_replica(ShardId shard) {
  const auto found = slots_.find(shard);
  if (found == slots_.end() || is_stopped_) return make_missing_replica_error(shard);
  if (!std::exchange(found->second.should_exist, false)) return {};
  placements_.try_emplace(shard, GroupPlacement{.is_frozen = true});
  found->second.cleanup = std::max(found->second.cleanup, Cleanup::kRows);
  start_reconciling(shard);
  return {};
}

Status LocalReplicaHost::discard_replica(ShardId shard) {
  HLFS_TRY(remove_replica(shard));
  slots_.at(shard).cleanup = Cleanup::kEverything;
  return {};
}

Replica* LocalReplicaHost::find_replica(ShardId shard) const {
  const auto found = slots_.find(shard);
  if (found == slots_.end() || found->second.cleanup != Cleanup::kNone) return nullptr;
  Replica* replica = found->second.replica.get();
  return replica != nullptr && replica->has_read_failure() ? nullptr : replica;
}

bool LocalReplicaHost::force_recovery(ShardId shard, const std::vector<ServerId>& lost_servers) {
  Replica* replica = find_replica(shard);
  return replica != nullptr && replica->force_recovery(lost_servers);
}

void LocalReplicaHost::force_promotion(ShardId shard, const proto::LogPosition& last_written) {
  if (Replica* replica = find_replica(shard)) replica->force_promotion(decode_position(last_written));
}

Task<> LocalReplicaHost::prepare_stop() {
  const RaftOptions& options = context_.options.raft;
  const Instant start_time = context_.runtime.get_time();
  for (auto& [shard, slot] : slots_) {
    if (slot.replica) slot.replica->prepare_stop();
  }
  // The other leaders learn of the stop at the next tick, and may have begun a transfer before it.
  co_await sleep_for(context_.runtime, options.heartbeat_interval + options.tick_interval);
  const auto can_stop_safely = [](const auto& item) {
    return !item.second.replica || item.second.replica->can_stop_safely();
  };
  const auto is_exclusion_pending = [](const auto& item) {
    return item.second.replica && item.second.replica->is_exclusion_pending();
  };
  const auto get_timeout = [&]() -> Duration {
    // A leader finds no successor if the other servers stop too, and none of them excludes a member then.
    if (!std::ranges::all_of(slots_, can_stop_safely)) return options.lease_duration;
    return std::ranges::any_of(slots_, is_exclusion_pending) ? 2 * options.lease_duration : 0s;
  };
  while (context_.runtime.get_time() - start_time < get_timeout()) {
    co_await sleep_for(context_.runtime, options.tick_interval);
  }
}

Result<LeaderService*> LocalReplicaHost::find_service(ShardId shard) {
  const Replica* replica = find_replica(shard);
  if (replica == nullptr) return make_error(ErrorCode::kNotLeader);
  return replica->find_service();
}

bool LocalReplicaHost::is_becoming_leader(ShardId shard) const {
  const Replica* replica = find_replica(shard);
  return replica != nullptr && replica->is_becoming_leader();
}

std::optional<Term> LocalReplicaHost::attest_term(ShardId shard) {
  Replica* replica = find_replica(shard);
  return replica == nullptr ? std::nullopt : replica->attest_term();
}

std::vector<ShardId> LocalReplicaHost::list_replicas() const {
  std::vector<ShardId> shards;
  shards.reserve(slots_.size());
  for (const auto& [shard, slot] : slots_) shards.push_back(shard);
  return shards;
}

std::optional<proto::ReplicaStatus> LocalReplicaHost::get_status(ShardId shard) const {
  if (const Replica* replica = find_replica(shard)) return replica->get_status();
  const auto found = slots_.find(shard);
  if (found == slots_.end()) return std::nullopt;
  const std::optional<Error>& error = found->second.error;
  proto::ReplicaStatus status;
  status.set_shard(shard);
  status.set_is_closed(true);
  status.set_blocked_reason(error ? "cannot open the replica: " + describe_error(*error) : "the replica is opening");
  if (found->second.suspended_rows) status.set_blocked_reason("a restore has suspended the replica");
  if (!found->second.should_exist) {
    // A local disk error may never end, so the removal of the server does not wait for it.
    status.set_is_removing_blobs(!error || error->code == ErrorCode::kBusy);
    status.set_blocked_reason(error ? describe_error(*error) : "the replica is being removed");
  }
  return status;
}

const KeyValueReader* LocalReplicaHost::find_rows(ShardId shard) const {
  const Replica* replica = find_replica(shard);
  return replica == nullptr ? nullptr : &replica->get_state().get_store();
}

RowOverlay LocalReplicaHost::read_unapplied_writes(ShardId shard) const {
  const Replica* replica = find_replica(shard);
  return replica == nullptr ? RowOverlay() : replica->read_unapplied_writes();
}

std::shared_ptr<const KeyValueReader> LocalReplicaHost::pin_rows(ShardId shard) const {
  const Replica* replica = find_replica(shard);
  return replica == nullptr ? nullptr : replica->get_state().pin_rows();
}

Task<Status> LocalReplicaHost::verify_rows(ShardId shard) {
  Replica* replica = find_replica(shard);
  if (replica == nullptr) co_return make_missing_replica_error(shard);
  co_return co_await replica->verify_rows();
}

bool LocalReplicaHost::has_damaged_rows(ShardId shard) const {
  const Replica* replica = find_replica(shard);
  return replica != nullptr && replica->has_damaged_rows();
}

void LocalReplicaHost::request_blob_repair(ShardId shard, const proto::BlobReference& blob) {
  if (Replica* replica = find_replica(shard)) replica->request_blob_repair(blob);
}

BlobStore* LocalReplicaHost::find_blobs(ShardId shard) {
  Replica* replica = find_replica(shard);
  return replica == nullptr ? nullptr : &replica->get_blob_store();
}

Task<Result<Buffer>> LocalReplicaHost::read_blob(ShardId shard, proto::BlobReference blob, uint32_t offset,
                                                 uint32_t length) {
  Replica* replica = find_replica(shard);
  if (replica == nullptr) co_return make_missing_replica_error(shard);
  co_return co_await replica->read_blob(blob, offset, length);
}

}  // namespace

Task<Result<std::unique_ptr<ReplicaHost>>> ReplicaHost::open(PartitionScheduler& partitions, RpcEndpoint& rpc,
                                                             const DiskSet& disks, ServerId server_id,
                                                             ReplicationOptions options, ReplicaHostHandlers handlers) {
  auto host = std::make_unique<LocalReplicaHost>(
      partitions,
      ReplicaContext{{rpc, disks, server_id, options, std::move(handlers)}, partitions.get_process_runtime()});
  HLFS_CO_TRY(co_await host->recover_from_disk());
  co_return std::unique_ptr<ReplicaHost>(std::move(host));
}

}  // namespace hlfs
