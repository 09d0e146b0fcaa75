#include "daemon/request_statistics.h"

#include <algorithm>
#include <bit>
#include <numeric>

namespace hlfs {
namespace {

#define HLFS_LIST_ERROR_CODE(name, value, error_number) ErrorCode::name,
constexpr ErrorCode kErrorCodes[] = {HLFS_ERROR_CODES(HLFS_LIST_ERROR_CODE)};
#undef HLFS_LIST_ERROR_CODE

}  // namespace

void RequestStatistics::record_latency(proto::ShardRequest::OperationCase operation, Duration latency) {
  if (operation >= histograms_.size()) histograms_.resize(operation + 1);
  Histogram& histogram = histograms_[operation];
  const uint64_t multiple = std::max(latency - 1ns, 0ns) / kFirstUpperBound;
  ++histogram.counts[std::min<size_t>(std::bit_width(multiple), kBoundedBucketCount)];
  histogram.total_seconds += to_seconds(latency);
}

void RequestStatistics::add_counts(const RequestStatistics& other) {
  histograms_.resize(std::max(histograms_.size(), other.histograms_.size()));
  for (size_t operation = 0; operation < other.histograms_.size(); ++operation) {
    auto& [counts, total_seconds] = histograms_[operation];
    std::ranges::transform(counts, other.histograms_[operation].counts, counts.begin(), std::plus());
    total_seconds += other.histograms_[operation].total_seconds;
  }
  std::ranges::transform(error_counts_, other.error_counts_, error_counts_.begin(), std::plus());
}

void RequestStatistics::add_to_metrics(proto::ServerMetrics& metrics) const {
  for (size_t operation = 0; operation < histograms_.size(); ++operation) {
    const Histogram& histogram = histograms_[operation];
    const uint64_t count = std::reduce(histogram.counts.begin(), histogram.counts.end());
    if (count == 0) continue;
    const auto* field = proto::ShardRequest::descriptor()->FindFieldByNumber(operation);
    proto::OperationLatency& latency = *metrics.add_latencies();
    latency.set_operation(field != nullptr ? field->name() : "unknown");
    latency.set_count(count);
    latency.set_total_seconds(histogram.total_seconds);
    for (uint64_t index = 0, cumulative_count = 0; index < kBoundedBucketCount; ++index) {
      proto::LatencyBucket& bucket = *latency.add_buckets();
      bucket.set_upper_bound_ns(kFirstUpperBound.count() << index);
      bucket.set_cumulative_count(cumulative_count += histogram.counts[index]);
    }
  }
  for (const ErrorCode code : kErrorCodes) {
    const uint64_t count = error_counts_[static_cast<uint8_t>(code)];
    if (count == 0 && !is_refusal(code)) continue;
    proto::NamedCount& entry = is_refusal(code) ? *metrics.add_refusals() : *metrics.add_errors();
    entry.set_name(std::string(get_error_name(code)));
    entry.set_count(count);
  }
}

}  // namespace hlfs
