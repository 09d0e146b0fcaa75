#pragma once

#include <cstdint>
#include <string>

#include "runtime/network.h"

namespace hlfs {

// What the operator says about a new server.
struct ServerSpecification {
  Address address;
  std::string failure_domain;     // Empty: the host of the address.
  uint64_t weight = 0;            // In GiB. 0: the capacity of the server's disk.
  bool allows_unmounted = false;  // Whether it may lack a mount point that the other servers have.

  bool operator==(const ServerSpecification&) const = default;
};

}  // namespace hlfs
