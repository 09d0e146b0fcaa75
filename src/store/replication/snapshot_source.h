// Serves the rows of a replica, in chunks, to the peers that rebuild theirs.
#pragma once

#include <cstdint>
#include <map>
#include <memory>
#include <string>

#include "replication/replica_context.h"
#include "replication/state_machine.h"

namespace hlfs {

class SnapshotSource {
 public:
  SnapshotSource(const ReplicaContext& context, const StateMachine& state) : context_(context), state_(state) {}

  // Returns an encoded chunk, or kSnapshotExpired.
  Result<std::string> read_chunk(const proto::ReadSnapshotRequest& request);
  void expire_sessions(Instant now);
  // The log keeps this many additional bytes, so that a transfer which is faster than the writes always catches up.
  uint64_t get_sent_bytes() const;

 private:
  struct Session {
    uint64_t id = 0;
    std::unique_ptr<KeyValueReader> rows;
    proto::SnapshotChunk header;
    uint64_t sent_bytes = 0;
    Instant expiry;
  };

  proto::SnapshotChunk make_header() const;
  std::string encode_rows(proto::SnapshotChunk chunk, const KeyValueReader& rows, std::string_view start_key,
                          std::string_view end_key) const;

  const ReplicaContext& context_;
  const StateMachine& state_;
  std::map<ServerId, Session> sessions_;
};

}  // namespace hlfs
