#pragma once

#include <cstddef>
#include <cstdint>

namespace hlfs {

// Selects what a request waits for at its receiver. A handler may await only calls of earlier classes; otherwise two
// servers with exhausted budgets could wait for each other. kMetadata is exempt, because its slots expire.
enum class TrafficClass : uint8_t {
  kControl = 0,      // Never waits: Raft, the steps of started transactions, probes and renewals.
  kMetadata = 1,     // A new operation without bulk data. It waits for a slot of the RequestScheduler.
  kReplication = 2,  // A copy of a blob that a request awaits. From here on, a request waits for a TransferBudget.
  kBackground = 3,   // A blob for a move, or for a replica that catches up. Only a server may upload one.
  kClientData = 4,
};

constexpr bool is_transfer(TrafficClass traffic_class) { return traffic_class >= TrafficClass::kReplication; }

// The largest payload of a kMetadata request or of its reply.
inline constexpr size_t kMetadataPayloadBytes = 16 << 10;

}  // namespace hlfs
