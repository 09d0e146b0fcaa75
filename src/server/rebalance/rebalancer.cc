#include "rebalance/rebalancer.h"

#include "common/event_counter.h"
#include "namespace/inode.h"
#include "namespace/interim_holder.h"
#include "rebalance/precopied_blobs.h"
#include "rebalance/repair.h"

namespace hlfs {
namespace {

// Moves to a destination that has failed are skipped for this long, so that they do not hold up the others.
constexpr Duration kDestinationRetryDelay = 2s;
// All servers adopt a table at the same instant, while clients connect to the new ones. A random delay keeps their
// first batches apart.
constexpr Duration kMaximumStartDelay = 200ms;
constexpr Duration kRebuildPollInterval = 500ms;
constexpr Duration kProbeLifetime = 2s;
// The staging requests of one batch may finish with consecutive log writes.
constexpr Duration kMoveBatchDelay = 2ms;

uint64_t get_first_order(Batch& rows, Queue queue) { return rows.find_first_item(queue).value_or(QueueItem{}).order; }

bool is_rebuilding(const Shard& shard) {
  const proto::ShardRecord& record = shard.router.get_maps().get_map()->shards(shard.id);
  return record.is_moving() && std::ranges::any_of(record.members(), [&](uint32_t member) {
           return shard.leadership.is_rebuilding_on(ServerId{member});
         });
}

}  // namespace

Rebalancer::Rebalancer(NamespaceShard& shard, Coordinator& coordinator, ServerLimits& server_limits)
    : coordinator_(coordinator),
      shard_(shard),
      adopted_epoch_(shard_.read_state().adopted_epoch()),
      limits_(shard_, server_limits),
      directories_(shard_,
                   {.queue = Queue::kDirectory,
                    .concurrency = handoff_concurrency_,
                    .process = [this](QueueItem item) { return update_directory(item.file_id); },
                    .pass_interval = 20ms,
                    .get_order_limit = [this] { return limits_.is_paused() ? 0 : adopted_epoch_.value; },
                    .is_postponed = [this](QueueItem item) { return is_handoff_postponed(shard_, item.file_id); }}),
      layout_moves_(shard_, make_move_settings(Queue::kLayoutMisplaced, 0s)),
      rename_moves_(shard_, make_move_settings(Queue::kRenameMisplaced, shard_.options.move_delay)),
      repairs_(shard_, {.queue = Queue::kRepair, .concurrency = repair_concurrency_, .process = [this](QueueItem item) {
                          return repair_entries(shard_, limits_, item);
                        }}) {
  tasks_.spawn(follow_map());
  tasks_.spawn(delete_unclaimed_blobs(shard_));
}

QueueWorker::Settings Rebalancer::make_move_settings(Queue queue, Duration item_delay) {
  return {.queue = queue,
          .concurrency = move_concurrency_,
          .process = [this](QueueItem item) { return move_file(item.file_id); },
          .item_delay = item_delay,
          .get_order_limit = [this] { return limits_.is_paused() ? 0 : std::numeric_limits<uint64_t>::max(); }};
}

void Rebalancer::adopt_newest_table() {
  const LayoutEpoch epoch = shard_.router.get_maps().get_newest_epoch();
  if (epoch <= adopted_epoch_) return;
  adopted_epoch_ = epoch;
  progress_.restart_measurement();
  limits_.scheduler.delay_batches(shard_.runtime.generate_delay(kMaximumStartDelay));
  Batch rows(shard_.store);
  update_shard_state(rows, [&](proto::ShardState& state) {
    const MapCache& maps = shard_.router.get_maps();
    if (const proto::LayoutTable* old_table = maps.find_table(LayoutEpoch{state.adopted_epoch()})) {
      estimate_undiscovered_moves(shard_.id, *old_table, *maps.find_table(epoch), state);
    }
    state.set_outdated_directory_count(state.directory_count());
    state.set_adopted_epoch(epoch);
    state.clear_moved_file_count();
    state.clear_moved_bytes();
  });
  update_placement(shard_, rows, kRootId, 0, Queue::kLayoutMisplaced);
  rows.propose_writes();
}

Task<> Rebalancer::follow_map() {
  while (true) {
    adopt_newest_table();
    for (QueueWorker* worker : {&directories_, &layout_moves_, &rename_moves_}) worker->start_pass();
    const std::string settings = shard_.router.get_maps().get_map()->rebalance().SerializeAsString();
    co_await shard_.router.get_maps().wait_for_change();
    if (settings != shard_.router.get_maps().get_map()->rebalance().SerializeAsString()) {
      progress_.restart_measurement();
    }
  }
}

Task<Status> Rebalancer::update_directory(FileId directory_id) {
  HLFS_CO_TRY(co_await layout_updater_.update_layout(directory_id, adopted_epoch_));
  progress_.record_updated_directory();
  co_return Status{};
}

Batcher<Move*>& Rebalancer::get_move_batcher(ShardId destination) {
  const auto commit_moves = [this](std::vector<Move*> moves) {
    return Move::commit_moves(std::move(moves), shard_.router.get_clock().generate_timestamp());
  };
  return move_batchers_.try_emplace(destination, shard_.runtime, kRebalanceBatchSize, kMoveBatchDelay, commit_moves)
      .first->second;
}

// A move also prepares the forward row on the file's birth shard. If that shard were unreachable, the transaction would
// lock every file of its batch until the timeout, and then fail for all of them.
Task<Status> Rebalancer::check_birth_shard(FileId file_id) {
  const ShardId birth_shard = get_birth_shard(file_id);
  if (birth_shard == shard_.id) co_return Status{};
  BirthShardProbe& probe = birth_shard_probes_[birth_shard];
  // After a failure, only one move at a time occupies a slot while it waits.
  if (!probe.status && probe.mutex.get_used_count() > 0) co_return probe.status;
  const ScopeGuard lock = co_await probe.mutex.acquire();
  if (shard_.runtime.get_time() < probe.expiry) co_return probe.status;
  ShardCall call = shard_.router.make_call(kPeerTimeout);
  call.request.mutable_ping();
  const ShardResult reply = co_await shard_.router.call_shard(birth_shard, call);
  probe.expiry = shard_.runtime.get_time() + kProbeLifetime;
  probe.status = {};
  if (!reply) {
    count_event<"move.birth_shard_unreachable">();
    probe.status =
        make_error(reply.error().code, "cannot reach birth shard {}: {}", birth_shard, describe_error(reply.error()));
  }
  co_return probe.status;
}

Task<Status> Rebalancer::move_file(FileId file_id) {
  // The drain of a lost server's shard would share the leader's link with its rebuild, and double the time without a
  // third replica.
  while (is_rebuilding(shard_)) {
    count_event<"move.postponed_for_rebuild">();
    const ScopeGuard wait = limits_.waits.register_wait(proto::BOTTLENECK_REBUILD);
    co_await sleep_for(shard_.runtime, kRebuildPollInterval);
  }
  co_await limits_.bandwidth.charge_bytes(0, Duration::max());
  HLFS_CO_TRY(co_await check_birth_shard(file_id));
  ScopeGuard admission = co_await limits_.admit_move(Move::guess_destination(shard_, file_id));
  if (limits_.is_paused() || shard_.active_moves.contains(file_id)) co_return Status{};
  Move move(shard_, coordinator_, limits_, file_id, std::move(admission));
  HLFS_CO_TRY_ASSIGN(const ShardId destination, co_await move.select_destination());
  DestinationState& state = destinations_[destination];
  if (shard_.runtime.get_time() < state.retry_time) co_return state.status;
  const auto placement = Batch(shard_.store).get_or_default<proto::Placement>(make_placement_key(file_id));
  const Status status = co_await move.transfer_inode(get_move_batcher(destination));
  if (status && static_cast<Queue>(placement.misplaced_queue()) == Queue::kLayoutMisplaced) {
    progress_.record_move(placement.misplaced_bytes());
  }
  if (status) state.was_full = false;
  if (status || status.error().code == ErrorCode::kConflict) co_return status;
  count_event<"move.failed">();
  // A full leader transfers its leadership, so some attempts fail without naming that cause.
  const bool is_full = has_error(status, ErrorCode::kNoSpace);
  const Failure failure =
      make_error(status.error().code, "cannot move to shard {}: {}{}", destination, describe_error(status.error()),
                 state.was_full && !is_full ? "; an earlier attempt found no free space there" : "");
  state.was_full |= is_full;
  // A file that is damaged or too large must not block the others.
  if (status.error().code != ErrorCode::kCorruption && status.error().code != ErrorCode::kFileTooLarge) {
    state.status = failure;
    state.retry_time = shard_.runtime.get_time() + kDestinationRetryDelay;
  }
  co_return failure;
}

void Rebalancer::add_to_report(Batch& rows, proto::ShardReport& report) {
  const uint64_t oldest_epoch = get_first_order(rows, Queue::kDirectory);
  report.set_has_outdated_directories((oldest_epoch != 0 && oldest_epoch < adopted_epoch_) ||
                                      shard_.widening.has_pending_requests());
  report.set_has_only_postponed_handoffs(directories_.has_only_postponed_items());
  const uint64_t stored_epoch = report.state().adopted_epoch();  // That of new directories.
  report.set_oldest_used_epoch(oldest_epoch == 0 ? stored_epoch : std::min(oldest_epoch, stored_epoch));
  const uint64_t layout_index =
      report.state().layout_misplaced_count() > 0 ? get_first_order(rows, Queue::kLayoutMisplaced) : 0;
  const uint64_t rename_index =
      report.state().rename_misplaced_count() > 0 ? get_first_order(rows, Queue::kRenameMisplaced) : 0;
  const bool has_both = layout_index != 0 && rename_index != 0;
  report.set_oldest_misplaced_index(has_both ? std::min(layout_index, rename_index) : layout_index + rename_index);
  report.set_oldest_repair_index(get_first_order(rows, Queue::kRepair));
  *report.mutable_layout_work_rates() = progress_.get_rates();
  report.set_bottleneck(limits_.find_bottleneck());
  report.set_copying_count(shard_.active_moves.size());
  const bool has_layout_repairs =
      report.oldest_repair_index() != 0 && report.oldest_repair_index() <= report.state().layout_arrival_index();
  if (report.has_outdated_directories() || layout_index != 0 || has_layout_repairs) report.set_has_layout_work(true);
  for (QueueWorker* worker : {&directories_, &layout_moves_, &rename_moves_, &repairs_}) {
    if (report.blocked_reason().empty()) report.set_blocked_reason(worker->get_blocked_reason());
  }
  precopier_.add_to_report(report);
  if (report.state().precopied_bytes() > 0) report.set_has_cleanup_work(true);
}

}  // namespace hlfs
