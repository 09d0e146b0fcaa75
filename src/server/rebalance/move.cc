#include "rebalance/move.h"

#include "common/event_counter.h"
#include "layout/layout_table.h"
#include "namespace/extents.h"
#include "namespace/reclamation.h"
#include "rebalance/action_group.h"

namespace hlfs {
namespace {

constexpr uint64_t kRequestRowBytes = 128 << 10;
constexpr uint64_t kRequestBlobBytes = 16 << 20;
constexpr Duration kBlobStagingTimeout = 60s;
// Of a full request; the move of a small file costs 1.
constexpr size_t kStagingRequestCost = 4;
// After this many rounds without a lock, the rest is copied under it, so that a busy file still moves.
constexpr int kCatchUpRoundCount = 4;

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

Task<Result<ShardId>> Move::select_destination() {
  HLFS_CO_TRY(check_misplaced());
  std::optional<NameInDirectory> name;
  rows_.scan_prefix(make_file_key(file_id_, FileRow::kName), [&](std::string_view key, std::string_view /*value*/) {
    name = parse_name_key(key);
    return false;
  });
  const auto placement = rows_.get_or_default<proto::Placement>(make_placement_key(file_id_));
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

bool Move::add_staged_row(std::string_view key, std::optional<std::string_view> value) {
  const FileRow kind = parse_file_row_kind(key);
  if (kind == FileRow::kInode) return true;  // The transaction carries it.
  proto::StageRows::Row& row = *staged_rows_.add_rows();
  row.set_key(std::string(key));
  if (value) row.set_value(std::string(*value));
  staged_row_bytes_ += key.size() + row.value().size();
  if (kind == FileRow::kBlock)
    staged_blob_bytes_ += count_blob_bytes(collect_blobs(parse_row<proto::Block>(row.value())));
  return static_cast<size_t>(staged_rows_.rows_size()) < shard_.options.batch_row_count &&
         staged_row_bytes_ < kRequestRowBytes && staged_blob_bytes_ < kRequestBlobBytes;
}

Task<Status> Move::send_staged_rows(bool is_locked) {
  const uint64_t blob_bytes = std::exchange(staged_blob_bytes_, 0);
  const uint64_t row_bytes = std::exchange(staged_row_bytes_, 0);
  if (staged_rows_.rows().empty() && next_sequence_ > 0) co_return Status{};
  ScopeGuard transfer;
  if (blob_bytes > 0) admission_ = {};  // The destination paces blobs.
  // Only the expiry of staged rows is a reason to exceed the limit, and the first request has none.
  const Duration timeout = next_sequence_ == 0 ? Duration::max() : shard_.options.handle_timeout;
  co_await limits_.bandwidth.charge_bytes(row_bytes + blob_bytes, is_locked ? 0s : timeout);
  if (next_sequence_ == 0 && limits_.is_paused()) co_return make_error(ErrorCode::kConflict, "the rebalance is paused");
  if (!is_locked) {
    if (blob_bytes > 0) transfer = co_await limits_.outgoing_blob_bytes.acquire(blob_bytes);
    HLFS_CO_TRY(check_misplaced());
  }
  co_await rows_.wait_until_committed();  // The destination can fetch only committed blobs.
  ShardCall call = shard_.router.make_call(blob_bytes > 0 ? kBlobStagingTimeout : kPeerTimeout, Delivery::kAtMostOnce);
  proto::StageRows& request = *call.request.mutable_stage_rows();
  request.Swap(&staged_rows_);
  request.set_file_id(file_id_);
  request.set_move_id(move_id_);
  request.set_sequence(next_sequence_++);
  request.set_source_shard(shard_.id);
  request.set_is_throttled(blob_bytes > 0 && !is_locked);
  HLFS_CO_TRY_ASSIGN(const proto::ShardReply reply, co_await shard_.router.call_shard(destination_, call));
  for (const uint32_t index : reply.stage_rows().skipped_indexes())
    changed_keys_.insert(request.rows().at(static_cast<int>(index)).key());
  const uint64_t precopied_bytes = reply.stage_rows().precopied_bytes();
  if (precopied_bytes == 0) co_return Status{};
  limits_.bandwidth.refund_bytes(precopied_bytes);
  transfer = {};
  // No transfer has paced this move.
  if (precopied_bytes == blob_bytes && !is_locked)
    admission_ = co_await limits_.moves.admit_step(1, /*is_continuation=*/true);
  co_return Status{};
}

Task<Status> Move::copy_rows() {
  const std::string end = make_prefix_end(make_file_prefix(file_id_));
  for (std::string cursor = make_file_prefix(file_id_); !cursor.empty();) {
    if (next_sequence_ > 0) {
      admission_ = {};
      admission_ = co_await limits_.moves.admit_step(kStagingRequestCost, /*is_continuation=*/true);
    }
    // The scan reads the current value of every later row.
    changed_keys_.erase(changed_keys_.lower_bound(cursor), changed_keys_.end());
    rows_.scan(std::exchange(cursor, {}), end, [&](std::string_view key, std::string_view value) {
      if (!add_staged_row(key, value)) cursor = make_next_key(key);
      return cursor.empty();
    });
    HLFS_CO_TRY(co_await send_staged_rows(false));
  }
  co_return Status{};
}

Task<Status> Move::copy_changed_rows(bool is_locked) {
  for (const std::string& key : std::exchange(changed_keys_, {})) {
    count_event<"move.changed_row_copied">();
    if (!add_staged_row(key, rows_.get_bytes(key))) HLFS_CO_TRY(co_await send_staged_rows(is_locked));
  }
  co_return co_await send_staged_rows(is_locked);
}

void Move::add_actions(std::vector<AddressedAction>& actions) {
  const Inode inode = Inode::find(rows_, file_id_).value();
  HLFS_CHECK(changed_keys_.empty(), "file_id={} changed under its locks", file_id_);
  HLFS_CHECK(destination_ != shard_.id, "file_id={} is at its destination", file_id_);
  proto::Action::InstallInode& install =
      *actions.emplace_back(destination_, proto::Action()).second.mutable_install_inode();
  *install.mutable_inode() = inode.row;
  install.mutable_inode()->set_generation(inode.row.generation() + 1);
  install.set_move_id(move_id_);
  install.set_is_layout_move(is_layout_move());
  if (const ShardId birth_shard = get_birth_shard(file_id_); birth_shard != destination_) {
    proto::Action::SetForward& forward =
        *actions.emplace_back(birth_shard, proto::Action()).second.mutable_set_forward();
    forward.set_file_id(file_id_);
    forward.mutable_forward()->set_home(destination_);
    forward.mutable_forward()->set_generation(inode.row.generation() + 1);
  }
}

void Move::erase_source_rows(Batch& rows) {
  Inode inode = Inode::find(rows, file_id_).value();
  if (is_layout_move() && !inode.is_directory()) {
    update_shard_state(rows, [&](proto::ShardState& state) {
      state.set_moved_file_count(state.moved_file_count() + 1);
      state.set_moved_bytes(state.moved_bytes() + static_cast<int64_t>(inode.get_attributes().allocated_bytes()));
    });
  }
  erase_file(shard_, rows, inode);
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
  ShardCall call = shard_.router.make_call(kPeerTimeout / 10, Delivery::kAtMostOnce);
  proto::StageRows& request = *call.request.mutable_stage_rows();
  request.set_file_id(file_id_);
  request.set_move_id(move_id_);
  request.set_is_canceled(true);
  // If this fails, the destination deletes the rows after a timeout.
  std::ignore = co_await shard_.router.call_shard(destination_, call);
}

Task<Status> Move::transfer_inode(Batcher<Move*>& batcher) {
  co_await shard_.reach_step("move.selected", file_id_);
  Status status = co_await copy_rows();
  if (status) co_await shard_.reach_step("move.staged", file_id_);
  for (int round = 0; status && round < kCatchUpRoundCount && !changed_keys_.empty(); ++round) {
    status = co_await copy_changed_rows(false);
  }
  if (status) status = co_await commit_move(batcher);
  if (!status) co_await cancel_staging();
  co_return status;
}

}  // namespace hlfs
