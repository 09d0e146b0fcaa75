#include "namespace/writes.h"

#include <sys/stat.h>

#include "common/byte_mask.h"
#include "common/event_counter.h"
#include "namespace/change_history.h"
#include "namespace/content.h"
#include "namespace/file_locks.h"
#include "namespace/masked_write.h"
#include "namespace/recovery_offset.h"
#include "namespace/sender_confirmation.h"
#include "namespace/widening_triggers.h"
#include "namespace/write_delegations.h"
#include "namespace/write_fence.h"
#include "routing/methods.h"
#include "routing/recall_rules.h"

namespace hlfs {
namespace {

constexpr int kMaximumAgeQueryCount = 8;

// The sender of an expired request may have been killed, and its retry on another client may have written the file.
Status check_expiry(const Shard& shard, const Request& request, const proto::Inode& inode) {
  const proto::ShardRequest& message = request.message;
  const uint64_t foreign_version =
      inode.writer_id() == message.client_id() ? inode.writer_base_version() : inode.attributes().data_version();
  const bool may_expire =
      is_renewable(message, request.call.get_payload().size()) || foreign_version > message.known_data_version();
  return may_expire ? check_sender_waiting(shard, request) : check_sender_connected(request);
}

// Returns an inode without truncated blocks, which a larger size would make visible again.
Task<Result<Inode>> wait_for_file(NamespaceShard& shard, Request& request, FileId file_id, bool requires_lock) {
  while (true) {
    HLFS_CO_TRY_ASSIGN(Inode inode, co_await wait_for_writable_inode(shard, request.rows, file_id));
    HLFS_CO_TRY(check_expiry(shard, request, inode.row));
    if (requires_lock) HLFS_CO_TRY(check_holds_lock(request, file_id));
    if (!inode.row.has_truncated_blocks()) co_return inode;
    co_await delete_truncated_blocks(shard, request.rows, inode);
  }
}

Timestamp compute_modify_time(HybridClock& clock, const proto::Attributes& attributes, Timestamp time) {
  const Timestamp previous_time = std::min(attributes.modify_time(), attributes.change_time());
  if (time > previous_time) return time;
  const Duration lead(previous_time - clock.generate_timestamp());
  if (lead > HybridClock::kMaximumLead) return time;
  // A clock loses its lead in a restart. Programs that compare whole seconds must still see the change.
  return previous_time + Duration(lead > 1s ? 1s : 1ns).count();
}

// A buffered write has a `time` in the past. Both times still increase, unless modify_time was set to the future.
void record_content_change(NamespaceShard& shard, Request& request, Inode& inode, std::optional<Timestamp> time = {}) {
  if (!time) time = shard.router.get_clock().generate_timestamp();
  proto::Attributes& attributes = inode.get_attributes();
  attributes.set_modify_time(compute_modify_time(shard.router.get_clock(), attributes, *time));
  inode.row.clear_modify_time_set_at();  // No explicit time remains for an earlier write to keep.
  inode.record_change(attributes.modify_time());
  if (inode.row.writer_id() != request.message.client_id()) {
    inode.row.set_writer_base_version(attributes.data_version());
    // An extension of the size records no range, but the former writer may have buffered writes.
    if (inode.row.writer_id() != 0 && inode.row.changed_ranges().empty()) inode.row.mutable_change_history();
  }
  inode.row.set_writer_id(request.message.client_id());
  attributes.set_data_version(std::max(attributes.data_version(), get_minimum_data_version(shard)) + 1);
  request.reply.add_produced_data_versions(attributes.data_version());
  shard.handles.announce_change(inode.get_id(), request.message.client_id());
}

// For a write at `write_time`, or without one for a removal.
void fence_earlier_writes(NamespaceShard& shard, Request& request, Inode& inode, uint64_t begin, uint64_t end,
                          std::optional<Timestamp> write_time = {}) {
  remove_expired_delegations(shard, request.message.client_id(), inode);
  proto::ChangedRange change;
  change.set_begin(begin);
  change.set_end(end);
  change.set_client_id(request.message.client_id());
  if (write_time) {
    change.set_write_time(*write_time);
  } else {
    change.set_removal_time(shard.router.get_clock().generate_timestamp());
  }
  change.set_has_leading_time(leads_wall_time(shard.router.get_clock()));
  record_changed_range(shard.options, request.rows, inode, std::move(change), request.message.write().byte_mask());
}

// The shard's clock has observed that of the client, so it limits only a client whose clock is far ahead.
Timestamp get_write_time(NamespaceShard& shard, const proto::Write& message) {
  const Timestamp now = shard.router.get_clock().generate_timestamp();
  return message.has_write_time() ? std::min(message.write_time(), now) : now;
}

// Whether another client has set modify_time while the data was buffered. The age shows that even if the writer's clock
// is behind: a later write must always change the time.
bool precedes_explicit_time(NamespaceShard& shard, const proto::Write& message, const Inode& inode, uint64_t age_ns) {
  const Timestamp set_at = inode.row.modify_time_set_at();
  if (message.write_time() >= set_at) return false;
  HybridClock& clock = shard.router.get_clock();
  const Timestamp now = clock.generate_timestamp();
  if (set_at > now) return false;
  // A hybrid clock runs at 7/8 of real time while it is ahead of the wall time.
  const Timestamp lead_decay = std::clamp<Timestamp>(now - clock.get_wall_time(), 0, (now - set_at) / 7);
  return static_cast<uint64_t>(now - set_at + lead_decay) < age_ns;
}

// The age in the request lacks the duration of its transfer and of its retries. An age that the sender reports now
// lacks only the transit time of one small reply, which varies, so the query is repeated.
Task<bool> query_write_order(NamespaceShard& shard, const Request& request, const Inode& inode) {
  proto::GetWriteAgeRequest query;
  query.set_file_id(inode.get_id());
  const Instant deadline = shard.runtime.get_time() + kRequestLifetime / 4;
  for (int index = 0; index < kMaximumAgeQueryCount; ++index) {
    const Duration timeout = deadline - shard.runtime.get_time();
    if (timeout <= 0s) break;
    const auto reply =
        co_await shard.rpc.call(select_channel(shard, request), kGetWriteAgeMethod, query, {.timeout = timeout});
    if (!reply) break;
    if (precedes_explicit_time(shard, request.message.write(), inode, reply->write_age())) co_return true;
  }
  co_return false;
}

// A request that seems old was either delayed, or sent with a clock that had stopped. Only its sender can tell.
Task<> correct_write_time(NamespaceShard& shard, Request& request) {
  proto::Write& message = *request.message.mutable_write();
  proto::GetWriteAgeRequest query;
  query.set_write_time(message.write_time());
  query.set_wall_time(shard.router.get_clock().get_wall_time());
  const auto reply = co_await shard.rpc.call(select_channel(shard, request), kGetWriteAgeMethod, query,
                                             {.timeout = kRequestLifetime / 4});
  if (reply) message.set_write_time(reply->write_time());
}

// Returns null unless the write that `message` names is running.
RunningWrites::RunningWrite* find_running_predecessor(NamespaceShard& shard, const proto::ShardRequest& message) {
  const proto::Write& write = message.write();
  // Descending ids exclude a cycle of waits.
  if (write.predecessor_id() == 0 || write.predecessor_id() >= write.write_id()) return nullptr;
  return shard.running_writes.find_write(message.client_id(), write.predecessor_id());
}

void announce_reservation(NamespaceShard& shard, const proto::ShardRequest& message, bool has_reservation) {
  auto* const write = shard.running_writes.find_write(message.client_id(), message.write().write_id());
  if (write != nullptr && std::exchange(write->has_reservation, has_reservation) != has_reservation)
    write->progressed.notify_all();
}

Task<Status> confirm_writer(NamespaceShard& shard, Request& request) {
  announce_reservation(shard, request.message, true);
  return confirm_sender(shard, request);
}

void release_reservation(NamespaceShard& shard, Request& request) {
  request.reservation.reset();
  announce_reservation(shard, request.message, false);
}

// Returns at any progress. The write confirms its sender together with its predecessor, instead of a round trip later.
// It blocks the readers only while that one does.
Task<Status> wait_for_predecessor(NamespaceShard& shard, Request& request) {
  RunningWrites::RunningWrite* const predecessor = find_running_predecessor(shard, request.message);
  HLFS_CHECK(predecessor != nullptr, "write_id={} was suspended after its check", request.message.write().write_id());
  if (!predecessor->has_reservation) {
    release_reservation(shard, request);
  } else if (needs_confirmation(shard, request)) {
    co_return co_await confirm_writer(shard, request);
  }
  const uint64_t marker_count = shard.accesses.get_marker_count();
  co_await predecessor->progressed.wait();
  // A snapshot waits for no reservation.
  if (marker_count != shard.accesses.get_marker_count()) release_reservation(shard, request);
  co_return Status{};
}

bool may_have_early_time(NamespaceShard& shard, const Request& request) {
  const proto::ShardRequest& message = request.message;
  // The predecessor's check also covers this write, because modify_time does not decrease. That of a large write has
  // often finished during the transfer.
  const bool is_covered =
      find_running_predecessor(shard, message) != nullptr ||
      (message.write().predecessor_id() != 0 && request.call.get_payload().size() > kMetadataPayloadBytes);
  if (!message.write().has_write_time() || is_covered) return false;
  return Duration(shard.router.get_clock().get_wall_time() - message.hybrid_time()) > kClockLagTolerance;
}

void commit_inode(NamespaceShard& shard, Request& request, Inode& inode) {
  if (shard.active_moves.contains(inode.get_id())) count_event<"race.write_during_move">();
  apply_delegation_change(get_delegation_change(request), inode);
  inode.save(request.rows);
  shard.router.get_clock().observe_timestamp(inode.get_attributes().change_time());
  request.reply.set_time(std::max(request.get_time(), inode.get_attributes().change_time()));
  request.reply.mutable_attributes()->Swap(&inode.get_attributes());
  request.propose_outcome();
}

// Commits one step of a hole that is too large for one log entry.
Task<> commit_partial_removal(NamespaceShard& shard, Request& request, Inode& inode) {
  count_event<"content.removal_split">();
  record_content_change(shard, request, inode);
  inode.save(request.rows);
  request.rows.propose_writes();
  request.reservation.reset();
  co_await request.rows.wait_until_committed();
}

void remove_privileges(proto::PrivilegeRemoval removal, Inode& inode) {
  if (removal == proto::PRIVILEGE_REMOVAL_NONE || inode.is_directory()) return;
  const uint32_t mode = inode.get_attributes().mode() & ~S_ISUID;
  const bool keeps_setgid = removal != proto::PRIVILEGE_REMOVAL_ALL && (mode & S_IXGRP) == 0;
  inode.get_attributes().set_mode(keeps_setgid ? mode : mode & ~S_ISGID);
}

void apply_attributes(const proto::SetAttributes& message, Inode& inode) {
  proto::Attributes& attributes = inode.get_attributes();
  const Timestamp now = attributes.change_time();
  remove_privileges(message.privilege_removal(), inode);
  if (message.has_user_id() || message.has_group_id()) remove_privileges(proto::PRIVILEGE_REMOVAL_EXECUTABLE, inode);
  if (message.has_mode()) attributes.set_mode(message.mode() & ALLPERMS);
  if (message.has_user_id()) attributes.set_user_id(message.user_id());
  if (message.has_group_id()) attributes.set_group_id(message.group_id());
  if (message.has_access_time()) attributes.set_access_time(message.access_time());
  if (message.sets_access_time_to_now()) attributes.set_access_time(now);
  if (!message.has_modify_time() && !message.sets_modify_time_to_now()) return;
  attributes.set_modify_time(message.sets_modify_time_to_now() ? now : message.modify_time());
  if (inode.is_directory()) inode.row.set_times_set_at(now);
  if (attributes.type() == proto::FILE_TYPE_REGULAR)
    inode.row.set_modify_time_set_at(message.has_modify_time() ? now : 0);
}

Task<Status> recall_earlier_writes(NamespaceShard& shard, Request& request, FileId file_id,
                                   const proto::SetAttributes& changes) {
  if (!depends_on_earlier_writes(changes)) return make_ready_task(Status{});
  // A truncation blocks its kernel's writeback, so two that recalled all stores would wait for each other.
  if (changes.has_size()) return recall_before_removal(shard, request, file_id, changes.size(), kEndOfFileOffset);
  const bool sets_modify_time = changes.has_modify_time() || changes.sets_modify_time_to_now();
  return recall_holders(shard, request, file_id,
                        sets_modify_time ? proto::RECALL_KIND_ALL_WRITES : proto::RECALL_KIND_BUFFERED_WRITES);
}

// Recalls wait for writes, so a write must never wait for a recall. If this returns true, the write omits its
// later_changes. The client infers that from the delegations in the reply, and sends a SetAttributes.
bool needs_recall_for_later_changes(const proto::ShardRequest& message, Inode& inode) {
  if (!depends_on_earlier_writes(message.write().later_changes())) return false;
  return std::ranges::any_of(inode.get_attributes().write_delegations(), [&](const proto::WriteDelegation& delegation) {
    return delegation.client_id() != message.client_id();
  });
}

// Returns the first block of [offset, offset + length) that needs compaction.
std::optional<uint64_t> find_fragmented_block(Compactor& compactor, Batch& rows, Inode& inode, uint64_t offset,
                                              size_t length) {
  const uint64_t end = std::min(offset + length, inode.get_attributes().size());
  for (uint64_t index = offset / kBlockBytes; index * kBlockBytes < end; ++index) {
    if (compactor.needs_compaction(rows.get_or_default<proto::Block>(make_block_key(inode.get_id(), index))))
      return index;
  }
  return std::nullopt;
}

}  // namespace

Task<Status> handle_write(NamespaceShard& shard, Compactor& compactor, Request& request) {
  const proto::Write& message = request.message.write();
  Buffer data = request.call.get_payload();
  std::optional<MaskedWrite> masked_write;
  const bool is_mapped = !message.byte_mask().empty();
  if (is_mapped) masked_write.emplace(message, data);
  std::vector<StoredData> pieces;  // One for each block that the write touches.
  std::optional<ScopeGuard> reservation;
  ScopeGuard registration;
  bool keeps_modify_time = false;
  bool has_queried_order = false;
  const uint64_t client_id = request.message.client_id();
  if (message.write_id() != 0) registration = shard.running_writes.add_write(client_id, message.write_id());
  if (may_have_early_time(shard, request)) co_await correct_write_time(shard, request);
  // Each suspension restarts the loop, because the size, and with it the offset of an append, may have changed.
  while (true) {
    HLFS_CO_TRY_ASSIGN(Inode inode,
                       co_await wait_for_file(shard, request, FileId{message.file_id()}, message.requires_lock()));
    HLFS_CO_TRY(check_regular_file(inode));
    if (Notifier* const released = reservation ? nullptr : shard.running_writes.find_reservation(inode.get_id())) {
      co_await released->wait();
      continue;
    }
    uint64_t offset = message.is_append() ? inode.get_attributes().size() : message.offset();
    HLFS_CO_TRY(validate_write(offset, data.size()));
    const bool awaits_predecessor =
        message.predecessor_id() != 0 &&
        !shard.running_writes.is_last_proposal(client_id, inode.get_id(), message.predecessor_id());
    // A predecessor that has not started may need this request's transfer budget, or never arrive.
    if (awaits_predecessor && find_running_predecessor(shard, request.message) == nullptr) {
      co_return make_error(ErrorCode::kPastEndOfFile);
    }
    restart_expired_delegation(shard, request.message.client_id(), inode);
    HLFS_CO_TRY_ASSIGN(std::string remaining_mask, apply_write_fence(request.rows, inode, request.message, offset,
                                                                     data.size(), shard.router.get_clock()));
    if (!remaining_mask.empty()) {
      data = request.call.get_payload();
      remaining_mask.resize(get_mask_size(data.size()));
      request.message.mutable_write()->set_byte_mask(std::move(remaining_mask));
      masked_write.emplace(message, data);
    }
    // A store through a mapping never extends the file, which another client may have truncated since.
    if (is_mapped) data = data.get_slice(0, std::max(inode.get_attributes().size(), offset) - offset);
    if (data.empty() && !message.has_later_changes()) {
      *request.reply.mutable_attributes() = inode.get_attributes();
      co_return Status{};
    }
    if (const auto block_index = find_fragmented_block(compactor, request.rows, inode, offset, data.size())) {
      HLFS_CO_TRY(co_await compactor.compact_block(inode.get_id(), *block_index));
      continue;
    }
    if (masked_write && !masked_write->is_merge_current(request.rows)) {
      HLFS_CO_TRY_ASSIGN(data, co_await masked_write->merge_content(shard, request.rows));
      pieces.clear();
      continue;
    }
    const size_t first_length = std::min<size_t>(data.size(), kBlockBytes - offset % kBlockBytes);
    if (pieces.empty() || pieces.front().extent.length() != first_length) {
      HLFS_CO_TRY(check_free_space(shard));
      // Another write has moved the block boundary within this append, and could do so during every upload.
      if (!pieces.empty() && !reservation) reservation = shard.running_writes.reserve_file(inode.get_id());
      pieces.clear();
      for (const Buffer& piece : {data.get_slice(0, first_length), data.get_slice(first_length)}) {
        if (piece.empty()) continue;
        HLFS_CO_TRY_ASSIGN(StoredData stored, co_await store_data(shard, piece));
        pieces.push_back(std::move(stored));
      }
      if (std::ranges::any_of(pieces, [](const StoredData& piece) { return piece.extent.has_blob(); })) continue;
    }
    keeps_modify_time |= precedes_explicit_time(shard, message, inode, message.write_age());
    if (!keeps_modify_time && message.write_time() < inode.row.modify_time_set_at() &&
        !std::exchange(has_queried_order, true)) {
      keeps_modify_time = co_await query_write_order(shard, request, inode);
      continue;
    }
    if (awaits_predecessor) {
      count_event<"content.write_waited_for_predecessor">();
      HLFS_CO_TRY(co_await wait_for_predecessor(shard, request));
      continue;
    }
    if (Notifier* const progressed = shard.active_moves.find_write_delay(inode.get_id())) {
      release_reservation(shard, request);
      // A longer wait would keep the transfer budget of the request from other files.
      if (co_await wait_with_timeout(shard.runtime, *progressed, kPeerTimeout)) continue;
      co_return make_error(ErrorCode::kConflict, "the move of file_id={} delays its writes", inode.get_id());
    }
    if (needs_confirmation(shard, request)) {
      HLFS_CO_TRY(co_await confirm_writer(shard, request));
      continue;
    }
    const Timestamp write_time = get_write_time(shard, message);
    fence_earlier_writes(shard, request, inode, offset, offset + data.size(), write_time);
    const uint64_t old_bytes = inode.get_attributes().allocated_bytes();
    for (const StoredData& piece : pieces) {
      insert_data(request.rows, inode, offset, piece);
      offset += piece.extent.length();
    }
    if (is_mapped) record_mapped_write(request, inode.get_id(), message.offset(), message.byte_mask());
    const Timestamp modify_time = inode.get_attributes().modify_time();
    const Timestamp set_at = inode.row.modify_time_set_at();
    record_content_change(shard, request, inode, write_time);
    // Another change may have replaced the explicit time while this write was suspended.
    if (keeps_modify_time && set_at != 0) {
      inode.get_attributes().set_modify_time(modify_time);
      inode.row.set_modify_time_set_at(set_at);
    }
    if (message.has_later_changes()) inode.record_change(shard.router.get_clock().generate_timestamp());
    remove_privileges(message.privilege_removal(), inode);
    if (!needs_recall_for_later_changes(request.message, inode)) apply_attributes(message.later_changes(), inode);
    count_written_bytes(shard, request.rows, inode.get_id(), old_bytes, inode.get_attributes().allocated_bytes());
    if (message.write_id() != 0) shard.running_writes.record_proposal(client_id, inode.get_id(), message.write_id());
    commit_inode(shard, request, inode);
    co_return Status{};
  }
}

Task<Status> handle_punch_hole(NamespaceShard& shard, Compactor& compactor, Request& request) {
  const proto::PunchHole& message = request.message.punch_hole();
  uint64_t begin = std::min(message.offset(), kMaximumFileBytes);
  uint64_t end = begin + std::min(message.length(), kMaximumFileBytes);
  HLFS_CO_TRY(co_await recall_before_removal(shard, request, FileId{message.file_id()}, begin, end));
  Status compaction_status;
  while (true) {
    HLFS_CO_TRY_ASSIGN(Inode inode,
                       co_await wait_for_file(shard, request, FileId{message.file_id()}, message.requires_lock()));
    HLFS_CO_TRY(check_regular_file(inode));
    if (const auto block_index = find_fragmented_block(compactor, request.rows, inode, begin, 1)) {
      if (compaction_status) {
        compaction_status = check_free_space(shard);
        if (compaction_status) compaction_status = co_await compactor.compact_block(inode.get_id(), *block_index);
        continue;
      }
      // A hole frees space, so a full disk prevents it only if the block's row would grow without bound.
      const auto block = request.rows.get_or_default<proto::Block>(make_block_key(inode.get_id(), *block_index));
      const uint64_t block_offset = *block_index * kBlockBytes;
      if (!has_error(compaction_status, ErrorCode::kNoSpace) ||
          exceeds_extent_limit(block, begin - block_offset, end - block_offset)) {
        co_return compaction_status;
      }
    }
    if (needs_confirmation(shard, request)) {
      HLFS_CO_TRY(co_await confirm_sender(shard, request));
      continue;
    }
    remove_privileges(message.privilege_removal(), inode);
    fence_earlier_writes(shard, request, inode, begin, end);
    // Later steps must not follow a writer that extends the file.
    end = std::clamp(inode.get_attributes().size(), begin, end);
    begin = remove_data(shard, request.rows, inode, begin, end);
    if (end == begin) {
      record_content_change(shard, request, inode);
      commit_inode(shard, request, inode);
      co_return Status{};
    }
    co_await commit_partial_removal(shard, request, inode);
  }
}

Task<Status> handle_set_attributes(NamespaceShard& shard, Request& request) {
  const proto::SetAttributes& message = request.message.set_attributes();
  const FileId file_id{message.file_id()};
  HLFS_CO_TRY(validate_write(std::max(message.size(), message.minimum_size()), 0));
  const bool changes_access = message.has_mode() || message.has_user_id() || message.has_group_id();
  HLFS_CO_TRY(co_await recall_earlier_writes(shard, request, file_id, message));
  // The reply has the link count, as that of a stat does.
  HLFS_CO_TRY(co_await shard.locks.wait_for_current_writers(make_shared_names_lock(file_id)));
  std::optional<ScopeGuard> lease_revocation;
  while (true) {
    HLFS_CO_TRY_ASSIGN(Inode inode, co_await wait_for_file(shard, request, file_id, message.requires_lock()));
    if (message.has_size() || message.has_minimum_size()) HLFS_CO_TRY(check_regular_file(inode));
    const bool sets_modify_time = message.has_modify_time() || message.sets_modify_time_to_now();
    if (sets_modify_time && inode.is_directory() && !message.has_merged_entry_changes())
      co_return make_error(ErrorCode::kIsDirectory);
    if (inode.is_directory() && changes_access && !lease_revocation) {
      lease_revocation = co_await shard.leases.revoke(file_id);
      continue;
    }
    const uint64_t old_size = inode.get_attributes().size();
    const uint64_t new_size = std::max(message.has_size() ? message.size() : old_size, message.minimum_size());
    const std::optional<uint64_t> kept_bytes = count_kept_bytes(shard, request.rows, inode, new_size);
    if (!kept_bytes) {
      request.reservation.reset();
      co_await sleep_for(shard.runtime, 0s);
      continue;
    }
    if (needs_confirmation(shard, request)) {
      HLFS_CO_TRY(co_await confirm_sender(shard, request));
      continue;
    }
    if (message.has_size()) fence_earlier_writes(shard, request, inode, message.size(), kEndOfFileOffset);
    resize_data(shard, request.rows, inode, new_size, *kept_bytes);
    if (message.has_size() || new_size != old_size) {
      record_content_change(shard, request, inode);
    } else {
      inode.record_change(shard.router.get_clock().generate_timestamp());
    }
    apply_attributes(message, inode);
    commit_inode(shard, request, inode);
    co_return Status{};
  }
}

}  // namespace hlfs
