#include "shard/handle_table.h"

#include <algorithm>
#include <limits>

#include "common/event_counter.h"
#include "routing/methods.h"
#include "runtime/synchronization.h"

namespace hlfs {
namespace {

constexpr Duration kCloseTimeout = 2s;
constexpr Duration kRenewalPollInterval = 10ms;

template <class Map>
auto find_clients(Map& map, FileId file_id) {
  return std::pair(map.lower_bound({file_id, 0}), map.upper_bound({file_id, std::numeric_limits<uint64_t>::max()}));
}

}  // namespace

void HandleTable::end_subscriptions() {
  for (const auto& [key, subscriber] : subscribers_) notify_subscriber(key.first, subscriber);
  subscribers_.clear();
}

void HandleTable::schedule_pruning() {
  if (!pruning_timer_.is_running()) pruning_timer_.start(kRetentionFactor * timeout_, [this] { prune_handles(); });
}

bool HandleTable::is_in_grace_period() const {
  const Instant now =
      runtime_.get_time();  // Read first, so that a pause between the two calls counts as an interruption.
  return now < leadership_.get_availability_start() + timeout_;
}

HandleTable::Handle& HandleTable::get_handle(const Key& key) {
  schedule_pruning();
  return handles_.try_emplace(key, Handle{.expiry = leadership_.get_availability_start() + timeout_}).first->second;
}

ScopeGuard HandleTable::suspend_timeout(FileId file_id, uint64_t client_id) {
  return ScopeGuard([this, entry = waiting_renewals_.emplace(file_id, client_id)] { waiting_renewals_.erase(entry); });
}

void HandleTable::record_arrival(FileId file_id, RemainingTimeouts overdue_clients) {
  schedule_pruning();
  arrivals_[file_id] = {runtime_.get_time(), std::move(overdue_clients)};
}

void HandleTable::renew(FileId file_id, uint64_t client_id, const ChannelHandle& channel) {
  get_handle({file_id, client_id}) = {runtime_.get_time() + timeout_, true, channel};
}

Duration HandleTable::get_remaining_timeout(FileId file_id, uint64_t client_id) {
  const Instant now = runtime_.get_time();  // Read first, as in is_in_grace_period().
  Instant expiry = std::max(get_handle({file_id, client_id}).expiry, leadership_.get_availability_start() + timeout_);
  if (const auto arrival = arrivals_.find(file_id); arrival != arrivals_.end()) {
    const auto& [time, overdue_clients] = arrival->second;
    const auto client = overdue_clients.find(client_id);
    expiry = std::max(expiry, time + (client == overdue_clients.end() ? timeout_ : client->second));
  }
  return waiting_renewals_.contains({file_id, client_id}) ? timeout_ : std::max(expiry, now) - now;
}

std::optional<Duration> HandleTable::find_overdue_timeout(FileId file_id, uint64_t client_id) {
  const Duration timeout = get_remaining_timeout(file_id, client_id);
  return timeout < timeout_ * 2 / 3 ? std::optional(timeout) : std::nullopt;
}

bool HandleTable::is_open(FileId file_id) {
  const auto [first, last] = find_clients(handles_, file_id);
  return std::any_of(first, last, [this](const auto& item) { return item.second.expiry > runtime_.get_time(); }) ||
         is_in_grace_period();
}

std::vector<uint64_t> HandleTable::list_clients(FileId file_id) const {
  std::vector<uint64_t> client_ids;
  for (auto [handle, last] = find_clients(handles_, file_id); handle != last; ++handle) {
    if (handle->second.expiry > runtime_.get_time()) client_ids.push_back(handle->first.second);
  }
  return client_ids;
}

void HandleTable::erase_handles(FileId file_id) {
  announce_change(file_id, 0);
  const auto [first, last] = find_clients(handles_, file_id);
  handles_.erase(first, last);
}

void HandleTable::subscribe_to_change(FileId file_id, uint64_t client_id, const ChannelHandle& channel) {
  subscribers_[{file_id, client_id}] = channel;
}

void HandleTable::announce_change(FileId file_id, uint64_t writer_id) {
  for (auto [subscriber, last] = find_clients(subscribers_, file_id); subscriber != last;) {
    if (subscriber->first.second == writer_id) {
      ++subscriber;
    } else {
      notify_subscriber(file_id, subscriber->second);
      subscriber = subscribers_.erase(subscriber);
    }
  }
}

void HandleTable::notify_subscriber(FileId file_id, const std::weak_ptr<Channel>& subscriber) {
  const ChannelHandle channel = subscriber.lock();
  if (!channel) return;
  count_event<"handle.change_announced">();
  proto::FileNotification notification;
  notification.set_file_id(file_id);
  rpc_.send(channel, kAnnounceChangeMethod, notification);
}

Task<> HandleTable::wait_for_closes(FileId file_id, uint64_t client_id) {
  const Key key{file_id, client_id};
  // After a leader change or a move, the client's connection is unknown until its next renewal or unlock.
  const Instant deadline = runtime_.get_time() + kCloseTimeout;
  while (!get_handle(key).was_renewed && runtime_.get_time() < deadline) {
    co_await sleep_for(runtime_, kRenewalPollInterval);
  }
  const ChannelHandle channel = get_handle(key).channel.lock();
  if (!channel) co_return;
  proto::FileNotification notification;
  notification.set_file_id(file_id);
  std::ignore = co_await rpc_.call(channel, kFinishClosesMethod, notification, {.timeout = kCloseTimeout});
}

void HandleTable::prune_handles() {
  if (is_in_grace_period()) return schedule_pruning();
  const Instant limit = runtime_.get_time() - kRetentionFactor * timeout_;
  std::erase_if(handles_, [limit](const auto& item) { return item.second.expiry < limit; });
  std::erase_if(arrivals_, [limit](const auto& item) { return item.second.time < limit; });
  std::erase_if(subscribers_, [this](const auto& item) { return !handles_.contains(item.first); });
}

}  // namespace hlfs
