#include "bench/report_json.h"

#include <nlohmann/json.hpp>
#include <stdexcept>

namespace hlfs::bench {
namespace {

using Json = nlohmann::ordered_json;

constexpr int kFormatVersion = 1;

// An infinite quantile becomes null.
Json encode_histogram(const LatencyHistogram& histogram, bool includes_buckets) {
  Json json = {{"count", histogram.get_count()},
               {"miss_count", histogram.get_miss_count()},
               {"p50_ms", histogram.get_quantile_ms(0.5)},
               {"p99_ms", histogram.get_quantile_ms(0.99)},
               {"p999_ms", histogram.get_quantile_ms(0.999)},
               {"max_ms", histogram.get_quantile_ms(1)}};
  if (!includes_buckets) return json;
  Json& buckets = json["buckets"] = Json::array();
  for (size_t index = 0; index < histogram.get_buckets().size(); ++index) {
    if (const uint64_t count = histogram.get_buckets()[index]; count > 0) buckets.push_back({index, count});
  }
  return json;
}

LatencyHistogram decode_histogram(const Json& json) {
  LatencyHistogram histogram;
  histogram.add_misses(json.at("miss_count"));
  for (const Json& bucket : json.at("buckets")) {
    const size_t index = bucket.at(0);
    if (index >= LatencyHistogram::kBucketCount) throw std::out_of_range(fmt::format("bucket index {}", index));
    histogram.add_to_bucket(index, bucket.at(1));
  }
  return histogram;
}

Json encode_classes(const IntervalStatistics& interval, bool includes_buckets) {
  Json json;
  for (size_t index = 0; index < kLatencyClassNames.size(); ++index) {
    json[kLatencyClassNames[index]] = encode_histogram(interval.latencies[index], includes_buckets);
  }
  return json;
}

Json encode_timeline(const BenchReport& report) {
  Json json = Json::array();
  for (const auto& [second, interval] : report.timeline) {
    json.push_back({{"unix_second", second},
                    {"success_count", interval.success_count},
                    {"written_bytes", interval.written_bytes},
                    {"read_bytes", interval.read_bytes},
                    {"latency", encode_classes(interval, true)}});
  }
  return json;
}

void decode_timeline(const Json& json, BenchReport& report) {
  for (const Json& item : json) {
    IntervalStatistics& interval = report.timeline[item.at("unix_second")];
    interval.success_count = item.at("success_count");
    interval.written_bytes = item.at("written_bytes");
    interval.read_bytes = item.at("read_bytes");
    for (size_t index = 0; index < kLatencyClassNames.size(); ++index) {
      interval.latencies[index] = decode_histogram(item.at("latency").at(kLatencyClassNames[index]));
    }
  }
}

Result<BenchReport> decode_json(const Json& json) {
  if (json.at("format_version") != kFormatVersion) {
    return make_error(ErrorCode::kUnknownVersion, "format_version is {}, expected {}", json.at("format_version").dump(),
                      kFormatVersion);
  }
  BenchReport report;
  json.at("start_time_ns").get_to(report.start_time);
  json.at("end_time_ns").get_to(report.end_time);
  if (report.start_time < 0 || report.end_time < report.start_time) throw std::out_of_range("start_time_ns");
  json.at("worker_count").get_to(report.worker_count);
  json.at("offered_rate").get_to(report.offered_rate);
  json.at("load_cpu_seconds").get_to(report.load_cpu_seconds);
  json.at("unissued_count").get_to(report.unissued_count);
  json.at("verified_name_count").get_to(report.verified_name_count);
  json.at("tracked_file_count").get_to(report.tracked_file_count);
  json.at("moved_file_count").get_to(report.moved_file_count);
  json.at("errors").get_to(report.errors);
  json.at("wrong_answers").get_to(report.wrong_answers);
  json.at("examples").get_to(report.examples);
  for (size_t index = 0; index < kOperationNames.size(); ++index) {
    if (!json.at("latency").contains(kOperationNames[index])) continue;
    report.operation_latencies[index] = decode_histogram(json.at("latency").at(kOperationNames[index]));
  }
  decode_timeline(json.at("timeline"), report);
  return report;
}

}  // namespace

std::string encode_report(const BenchReport& report) {
  const IntervalStatistics totals = report.get_totals();
  const double seconds = std::max(report.get_seconds(), 1e-9);
  Json latency = encode_classes(totals, false);
  for (size_t index = 0; index < kOperationNames.size(); ++index) {
    const LatencyHistogram& histogram = report.operation_latencies[index];
    if (histogram.get_count() > 0) latency[kOperationNames[index]] = encode_histogram(histogram, true);
  }
  const Json json = {{"format_version", kFormatVersion},
                     {"start_time_ns", report.start_time},
                     {"end_time_ns", report.end_time},
                     {"seconds", report.get_seconds()},
                     {"worker_count", report.worker_count},
                     {"offered_rate", report.offered_rate},
                     {"operation_count", totals.success_count},
                     {"operations_per_second", totals.success_count / seconds},
                     {"write_mb_per_second", totals.written_bytes / seconds / 1e6},
                     {"read_mb_per_second", totals.read_bytes / seconds / 1e6},
                     {"load_cpu_seconds", report.load_cpu_seconds},
                     {"error_count", report.get_error_count()},
                     {"wrong_answer_count", report.get_wrong_answer_count()},
                     {"unissued_count", report.unissued_count},
                     {"verified_name_count", report.verified_name_count},
                     {"tracked_file_count", report.tracked_file_count},
                     {"moved_file_count", report.moved_file_count},
                     {"errors", report.errors},
                     {"wrong_answers", report.wrong_answers},
                     {"examples", report.examples},
                     {"latency", latency},
                     {"timeline", encode_timeline(report)}};
  return json.dump(-1, ' ', false, Json::error_handler_t::replace);
}

Result<BenchReport> decode_report(std::string_view text) {
  try {
    return decode_json(Json::parse(text));
  } catch (const std::exception& exception) {
    return make_error(ErrorCode::kInvalidArgument, "not a report of `hlfs bench --json`: {}", exception.what());
  }
}

}  // namespace hlfs::bench
