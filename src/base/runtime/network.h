// Authenticated, ordered message connections: TLS over TCP in production, a model in the simulator.
#pragma once

#include <cstddef>
#include <cstdint>
#include <functional>
#include <memory>
#include <string>
#include <string_view>
#include <vector>

#include "common/buffer.h"
#include "common/result.h"
#include "runtime/task.h"

namespace hlfs {

// "host:port".
using Address = std::string;

// What the key of a connection's initiator permits. Each role includes the lower ones.
enum class Role : uint8_t { kClient = 1, kAdministrator = 2, kServer = 3 };

constexpr std::string_view get_role_name(Role role) {
  return role == Role::kServer ? "server" : role == Role::kAdministrator ? "administrator" : "client";
}

// Bulk data has its own connections and threads, so that it never delays a control message.
enum class Lane : uint8_t { kControl = 0, kBulk = 1 };

inline constexpr size_t kMaximumMessageBytes = 32 << 20;  // Body and payload together.

struct Message {
  std::string body;
  Buffer payload;
  // Lets the message arrive with an empty payload: after drop_payloads(), or if the receiver has no memory for it.
  bool is_payload_droppable = false;
  // Arrives as a part of `payload`, which is then neither empty nor droppable. The sender does not concatenate them.
  std::vector<Buffer> payload_tail;

  size_t get_size() const {
    size_t size = body.size() + payload.size();
    for (const Buffer& part : payload_tail) size += part.size();
    return size;
  }
};

// Destroying a connection closes it; no handler runs afterwards. A handler may destroy its connection.
class Connection {
 public:
  struct Handlers {
    std::function<void()> on_established;  // Only for an outgoing connection. No message leaves before this call.
    std::function<void(Message)> on_message;
    std::function<void(Error)> on_closed;
  };

  virtual ~Connection() = default;

  // Called once, before the return to the event loop. Handlers run only from the event loop.
  virtual void set_handlers(Handlers handlers) = 0;
  // `message` has at most kMaximumMessageBytes. It is queued while the connection is being established.
  virtual void send(Message message) = 0;
  virtual size_t get_queued_bytes() const = 0;
  // Stops sending the droppable payloads of the queued messages, as far as that is still possible.
  virtual void drop_payloads() = 0;
  // Includes the part of a payload that is still arriving.
  virtual uint64_t get_received_payload_bytes() const = 0;
  // Whether an established connection has ended, even if on_closed still waits behind received messages.
  virtual bool is_disconnected() const = 0;
  // The initiator's role on an accepted connection; kServer on an outgoing one.
  virtual Role get_peer_role() const = 0;
};

// Destroying a listener stops accepting connections.
class Listener {
 public:
  virtual ~Listener() = default;
  virtual Address get_address() const = 0;
};

class Network {
 public:
  using AcceptHandler = std::function<void(std::unique_ptr<Connection>)>;

  virtual ~Network() = default;

  // A failure to connect is reported through on_closed.
  virtual std::unique_ptr<Connection> connect(const Address& address, Lane lane) = 0;
  virtual Result<std::unique_ptr<Listener>> listen(const Address& address, AcceptHandler handler) = 0;
  // Returns once the host name of `address` has been looked up, with any result. The first lookup of a name can take
  // longer than the timeout of a call.
  virtual Task<> wait_for_resolution(Address /*address*/) { co_return; }
  // Whether accepted connections were closed within the last minute, for lack of descriptors.
  virtual bool is_descriptor_limit_reached() const { return false; }
};

}  // namespace hlfs
