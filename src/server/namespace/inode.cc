#include "namespace/inode.h"

#include "common/event_counter.h"
#include "layout/layout_table.h"

namespace hlfs {
namespace {

void count_misplaced_file(Batch& rows, Queue queue, int delta, int64_t file_bytes) {
  HLFS_CHECK(queue == Queue::kLayoutMisplaced || queue == Queue::kRenameMisplaced, "queue={}", static_cast<int>(queue));
  update_shard_state(rows, [&](proto::ShardState& state) {
    if (queue == Queue::kLayoutMisplaced) {
      state.set_layout_misplaced_count(state.layout_misplaced_count() + delta);
      state.set_layout_misplaced_bytes(state.layout_misplaced_bytes() + delta * file_bytes);
      if (delta < 0) return;
      state.set_undiscovered_count(state.undiscovered_count() - 1);
      state.set_undiscovered_bytes(state.undiscovered_bytes() - file_bytes);
    } else {
      state.set_rename_misplaced_count(state.rename_misplaced_count() + delta);
    }
  });
}

// The root has no entry anywhere, and moves only off a shard that is being drained.
bool is_misplaced_without_entries(Shard& shard, Batch& rows, FileId file_id) {
  const std::optional<Inode> inode = Inode::find(rows, file_id);
  if (!inode || !inode->has_name()) return false;
  if (file_id != kRootId) return true;
  const MapCache& maps = shard.router.get_maps();
  return get_owned_buckets(*maps.find_table(maps.get_newest_epoch()), shard.id).empty();
}

}  // namespace

std::optional<Inode> Inode::find(Batch& rows, FileId file_id) {
  auto row = rows.get<proto::Inode>(make_file_key(file_id, FileRow::kInode));
  if (!row) return std::nullopt;
  std::optional<Inode> inode(std::in_place, std::move(*row));
  inode->stored_usage_ = inode->compute_usage();
  return inode;
}

proto::Entry Inode::make_entry(ShardId home) const {
  proto::Entry entry;
  entry.set_file_id(get_id());
  entry.set_type(row.attributes().type());
  entry.set_home(home);
  entry.set_generation(row.generation());
  return entry;
}

void Inode::record_change(Timestamp time) {
  get_attributes().set_change_time(std::max(time, row.attributes().change_time() + 1));
}

Inode::Usage Inode::compute_usage() const {
  if (!has_name()) return {.has_truncated_blocks = row.has_truncated_blocks()};
  if (is_directory()) return {.settled_epoch = row.settled_epoch()};
  return {.file_count = 1,
          .data_bytes = static_cast<int64_t>(row.attributes().allocated_bytes()),
          .has_truncated_blocks = row.has_truncated_blocks()};
}

void Inode::store_usage(Batch& rows, Usage usage) {
  const Usage old_usage = std::exchange(stored_usage_, usage);
  if (usage.settled_epoch != old_usage.settled_epoch) {
    if (old_usage.settled_epoch != 0) rows.dequeue(Queue::kDirectory, {old_usage.settled_epoch, get_id()});
    if (usage.settled_epoch != 0) rows.enqueue(Queue::kDirectory, {usage.settled_epoch, get_id()});
  }
  if (usage.has_truncated_blocks && !old_usage.has_truncated_blocks) rows.enqueue(Queue::kTruncated, {0, get_id()});
  if (old_usage.has_truncated_blocks && !usage.has_truncated_blocks) rows.dequeue(Queue::kTruncated, {0, get_id()});
  const int directory_delta = int{usage.settled_epoch != 0} - int{old_usage.settled_epoch != 0};
  if (usage.file_count == old_usage.file_count && usage.data_bytes == old_usage.data_bytes &&
      usage.settled_epoch == old_usage.settled_epoch) {
    return;
  }
  update_shard_state(rows, [&](proto::ShardState& state) {
    state.set_file_count(state.file_count() + usage.file_count - old_usage.file_count);
    state.set_data_bytes(state.data_bytes() + usage.data_bytes - old_usage.data_bytes);
    state.set_directory_count(state.directory_count() + directory_delta);
    const auto is_outdated = [&](uint32_t epoch) { return epoch != 0 && epoch < state.adopted_epoch(); };
    state.set_outdated_directory_count(state.outdated_directory_count() + int{is_outdated(usage.settled_epoch)} -
                                       int{is_outdated(old_usage.settled_epoch)});
  });
}

void Inode::save(Batch& rows) {
  HLFS_CHECK(!is_directory() || row.attributes().link_count() <= 1, "directory_id={} has two parents", get_id());
  HLFS_CHECK(row.settled_epoch() <= row.attributes().layout_epoch(),
             "file_id={}: settled_epoch={} is ahead of its layout", get_id(), row.settled_epoch());
  rows.put(make_file_key(get_id(), FileRow::kInode), row);
  store_usage(rows, compute_usage());
}

void Inode::erase(Batch& rows) {
  rows.erase(make_file_key(get_id(), FileRow::kInode));
  store_usage(rows, {});
}

Failure make_missing_inode_error(const Shard& shard, Batch& rows, FileId file_id) {
  const ShardId birth_shard = get_birth_shard(file_id);
  if (birth_shard == shard.id) {
    if (const auto forward = rows.get<proto::Forward>(make_forward_key(file_id))) {
      count_event<"inode.forward_row_followed">();
      return make_redirect(ErrorCode::kMoved, {forward->home()});
    }
  } else if (!rows.contains(make_queue_key(Queue::kTombstone, {0, file_id}))) {
    count_event<"inode.sent_to_birth_shard">();
    return make_redirect(ErrorCode::kMoved, {birth_shard});
  }
  return make_error(ErrorCode::kFileDeleted);
}

Result<Inode> locate_inode(const Shard& shard, Batch& rows, FileId file_id) {
  if (std::optional<Inode> inode = Inode::find(rows, file_id)) return std::move(*inode);
  return make_missing_inode_error(shard, rows, file_id);
}

Task<Result<Inode>> wait_for_readable_inode(Shard& shard, Batch& rows, FileId file_id) {
  if (!rows.has_view()) HLFS_CO_TRY(co_await shard.locks.wait_until_readable(make_inode_lock(file_id)));
  co_return locate_inode(shard, rows, file_id);
}

Task<Result<Inode>> wait_for_writable_inode(Shard& shard, Batch& rows, FileId file_id) {
  HLFS_CO_TRY(co_await shard.locks.wait_until_writable(make_inode_lock(file_id)));
  co_return locate_inode(shard, rows, file_id);
}

Status check_name(Batch& rows, FileId file_id, const proto::NameReference& name) {
  if (rows.contains(make_name_key(file_id, FileId{name.directory_id()}, name.name()))) return {};
  count_event<"inode.name_not_in_name_set">();
  return make_error(ErrorCode::kStaleEntry);
}

Result<Inode> locate_named_inode(const Shard& shard, Batch& rows, FileId file_id, const proto::NameReference* source) {
  HLFS_TRY_ASSIGN(Inode inode, locate_inode(shard, rows, file_id));
  if (source != nullptr) HLFS_TRY(check_name(rows, file_id, *source));
  if (!inode.has_name()) return make_error(ErrorCode::kNotFound);
  return inode;
}

void add_name(Batch& rows, Inode& inode, const proto::NameReference& name) {
  std::string name_key = make_name_key(inode.get_id(), FileId{name.directory_id()}, name.name());
  // The row exists if an accepted data loss has removed only its entry, and on a deposed leader whose successor has
  // removed the name.
  if (inode.has_name() && rows.contains(name_key)) return;
  rows.put_bytes(std::move(name_key), {});
  inode.get_attributes().set_link_count(inode.get_attributes().link_count() + 1);
  if (inode.is_directory()) inode.get_attributes().set_parent_id(name.directory_id());
}

void remove_name(Shard& shard, Batch& rows, Inode& inode, const proto::NameReference& name) {
  const FileId file_id = inode.get_id();
  std::string name_key = make_name_key(file_id, FileId{name.directory_id()}, name.name());
  HLFS_CHECK(inode.has_name() && rows.peek_presence(name_key), "file_id={} lacks the removed name", file_id);
  rows.erase(std::move(name_key));
  inode.get_attributes().set_link_count(inode.get_attributes().link_count() - 1);
  if (inode.has_name()) return inode.save(rows);
  if (inode.is_directory()) {
    inode.row.set_grant_version(inode.row.grant_version() + 1);
    rows.scan_prefix(
        make_file_key(file_id, FileRow::kGrant),
        [&](std::string_view key, std::string_view /*value*/) {
          rows.erase(std::string(key));
          return true;
        },
        kBucketCount);
  }
  inode.save(rows);
  rows.enqueue(Queue::kOrphan, {rows.get_next_index(), file_id});
  update_placement(shard, rows, file_id, 0);
}

void set_followed_name(Shard& shard, Batch& rows, FileId file_id, FileId directory_id, std::string_view name) {
  if (!is_misplaced_without_entries(shard, rows, file_id)) return;
  proto::Placement placement = rows.get<proto::Placement>(make_placement_key(file_id)).value();
  placement.set_followed_directory_id(directory_id);
  placement.set_followed_name(std::string(name));
  rows.put(make_placement_key(file_id), placement);
  update_placement(shard, rows, file_id, 0, Queue::kLayoutMisplaced);
}

void update_placement(Shard& shard, Batch& rows, FileId file_id, int entry_count_delta, Queue queue) {
  std::string key = make_placement_key(file_id);
  auto placement = rows.get_or_default<proto::Placement>(key);
  HLFS_CHECK(entry_count_delta >= 0 || placement.entry_count() > 0, "file_id={} has no local entry", file_id);
  placement.set_entry_count(placement.entry_count() + entry_count_delta);
  const bool was_misplaced = placement.misplaced_queue() != 0;
  const bool is_misplaced = (placement.entry_count() == 0 || !placement.followed_name().empty()) &&
                            is_misplaced_without_entries(shard, rows, file_id);
  if (entry_count_delta == 0 && is_misplaced == was_misplaced) return;
  if (is_misplaced && !was_misplaced) {
    placement.set_misplaced_queue(static_cast<uint32_t>(queue));
    placement.set_misplaced_index(rows.get_next_index());
    rows.enqueue(queue, {placement.misplaced_index(), file_id});
    if (queue == Queue::kLayoutMisplaced) {
      const Inode inode = Inode::find(rows, file_id).value();
      placement.set_misplaced_bytes(static_cast<int64_t>(inode.row.attributes().allocated_bytes()));
    }
    count_misplaced_file(rows, queue, 1, placement.misplaced_bytes());
  } else if (was_misplaced && !is_misplaced) {
    const auto old_queue = static_cast<Queue>(placement.misplaced_queue());
    rows.dequeue(old_queue, {placement.misplaced_index(), file_id});
    count_misplaced_file(rows, old_queue, -1, placement.misplaced_bytes());
    placement.clear_misplaced_bytes();
    placement.clear_misplaced_queue();
    placement.clear_misplaced_index();
    placement.clear_followed_directory_id();
    placement.clear_followed_name();
    placement.clear_released_directory_id();
    placement.clear_released_bucket();
    placement.clear_released_epoch();
  }
  if (placement.entry_count() == 0 && !is_misplaced) {
    rows.erase(std::move(key));
  } else {
    rows.put(std::move(key), placement);
  }
}

}  // namespace hlfs
