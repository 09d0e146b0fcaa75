#include "namespace/write_delegations.h"

#include "common/event_counter.h"
#include "namespace/change_history.h"
#include "namespace/content.h"
#include "namespace/sender_confirmation.h"
#include "routing/methods.h"

namespace hlfs {
namespace {

// A longer wait would keep the request's admission from other files.
constexpr Duration kRecallTimeout = 1s;

bool is_holder_alive(NamespaceShard& shard, FileId file_id, const proto::WriteDelegation& delegation) {
  const Duration age(shard.router.get_clock().generate_timestamp() - delegation.grant_time());
  return shard.handles.is_alive(file_id, delegation.client_id()) || std::chrono::abs(age) < shard.handles.get_timeout();
}

// Returns nothing if the holder has not answered.
Task<std::optional<proto::HolderRecallReply>> recall_holder(NamespaceShard& shard, proto::HolderRecallRequest recall,
                                                            const proto::WriteDelegation& delegation) {
  recall.set_sequence(delegation.sequence());
  ChannelHandle channel = shard.handles.find_channel(FileId{recall.attributes().file_id()}, delegation.client_id());
  if (!channel) channel = find_client_channel(shard, delegation.client_id());
  if (!channel) co_return std::nullopt;
  auto reply = co_await shard.rpc.call(channel, kRecallHolderMethod, recall, {.timeout = kRecallTimeout});
  if (!reply) co_return std::nullopt;
  count_event<"delegation.recalled">();
  co_return std::move(*reply);
}

Status check_expired(NamespaceShard& shard, FileId file_id, const proto::WriteDelegation& delegation) {
  if (!is_holder_alive(shard, file_id, delegation)) return {};
  return make_error(ErrorCode::kConflict, "a mount that has file_id={} open for writing has not answered a recall",
                    file_id);
}

void record_expiry(NamespaceShard& shard, Inode& inode) {
  count_event<"delegation.expired">();
  inode.row.set_delegation_expiry_time(shard.router.get_clock().generate_timestamp());
}

Task<Status> recall_or_remove(NamespaceShard& shard, const proto::HolderRecallRequest& recall,
                              proto::WriteDelegation delegation) {
  const FileId file_id{recall.attributes().file_id()};
  const std::optional<proto::HolderRecallReply> reply = co_await recall_holder(shard, recall, delegation);
  if (reply && !reply->is_released()) co_return Status{};
  Batch rows(shard.store);
  HLFS_CO_TRY_ASSIGN(Inode inode, co_await wait_for_writable_inode(shard, rows, file_id));
  if (!reply) {
    // No wait separates this check from the removal, so no renewal can confirm the delegation between them.
    HLFS_CO_TRY(check_expired(shard, file_id, delegation));
    record_expiry(shard, inode);
  }
  delegation.set_mode(proto::DELEGATION_MODE_NONE);
  if (!apply_delegation_change(delegation, inode)) co_return Status{};
  inode.save(rows);
  rows.propose_writes();
  co_return Status{};
}

}  // namespace

proto::WriteDelegation get_delegation_change(const Request& request) {
  proto::WriteDelegation change = request.message.delegation_change();
  change.set_client_id(request.message.client_id());
  if (change.mode() != proto::DELEGATION_MODE_NONE) change.set_grant_time(request.get_time());
  return change;
}

bool apply_delegation_change(const proto::WriteDelegation& change, Inode& inode) {
  if (change.sequence() == 0 || inode.get_attributes().type() != proto::FILE_TYPE_REGULAR) return false;
  auto& delegations = *inode.get_attributes().mutable_write_delegations();
  const auto stored = std::ranges::find(delegations, change.client_id(), &proto::WriteDelegation::client_id);
  const bool is_release = change.mode() == proto::DELEGATION_MODE_NONE;
  if (stored == delegations.end()) {
    if (is_release || delegations.size() >= kMaximumDelegationCount) return false;
    *delegations.Add() = change;
  } else if (change.sequence() < stored->sequence()) {
    return false;
  } else if (is_release) {
    delegations.erase(stored);
  } else {
    *stored = change;
  }
  return true;
}

void remove_expired_delegations(NamespaceShard& shard, uint64_t client_id, Inode& inode) {
  auto& delegations = *inode.get_attributes().mutable_write_delegations();
  const auto expired =
      std::remove_if(delegations.begin(), delegations.end(), [&](const proto::WriteDelegation& delegation) {
        return delegation.client_id() != client_id && !is_holder_alive(shard, inode.get_id(), delegation);
      });
  if (expired == delegations.end()) return;
  delegations.erase(expired, delegations.end());
  record_expiry(shard, inode);
}

bool has_unrecorded_expiry(NamespaceShard& shard, uint64_t client_id, const Inode& inode) {
  if (inode.row.changed_ranges().empty()) return false;  // Only the fence depends on it.
  const auto& delegations = inode.row.attributes().write_delegations();
  const auto stored = std::ranges::find(delegations, client_id, &proto::WriteDelegation::client_id);
  return stored != delegations.end() && !is_holder_alive(shard, inode.get_id(), *stored);
}

bool restart_expired_delegation(NamespaceShard& shard, uint64_t client_id, Inode& inode) {
  if (!has_unrecorded_expiry(shard, client_id, inode)) return false;
  record_expiry(shard, inode);
  auto& delegations = *inode.get_attributes().mutable_write_delegations();
  std::ranges::find(delegations, client_id, &proto::WriteDelegation::client_id)
      ->set_grant_time(inode.row.delegation_expiry_time());
  return true;
}

Task<Status> recall_holders(NamespaceShard& shard, Request& request, FileId file_id, proto::RecallKind kind,
                            std::optional<proto::RemovedRange> removed_range) {
  HLFS_CO_TRY_ASSIGN(Inode inode, co_await wait_for_readable_inode(shard, request.rows, file_id));
  proto::HolderRecallRequest recall;
  std::vector<Task<Status>> recalls;
  for (const proto::WriteDelegation& delegation : inode.get_attributes().write_delegations()) {
    if (delegation.client_id() == request.message.client_id()) continue;
    if (kind == proto::RECALL_KIND_OUTDATED_PAGES && delegation.mode() != proto::DELEGATION_MODE_MAPPING) continue;
    recalls.push_back(recall_or_remove(shard, recall, delegation));
  }
  if (recalls.empty()) co_return Status{};
  recall.mutable_attributes()->Swap(&inode.get_attributes());
  recall.set_kind(kind);
  if (removed_range) *recall.mutable_removed_range() = std::move(*removed_range);
  recall.set_waiter_id(request.message.client_id());
  recall.set_waiter_priority(request.message.priority());
  co_await request.rows.wait_until_committed();  // The holders observe the attributes.
  const std::vector<Status> statuses = co_await wait_for_all(std::move(recalls));
  for (const Status& status : statuses) HLFS_CO_TRY(status);
  // The holders may have sent their writes to a successor, which the attestations at the request's start cannot show.
  co_await shard.leadership.confirm_term();
  co_return Status{};
}

Task<Status> recall_before_removal(NamespaceShard& shard, Request& request, FileId file_id, uint64_t begin,
                                   uint64_t end) {
  proto::RemovedRange range;
  range.set_begin(begin);
  range.set_end(end);
  return recall_holders(shard, request, file_id, proto::RECALL_KIND_BUFFERED_WRITES, std::move(range));
}

// The client then recalls all pages, which covers a holder that has not answered. But it cannot wait for a mount that
// is truncating too. See journal/concurrent-truncations.md.
Task<> recall_truncated_pages(NamespaceShard& shard, Request& request) {
  const proto::SetAttributes& message = request.message.set_attributes();
  proto::RemovedRange range;
  range.set_begin(message.size());
  range.set_end(kEndOfFileOffset);
  std::ignore = co_await recall_holders(shard, request, FileId{message.file_id()}, proto::RECALL_KIND_OUTDATED_PAGES,
                                        std::move(range));
}

Task<Status> handle_change_delegation(NamespaceShard& shard, Request& request) {
  const FileId file_id{request.message.change_delegation().file_id()};
  HLFS_CO_TRY_ASSIGN(Inode inode, co_await wait_for_writable_inode(shard, request.rows, file_id));
  HLFS_CO_TRY(check_regular_file(inode));
  if (request.message.delegation_change().mode() == proto::DELEGATION_MODE_NONE) request.urgency = Urgency::kDeferred;
  if (apply_delegation_change(get_delegation_change(request), inode)) {
    inode.save(request.rows);
    request.rows.propose_writes(request.urgency);
  }
  request.reply.mutable_attributes()->Swap(&inode.get_attributes());
  co_return Status{};
}

Task<Status> handle_recall(NamespaceShard& shard, Request& request) {
  const FileId file_id{request.message.recall().file_id()};
  HLFS_CO_TRY(co_await recall_holders(shard, request, file_id, request.message.recall().kind()));
  HLFS_CO_TRY(co_await shard.locks.wait_for_current_writers(make_shared_names_lock(file_id)));
  HLFS_CO_TRY_ASSIGN(Inode inode, co_await wait_for_readable_inode(shard, request.rows, file_id));
  request.reply.mutable_attributes()->Swap(&inode.get_attributes());
  co_return Status{};
}

}  // namespace hlfs
