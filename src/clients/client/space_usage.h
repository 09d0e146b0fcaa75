#pragma once

#include <optional>

#include "client/session.h"

namespace hlfs {

// Estimates the cluster's space from a bounded sample of servers, so that its cost does not grow with the cluster.
class SpaceUsageCache {
 public:
  explicit SpaceUsageCache(Session& session) : session_(session) {}

  // The result may be a second old. Concurrent callers share one sample.
  Task<Result<SpaceUsage>> get_usage();
  // Fails with kNoSpace if less than `byte_count` is available. Sends no request if a recent sample has ample space.
  Task<Status> check_available(uint64_t byte_count);

 private:
  Task<> refresh_usage();
  Task<Result<SpaceUsage>> sample_servers();

  Session& session_;
  Result<SpaceUsage> usage_;
  std::optional<Instant> refresh_time_;
  TaskScope refresh_task_;
};

}  // namespace hlfs
