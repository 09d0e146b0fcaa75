#include "namespace/retained_copies.h"

#include "common/event_counter.h"
#include "namespace/reclamation.h"

namespace hlfs {
namespace {

// In multiples of ShardOptions::retention_interval: by default, twice the timeout after which a server is replaced.
constexpr int kOverdueFactor = 20;

void erase_retention(Batch& rows, FileId file_id, const proto::Residue& residue) {
  rows.erase(make_residue_key(file_id));
  rows.dequeue(Queue::kRetained, {residue.retention_index(), file_id});
}

// The replicas of such a shard move next, and would copy the retained blobs.
bool is_being_drained(const Shard& shard) { return shard.get_record().table_weight() == 0; }

}  // namespace

void retain_copy(NamespaceShard& shard, Batch& rows, Inode& inode) {
  erase_inode(shard, rows, inode);
  proto::Residue residue;
  *residue.mutable_retained_inode() = inode.row;
  residue.set_retention_index(rows.get_next_index());
  rows.put(make_residue_key(inode.get_id()), residue);
  rows.enqueue(Queue::kRetained, {residue.retention_index(), inode.get_id()});
}

std::optional<proto::Residue> find_retained_copy(Batch& rows, FileId file_id) {
  auto residue = rows.get<proto::Residue>(make_residue_key(file_id));
  if (residue && !residue->has_retained_inode()) residue.reset();
  return residue;
}

void restore_retained_copy(NamespaceShard& shard, Batch& rows, FileId file_id) {
  const proto::Residue residue = find_retained_copy(rows, file_id).value();
  erase_retention(rows, file_id, residue);
  Inode inode(residue.retained_inode());
  HLFS_CHECK(inode.has_name(), "file_id={} has moved without a name", file_id);
  inode.save(rows);
  shard.handles.record_arrival(file_id);
  shard.accesses.record_takeover(make_subject(SubjectKind::kFile, file_id));
}

Task<Status> release_retained_copy(Shard& shard, FileId file_id, ReleaseCondition condition) {
  Batch rows(shard.store);
  const std::optional<proto::Residue> residue = find_retained_copy(rows, file_id);
  if (!residue) co_return Status{};
  ShardCall call = shard.router.make_call(kPeerTimeout);
  call.request.mutable_query_arrival()->set_file_id(file_id);
  call.request.mutable_query_arrival()->set_retained_generation(residue->retained_inode().generation());
  call.request.mutable_query_arrival()->set_is_urgent(condition.is_urgent);
  call.request.mutable_query_arrival()->set_requires_all_members(condition.requires_all_members);
  const ShardResult reply = co_await shard.router.call_home(file_id, call);
  if (reply ? !reply->query_arrival().is_flushed() : !has_error(reply, ErrorCode::kFileDeleted))
    co_return make_error(ErrorCode::kConflict, "the home of file_id={} has not confirmed its flush", file_id);

  HLFS_CO_TRY(co_await shard.locks.wait_until_writable(make_inode_lock(file_id)));
  const std::optional<proto::Residue> current_residue = find_retained_copy(rows, file_id);
  if (!current_residue) co_return Status{};
  if (current_residue->retention_index() != residue->retention_index()) co_return make_error(ErrorCode::kConflict);
  count_event<"move.retained_copy_released">();
  erase_retention(rows, file_id, *residue);
  discard_file_rows(shard, rows, file_id);
  rows.propose_writes(Urgency::kDeferred);
  co_await rows.wait_until_committed(Urgency::kDeferred);
  co_return Status{};
}

Task<Status> handle_query_arrival(Shard& shard, Request& request) {
  const proto::QueryArrival& message = request.message.query_arrival();
  HLFS_CO_TRY_ASSIGN(const Inode inode,
                     co_await wait_for_readable_inode(shard, request.rows, FileId{message.file_id()}));
  // After an accepted data loss, this inode may be older than the retained one.
  if (inode.row.generation() <= message.retained_generation()) co_return Status{};
  if (message.requires_all_members() && !shard.leadership.are_members_caught_up()) co_return Status{};
  const bool is_flushed = inode.row.arrival_index() <= shard.leadership.get_flushed_index();
  if (!is_flushed && message.is_urgent()) shard.leadership.request_flush();
  request.reply.mutable_query_arrival()->set_is_flushed(is_flushed);
  co_return Status{};
}

RetentionWorker::RetentionWorker(Shard& shard)
    : shard_(shard),
      regular_releases_(shard, {.queue = Queue::kRetained,
                                .concurrency = concurrency_,
                                .process =
                                    [this](QueueItem item) {
                                      return release_retained_copy(shard_, item.file_id,
                                                                   {.is_urgent = is_being_drained(shard_)});
                                    },
                                .item_delay = shard.options.retention_interval / 2,
                                .pass_interval = shard.options.retention_interval,
                                .is_urgent = [this] { return is_being_drained(shard_) && !is_urgent(); }}),
      overdue_releases_(shard, {.queue = Queue::kRetained,
                                .concurrency = concurrency_,
                                .process =
                                    [this](QueueItem item) {
                                      return release_retained_copy(
                                          shard_, item.file_id,
                                          {.requires_all_members = false, .is_urgent = is_urgent()});
                                    },
                                .item_delay = kOverdueFactor * shard.options.retention_interval,
                                .is_urgent = [this] { return is_urgent(); }}) {}

// A drain waits for a lagging member only with three voters: without substitutes, the file then has two copies.
bool RetentionWorker::is_urgent() const {
  return shard_.leadership.is_short_of_space() ||
         (is_being_drained(shard_) && !shard_.get_record().metadata_members().empty());
}

}  // namespace hlfs
