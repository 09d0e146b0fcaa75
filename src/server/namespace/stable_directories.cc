#include "namespace/stable_directories.h"

#include <bit>

#include "common/event_counter.h"
#include "routing/renewal_shards.h"

namespace hlfs {
namespace {

// Exceeds a renewal shard's wait for a lease, and for an observer.
constexpr Duration kRecallTimeout = 7s;
constexpr Duration kRetryInterval = 100ms;
// A client that uses a stable lease returns to the home once per minute.
constexpr Duration kExpiryInterval = 75s;

}  // namespace

void StableDirectories::record_lease(Request& request, FileId directory_id, const proto::ReadOptions& options,
                                     bool is_renewal) {
  const uint32_t shard_index = options.renewal_shard_index();
  if (request.reply.lookup().lease_ms() == 0 || !options.has_renewal_shard_index() ||
      shard_index >= count_renewal_shards(*shard_.router.get_maps().get_map())) {
    return;
  }
  const uint64_t client_id = request.message.client_id();
  Batch rows(shard_.store);
  const auto row = rows.get_or_default<proto::StableDirectory>(make_stable_directory_key(directory_id));
  const bool has_client =
      (row.shard_mask() >> shard_index & 1) != 0 && (row.sole_client_id() == 0 || row.sole_client_id() == client_id);
  if (!has_client && is_renewal) count_renewal(directory_id, client_id, shard_index, row);
  // A read must not wait for the log, whose disks may be full.
  if (!has_client || rows.get_dependency() > shard_.leadership.get_applied_index()) return;
  request.reply.mutable_lookup()->set_renewal_shard_index(shard_index);
  used_ids_.insert(directory_id);
  if (Renewals* renewals = renewals_.find(directory_id)) {
    renewals->request_time = std::max(renewals->request_time, request.message.time());
    renewals->is_released = false;
  }
}

void StableDirectories::count_renewal(FileId directory_id, uint64_t client_id, uint32_t shard_index,
                                      proto::StableDirectory row) {
  Renewals* renewals = renewals_.find(directory_id);
  if (renewals == nullptr) renewals = &renewals_.insert(directory_id, {});
  if (++renewals->count < shard_.options.stable_renewal_count || shard_.leadership.is_overloaded()) return;
  count_event<"lease.renewal_shard_added">();
  used_ids_.insert(directory_id);
  renewals->is_released = false;
  if (row.shard_mask() == 0) {
    row.set_sole_client_id(renewals->sole_client_id = client_id);
  } else if (row.sole_client_id() != client_id) {
    row.set_sole_client_id(renewals->sole_client_id = 0);
  }
  row.set_shard_mask(row.shard_mask() | 1U << shard_index);
  Batch rows(shard_.store);
  rows.put(make_stable_directory_key(directory_id), row);
  rows.propose_writes(Urgency::kDeferred);
}

void StableDirectories::release_lease(FileId directory_id, uint64_t client_id, Timestamp release_time) {
  Renewals* renewals = renewals_.find(directory_id);
  if (renewals == nullptr || renewals->sole_client_id != client_id || renewals->request_time >= release_time) return;
  renewals->is_released = client_id != 0;
  // The client may have used its lease until now.
  proto::ShardRequest access;
  access.set_client_id(client_id);
  shard_.accesses.record_access(make_subject(SubjectKind::kLease, directory_id), access);
}

Task<> StableDirectories::recall_leases(FileId directory_id) {
  // Repeated requests must not multiply the calls to an unavailable shard.
  while (running_recalls_.contains(directory_id)) co_await running_recalls_.at(directory_id).wait();
  const Renewals* renewals = renewals_.find(directory_id);
  const bool is_released = renewals != nullptr && renewals->is_released;
  renewals_.erase(directory_id);
  const auto row = Batch(shard_.store).get<proto::StableDirectory>(make_stable_directory_key(directory_id));
  if (!row) co_return;
  if (!is_released) co_await recall_at_shards(directory_id, row->shard_mask());
  erase_row(directory_id);
}

void StableDirectories::erase_row(FileId directory_id) {
  renewals_.erase(directory_id);
  Batch rows(shard_.store);
  rows.erase(make_stable_directory_key(directory_id));
  rows.propose_writes(Urgency::kDeferred);
}

Task<> StableDirectories::expire_unused_rows() {
  const std::string prefix = make_stable_directory_key(FileId{}).substr(0, 1);
  while (true) {
    co_await sleep_for(shard_.runtime, kExpiryInterval);
    std::vector<FileId> unused_ids;
    for (std::string cursor = prefix; !cursor.empty(); co_await sleep_for(shard_.runtime, 0s)) {
      Batch(shard_.store)
          .scan_page(cursor, make_prefix_end(prefix), [&](std::string_view key, std::string_view /*value*/) {
            if (!used_ids_.contains(parse_file_id(key))) unused_ids.push_back(parse_file_id(key));
            return true;
          });
    }
    std::erase_if(unused_ids, [this](FileId id) { return used_ids_.contains(id); });
    used_ids_ = {};
    for (const FileId directory_id : unused_ids) co_await expire_row(directory_id);
  }
}

// The time alone proves nothing, because a client's clocks may have stopped. Leases are still issued meanwhile.
Task<> StableDirectories::expire_row(FileId directory_id) {
  const auto row = Batch(shard_.store).get<proto::StableDirectory>(make_stable_directory_key(directory_id));
  if (!row || used_ids_.contains(directory_id) || running_recalls_.contains(directory_id)) co_return;
  co_await recall_at_shards(directory_id, row->shard_mask());
  if (!used_ids_.contains(directory_id)) erase_row(directory_id);
}

Task<> StableDirectories::recall_at_shards(FileId directory_id, uint32_t shard_mask) {
  running_recalls_.try_emplace(directory_id);
  const ScopeGuard registration([this, directory_id] {
    running_recalls_.at(directory_id).notify_all();
    running_recalls_.erase(directory_id);
  });
  std::vector<ShardId> observing_shards;
  const auto recall = [&](ShardId renewal_shard) -> Task<> {
    if (co_await recall_at_shard(renewal_shard, directory_id)) observing_shards.push_back(renewal_shard);
  };
  TaskScope recalls;
  for (; shard_mask != 0; shard_mask &= shard_mask - 1)
    recalls.spawn(recall(get_renewal_shard(std::countr_zero(shard_mask))));
  co_await recalls.wait_until_empty();
  if (!observing_shards.empty()) observing_shards_.insert(directory_id, std::move(observing_shards));
  count_event<"lease.stable_directory_recalled">();
  // Any client may have used its lease until now.
  shard_.accesses.record_takeover(make_subject(SubjectKind::kLease, directory_id));
}

Task<bool> StableDirectories::recall_at_shard(ShardId renewal_shard, FileId directory_id) {
  while (true) {
    ShardCall call = shard_.router.make_call(kRecallTimeout);
    call.request.mutable_recall_leases()->set_directory_id(directory_id);
    if (const ShardResult reply = co_await shard_.router.call_shard(renewal_shard, call))
      co_return reply->recall_leases().has_observers();
    co_await sleep_for(shard_.runtime, kRetryInterval);
  }
}

Task<> StableDirectories::announce_change(FileId directory_id, uint64_t client_id) {
  const std::vector<ShardId>* found = observing_shards_.find(directory_id);
  if (found == nullptr) co_return;
  const std::vector<ShardId> shards = *found;
  observing_shards_.erase(directory_id);
  TaskScope calls;
  for (const ShardId renewal_shard : shards) calls.spawn(announce_at_shard(renewal_shard, directory_id, client_id));
  co_await calls.wait_until_empty();
}

// A new leader has no observers, so the request is not repeated.
Task<> StableDirectories::announce_at_shard(ShardId renewal_shard, FileId directory_id, uint64_t client_id) {
  ShardCall call = shard_.router.make_call(kRecallTimeout, Delivery::kAtMostOnce);
  call.request.mutable_recall_leases()->set_directory_id(directory_id);
  call.request.mutable_recall_leases()->set_changing_client_id(client_id);
  std::ignore = co_await shard_.router.call_shard(renewal_shard, call);
}

}  // namespace hlfs
