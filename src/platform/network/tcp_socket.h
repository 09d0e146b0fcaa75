// Nonblocking TCP sockets with TCP_NODELAY, SO_REUSEADDR and keepalive.
#pragma once

#include <sys/socket.h>

#include "common/result.h"
#include "common/time.h"
#include "event_loop/file_descriptor.h"
#include "runtime/network.h"

namespace hlfs {

struct SocketAddress {
  sockaddr_storage storage{};
  socklen_t size = sizeof(storage);
};

// Accepts "IPV4:PORT" and "[IPV6]:PORT". Never blocks.
Result<SocketAddress> parse_numeric_address(const Address& address);
// Also accepts "NAME:PORT", and blocks while it resolves the name. Prefers IPv4.
Result<SocketAddress> resolve_address(const Address& address);
Address format_address(const SocketAddress& address);

// The socket becomes writable when the connection attempt ends. A forked child does not keep it.
Result<FileDescriptor> start_connecting(const SocketAddress& address);

struct ListeningSocket {
  FileDescriptor descriptor;
  Address address;  // The requested host and the bound port.
};
// Fails with kBusy if the port is in use. Accepted sockets inherit the options.
Result<ListeningSocket> open_listening_socket(const Address& address);

// Counts from the TCP handshake if the peer has sent nothing. The time in the listener's backlog is included.
Duration get_time_since_last_input(const FileDescriptor& socket);

}  // namespace hlfs
