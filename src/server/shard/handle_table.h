#pragma once

#include <cstdint>
#include <map>
#include <memory>
#include <utility>

#include "common/ids.h"
#include "rpc/rpc.h"

namespace hlfs {

// When each client last renewed its handle of a file. It is not replicated: after a leader change or a move, the
// timeout of a lock starts again.
class HandleTable {
 public:
  HandleTable(Runtime& runtime, RpcEndpoint& rpc, Duration timeout)
      : runtime_(runtime), rpc_(rpc), timeout_(timeout), pruning_timer_(runtime) {}
  // Notifies all subscribers, so that they subscribe at the next leader.
  ~HandleTable();

  void renew(FileId file_id, uint64_t client_id, const ChannelHandle& channel);
  // Starts the timeout of a client that is not known yet.
  bool is_alive(FileId file_id, uint64_t client_id);
  bool is_open(FileId file_id);
  // Also notifies the subscribers, who follow the file to its next home.
  void erase_handles(FileId file_id);

  // A subscription ends with one notification, or with the handle.
  void subscribe_to_change(FileId file_id, uint64_t client_id, const ChannelHandle& channel);
  // Notifies the subscribers other than the client `writer_id`, without waiting.
  void announce_change(FileId file_id, uint64_t writer_id);

  // Waits, for a bounded time, until the client has released the locks of the descriptors that are closed by now.
  Task<> wait_for_closes(FileId file_id, uint64_t client_id);

 private:
  using Key = std::pair<FileId, uint64_t>;
  struct Handle {
    Instant expiry;
    bool was_renewed = false;
    std::weak_ptr<Channel> channel;
  };

  // A handle is kept this many timeouts after its expiry, so that a waiter for a dead client's lock finds it.
  static constexpr int kRetentionFactor = 4;

  Handle& get_handle(const Key& key);
  void notify_subscriber(FileId file_id, const std::weak_ptr<Channel>& subscriber);
  void prune_handles();

  Runtime& runtime_;
  RpcEndpoint& rpc_;
  Duration timeout_;
  std::map<Key, Handle> handles_;
  std::map<Key, std::weak_ptr<Channel>> subscribers_;
  Timer pruning_timer_;
};

}  // namespace hlfs
