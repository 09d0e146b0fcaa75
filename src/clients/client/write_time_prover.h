#pragma once

#include "client/session.h"

namespace hlfs {

// Sends a Ping after a buffered write. Its reply proves that the write's stamp precedes any later pause of this machine
// (routing/write_time_corrector.h). See journal/bugs/paused-writer-gets-late-mtime.md.
class WriteTimeProver {
 public:
  explicit WriteTimeProver(Session& session) : session_(session), timer_(session.get_runtime()) {}

  // Returns once the Ping for the stamps so far has left, or was deferred by the rate limit.
  Task<> prove_stamps(FileId file_id);

 private:
  void start_ping(FileId file_id);
  Task<> send_ping(ShardId shard);

  Session& session_;
  Instant budget_time_;  // Advances by one interval with each Ping. A Ping is deferred while this is in the future.
  Timer timer_;
  TaskScope pings_;
};

}  // namespace hlfs
