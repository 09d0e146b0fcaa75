#include "client/lease_cache.h"

#include <ranges>

#include "cluster_map/map_queries.h"
#include "common/event_counter.h"
#include "routing/methods.h"

namespace hlfs {
namespace {

constexpr size_t kMaximumRecallCount = 4096;
constexpr size_t kReleaseConcurrency = 256;
// Bounds the delay of the requests that follow a batch.
constexpr size_t kMaximumRenewalBatchSize = 16;
constexpr size_t kMaximumStableRenewalCount = 1024;
// Afterwards the home is asked again, which also refreshes the routing hints.
constexpr Duration kStableLifetime = 1min;
constexpr Duration kStableRetryInterval = 250ms;

// Renewals begin at multiples of this, and so share a wakeup.
constexpr Duration kRenewalTick = 50ms;

Instant compute_renewal_time(Instant request_time, Instant use_deadline, Instant expiry) {
  const Instant latest_time = use_deadline - (use_deadline - request_time) / 12;
  // A lease that cannot be used is replaced by its next lookup. The minimum keeps its renewals apart.
  return std::max(latest_time - latest_time.time_since_epoch() % kRenewalTick,
                  request_time + (expiry - request_time) / 8);
}

}  // namespace

LeaseCache::LeaseCache(Session& session) : session_(session), runtime_(session.get_runtime()) {
  session.get_rpc().register_handler(kRecallLeaseMethod, [this](proto::RecallLeaseRequest request, IncomingCall call) {
    const FileId directory_id{request.directory_id()};
    tasks_.spawn(request.announces_change() ? handle_change(directory_id, std::move(call))
                                            : handle_recall(directory_id, std::move(call)));
  });
}

FileId LeaseCache::find_directory_id(const EntryName& name) const {
  const auto found = directory_ids_.find(name);
  return found == directory_ids_.end() ? FileId() : found->second;
}

bool LeaseCache::is_valid(const Record& record, Instant now) const {
  return now < record.lease.expiry && record.request_time >= minimum_request_time_;
}

LeaseCache::Record* LeaseCache::find_record(FileId directory_id, Instant now) {
  const auto found = records_.find(directory_id);
  if (found == records_.end()) return nullptr;
  Record& record = *found->second;
  if (now < record.stable_until) {
    record.unlink();
    stable_records_.push_front(record);
    start_stable_renewals(record);
  }
  return record.is_recalled || !is_valid(record, now) ? nullptr : &record;
}

const DirectoryLease* LeaseCache::find_lease(FileId directory_id, Instant now) {
  Record* record = find_record(directory_id, now);
  if (record == nullptr) return nullptr;
  record->last_hint_time = now;
  // A hint needs no witness, so it lasts until the expiry.
  const Duration duration = record->lease.expiry - record->request_time;
  if (!record->is_renewing && now >= record->request_time + duration / 3) start_renewal_batch(*record);
  return &record->lease;
}

const DirectoryLease* LeaseCache::use_lease(FileId directory_id, LeaseUse& use) {
  const Instant now = runtime_.get_time();
  Record* record = find_record(directory_id, now);
  if (record == nullptr) return nullptr;
  record->last_use_time = now;
  if (!record->is_renewing && now >= record->renewal_time) start_renewal_batch(*record);
  if (now >= record->use_deadline) {
    session_.get_witnesses().start_discovery();
    return nullptr;
  }
  use = {std::min(use.request_time, record->request_time), std::min(use.expiry, record->lease.expiry), now};
  return &record->lease;
}

std::optional<Instant> LeaseCache::pin_lease(FileId directory_id, std::vector<ScopeGuard>& pins) {
  const DirectoryLease* lease = find_lease(directory_id, runtime_.get_time());
  if (lease == nullptr) return std::nullopt;
  std::shared_ptr<PinCounter>& counter = records_.at(directory_id)->pins;
  if (!counter) counter = std::make_shared<PinCounter>();
  ++counter->count;
  pins.emplace_back([counter] {
    if (--counter->count == 0) counter->became_zero.notify_all();
  });
  return lease->expiry;
}

bool LeaseCache::requests_lease() const {
  const ClientOptions& options = session_.get_options();
  return options.uses_leases && !is_releasing_ && records_.size() < options.maximum_lease_count;
}

bool LeaseCache::was_recalled_since(FileId directory_id, Instant time) const {
  const auto found = recall_times_.find(directory_id);
  return time <= (found == recall_times_.end() ? forgotten_recall_time_ : found->second);
}

void LeaseCache::accept_lease(const EntryName& name, const Attributes& attributes, uint32_t lease_ms,
                              Instant request_time, bool is_stable) {
  if (lease_ms == 0 || is_releasing_) return;
  const FileId directory_id = get_file_id(attributes);
  if (was_recalled_since(directory_id, request_time)) {
    count_event<"client.lease_overtaken_by_recall">();
    return;
  }
  const Instant now = runtime_.get_time();
  const Instant expiry = request_time + get_usable_lease_duration(std::chrono::milliseconds(lease_ms));
  if (expiry <= now) return;

  std::unique_ptr<Record>& record = records_[directory_id];
  if (!record) record = std::make_unique<Record>(runtime_);
  DirectoryLease& lease = record->lease;
  if (is_valid(*record, now)) {
    const bool loses_name = name.name.empty() && !lease.name.name.empty();
    if (record->is_recalled || loses_name || request_time < record->request_time) return;
  }
  remove_name(lease);
  lease = {name, attributes};
  set_lease_times(*record, request_time, session_.get_witnesses().compute_use_deadline(request_time, expiry), expiry);
  record->is_recalled = false;
  end_stability(*record);
  if (is_stable) {
    record->stable_until = request_time + kStableLifetime;
    stable_records_.push_front(*record);
    start_stable_renewals(*record);
  } else {
    get_renewal_queue(directory_id).push_back(*record);
  }
  if (!name.name.empty()) directory_ids_[name] = directory_id;
}

void LeaseCache::set_lease_times(Record& record, Instant request_time, Instant use_deadline, Instant expiry) {
  record.lease.expiry = expiry;
  record.request_time = request_time;
  record.use_deadline = use_deadline;
  record.renewal_time = compute_renewal_time(request_time, use_deadline, expiry);
  record.is_renewing = false;
  record.timer.start(std::max(record.renewal_time - runtime_.get_time(), 0ns),
                     [this, directory_id = get_file_id(record.lease.attributes)] { maintain_lease(directory_id); });
}

void LeaseCache::remove_name(const DirectoryLease& lease) {
  const auto found = directory_ids_.find(lease.name);
  if (found != directory_ids_.end() && found->second == get_file_id(lease.attributes)) directory_ids_.erase(found);
}

// Runs at the renewal time to renew a lease that is in use, and at its expiry to drop it.
void LeaseCache::maintain_lease(FileId directory_id) {
  Record& record = *records_.at(directory_id);
  const Instant now = runtime_.get_time();
  const Instant removal_time = std::max(record.lease.expiry, record.stable_until);
  if (now >= removal_time) {
    remove_name(record.lease);
    records_.erase(directory_id);
    return;
  }
  record.timer.start(removal_time - now, [this, directory_id] { maintain_lease(directory_id); });
  if (now < record.lease.expiry && record.needs_renewal(now)) start_renewal_batch(record);
}

// A third of the duration is about the time between two renewals.
bool LeaseCache::Record::needs_renewal(Instant now) const {
  const bool is_in_use = last_use_time > now - (lease.expiry - request_time) / 3;
  return is_in_use && !is_recalled && !is_renewing;
}

LeaseCache::RenewalQueue& LeaseCache::get_renewal_queue(FileId directory_id) {
  Router& router = session_.get_router();
  const ClusterMapHandle map = router.get_maps().get_map();
  const int shard_index = router.guess_home(directory_id);
  return renewal_queues_[shard_index < map->shards_size() ? get_shard_server(map->shards(shard_index)) : ServerId()];
}

// Also renews other leases of the same server early. They share one packet, and often the term attestation's too.
void LeaseCache::start_renewal_batch(Record& due_record) {
  const Instant now = runtime_.get_time();
  RenewalQueue& queue = get_renewal_queue(get_file_id(due_record.lease.attributes));
  start_renewal(due_record);
  for (size_t batch_size = 1; batch_size < kMaximumRenewalBatchSize && !queue.empty();) {
    Record& record = queue.front();
    queue.pop_front();
    const bool is_in_use = record.needs_renewal(now) || record.last_hint_time > record.request_time;
    if (!is_in_use || record.is_recalled || record.is_renewing) continue;
    start_renewal(record);
    ++batch_size;
  }
}

void LeaseCache::start_renewal(Record& record) {
  record.is_renewing = true;
  if (!renewal_session_.is_established()) start_stable_renewals(record);
  tasks_.spawn(renew_lease(get_file_id(record.lease.attributes), record.lease.name, record.lease.expiry));
}

Task<> LeaseCache::renew_lease(FileId directory_id, EntryName name, Instant deadline) {
  ShardCall call{.deadline = deadline};
  proto::GetAttributes& request = *call.request.mutable_get_attributes();
  request.set_file_id(directory_id);
  if (!name.name.empty()) *request.mutable_name() = session_.make_reference(name);
  request.mutable_options()->set_requests_lease(true);
  add_renewal_shard(*request.mutable_options());
  const Instant request_time = runtime_.get_time();
  const ShardResult reply = co_await session_.get_router().call_home(directory_id, call);
  if (!reply) co_return;
  count_event<"client.lease_renewed">();
  accept_lease(name, *reply, request_time);
}

void LeaseCache::start_stable_renewals(const Record& used_record) {
  stable_idle_time_ = runtime_.get_time() + (used_record.lease.expiry - used_record.request_time) * 3 / 2;
  // The client of a snapshot gets no stable leases.
  if (stable_renewal_.empty() && session_.get_router().get_snapshot_id() == 0)
    stable_renewal_.spawn(keep_stable_leases());
}

void LeaseCache::end_stability(Record& record) {
  record.stable_until = Instant::min();
  record.unlink();
}

Task<> LeaseCache::keep_stable_leases() {
  while (runtime_.get_time() < stable_idle_time_) {
    const Instant next_time = co_await renew_stable_leases();
    co_await sleep_for(runtime_, std::max(next_time - runtime_.get_time(), 0ns));
  }
}

// Returns the time of the next renewal. If that one is late, each lease in use is renewed at its home.
Task<Instant> LeaseCache::renew_stable_leases() {
  const Instant request_time = runtime_.get_time();
  std::vector<FileId> directory_ids;
  for (const Record& record : stable_records_ | std::views::take(kMaximumStableRenewalCount)) {
    if (request_time < record.stable_until) directory_ids.push_back(get_file_id(record.lease.attributes));
  }
  if (directory_ids.empty() && renewal_session_.is_established()) co_return request_time + kStableRetryInterval;
  const proto::RenewLeasesReply reply = co_await renewal_session_.renew_leases(directory_ids);
  while (!reply.is_complete() && !stable_records_.empty()) end_stability(stable_records_.front());
  for (const uint64_t directory_id : reply.recalled_ids()) record_recall(FileId{directory_id});
  if (reply.lease_ms() == 0) co_return runtime_.get_time() + kStableRetryInterval;

  const Instant expiry = request_time + get_usable_lease_duration(std::chrono::milliseconds(reply.lease_ms()));
  const Instant use_deadline = session_.get_witnesses().compute_use_deadline(request_time, expiry);
  for (const FileId directory_id : directory_ids) {
    const auto found = records_.find(directory_id);
    if (found == records_.end()) continue;
    Record& record = *found->second;
    if (request_time >= record.stable_until || request_time <= record.request_time) continue;
    count_event<"client.stable_lease_renewed">();
    set_lease_times(record, request_time, use_deadline, expiry);
  }
  co_return request_time + (compute_renewal_time(request_time, use_deadline, expiry) - request_time) * 2 / 3;
}

Task<> LeaseCache::handle_recall(FileId directory_id, IncomingCall call) {
  count_event<"client.lease_recalled">();
  co_await drop_lease(directory_id);
  // The server may act on this reply before it executes a request that the hook has sent.
  proto::RecallLeaseReply reply;
  reply.set_requests_announcement(session_.get_options().on_directory_change != nullptr);
  call.send_reply(reply);
}

void LeaseCache::record_recall(FileId directory_id) {
  const Instant recall_time = runtime_.get_time();
  if (recall_times_.size() >= kMaximumRecallCount) {
    recall_times_.clear();
    forgotten_recall_time_ = recall_time;
  }
  recall_times_[directory_id] = recall_time;
  if (const auto found = records_.find(directory_id); found != records_.end()) end_stability(*found->second);
}

Task<Timestamp> LeaseCache::drop_lease(FileId directory_id) {
  const Timestamp release_time = session_.get_router().get_clock().generate_request_time();
  const Instant recall_time = runtime_.get_time();
  record_recall(directory_id);
  if (const auto found = records_.find(directory_id); found != records_.end()) {
    const DirectoryLease lease = found->second->lease;
    found->second->is_recalled = true;
    if (const std::shared_ptr<PinCounter> pins = found->second->pins; pins && pins->count > 0)
      std::ignore = co_await wait_with_timeout(runtime_, pins->became_zero, std::max(lease.expiry - recall_time, 0ns));
    if (const auto& hook = session_.get_options().on_lease_recall) co_await hook(lease);
    // The lease may have expired during the hook, and a new one may have replaced it.
    if (const auto current = records_.find(directory_id);
        current != records_.end() && current->second->lease.expiry == lease.expiry) {
      remove_name(lease);
      records_.erase(current);
    }
  }
  co_return release_time;
}

Task<> LeaseCache::handle_change(FileId directory_id, IncomingCall call) {
  if (const auto& hook = session_.get_options().on_directory_change) co_await hook(directory_id);
  call.send_reply(proto::RecallLeaseReply());
}

Task<> LeaseCache::release_lease(FileId directory_id, bool is_at_home) {
  ShardCall call = session_.make_release_call();
  call.request.mutable_release_lease()->set_directory_id(directory_id);
  Router& router = session_.get_router();
  Task<ShardResult> release =
      is_at_home ? router.call_home(directory_id, call) : router.call_shard(renewal_session_.get_shard(), call);
  std::ignore = co_await release;
}

Task<> LeaseCache::release_all() {
  is_releasing_ = true;
  tasks_.cancel_all();
  stable_renewal_.cancel_all();
  std::vector<std::tuple<FileId, Instant, bool>> expiries;
  for (const auto& [directory_id, record] : records_)
    expiries.emplace_back(directory_id, record->lease.expiry, record->stable_until != Instant::min());
  records_.clear();
  directory_ids_.clear();
  TaskScope releases;
  size_t release_count = 0;
  for (const auto& [directory_id, expiry, has_renewal_shard] : expiries) {
    if (expiry <= runtime_.get_time()) continue;
    releases.spawn(release_lease(directory_id, /*is_at_home=*/true));
    if (has_renewal_shard) releases.spawn(release_lease(directory_id, /*is_at_home=*/false));
    if (++release_count % kReleaseConcurrency == 0) co_await releases.wait_until_empty();
  }
  co_await releases.wait_until_empty();
}

}  // namespace hlfs
