// The JSON form of a report. docs/internals/benchmarks.md describes the keys.
#pragma once

#include <string>
#include <string_view>

#include "bench/bench_report.h"
#include "common/result.h"

namespace hlfs::bench {

std::string encode_report(const BenchReport& report);
// Fails with kInvalidArgument or kUnknownVersion.
Result<BenchReport> decode_report(std::string_view text);

}  // namespace hlfs::bench
