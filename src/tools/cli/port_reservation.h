#pragma once

#include <cstddef>
#include <vector>

#include "common/result.h"
#include "event_loop/file_descriptor.h"
#include "runtime/network.h"

namespace hlfs {

// Free loopback ports. While this object lives a server can listen on them, but no other reservation can take them.
struct PortReservation {
  std::vector<Address> addresses;
  std::vector<FileDescriptor> sockets;
};

// The ports are outside the ephemeral range, so no outgoing connection takes one while its server is stopped. They
// are consecutive from a random start, which makes an overlap with a stopped cluster unlikely.
Result<PortReservation> reserve_ports(size_t count, const std::vector<Address>& excluded_addresses);

}  // namespace hlfs
