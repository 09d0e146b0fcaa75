// Resolves host names without blocking a loop. Internal to TlsNetwork. See journal/name-resolution.md.
#pragma once

#include <functional>
#include <map>
#include <memory>
#include <mutex>
#include <optional>

#include "event_loop/event_loop.h"
#include "network/tcp_socket.h"

namespace hlfs {

// Each lookup has its own thread, so a slow name delays no other one, and concurrent requests for one address share a
// lookup. Used from the thread of `loop` only. The destructor does not wait for the lookups.
class HostResolver {
 public:
  // Blocks, and can outlive the resolver.
  using LookupFunction = std::function<Result<SocketAddress>(const Address&)>;

  HostResolver(EventLoop& loop, LookupFunction lookup_function);
  ~HostResolver();

  // Returns the result of a lookup. If the lookup fails or is slow, returns the last successful result, if any.
  Task<Result<SocketAddress>> resolve_address(Address address);

 private:
  struct Entry {
    std::optional<SocketAddress> last_address;
    Error last_error;
    std::optional<Instant> lookup_start_time;  // Set while a lookup runs.
    Notifier lookup_finished;
  };
  // Shared with the threads of the lookups.
  struct Owner {
    std::mutex mutex;
    HostResolver* resolver = nullptr;  // Null once the resolver is destroyed.
  };

  void start_lookup(const Address& address);
  void finish_lookup(const Address& address, const Result<SocketAddress>& result);

  EventLoop& loop_;
  const LookupFunction lookup_function_;
  const std::shared_ptr<Owner> owner_ = std::make_shared<Owner>();
  std::map<Address, Entry> entries_;
};

}  // namespace hlfs
