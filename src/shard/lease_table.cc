#include "shard/lease_table.h"

#include "common/event_counter.h"
#include "routing/methods.h"

namespace hlfs {
namespace {

// The change is durable by then, and an observer that misses the announcement polls.
constexpr Duration kAnnouncementTimeout = 300ms;

}  // namespace

LeaseTable::LeaseTable(Runtime& runtime, RpcEndpoint& rpc, const Leadership& leadership, Duration lease_duration,
                       bool may_have_inherited_leases)
    : runtime_(runtime),
      rpc_(rpc),
      leadership_(leadership),
      lease_duration_(lease_duration),
      inherited_expiry_(leadership.get_predecessor_contact_time() + (may_have_inherited_leases ? lease_duration : 0s)),
      expiry_timer_(runtime) {}

Duration LeaseTable::grant(FileId directory_id, uint64_t client_id, const ChannelHandle& channel) {
  const Instant now = runtime_.get_time();
  if (now >= leadership_.get_contact_time() + lease_duration_) return 0s;
  // The client's margin for the clock rates covers only the granted part of `lease_duration_`.
  const Duration contact_age = now - leadership_.get_contact_time();
  const Duration duration = lease_duration_ - contact_age - 3 * contact_age / kClockRateTolerance;
  if (duration < 1ms) return 0s;
  Directory& directory = directories_[directory_id];
  if (directory.revocation_count > 0) return 0s;
  directory.leases_by_client[client_id] = {channel, now + lease_duration_};
  schedule_expiry();
  return duration;
}

void LeaseTable::release(FileId directory_id, uint64_t client_id) {
  if (const auto found = directories_.find(directory_id); found != directories_.end()) {
    found->second.leases_by_client.erase(client_id);
  }
}

void LeaseTable::add_observer(FileId directory_id, uint64_t client_id, const ChannelHandle& channel) {
  observers_[directory_id][client_id] = {channel, runtime_.get_time() + lease_duration_};
  schedule_expiry();
}

Task<> LeaseTable::announce_change(FileId directory_id, uint64_t client_id) {
  const auto observers = observers_.extract(directory_id);
  if (observers.empty()) co_return;
  TaskScope calls;
  for (const auto& [observer_id, observer] : observers.mapped()) {
    if (observer_id != client_id) calls.spawn(notify_observer(directory_id, observer.channel.lock()));
  }
  co_await calls.wait_until_empty();
}

Task<> LeaseTable::notify_observer(FileId directory_id, ChannelHandle channel) {
  if (!channel) co_return;
  count_event<"lease.change_announced">();
  proto::RecallLeaseRequest request;
  request.set_directory_id(directory_id);
  request.set_announces_change(true);
  std::ignore = co_await rpc_.call(channel, kRecallLeaseMethod, request, {.timeout = kAnnouncementTimeout});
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
  if (const ChannelHandle channel = lease.channel.lock()) {
    proto::RecallLeaseRequest request;
    request.set_directory_id(directory_id);
    if (co_await rpc_.call(channel, kRecallLeaseMethod, request, {.timeout = remaining_time})) {
      count_event<"lease.recalled">();
      release(directory_id, client_id);
      co_return;
    }
  }
  count_event<"lease.waited_out">();
  while (runtime_.get_time() < lease.expiry) co_await sleep_for(runtime_, lease.expiry - runtime_.get_time());
}

Task<ScopeGuard> LeaseTable::revoke(FileId directory_id) {
  Directory& directory = directories_[directory_id];
  ++directory.revocation_count;
  ScopeGuard revocation([this, &directory, directory_id] {
    if (--directory.revocation_count == 0 && directory.leases_by_client.empty()) directories_.erase(directory_id);
  });
  TaskScope recalls;
  for (const auto& [client_id, lease] : std::map(directory.leases_by_client)) {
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
