#include "namespace/directory_times.h"

#include "namespace/entries.h"
#include "namespace/recovery_offset.h"
#include "namespace/sender_confirmation.h"

namespace hlfs {
namespace {

// Stands for a change that disk format 1 had yet to send to the home. Every other change has a higher index.
constexpr LogIndex kFormat1Index = 1;

// Returns whether `change` is later than every change of its shard that was merged before.
bool advance_merged_index(proto::Inode& directory, const proto::EntryChange& change) {
  if (change.log_index() == 0) return false;
  const auto& shards = directory.merged_shards();
  const auto index = static_cast<int>(std::ranges::find(shards, change.shard()) - shards.begin());
  if (index == shards.size()) {
    directory.add_merged_shards(change.shard());
    directory.add_merged_indexes(0);
  }
  if (change.log_index() <= directory.merged_indexes(index)) return false;
  directory.set_merged_indexes(index, change.log_index());
  return true;
}

Task<Status> read_current_change(Shard& shard, Batch& rows, FileId directory_id, proto::EntryChange& change) {
  // The change of an intent may already have been acknowledged.
  HLFS_CO_TRY(co_await shard.locks.wait_for_current_writers(make_directory_lock(directory_id)));
  change = read_entry_change(shard, rows, directory_id);
  co_return Status{};
}

}  // namespace

proto::EntryChange read_entry_change(const Shard& shard, Batch& rows, FileId directory_id) {
  const auto range = rows.get_or_default<proto::Range>(make_range_key(directory_id));
  proto::EntryChange change;
  change.set_shard(shard.id);
  change.set_log_index(std::max(range.change_index(), range.is_time_unpublished() ? kFormat1Index : 0));
  change.set_time(range.modified_time());
  const uint64_t applied_index = add_recovery_offset(shard, shard.leadership.get_applied_index());
  // A later leader would repeat an uncommitted resolution at another index, which would count as another change.
  if (change.log_index() > applied_index) rows.depend_on_all_entries();
  return change;
}

bool merge_entry_changes(Inode& directory, const google::protobuf::RepeatedPtrField<proto::EntryChange>& changes) {
  bool has_changed = false;
  std::optional<Timestamp> time;
  for (const proto::EntryChange& change : changes) {
    if (!advance_merged_index(directory.row, change)) continue;
    has_changed = true;
    if (change.log_index() == kFormat1Index && change.time() <= directory.row.times_set_at()) continue;
    // The holder's clock may be behind the one that set the current times.
    time = std::max(time.value_or(directory.row.times_set_at() + 1), change.time());
  }
  if (time) {
    directory.row.set_times_set_at(*time);
    directory.get_attributes().set_modify_time(*time);
    directory.record_change(*time);
  }
  return has_changed;
}

Task<Status> add_own_entry_change(Shard& shard, Request& request) {
  proto::GetAttributes& message = *request.message.mutable_get_attributes();
  const FileId directory_id{message.file_id()};
  if (!request.rows.contains(make_range_key(directory_id))) co_return Status{};
  const AccessSubjects subjects{make_subject(SubjectKind::kListing, directory_id)};
  if (!begin_access(shard, request, subjects)) HLFS_CO_TRY(co_await wait_for_reservations(shard, subjects));
  co_return co_await read_current_change(shard, request.rows, directory_id, *message.add_entry_changes());
}

Task<Status> handle_get_entry_change(Shard& shard, Request& request) {
  const FileId directory_id{request.message.get_entry_change().directory_id()};
  return read_current_change(shard, request.rows, directory_id, *request.reply.mutable_entry_change());
}

}  // namespace hlfs
