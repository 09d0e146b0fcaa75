#pragma once

#include <cstdint>
#include <string>
#include <string_view>

#include "common/result.h"
#include "common/time.h"

namespace hlfs::bench {

// File sizes are uniform between the bounds, both included.
struct SizeRange {
  uint64_t minimum = 4096;
  uint64_t maximum = 4096;
};

// Parses "MIN" or "MIN-MAX", in bytes with an optional suffix K or M.
Result<SizeRange> parse_size_range(std::string_view text);

struct BenchOptions {
  std::string workload = "pipeline";  // One of list_workload_names().
  std::string prefix = "/bench";      // The directory for all files. It must not exist.
  uint64_t seed = 1;
  uint32_t worker_count = 64;
  Duration duration = 20s;
  uint64_t operation_limit = 0;  // If not 0, the measurement ends after this many operations at the latest.

  double rate = 0;  // Operations per second of an open loop; 0 selects a closed loop.
  // The rate is multiplied by burst_factor for the last second of every burst_period.
  double burst_factor = 1;
  Duration burst_period = 5s;
  // Operations that are still not issued this long after the end of the measurement are misses.
  Duration drain_timeout = 2s;

  SizeRange file_size;
  double large_share = 0;  // The probability that a new file has large_size instead.
  SizeRange large_size{1 << 20, 4 << 20};
  SizeRange reference_size;
  SizeRange preload_size;
  uint64_t preload_count = 0;
  uint32_t kept_run_count = 1;
  bool verifies = true;  // Whether every surviving name is checked after the measurement.
};

Status validate_options(const BenchOptions& options);

// Returns when an open loop issues operation number `operation_index`, from the start of the measurement.
Duration get_scheduled_offset(const BenchOptions& options, uint64_t operation_index);

}  // namespace hlfs::bench
