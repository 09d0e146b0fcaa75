#include "rebalance/move.h"

#include "common/event_counter.h"
#include "layout/layout_table.h"
#include "namespace/extents.h"
#include "namespace/lock_rows.h"
#include "namespace/retained_copies.h"
#include "rebalance/action_group.h"

namespace hlfs {
namespace {

constexpr uint64_t kRequestRowBytes = 128 << 10;
constexpr uint64_t kRequestBlobBytes = 16 << 20;
constexpr Duration kBlobStagingTimeout = 60s;
// Of a request for which no writer waits. The destination fails it once one of its transfers makes no progress.
constexpr Duration kBackgroundStagingTimeout = 24h;
// Of a full request; the move of a small file costs 1.
constexpr size_t kStagingRequestCost = 4;
// After this many rounds without a lock, the rest is copied under it, so that a busy file still moves.
constexpr int kCatchUpRoundCount = 4;
// Further rounds follow while more blocks than this have changed.
constexpr size_t kLockedBlockCount = 3;
// Each round halves the written blocks, but holes and truncations are not delayed.
constexpr int kMaximumRoundCount = 32;
constexpr int kMaximumSearchedNameCount = 4096;
constexpr Duration kPingInterval = 1s;

// Like Router::call_shard(), but fails once `destination` has left a ping unanswered for `ping_timeout`.
Task<ShardResult> call_with_pings(Shard& shard, ShardId destination, ShardCall& call, Duration ping_interval,
                                  Duration ping_timeout) {
  std::optional<ShardResult> result;
  Notifier finished;
  TaskScope scope;
  scope.spawn(store_result(shard.router.call_shard(destination, call), result, &finished));
  while (!result) {
    if (co_await wait_with_timeout(shard.runtime, finished, ping_interval)) continue;
    ShardCall ping = shard.router.make_call(ping_timeout);
    ping.request.mutable_ping();
    ShardResult reply = co_await shard.router.call_shard(destination, ping);
    if (!reply && !result) co_return reply;
  }
  co_return std::move(*result);
}

std::optional<NameInDirectory> find_first_name(Batch& rows, FileId file_id) {
  std::optional<NameInDirectory> name;
  rows.scan_prefix(make_file_key(file_id, FileRow::kName), [&](std::string_view key, std::string_view /*value*/) {
    name = parse_name_key(key);
    return false;
  });
  return name;
}

}  // namespace

Move::Move(NamespaceShard& shard, Coordinator& coordinator, RebalanceLimits& limits, FileId file_id,
           ScopeGuard admission)
    : coordinator_(coordinator),
      shard_(shard),
      limits_(limits),
      file_id_(file_id),
      admission_(std::move(admission)),
      move_id_(shard_.runtime.generate_random() | 1),
      rows_(shard_.store),
      tracking_(shard_.store.track_file_writes(file_id, changed_keys_)),
      registration_(shard_.active_moves.register_move(file_id)) {}

Status Move::check_misplaced() {
  if (rows_.get_or_default<proto::Placement>(make_placement_key(file_id_)).misplaced_queue() != 0) return {};
  count_event<"move.no_longer_misplaced">();
  return make_error(ErrorCode::kConflict, "file_id={} is no longer misplaced", file_id_);
}

bool Move::is_layout_move() {
  const auto placement = rows_.get_or_default<proto::Placement>(make_placement_key(file_id_));
  return static_cast<Queue>(placement.misplaced_queue()) == Queue::kLayoutMisplaced;
}

// Prefers a name that this shard has handed off. The holder of another one may have yet to hand it off.
std::optional<NameInDirectory> Move::select_name(const proto::Placement& placement) {
  std::optional<NameInDirectory> name;
  if (const FileId directory_id{placement.released_directory_id()}; directory_id != 0) {
    int name_count = 0;
    rows_.scan_prefix(make_name_key(file_id_, directory_id, ""), [&](std::string_view key, std::string_view /*value*/) {
      name = parse_name_key(key);
      return get_bucket(hash_name(directory_id, name->name)) != placement.released_bucket() &&
             ++name_count < kMaximumSearchedNameCount;
    });
  }
  return name ? name : find_first_name(rows_, file_id_);
}

ShardId Move::guess_destination(Shard& shard, FileId file_id) {
  Batch rows(shard.store);
  const std::optional<NameInDirectory> name = find_first_name(rows, file_id);
  return name ? ShardId{shard.router.make_name_reference(name->directory_id, name->name).holder_hint()} : shard.id;
}

Task<Result<ShardId>> Move::select_destination() {
  HLFS_CO_TRY(check_misplaced());
  const auto placement = rows_.get_or_default<proto::Placement>(make_placement_key(file_id_));
  std::optional<NameInDirectory> name = select_name(placement);
  const bool follows_name = !placement.followed_name().empty();
  if (follows_name) name = {FileId{placement.followed_directory_id()}, placement.followed_name()};
  if (name) {
    ShardCall call = shard_.router.make_call(kPeerTimeout);
    proto::NameReference& reference = *call.request.mutable_lookup()->mutable_name();
    reference = shard_.router.make_name_reference(name->directory_id, name->name);
    const ShardResult reply = co_await shard_.router.call_holder(reference, call);
    if (!reply && reply.error().code != ErrorCode::kNotFound) co_return Failure(reply.error());
    destination_ = reply && reply->lookup().entry().file_id() == file_id_ ? ShardId{reply->shard()} : shard_.id;
  } else {
    const MapCache& maps = shard_.router.get_maps();
    destination_ = find_owner(*maps.find_table(maps.get_newest_epoch()), 0);  // Only the root has no name.
  }
  if (destination_ == shard_.id && follows_name) {
    set_followed_name(shard_, rows_, file_id_, {}, {});
    if (rows_.has_writes()) rows_.propose_writes();
  }
  if (destination_ == shard_.id)
    co_return make_error(ErrorCode::kConflict, "the names of file_id={} changed", file_id_);
  shard_.active_moves.get_move(file_id_) = {proto::MIGRATION_STATE_COPYING, destination_};
  co_return destination_;
}

ShardCall Move::make_staging_call(Duration timeout) {
  ShardCall call = shard_.router.make_call(timeout, Delivery::kAtMostOnce);
  call.request.mutable_stage_rows()->set_file_id(file_id_);
  call.request.mutable_stage_rows()->set_move_id(move_id_);
  call.request.mutable_stage_rows()->set_sequence(next_sequence_);
  return call;
}

// A request may wait for its limits for longer than the destination keeps staged rows.
Task<> Move::renew_staging() {
  while (true) {
    co_await sleep_for(shard_.runtime, shard_.options.handle_timeout / 2);
    if (next_sequence_ == 0) continue;
    ShardCall call = make_staging_call(kPeerTimeout);
    std::ignore = co_await shard_.router.call_shard(destination_, call);
  }
}

void Move::add_staged_blobs(proto::StageRows::Row& row) {
  std::vector<proto::BlobReference> blobs = collect_blobs(parse_row<proto::Block>(row.value()));
  std::vector<proto::BlobReference>& staged_blobs = staged_blobs_[parse_block_key(row.key())];
  for (const proto::BlobReference& blob : blobs) {
    const auto staged =
        std::ranges::find_if(staged_blobs, [&](const auto& other) { return is_same_blob(blob, other); });
    row.add_staged_blob_indexes(staged == staged_blobs.end() ? -1 : static_cast<int>(staged - staged_blobs.begin()));
    if (staged == staged_blobs.end()) staged_blob_bytes_ += blob.size();
  }
  staged_blobs = std::move(blobs);
}

bool Move::add_staged_row(std::string_view key, std::optional<std::string_view> value) {
  const FileRow kind = parse_file_row_kind(key);
  if (kind == FileRow::kInode) return true;  // The transaction carries it.
  proto::StageRows::Row& row = *staged_rows_.add_rows();
  row.set_key(std::string(key));
  if (value) row.set_value(std::string(*value));
  staged_row_bytes_ += key.size() + row.value().size();
  if (kind == FileRow::kBlock) add_staged_blobs(row);
  return static_cast<size_t>(staged_rows_.rows_size()) < shard_.options.batch_row_count &&
         staged_row_bytes_ < kRequestRowBytes && staged_blob_bytes_ < (is_link_slow_ ? kBlockBytes : kRequestBlobBytes);
}

Task<Status> Move::send_staged_rows(bool is_locked) {
  const uint64_t blob_bytes = std::exchange(staged_blob_bytes_, 0);
  const uint64_t row_bytes = std::exchange(staged_row_bytes_, 0);
  if (staged_rows_.rows().empty() && next_sequence_ > 0) co_return Status{};
  ScopeGuard transfer;
  if (blob_bytes > 0) admission_ = {};  // The destination paces blobs.
  // The excess of a copy for which writers wait delays later copies instead.
  co_await limits_.bandwidth.charge_bytes(row_bytes + blob_bytes, is_locked || is_urgent_ ? 0s : Duration::max());
  if (next_sequence_ == 0 && limits_.is_paused()) co_return make_error(ErrorCode::kConflict, "the rebalance is paused");
  if (!is_locked) {
    if (blob_bytes > 0 && !is_urgent_) transfer = co_await limits_.admit_outgoing_blobs(blob_bytes);
    HLFS_CO_TRY(check_misplaced());
  }
  co_await rows_.wait_until_committed();  // The destination can fetch only committed blobs.
  const bool delays_writers = is_locked || is_urgent_;
  const Duration blob_timeout = delays_writers ? kBlobStagingTimeout : kBackgroundStagingTimeout;
  ShardCall call = make_staging_call(blob_bytes > 0 ? blob_timeout : kPeerTimeout);
  ++next_sequence_;
  proto::StageRows& request = *call.request.mutable_stage_rows();
  request.mutable_rows()->Swap(staged_rows_.mutable_rows());
  if (const std::optional<Inode> inode = blob_bytes > 0 && !is_locked ? Inode::find(rows_, file_id_) : std::nullopt;
      inode && inode->row.attributes().allocated_bytes() > kRequestBlobBytes) {
    request.set_remaining_bytes(std::max(inode->row.attributes().allocated_bytes(), copied_bytes_ + blob_bytes) -
                                copied_bytes_);
  }
  copied_bytes_ += blob_bytes;
  request.set_is_urgent(is_urgent_);
  request.set_source_shard(shard_.id);
  request.set_is_throttled(blob_bytes > 0 && !is_locked);
  // Writers must not wait for kBlobStagingTimeout.
  Task<ShardResult> task =
      delays_writers ? call_with_pings(shard_, destination_, call, kPingInterval, kPeerTimeout)
                     : call_with_pings(shard_, destination_, call, kBlobStagingTimeout / 2, kBlobStagingTimeout / 2);
  const Instant start_time = shard_.runtime.get_time();
  ScopeGuard wait = blob_bytes > 0 ? limits_.waits.register_wait(proto::BOTTLENECK_TRANSFERS) : ScopeGuard();
  HLFS_CO_TRY_ASSIGN(const proto::ShardReply reply, co_await task);
  wait = {};
  is_link_slow_ |= shard_.runtime.get_time() - start_time > kBlobStagingTimeout / 2;
  for (const uint32_t index : reply.stage_rows().skipped_indexes()) {
    const std::string& key = request.rows().at(static_cast<int>(index)).key();
    changed_keys_.insert(key);
    staged_blobs_.erase(parse_block_key(key));
  }
  round_block_count_ += std::ranges::count(request.rows(), FileRow::kBlock,
                                           [](const auto& row) { return parse_file_row_kind(row.key()); });
  if (is_urgent_) shard_.active_moves.report_progress();
  const uint64_t precopied_bytes = reply.stage_rows().precopied_bytes();
  if (precopied_bytes == 0) co_return Status{};
  limits_.bandwidth.refund_bytes(precopied_bytes);
  transfer = {};
  // No transfer has paced this move.
  if (precopied_bytes == blob_bytes && !is_locked)
    admission_ = co_await limits_.admit_move(destination_, 1, /*is_continuation=*/true);
  co_return Status{};
}

Task<Status> Move::copy_rows() {
  TaskScope renewal;
  renewal.spawn(renew_staging());
  const std::string end = make_prefix_end(make_file_prefix(file_id_));
  const std::optional<Inode> inode = Inode::find(rows_, file_id_);
  const uint64_t initial_size = inode ? inode->row.attributes().size() : 0;
  // Without this bound, the scan would follow a writer that fills a hole.
  int64_t remaining_block_count = inode ? inode->row.attributes().allocated_bytes() / kBlockBytes + 1 : 0;
  for (std::string cursor = make_file_prefix(file_id_); !cursor.empty();) {
    if (next_sequence_ > 0) {
      admission_ = {};
      admission_ = co_await limits_.admit_move(destination_, kStagingRequestCost, /*is_continuation=*/true);
    }
    rows_.scan_page(cursor, end, [&](std::string_view key, std::string_view value) {
      // A later round copies a changed row. The scan would otherwise follow a growing file without end.
      // That round may exceed the bandwidth limit, so the blocks below initial_size are never left to it.
      const bool is_initial_block = parse_file_row_kind(key) == FileRow::kBlock &&
                                    parse_block_key(key) * kBlockBytes < initial_size && remaining_block_count-- > 0;
      return (!is_initial_block && changed_keys_.contains(std::string(key))) || add_staged_row(key, value);
    });
    HLFS_CO_TRY(co_await send_staged_rows(false));
  }
  co_return Status{};
}

Task<Status> Move::copy_changed_rows(bool is_locked) {
  for (const std::string& key : std::exchange(changed_keys_, {})) {
    count_event<"move.changed_row_copied">();
    changed_keys_.erase(key);
    if (!add_staged_row(key, rows_.get_bytes(key))) HLFS_CO_TRY(co_await send_staged_rows(is_locked));
  }
  co_return co_await send_staged_rows(is_locked);
}

size_t Move::count_changed_blocks() const {
  // Block keys are the first of a file.
  const auto end = changed_keys_.lower_bound(make_prefix_end(make_file_key(file_id_, FileRow::kBlock)));
  return changed_keys_.size() - std::distance(end, changed_keys_.end());
}

Task<Status> Move::catch_up_with_writers() {
  TaskScope renewal;
  renewal.spawn(renew_staging());
  shard_.active_moves.get_move(file_id_).delays_writes = [this] {
    return is_urgent_ && count_changed_blocks() > round_block_count_ / 3;
  };
  const ScopeGuard write_delay([this] {
    shard_.active_moves.get_move(file_id_).delays_writes = {};
    shard_.active_moves.report_progress();
  });
  for (int round = 0; round < kMaximumRoundCount && !changed_keys_.empty(); ++round) {
    const size_t block_count = count_changed_blocks();
    if (round >= kCatchUpRoundCount && block_count <= kLockedBlockCount) break;
    is_urgent_ |= block_count > kLockedBlockCount && block_count > round_block_count_ / 2;
    round_block_count_ = 0;
    HLFS_CO_TRY(co_await copy_changed_rows(false));
  }
  co_return Status{};
}

void Move::add_actions(std::vector<AddressedAction>& actions) {
  const Inode inode = Inode::find(rows_, file_id_).value();
  HLFS_CHECK(changed_keys_.empty(), "file_id={} changed under its locks", file_id_);
  HLFS_CHECK(destination_ != shard_.id, "file_id={} is at its destination", file_id_);
  proto::Action::InstallInode& install =
      *actions.emplace_back(destination_, proto::Action()).second.mutable_install_inode();
  *install.mutable_inode() = inode.row;
  install.mutable_inode()->set_generation(inode.row.generation() + 1);
  install.mutable_inode()->set_departure_shard(shard_.id);
  install.mutable_inode()->set_departure_change_time(inode.row.attributes().change_time());
  install.set_move_id(move_id_);
  install.set_is_layout_move(is_layout_move());
  overdue_client_ids_.clear();
  for (const uint64_t client_id : LockRows(rows_, file_id_).list_holders()) {
    const std::optional<Duration> timeout = shard_.handles.find_overdue_timeout(file_id_, client_id);
    if (!timeout) continue;
    overdue_client_ids_.push_back(client_id);
    proto::Action::InstallInode::OverdueHolder& holder = *install.add_overdue_holders();
    holder.set_client_id(client_id);
    holder.set_remaining_timeout_ns(timeout->count());
  }
  if (const ShardId birth_shard = get_birth_shard(file_id_); birth_shard != destination_) {
    proto::Action::SetForward& forward =
        *actions.emplace_back(birth_shard, proto::Action()).second.mutable_set_forward();
    forward.set_file_id(file_id_);
    forward.mutable_forward()->set_home(destination_);
    forward.mutable_forward()->set_generation(inode.row.generation() + 1);
  }
}

Status Move::check_overdue_holders() {
  const auto is_overdue = [this](uint64_t id) { return shard_.handles.find_overdue_timeout(file_id_, id).has_value(); };
  if (std::ranges::all_of(overdue_client_ids_, is_overdue)) return {};
  return make_error(ErrorCode::kConflict, "an overdue holder has renewed its locks on file_id={}", file_id_);
}

void Move::erase_source_rows(Batch& rows) {
  Inode inode = Inode::find(rows, file_id_).value();
  if (is_layout_move() && !inode.is_directory()) {
    update_shard_state(rows, [&](proto::ShardState& state) {
      state.set_moved_file_count(state.moved_file_count() + 1);
      state.set_moved_bytes(state.moved_bytes() + static_cast<int64_t>(inode.get_attributes().allocated_bytes()));
    });
  }
  retain_copy(shard_, rows, inode);
  shard_.router.cache_home(file_id_, destination_);
  update_placement(shard_, rows, file_id_, 0);
  count_event<"move.committed">();
}

Task<Status> Move::commit_moves(std::vector<Move*> moves, Timestamp priority) {
  NamespaceShard& shard = moves.front()->shard_;
  Batch rows(shard.store);
  Transaction transaction(moves.front()->coordinator_, rows, priority, 0);

  // 1. Stop changes of the files. Reads continue until the decision.
  std::vector<FileId> file_ids;
  for (Move* move : moves) {
    const FileId file_id = file_ids.emplace_back(move->file_id_);
    HLFS_CO_TRY(co_await transaction.acquire_locks(
        {make_inode_lock(file_id), make_names_lock(file_id), make_grants_lock(file_id)}));
    shard.active_moves.get_move(file_id).state = proto::MIGRATION_STATE_COMMITTING;
  }
  co_await reach_batch_step(shard, "move.locked", file_ids);
  std::vector<AddressedAction> actions;
  for (Move* move : moves) {
    if (Status status = co_await move->copy_changed_rows(true); !status) {
      move->is_staging_incomplete_ = true;
      co_return status;
    }
    HLFS_CO_TRY(move->check_misplaced());
    move->add_actions(actions);
  }

  // 2. Prepare the inodes at the destination and the forward rows at the birth shards.
  HLFS_CO_TRY(co_await prepare_in_groups(transaction, std::move(actions)));
  co_await reach_batch_step(shard, "move.prepared", file_ids);

  // 3. Decide.
  for (Move* move : moves) HLFS_CO_TRY(move->check_misplaced());
  for (Move* move : moves) HLFS_CO_TRY(move->check_overdue_holders());
  for (Move* move : moves) move->erase_source_rows(rows);
  transaction.commit();
  if (moves.size() > 1) count_event<"move.batch_committed">();
  co_await rows.wait_until_committed();
  co_await reach_batch_step(shard, "move.committed", file_ids);
  co_return Status{};
}

Task<Status> Move::commit_move(Batcher<Move*>& batcher) {
  HLFS_CO_TRY(check_misplaced());
  ScopeGuard lease_revocation;
  if (Inode::find(rows_, file_id_).value().is_directory()) {
    admission_ = {};
    lease_revocation = co_await shard_.leases.revoke(file_id_);
  }
  // A file with many rows or recent changes would keep the others of a batch locked. After a conflict, each move of the
  // batch continues alone.
  bool joins_batch = next_sequence_ == 1 && changed_keys_.empty();
  const auto run_attempt = [&](Timestamp priority) {
    return std::exchange(joins_batch, false) ? batcher.submit_item(this) : commit_moves({this}, priority);
  };
  co_return co_await retry_conflicts(shard_, run_attempt,
                                     [this] { return !is_staging_incomplete_ && check_misplaced(); });
}

Task<> Move::cancel_staging() {
  ShardCall call = make_staging_call(kPeerTimeout / 10);
  call.request.mutable_stage_rows()->set_is_canceled(true);
  // If this fails, the destination deletes the rows after a timeout.
  std::ignore = co_await shard_.router.call_shard(destination_, call);
}

Task<Status> Move::transfer_inode(Batcher<Move*>& batcher) {
  co_await shard_.reach_step("move.selected", file_id_);
  Status status = co_await copy_rows();
  if (status) co_await shard_.reach_step("move.staged", file_id_);
  if (status) status = co_await catch_up_with_writers();
  if (status) status = co_await commit_move(batcher);
  if (!status) co_await cancel_staging();
  co_return status;
}

}  // namespace hlfs
