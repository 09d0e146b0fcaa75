#pragma once

#include <memory>

#include "production/credentials.h"
#include "production/event_loop.h"
#include "production/tls_network_options.h"
#include "runtime/network.h"

namespace hlfs {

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

 private:
  struct State;

  std::unique_ptr<State> state_;
};

}  // namespace hlfs
