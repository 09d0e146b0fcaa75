#include "shard/lease_table.h"

#include "common/check.h"
#include "common/event_counter.h"
#include "routing/methods.h"
#include "runtime/parallel_phase.h"

namespace hlfs {
namespace {

// The change is durable by then, and an observer that misses the announcement polls. A running observer may itself be
// waiting for a failover. One that answers no probe is given up after the interval and the timeout of the first.
constexpr Duration kAnnouncementTimeout = 6s;
constexpr Duration kProbeInterval = 50ms;
constexpr Duration kProbeTimeout = 250ms;
// A client with an unanswered request probes for a new leader every 200 ms, and repeats a refused one within 100 ms.
constexpr Duration kObserverGracePeriod = 400ms;
// Keeps the export below 2 MiB.
constexpr int kMaximumExportedLeaseCount = 65536;

}  // namespace

LeaseTable::LeaseTable(Runtime& runtime, RpcEndpoint& rpc, const Leadership& leadership, RemoteLeases& remote_leases,
                       Duration lease_duration, bool may_have_inherited_leases)
    : runtime_(runtime),
      rpc_(rpc),
      leadership_(leadership),
      remote_leases_(remote_leases),
      lease_duration_(lease_duration),
      inherited_expiry_(leadership.get_predecessor_contact_time() + (may_have_inherited_leases ? lease_duration : 0s)),
      observer_deadline_(runtime.get_time() + (may_have_inherited_leases ? kObserverGracePeriod : 0s)),
      expiry_timer_(runtime) {}

Duration LeaseTable::compute_lease_duration() const {
  const Instant now = runtime_.get_time();
  if (now >= leadership_.get_contact_time() + lease_duration_) return 0s;
  // The client's margin for the clock rates covers only the issued part of `lease_duration_`.
  const Duration contact_age = now - leadership_.get_contact_time();
  const Duration duration = lease_duration_ - contact_age - 3 * contact_age / kClockRateTolerance;
  return duration < 1ms ? 0s : duration;
}

bool LeaseTable::add_lease(FileId directory_id, uint64_t client_id, const ChannelHandle& channel,
                           Timestamp request_time) {
  Directory& directory = directories_[directory_id];
  if (directory.revocation_count > 0) return false;
  Lease& lease = directory.leases_by_client[client_id];
  lease = {channel, runtime_.get_time() + lease_duration_, std::max(lease.request_time, request_time)};
  schedule_expiry();
  return true;
}

Duration LeaseTable::issue_lease(FileId directory_id, uint64_t client_id, const ChannelHandle& channel,
                                 Timestamp request_time) {
  const Duration duration = compute_lease_duration();
  return duration > 0s && add_lease(directory_id, client_id, channel, request_time) ? duration : 0s;
}

bool LeaseTable::has_lease(FileId directory_id, uint64_t client_id) const {
  const auto directory = directories_.find(directory_id);
  return directory != directories_.end() && directory->second.leases_by_client.contains(client_id);
}

void LeaseTable::release(FileId directory_id, uint64_t client_id, Timestamp release_time) {
  remote_leases_.release_lease(directory_id, client_id, release_time);
  const auto directory = directories_.find(directory_id);
  if (directory == directories_.end()) return;
  auto& leases = directory->second.leases_by_client;
  const auto lease = leases.find(client_id);
  if (lease != leases.end() && lease->second.request_time < release_time) leases.erase(lease);
}

std::optional<proto::LeaseList> LeaseTable::export_leases() const {
  const Instant now = runtime_.get_time();
  if (now < inherited_expiry_) return std::nullopt;
  proto::LeaseList list;
  for (const auto& [directory_id, directory] : directories_) {
    for (const auto& [client_id, lease] : directory.leases_by_client) {
      if (lease.expiry <= now) continue;
      if (list.leases_size() == kMaximumExportedLeaseCount) return std::nullopt;
      proto::LeaseList::Lease& exported = *list.add_leases();
      exported.set_directory_id(directory_id);
      exported.set_client_id(client_id);
      exported.set_request_time(lease.request_time);
    }
  }
  return list;
}

void LeaseTable::import_leases(const proto::LeaseList& list, ClientChannels& channels) {
  HLFS_CHECK(directories_.empty(), "{} directories already have leases", directories_.size());
  count_event<"lease.table_imported">();
  client_channels_ = &channels;
  const Instant expiry = std::exchange(inherited_expiry_, Instant::min());
  for (const proto::LeaseList::Lease& lease : list.leases()) {
    directories_[FileId{lease.directory_id()}].leases_by_client[lease.client_id()] = {{}, expiry, lease.request_time()};
  }
  schedule_expiry();
}

void LeaseTable::add_observer(FileId directory_id, uint64_t client_id, const ChannelHandle& channel) {
  observers_[directory_id][client_id] = {channel, runtime_.get_time() + lease_duration_};
  schedule_expiry();
}

Task<> LeaseTable::wait_for_former_observers(bool is_repeat) {
  const bool has_imported_leases = client_channels_ != nullptr;
  const Duration delay = observer_deadline_ - runtime_.get_time();
  if (delay > 0s && (is_repeat || !has_imported_leases)) co_await sleep_for(runtime_, delay);
}

Task<> LeaseTable::announce_change(FileId directory_id, uint64_t client_id) {
  TaskScope calls;
  calls.spawn(remote_leases_.announce_change(directory_id, client_id));
  if (const auto observers = observers_.extract(directory_id)) {
    for (const auto& [observer_id, observer] : observers.mapped()) {
      if (observer_id != client_id) calls.spawn(notify_observer(directory_id, observer.channel.lock()));
    }
  }
  co_await calls.wait_until_empty();
}

Task<> LeaseTable::notify_observer(FileId directory_id, ChannelHandle channel) {
  if (!channel) co_return;
  count_event<"lease.change_announced">();
  proto::RecallLeaseRequest request;
  request.set_directory_id(directory_id);
  request.set_announces_change(true);
  std::optional<Result<proto::RecallLeaseReply>> reply;
  Notifier answered;
  TaskScope scope;
  scope.spawn(store_result(rpc_.call(channel, kRecallLeaseMethod, request, {.timeout = kAnnouncementTimeout}), reply,
                           &answered));
  const proto::SenderProbe probe;
  while (!reply && !co_await wait_with_timeout(runtime_, answered, kProbeInterval)) {
    if (!co_await rpc_.call(channel, kProbeSenderMethod, probe, {.timeout = kProbeTimeout})) co_return;
  }
}

void LeaseTable::schedule_expiry() {
  if (!expiry_timer_.is_running()) expiry_timer_.start(lease_duration_, [this] { drop_expired_leases(); });
}

void LeaseTable::drop_expired_leases() {
  const Instant now = runtime_.get_time();
  for (auto directory = directories_.begin(); directory != directories_.end();) {
    std::erase_if(directory->second.leases_by_client, [now](const auto& item) { return item.second.expiry <= now; });
    const bool is_unused = directory->second.leases_by_client.empty() && directory->second.revocation_count == 0;
    directory = is_unused ? directories_.erase(directory) : std::next(directory);
  }
  for (auto directory = observers_.begin(); directory != observers_.end();) {
    std::erase_if(directory->second, [now](const auto& item) { return item.second.expiry <= now; });
    directory = directory->second.empty() ? observers_.erase(directory) : std::next(directory);
  }
  if (!directories_.empty() || !observers_.empty()) schedule_expiry();
}

Task<> LeaseTable::recall_lease(FileId directory_id, uint64_t client_id, Lease lease) {
  const Duration remaining_time = lease.expiry - runtime_.get_time();
  if (remaining_time <= 0s) co_return;
  if (lease.channel.expired() && client_channels_ != nullptr) {
    const SharedStateLock lock;
    if (const std::weak_ptr<Channel>* channel = client_channels_->find(client_id)) lease.channel = *channel;
  }
  if (const ChannelHandle channel = lease.channel.lock()) {
    proto::RecallLeaseRequest request;
    request.set_directory_id(directory_id);
    if (const auto reply = co_await rpc_.call(channel, kRecallLeaseMethod, request, {.timeout = remaining_time})) {
      if (reply->requests_announcement()) add_observer(directory_id, client_id, channel);
      count_event<"lease.recalled">();
      directories_.at(directory_id).leases_by_client.erase(client_id);
      co_return;
    }
  }
  count_event<"lease.waited_out">();
  while (runtime_.get_time() < lease.expiry) co_await sleep_for(runtime_, lease.expiry - runtime_.get_time());
}

ScopeGuard LeaseTable::begin_revocation(FileId directory_id) {
  Directory& directory = directories_[directory_id];
  ++directory.revocation_count;
  return ScopeGuard([this, &directory, directory_id] {
    if (--directory.revocation_count == 0 && directory.leases_by_client.empty()) directories_.erase(directory_id);
  });
}

Task<ScopeGuard> LeaseTable::revoke(FileId directory_id) {
  ScopeGuard revocation = begin_revocation(directory_id);
  TaskScope remote_recall;
  remote_recall.spawn(remote_leases_.recall_leases(directory_id));
  std::ignore = co_await revoke_locally(directory_id);
  co_await remote_recall.wait_until_empty();
  co_return revocation;
}

Task<ScopeGuard> LeaseTable::revoke_locally(FileId directory_id) {
  ScopeGuard revocation = begin_revocation(directory_id);
  TaskScope recalls;
  for (const auto& [client_id, lease] : std::map(directories_.at(directory_id).leases_by_client)) {
    recalls.spawn(recall_lease(directory_id, client_id, lease));
  }
  co_await recalls.wait_until_empty();
  while (runtime_.get_time() < inherited_expiry_) {
    count_event<"lease.inherited_lease_waited_out">();
    co_await sleep_for(runtime_, inherited_expiry_ - runtime_.get_time());
  }
  co_return revocation;
}

}  // namespace hlfs
