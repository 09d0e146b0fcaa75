#pragma once

#include <cstdint>

#include "common/ids.h"
#include "common/result.h"

namespace hlfs {

// A lower bound of a server's stored map version, kept outside its data directory. Nothing else distinguishes a disk
// from the time of one server from the disk of a cluster that still has one server. The calls may block; a server
// writes only when it stops being the only one.
class MapWitness {
 public:
  virtual ~MapWitness() = default;

  // Returns 0 if no version was written.
  virtual Result<uint64_t> read_version(ServerId server) = 0;
  // Atomic and durable.
  virtual Status write_version(ServerId server, uint64_t map_version) = 0;
};

}  // namespace hlfs
