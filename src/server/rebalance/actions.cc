#include "rebalance/actions.h"

#include "common/event_counter.h"
#include "namespace/content.h"
#include "namespace/directory_times.h"
#include "namespace/entries.h"

namespace hlfs {
namespace {

// A followed name is a second copy that estimate_handoff_bytes omits, so only the first rows of a log entry get one.
// The other files still move unless their shard has further entries for them.
constexpr size_t kMaximumFollowingRowCount = 4096;

void record_released_name(const Shard& shard, Batch& rows, FileId file_id, FileId directory_id, Bucket bucket) {
  const auto inode = rows.peek<proto::Inode>(make_file_key(file_id, FileRow::kInode));
  if (!inode || inode->attributes().link_count() <= 1) return;
  auto placement = rows.get<proto::Placement>(make_placement_key(file_id)).value();
  const LayoutEpoch epoch = shard.router.get_maps().get_newest_epoch();
  if (placement.released_epoch() == epoch && std::pair(placement.released_directory_id(), placement.released_bucket()) <
                                                 std::pair(directory_id.value, bucket)) {
    return;
  }
  placement.set_released_epoch(epoch);
  placement.set_released_directory_id(directory_id);
  placement.set_released_bucket(bucket);
  rows.put(make_placement_key(file_id), placement);
}

FileId get_file_id(const proto::Action::InstallInode& action) { return FileId{action.inode().attributes().file_id()}; }

}  // namespace

bool is_rebalance_action(const proto::Action& action) {
  return action.has_group() || action.has_release_buckets() || action.has_adopt_buckets() ||
         action.has_install_inode() || action.has_set_forward();
}

LockSet RebalanceActions::get_locks(const proto::Action& action) {
  switch (action.kind_case()) {
    case proto::Action::kReleaseBuckets:
      return make_bucket_locks(FileId{action.release_buckets().directory_id()},
                               BucketSet(action.release_buckets().buckets()));
    case proto::Action::kAdoptBuckets:
      return make_bucket_locks(FileId{action.adopt_buckets().directory_id()},
                               BucketSet(action.adopt_buckets().buckets()));
    case proto::Action::kInstallInode:
      return {make_inode_lock(get_file_id(action.install_inode()))};
    case proto::Action::kSetForward:
      return {make_inode_lock(FileId{action.set_forward().file_id()})};
    case proto::Action::kGroup: {
      LockSet locks;
      for (const proto::Action& member : action.group().actions()) {
        std::ranges::copy(get_locks(member), std::back_inserter(locks));
      }
      return locks;
    }
    default:
      return {};
  }
}

Task<Result<PreparedAction>> RebalanceActions::prepare_action(proto::Action& action, LockOwner owner, Batch& rows) {
  return action.has_group() ? prepare_group(action, owner, rows) : prepare_widening(action, owner, rows);
}

Task<Result<PreparedAction>> RebalanceActions::prepare_group(proto::Action& action, LockOwner owner, Batch& rows) {
  size_t entry_limit = shard_.options.batch_row_count;
  for (proto::Action& member : *action.mutable_group()->mutable_actions()) {
    if (member.has_release_buckets()) limit_release(*member.mutable_release_buckets(), rows, entry_limit);
  }
  PreparedAction prepared;
  HLFS_CO_TRY_ASSIGN(prepared.locks, co_await shard_.locks.acquire(get_locks(action), owner));
  for (const proto::Action& member : action.group().actions()) {
    HLFS_CO_TRY(check_action(member, rows, *prepared.result.add_group_results()));
  }
  co_return prepared;
}

void RebalanceActions::limit_release(proto::Action::ReleaseBuckets& release, Batch& rows, size_t& entry_limit) {
  const FileId directory_id{release.directory_id()};
  const BucketSet buckets(release.buckets());
  const auto is_writable = [this](const Lock& lock) { return shard_.locks.is_writable(lock); };
  if (release.is_optional() && !std::ranges::all_of(make_bucket_locks(directory_id, buckets), is_writable)) {
    count_event<"handoff.locked_buckets_skipped">();
    return release.clear_buckets();
  }
  *release.mutable_buckets() = select_bucket_batch(rows, directory_id, buckets, entry_limit).to_proto();
}

Status RebalanceActions::check_action(const proto::Action& action, Batch& rows, proto::ActionResult& result) {
  if (action.has_release_buckets()) return read_released_entries(action.release_buckets(), rows, result);
  if (action.has_adopt_buckets()) return check_free_space(shard_);
  if (!action.has_install_inode()) return {};
  const FileId file_id = get_file_id(action.install_inode());
  if (rows.get_or_default<proto::Residue>(make_residue_key(file_id)).move_id() != action.install_inode().move_id()) {
    count_event<"move.staged_rows_lost">();
    return make_error(ErrorCode::kConflict, "the staged rows of file_id={} were discarded", file_id);
  }
  return {};
}

Status RebalanceActions::read_released_entries(const proto::Action::ReleaseBuckets& release, Batch& rows,
                                               proto::ActionResult& result) {
  const FileId directory_id{release.directory_id()};
  const BucketSet buckets(release.buckets());
  shard_.ranges.discard_pending_copies(directory_id);
  *result.mutable_buckets() = release.buckets();
  *result.mutable_entry_change() = read_entry_change(shard_, rows, directory_id);
  size_t byte_count = 0;
  scan_buckets(rows, directory_id, buckets, [&](std::string_view key, std::string_view value) {
    const proto::NamedEntry& entry = *result.add_entries() = parse_entry_row(key, value);
    byte_count += estimate_handoff_bytes(entry);
    return byte_count <= kMaximumHandoffBytes;
  });
  if (byte_count > kMaximumHandoffBytes) {
    count_event<"handoff.bucket_too_large">();
    return make_error(ErrorCode::kTooLarge,
                      "directory_id={} has too many names that share a hash bucket, such as rsync's temporary "
                      "names of one file; delete or rename some",
                      directory_id);
  }
  return {};
}

Task<Result<PreparedAction>> RebalanceActions::prepare_widening(proto::Action& action, LockOwner owner, Batch& rows) {
  if (!action.release_buckets().keeps_entries())
    co_return make_error(ErrorCode::kInvalidArgument, "action kind {} needs a group", action.kind_case() + 0);
  proto::Action::ReleaseBuckets& release = *action.mutable_release_buckets();
  const FileId directory_id{release.directory_id()};
  PreparedAction prepared;
  HLFS_CO_TRY_ASSIGN(prepared.locks, co_await shard_.locks.acquire(get_locks(action), owner));
  shard_.ranges.discard_pending_copies(directory_id);
  BucketSet empty_buckets(release.buckets());
  scan_buckets(rows, directory_id, BucketSet(release.buckets()), [&](std::string_view key, std::string_view /*value*/) {
    const Bucket bucket = get_bucket(parse_entry_hash(key));
    empty_buckets = empty_buckets - BucketSet(bucket, bucket + 1);
    return true;
  });
  *prepared.result.mutable_buckets() = *release.mutable_buckets() = empty_buckets.to_proto();
  *prepared.result.mutable_entry_change() = read_entry_change(shard_, rows, directory_id);
  co_return prepared;
}

void RebalanceActions::apply_action(const proto::Action& action, Batch& rows) {
  for (const proto::Action& member : action.group().actions()) apply_action(member, rows);
  if (action.has_release_buckets()) return apply_release(action.release_buckets(), rows);
  if (action.has_adopt_buckets()) return apply_adopt(action.adopt_buckets(), rows);
  if (action.has_install_inode()) return apply_install(action.install_inode(), rows);
  if (action.has_set_forward()) {
    const FileId file_id{action.set_forward().file_id()};
    const proto::Forward& forward = action.set_forward().forward();
    HLFS_CHECK(get_birth_shard(file_id) == shard_.id && forward.home() != shard_.id,
               "shard {} cannot forward file_id={} to shard {}", shard_.id, file_id, forward.home());
    const auto old_forward = rows.peek<proto::Forward>(make_forward_key(file_id));
    // A duplicate inode has moved, which only a data loss can leave. fsck finds it without the forward row.
    if (old_forward && old_forward->generation() >= forward.generation()) return;
    rows.put(make_forward_key(file_id), forward);
  }
}

void RebalanceActions::apply_release(const proto::Action::ReleaseBuckets& action, Batch& rows) {
  const FileId directory_id{action.directory_id()};
  const BucketSet buckets(action.buckets());
  auto range = rows.get<proto::Range>(make_range_key(directory_id));
  // A widening also clears is_narrow of a holder that has no empty bucket.
  if (!range || (buckets.empty() && !action.keeps_entries())) return;
  scan_buckets(rows, directory_id, buckets, [&](std::string_view key, std::string_view value) {
    HLFS_CHECK(!action.keeps_entries(), "the widening of directory_id={} would drop an entry", directory_id);
    HLFS_CHECK(range->entry_count() > 0, "directory_id={} has uncounted entries", directory_id);
    rows.erase(std::string(key));
    const FileId file_id{parse_row<proto::Entry>(value).file_id()};
    record_released_name(shard_, rows, file_id, directory_id, get_bucket(parse_entry_hash(key)));
    if (action.moves_files() && rows.get_writes().size() < kMaximumFollowingRowCount)
      set_followed_name(shard_, rows, file_id, directory_id, parse_entry_name(key));
    update_placement(shard_, rows, file_id, -1, Queue::kLayoutMisplaced);
    range->set_entry_count(range->entry_count() - 1);
    return true;
  });
  *range->mutable_buckets() = (BucketSet(range->buckets()) - buckets).to_proto();
  if (action.keeps_entries()) range->set_is_narrow(false);
  record_changed_entries(shard_, rows, directory_id, *range);
  save_range(rows, directory_id, *range);
}

void RebalanceActions::apply_adopt(const proto::Action::AdoptBuckets& action, Batch& rows) {
  const FileId directory_id{action.directory_id()};
  auto range = rows.get_or_default<proto::Range>(make_range_key(directory_id));
  *range.mutable_buckets() = (BucketSet(range.buckets()) | BucketSet(action.buckets())).to_proto();
  const bool may_have_entries = range.entry_count() > 0;
  range.set_directory_home(action.directory_home());
  range.set_is_narrow(action.is_narrow());
  shard_.accesses.record_takeover(make_subject(SubjectKind::kListing, directory_id));
  shard_.ranges.record_adoption(rows.get_next_index());
  for (const proto::NamedEntry& entry : action.entries()) {
    HLFS_CHECK(contains_bucket(action.buckets(), get_bucket(hash_name(directory_id, entry.name()))),
               "directory_id={}: an entry is outside the adopted buckets", directory_id);
    std::string key = make_entry_key(directory_id, entry.name());
    // It exists only if a data loss has made the home repeat a handoff.
    const auto old_entry = may_have_entries ? rows.get<proto::Entry>(key) : std::nullopt;
    rows.put(std::move(key), entry.entry());
    update_placement(shard_, rows, FileId{entry.entry().file_id()}, 1);
    if (old_entry) update_placement(shard_, rows, FileId{old_entry->file_id()}, -1);
    range.set_entry_count(range.entry_count() + (old_entry ? 0 : 1));
  }
  record_changed_entries(shard_, rows, directory_id, range);
  save_range(rows, directory_id, range);
}

void RebalanceActions::apply_install(const proto::Action::InstallInode& action, Batch& rows) {
  const FileId file_id = get_file_id(action);
  HLFS_CHECK(!rows.peek_presence(make_file_key(file_id, FileRow::kInode)), "file_id={} would have two homes", file_id);
  HLFS_CHECK(
      rows.peek<proto::Residue>(make_residue_key(file_id)).value_or(proto::Residue()).move_id() == action.move_id(),
      "file_id={} lacks the rows of move_id={}", file_id, action.move_id());
  Inode inode(action.inode());
  inode.row.set_arrival_index(rows.get_next_index());
  inode.save(rows);
  HandleTable::RemainingTimeouts overdue_clients;
  for (const auto& holder : action.overdue_holders()) {
    overdue_clients.emplace(holder.client_id(), holder.remaining_timeout_ns());
  }
  shard_.handles.record_arrival(file_id, std::move(overdue_clients));
  shard_.accesses.record_takeover(make_subject(SubjectKind::kFile, file_id));
  rows.enqueue(Queue::kRepair, {inode.row.arrival_index(), file_id});
  if (action.is_layout_move()) {
    update_shard_state(rows,
                       [&](proto::ShardState& state) { state.set_layout_arrival_index(inode.row.arrival_index()); });
  }
  erase_residue(rows, file_id);
  reclaimer_.erase_staging(file_id);
  if (get_birth_shard(file_id) == shard_.id) rows.erase(make_forward_key(file_id));
  update_placement(shard_, rows, file_id, 0,
                   action.is_layout_move() ? Queue::kLayoutMisplaced : Queue::kRenameMisplaced);
}

}  // namespace hlfs
