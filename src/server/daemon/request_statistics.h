#pragma once

#include <array>
#include <cstdint>
#include <vector>

#include "common/result.h"
#include "common/time.h"
#include "proto/metrics.pb.h"

namespace hlfs {

// The latencies and errors of the shard requests of some shards, over all terms. Single-threaded.
class RequestStatistics {
 public:
  void record_latency(proto::ShardRequest::OperationCase operation, Duration latency);
  void record_error(ErrorCode code) { ++error_counts_[static_cast<uint8_t>(code)]; }
  void add_counts(const RequestStatistics& other);

  // Fills in the latencies, refusals and errors.
  void add_to_metrics(proto::ServerMetrics& metrics) const;

 private:
  static constexpr Duration kFirstUpperBound = 16us;  // Each further bucket doubles it, up to 16.8 s.
  static constexpr size_t kBoundedBucketCount = 21;

  struct Histogram {
    std::array<uint64_t, kBoundedBucketCount + 1> counts{};
    double total_seconds = 0;
  };

  std::vector<Histogram> histograms_;  // Indexed by operation.
  std::array<uint64_t, 256> error_counts_{};
};

}  // namespace hlfs
