#pragma once

#include <cstddef>
#include <memory>
#include <optional>

#include "common/time.h"
#include "event_loop/event_loop.h"
#include "event_loop/processor_budget.h"
#include "network/credentials.h"
#include "network/host_resolver.h"
#include "runtime/network.h"

namespace hlfs {

// The values of EventLoop::get_saturation() from which a second thread runs TLS and the socket calls of the control
// lane. Reads cost more processor time there, so they move later.
struct SocketThreadThresholds {
  double write = 0.5;
  double read = 0.9;
};

struct TlsNetworkOptions {
  Duration handshake_timeout = 5s;  // Includes the TCP connection, but not name resolution.
  // Accepted connections that have not authenticated yet. At this count new ones wait, and the oldest one
  // without a ClientHello is closed once it reaches handshake_eviction_age.
  size_t maximum_handshake_count = 512;
  Duration handshake_eviction_age = 1s;
  // Raises a server's peak by a tenth (journal/socket-thread.md). Absent by default, because a client is rarely
  // saturated.
  std::optional<SocketThreadThresholds> socket_thread;
  // Threads for the bulk lane. They start with its first connections.
  size_t bulk_thread_count = get_default_bulk_thread_count();
  HostResolver::LookupFunction host_lookup_function = resolve_address;
};

// The production Network: checksummed frames over TLS 1.3 with pre-shared keys. Used from the thread of `loop` only.
// Destroy its connections and listeners first, then the network, then the loop.
//
// A connection to a server of another cluster, or with a wrong key, closes with kUnauthenticated.
class TlsNetwork final : public Network {
 public:
  TlsNetwork(EventLoop& loop, const Credentials& credentials, TlsNetworkOptions options = {});
  ~TlsNetwork() override;

  std::unique_ptr<Connection> connect(const Address& address, Lane lane) override;
  // Requires server credentials. Fails with kBusy if the port is in use.
  Result<std::unique_ptr<Listener>> listen(const Address& address, AcceptHandler handler) override;
  Task<> wait_for_resolution(Address address) override;
  bool is_descriptor_limit_reached() const override;

 private:
  struct State;

  std::unique_ptr<State> state_;
};

}  // namespace hlfs
