#pragma once

#include <cstdint>
#include <map>
#include <memory>
#include <optional>
#include <set>
#include <utility>
#include <vector>

#include "common/ids.h"
#include "replication/leadership.h"
#include "rpc/rpc.h"
#include "runtime/synchronization.h"

namespace hlfs {

// When each client last renewed its handle of a file. It is not replicated: after a leader change, the timeout of a
// lock starts again. So does every timeout after a time in which this leader could accept no renewal. A move restarts
// only the timeouts of the holders that are not overdue.
class HandleTable {
 public:
  using RemainingTimeouts = std::map<uint64_t, Duration>;  // By client id.

  // A handle survives an outage of `outage_limit`. Its timeout also covers the renewal interval before the outage, and
  // the reconnection after it.
  HandleTable(Runtime& runtime, RpcEndpoint& rpc, const Leadership& leadership, Duration outage_limit)
      : runtime_(runtime),
        rpc_(rpc),
        leadership_(leadership),
        timeout_(outage_limit + outage_limit / 2),
        pruning_timer_(runtime) {}
  // Notifies all subscribers, so that they subscribe at the next leader.
  ~HandleTable() { end_subscriptions(); }

  Duration get_timeout() const { return timeout_; }
  void renew(FileId file_id, uint64_t client_id, const ChannelHandle& channel);
  // Keeps the client's locks while its renewal waits for the file. The guard must not outlive this object.
  ScopeGuard suspend_timeout(FileId file_id, uint64_t client_id);
  // Call when a move has brought the file to this shard.
  void record_arrival(FileId file_id, RemainingTimeouts overdue_clients = {});
  // Returns the rest of the client's timeout, if over a third of it has elapsed.
  std::optional<Duration> find_overdue_timeout(FileId file_id, uint64_t client_id);
  // A timeout starts at the latest of the renewal, the file's arrival and Leadership::get_availability_start().
  bool is_alive(FileId file_id, uint64_t client_id) { return get_remaining_timeout(file_id, client_id) > 0s; }
  bool is_open(FileId file_id);
  // Returns the clients whose latest renewal has not expired.
  std::vector<uint64_t> list_clients(FileId file_id) const;
  // Returns the connection of the client's latest renewal, or null.
  ChannelHandle find_channel(FileId file_id, uint64_t client_id) {
    return get_handle({file_id, client_id}).channel.lock();
  }
  // Also notifies the subscribers, who follow the file to its next home.
  void erase_handles(FileId file_id);

  // A subscription ends with one notification, or with the handle.
  void subscribe_to_change(FileId file_id, uint64_t client_id, const ChannelHandle& channel);
  // Notifies the subscribers other than the client `writer_id`, without waiting.
  void announce_change(FileId file_id, uint64_t writer_id);
  // Notifies all subscribers, who then renew their handles early.
  void end_subscriptions();

  // Waits, for a bounded time, until the client has released the locks of the descriptors that are closed by now.
  Task<> wait_for_closes(FileId file_id, uint64_t client_id);

 private:
  using Key = std::pair<FileId, uint64_t>;
  struct Handle {
    Instant expiry;
    bool was_renewed = false;
    std::weak_ptr<Channel> channel;
  };

  struct Arrival {
    Instant time;
    RemainingTimeouts overdue_clients;
  };

  // A handle is kept this many timeouts after its expiry, so that a client that returns still has its subscription.
  static constexpr int kRetentionFactor = 4;

  // Whether running clients may not have reached this leader yet.
  bool is_in_grace_period() const;
  Duration get_remaining_timeout(FileId file_id, uint64_t client_id);
  Handle& get_handle(const Key& key);
  void schedule_pruning();
  void notify_subscriber(FileId file_id, const std::weak_ptr<Channel>& subscriber);
  void prune_handles();

  Runtime& runtime_;
  RpcEndpoint& rpc_;
  const Leadership& leadership_;
  Duration timeout_;
  std::map<FileId, Arrival> arrivals_;
  std::multiset<Key> waiting_renewals_;
  std::map<Key, Handle> handles_;
  std::map<Key, std::weak_ptr<Channel>> subscribers_;
  Timer pruning_timer_;
};

}  // namespace hlfs
