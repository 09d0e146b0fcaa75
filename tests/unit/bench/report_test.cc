#include <cmath>

#include "bench/bench_options.h"
#include "bench/report_json.h"
#include "support/assertions.h"

namespace hlfs::bench {
namespace {

TEST(LatencyHistogramTest, QuantileIsAnUpperBoundWithinTheRelativeError) {
  for (int64_t microseconds = 0; microseconds < 1'000'000'000; microseconds += microseconds / 7 + 1) {
    LatencyHistogram histogram;
    histogram.add_latency(microseconds * 1us);
    const double bound = std::round(histogram.get_quantile_ms(0.5) * 1000);
    EXPECT_GT(bound, microseconds);
    EXPECT_LE(bound, microseconds + 1 + microseconds / 64);
  }
}

TEST(LatencyHistogramTest, MissesAreSlowerThanEveryLatency) {
  LatencyHistogram histogram;
  for (int index = 0; index < 99; ++index) histogram.add_latency(index * 1us);
  histogram.add_misses(1);
  EXPECT_DOUBLE_EQ(histogram.get_quantile_ms(0.5), 0.05);
  EXPECT_DOUBLE_EQ(histogram.get_quantile_ms(0.99), 0.099);
  histogram.add_misses(1);
  EXPECT_TRUE(std::isinf(histogram.get_quantile_ms(0.99)));
}

// Returns a report of three seconds with one operation each, of 1, 2 and 3 times `latency`.
BenchReport make_report(int64_t first_second, Duration latency) {
  BenchReport report{.start_time = first_second * kNanosecondsPerSecond,
                     .end_time = (first_second + 3) * kNanosecondsPerSecond,
                     .worker_count = 2};
  for (int64_t index = 0; index < 3; ++index) {
    report.timeline[first_second + index].success_count = 1;
    report.timeline[first_second + index].latencies[kOverall].add_latency((index + 1) * latency);
    report.operation_latencies[kLink].add_latency((index + 1) * latency);
  }
  report.operation_latencies[kLink].add_misses(1);
  report.errors["link:kTimeout"] = 1;
  return report;
}

TEST(BenchReportTest, DecodedReportsMergeByWallClockSecond) {
  ASSERT_OK_AND_ASSIGN(BenchReport merged, decode_report(encode_report(make_report(100, 10us))));
  EXPECT_EQ(encode_report(merged), encode_report(make_report(100, 10us)));
  merged.merge(make_report(101, 20us));
  EXPECT_EQ(merged.get_seconds(), 4);
  EXPECT_EQ(merged.worker_count, 4);
  EXPECT_EQ(merged.get_error_count(), 2);
  EXPECT_EQ(merged.operation_latencies[kLink].get_count(), 8);

  merged.restrict_to_window(101, 103);
  EXPECT_EQ(merged.get_seconds(), 2);
  EXPECT_EQ(merged.get_totals().success_count, 4);
  EXPECT_DOUBLE_EQ(merged.get_totals().latencies[kOverall].get_quantile_ms(1), 0.041);
}

TEST(BenchReportTest, RefusesOtherInput) {
  EXPECT_ERROR(decode_report("{"), ErrorCode::kInvalidArgument);
  EXPECT_ERROR(decode_report(R"({"format_version": 1})"), ErrorCode::kInvalidArgument);
  EXPECT_ERROR(decode_report(R"({"format_version": 2})"), ErrorCode::kUnknownVersion);
}

TEST(BenchOptionsTest, ParsesSizeRanges) {
  ASSERT_OK_AND_ASSIGN(const SizeRange range, parse_size_range("4K-2M"));
  EXPECT_EQ(range.minimum, 4096);
  EXPECT_EQ(range.maximum, 2 << 20);
  EXPECT_OK(parse_size_range("0"));
  for (const char* text : {"", "K", "4G", "2M-1M", "-1", "1-", "257M", "99999999999"}) {
    EXPECT_ERROR(parse_size_range(text), ErrorCode::kInvalidArgument) << text;
  }
}

TEST(BenchOptionsTest, BurstMultipliesTheRateForOneSecondOfEachPeriod) {
  const BenchOptions options{.rate = 100, .burst_factor = 4, .burst_period = 3s};
  std::vector<int> counts(6);
  for (uint64_t index = 0; get_scheduled_offset(options, index) < 6s; ++index) {
    ++counts[get_scheduled_offset(options, index) / 1s];
  }
  EXPECT_EQ(counts, (std::vector{100, 100, 400, 100, 100, 400}));
}

}  // namespace
}  // namespace hlfs::bench
