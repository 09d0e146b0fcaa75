#include "namespace/sender_confirmation.h"

#include "common/event_counter.h"
#include "routing/methods.h"
#include "runtime/parallel_phase.h"

namespace hlfs {
namespace {

Lock make_reservation_lock(const AccessSubject& subject) { return {LockDomain::kReservation, FileId{subject.second}}; }

}  // namespace

ChannelHandle find_client_channel(NamespaceShard& shard, uint64_t client_id) {
  const SharedStateLock lock;
  const std::weak_ptr<Channel>* known = shard.client_channels.find(client_id);
  ChannelHandle channel = known != nullptr ? known->lock() : nullptr;
  return channel && !is_channel_closed(channel) ? channel : nullptr;
}

// On the connection of a large write, the answer would queue behind the sender's other payloads.
ChannelHandle select_channel(NamespaceShard& shard, const Request& request) {
  if (is_renewable(request.message, request.call.get_payload().size())) {
    if (ChannelHandle channel = find_client_channel(shard, request.message.client_id())) return channel;
  }
  return request.call.get_channel();
}

Task<Status> confirm_sender(NamespaceShard& shard, Request& request, FileId ordered_file_id) {
  LockSet locks;
  for (const AccessSubject& subject : list_changed_subjects(request.message)) {
    if (subject != make_subject(SubjectKind::kFile, ordered_file_id)) locks.push_back(make_reservation_lock(subject));
  }
  if (const uint64_t replaced_id = request.reply.rename().replaced_file_id()) {
    for (const SubjectKind kind : {SubjectKind::kFile, SubjectKind::kParent})
      locks.push_back(make_reservation_lock(make_subject(kind, replaced_id)));
  }
  // The sequence keeps a waiter with the same priority from counting as the owner.
  LockGuard reservation =
      shard.locks.restore(std::move(locks), {.priority = request.message.priority(), .sequence = 1});
  reservation.block_reads();
  proto::SenderProbe probe;
  *probe.mutable_request_id() = request.message.request_id();
  // A snapshot waits for no reservation, so the probe must follow its marker.
  const uint64_t first_marker_count = shard.accesses.get_marker_count();
  uint64_t marker_count = first_marker_count;
  do {
    // The client repeats its request, and the reads that the reservation has blocked precede that.
    if (marker_count != first_marker_count)
      co_return make_error(ErrorCode::kConflict, "snapshots overtook two confirmations of the change");
    marker_count = shard.accesses.get_marker_count();
    const auto reply = co_await shard.rpc.call(select_channel(shard, request), kProbeSenderMethod, probe,
                                               {.timeout = kRequestLifetime});
    if (!reply) {
      count_event<"sender.confirmation_failed">();
      request.is_unconfirmed = true;
      co_return make_error(ErrorCode::kConflict, "the client did not confirm its change: {}",
                           describe_error(reply.error()));
    }
  } while (marker_count != shard.accesses.get_marker_count());
  count_event<"sender.confirmed">();
  request.reservation = std::move(reservation);
  co_return Status{};
}

std::optional<LinkCountOrder::Ticket> enter_link_count_order(NamespaceShard& shard, Request& request, FileId file_id) {
  if (file_id == 0) return std::nullopt;
  LinkCountOrder& order = shard.link_count_order;
  const LinkCountOrder::Ticket arrival = order.take_ticket();
  if (observes_link_count(request.message))
    request.observation = order.add_observer(file_id, arrival, request.message.client_id());
  return order.has_changes(file_id) ? std::optional(arrival) : std::nullopt;
}

Task<Status> wait_for_name_changes(NamespaceShard& shard, const Request& request, FileId file_id,
                                   LinkCountOrder::Ticket arrival) {
  LinkCountOrder& order = shard.link_count_order;
  if (observes_link_count(request.message)) HLFS_CO_TRY(co_await order.wait_for_reservations(file_id, arrival));
  co_return co_await order.wait_until_may_overtake(file_id, arrival, request.message.client_id());
}

bool begin_access(Shard& shard, const Request& request, const AccessSubjects& subjects) {
  bool may_begin = true;
  for (const AccessSubject& subject : subjects) {
    shard.accesses.record_access(subject, request.message);
    may_begin &= shard.locks.is_readable(make_reservation_lock(subject));
  }
  return may_begin;
}

bool begin_anonymous_access(Shard& shard, AccessSubject subject) {
  shard.accesses.record_takeover(subject);
  return shard.locks.is_readable(make_reservation_lock(subject));
}

Task<Status> wait_for_reservations(Shard& shard, AccessSubjects subjects, const proto::Prepare* prepare) {
  count_event<"sender.reservation_awaited">();
  for (const AccessSubject& subject : subjects) {
    const Lock lock = make_reservation_lock(subject);
    Task<Status> wait = prepare != nullptr ? shard.locks.wait_until_writable(lock, prepare->intent().priority())
                                           : shard.locks.wait_for_current_writers(lock);
    if (!co_await wait)
      co_return make_error(ErrorCode::kConflict, "an earlier change awaits the confirmation of its client");
  }
  co_return Status{};
}

}  // namespace hlfs
