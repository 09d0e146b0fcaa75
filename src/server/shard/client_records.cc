#include "shard/client_records.h"

#include "common/event_counter.h"

namespace hlfs {

ClientRecords::ClientRecords(Shard& shard) : shard_(shard) { tasks_.spawn(expire_records()); }

ScopeGuard ClientRecords::block_repeats(uint64_t client_id, uint32_t slot_index, uint64_t sequence) {
  const std::tuple request{client_id, slot_index, sequence};
  blocked_requests_.insert(request);
  return ScopeGuard([this, request] {
    blocked_requests_.erase(request);
    request_unblocked_.notify_all();
  });
}

Task<ScopeGuard> ClientRecords::lock_slot(const proto::ShardRequest& request) {
  const std::pair slot{request.client_id(), request.request_id().slot()};
  while (blocked_requests_.lower_bound({slot.first, slot.second, request.request_id().sequence()}) !=
         blocked_requests_.upper_bound({slot.first, slot.second, UINT64_MAX})) {
    co_await request_unblocked_.wait();
  }
  while (!busy_slots_.try_emplace(slot).second) {
    count_event<"client_record.copy_waited_for_running_copy">();
    co_await busy_slots_[slot].wait();
  }
  co_return ScopeGuard([this, slot] {
    const auto found = busy_slots_.find(slot);
    found->second.notify_all();
    busy_slots_.erase(found);
  });
}

bool ClientRecords::answer_from_record(Request& request) {
  const proto::RequestId& request_id = request.message.request_id();
  auto record =
      request.rows.get<proto::ClientRecord>(make_client_record_key(request.message.client_id(), request_id.slot()));
  if (record && record->sequence() < request_id.sequence()) return false;
  if (record && record->sequence() == request_id.sequence()) {
    count_event<"client_record.repeat_answered">();
    request.reply = std::move(*record->mutable_reply());
    return true;
  }
  // A record of this request would have a log index above known_index.
  if (!record && request_id.known_index() + 1 >= shard_.read_state().expired_index()) return false;
  count_event<"client_record.old_request_refused">();
  request.rows.depend_on_all_entries();
  *request.reply.mutable_error() = encode_error({ErrorCode::kRecordsExpired});
  return true;
}

Task<> ClientRecords::expire_records() {
  const std::string end = make_prefix_end(kClientRecordPrefix);
  while (true) {
    const LogIndex expired_index = shard_.leadership.get_next_index();
    co_await sleep_for(shard_.runtime, kClientRecordLifetime);
    for (std::string cursor(kClientRecordPrefix); !cursor.empty();) {
      Batch rows(shard_.store);
      size_t row_count = 0;
      rows.scan(std::exchange(cursor, {}), end, [&](std::string_view key, std::string_view value) {
        if (parse_row<proto::ClientRecord>(value).log_index() < expired_index) rows.erase(std::string(key));
        if (++row_count == shard_.options.batch_row_count) cursor = make_next_key(key);
        return cursor.empty();
      });
      if (rows.has_writes()) {
        count_event<"client_record.expired">();
        update_shard_state(rows, [&](proto::ShardState& state) { state.set_expired_index(expired_index); });
        rows.propose_writes(Urgency::kDeferred);
      }
      co_await sleep_for(shard_.runtime, 5ms);
    }
  }
}

}  // namespace hlfs
