#pragma once

#include "proto/shard.pb.h"
#include "shard/shard.h"

namespace hlfs {

// Stores `reply` as the answer to the request with this id.
inline void put_client_record(Batch& rows, uint64_t client_id, uint32_t slot, uint64_t sequence,
                              proto::ShardReply& reply) {
  proto::ClientRecord record;
  HLFS_CHECK(reply.create().lease_ms() == 0, "client_id={}: a recorded reply has a lease", client_id);
  record.set_sequence(sequence);
  record.set_log_index(rows.get_next_index());
  record.unsafe_arena_set_allocated_reply(&reply);
  rows.put(make_client_record_key(client_id, slot), record);
  record.unsafe_arena_release_reply();
}

// See ShardRequest.expiry_ns.
inline bool has_expired(const Shard& shard, const proto::ShardRequest& message) {
  if (!message.has_expiry_ns()) return false;
  const Instant now = shard.runtime.get_time();
  const bool is_valid =
      message.expiry_term() == shard.leadership.get_term() && now < Instant(Duration(message.expiry_ns()));
  return !is_valid && !shard.renewals.is_renewed(message, now);
}

// One request while it executes. A handler fills in `reply`, or fails before it has written anything. The reply is
// sent once `rows` is committed.
struct Request {
  Request(Shard& shard, proto::ShardRequest request_message, IncomingCall incoming_call)
      : message(std::move(request_message)), call(std::move(incoming_call)), rows(shard.store) {
    shard.router.get_clock().observe_timestamp(message.hybrid_time());
    reply.set_time(shard.router.get_clock().generate_timestamp());
  }

  // The timestamp of the request's entry changes.
  Timestamp get_time() const { return reply.time(); }

  // Adds the client record with the reply as it is now to `rows`, if the request has an id.
  void record_reply() {
    if (!message.has_request_id()) return;
    put_client_record(rows, message.client_id(), message.request_id().slot(), message.request_id().sequence(), reply);
    is_recorded = true;
  }

  void propose_outcome() {
    record_reply();
    rows.propose_writes();
  }

  proto::ShardRequest message;
  IncomingCall call;
  Batch rows;
  proto::ShardReply reply;
  Buffer reply_payload;
  std::vector<Buffer> reply_payload_tail;
  bool is_recorded = false;
  Duration retry_delay{};                 // See ShardError.retry_delay_ms.
  Urgency urgency = Urgency::kImmediate;  // kDeferred if the reply's latency does not matter.
  // See namespace/sender_confirmation.h.
  bool requires_confirmation = false;    // Whatever the accesses to this shard are.
  bool is_unconfirmed = false;           // See ShardError.is_unconfirmed.
  std::optional<LockGuard> reservation;  // Of a confirmed change.
  ScopeGuard observation;                // See namespace/link_count_order.h.
};

// A change may take effect, or become recoverable, only without a suspension after this has returned false.
inline bool needs_confirmation(const Shard& shard, const Request& request) {
  return !request.reservation && (request.requires_confirmation || shard.accesses.has_later_access(request.message));
}

// A change calls this after its last wait. Its sender may have been killed meanwhile, and a retry may have started.
inline Status check_sender_connected(const Request& request) {
  if (!request.call.is_caller_disconnected()) return {};
  return make_error(ErrorCode::kConflict, "the connection of the request has ended");
}

// Also fails if the request has expired.
inline Status check_sender_waiting(const Shard& shard, const Request& request) {
  if (has_expired(shard, request.message)) return make_error(ErrorCode::kRequestExpired);
  return check_sender_connected(request);
}

}  // namespace hlfs
