// Keeps accepted connections from taking the descriptors of a server's files and peers. Internal to TlsNetwork.
// See journal/resource-exhaustion.md.
#pragma once

#include <cstddef>
#include <memory>
#include <optional>
#include <vector>

#include "event_loop/event_loop.h"
#include "network/tls_stream.h"

namespace hlfs {

// Of RLIMIT_NOFILE, the connections of clients and administrators get a half, and less if the process uses three
// quarters. Handshakes get an eighth. Beyond that, the connections that have been idle longest are closed; their
// clients reconnect with the next request. Used from the thread of `loop` only.
class DescriptorBudget {
 public:
  explicit DescriptorBudget(EventLoop& loop) : loop_(loop) {}

  static size_t get_maximum_handshake_count();

  // Registers an authenticated connection. `descriptor` is its socket, and `stream_loop` runs it.
  // `handshake_count` further accepted sockets are not authenticated yet.
  void add_client_stream(const std::shared_ptr<TlsStream>& stream, EventLoop& stream_loop, int descriptor,
                         size_t handshake_count);
  // Closes at least one connection, if there is any.
  void release_descriptors();
  // Returns the number of evicted connections that their threads have not closed yet. They count as handshakes.
  size_t count_closing_streams();
  // Whether descriptors were scarce within the last minute.
  bool is_exhausted() const;

 private:
  struct ClientStream {
    std::weak_ptr<TlsStream> stream;
    EventLoop* loop = nullptr;
    Instant idle_start_time;  // As of the last call of refresh_streams().
  };

  // Removes the streams that are destroyed, and updates idle_start_time of the others.
  void refresh_streams();
  void close_idlest_streams(size_t remaining_count);
  // Closes connections until the process uses three quarters of `limit` beside its handshakes.
  void close_excess_streams(size_t limit, size_t handshake_count);

  EventLoop& loop_;
  std::vector<ClientStream> streams_;
  std::vector<std::weak_ptr<TlsStream>> closing_streams_;
  size_t refreshed_count_ = 0;  // The size of streams_ after the last refresh_streams().
  size_t unchecked_count_ = 0;  // The streams that were added after the last close_excess_streams().
  std::optional<Instant> exhaustion_time_;
};

}  // namespace hlfs
