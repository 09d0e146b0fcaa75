#pragma once

#include <cstdint>

namespace hlfs {

// Determines how far a server's background transfers yield to its other traffic. See journal/precopy.md.
enum class LinkRole : uint8_t {
  kDefault,
  kPrecopySource,       // The queues of its peers delay its segments, so it keeps a larger window.
  kPrecopyDestination,  // No client's request depends on it, so its queue may be long.
};

}  // namespace hlfs
