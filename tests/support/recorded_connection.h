// Connections that record their events, for tests of a Network.
#pragma once

#include <deque>
#include <optional>
#include <vector>

#include "runtime/network.h"

namespace hlfs {

struct RecordedConnection {
  explicit RecordedConnection(std::unique_ptr<Connection> recorded) : connection(std::move(recorded)) {
    connection->set_handlers({.on_established = [this] { is_established = true; },
                              .on_message =
                                  [this](Message message) {
                                    bodies.push_back(std::move(message.body));
                                    payloads.push_back(std::move(message.payload));
                                  },
                              .on_closed = [this](Error cause) { close_cause = std::move(cause); }});
  }

  bool is_established = false;
  std::vector<std::string> bodies;
  std::vector<Buffer> payloads;
  std::optional<Error> close_cause;
  std::unique_ptr<Connection> connection;
};

struct RecordedListener {
  RecordedListener(Network& network, const Address& address)
      : listener(network.listen(address, [this](auto connection) { accepted.emplace_back(std::move(connection)); })
                     .value()) {}

  std::deque<RecordedConnection> accepted;
  std::unique_ptr<Listener> listener;
};

}  // namespace hlfs
