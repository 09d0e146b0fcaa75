#include "bench/bench_report.h"

#include <fmt/core.h>

#include <algorithm>

namespace hlfs::bench {
namespace {

uint64_t sum_counts(const std::map<std::string, uint64_t>& counts) {
  uint64_t sum = 0;
  for (const auto& [kind, count] : counts) sum += count;
  return sum;
}

std::string describe_latency(const char* name, const LatencyHistogram& histogram) {
  if (histogram.get_count() == 0) return {};
  return fmt::format("{:<18} {:>10} {:>9.3f} {:>9.3f} {:>9.3f} {:>9.3f}\n", name, histogram.get_count(),
                     histogram.get_quantile_ms(0.5), histogram.get_quantile_ms(0.99), histogram.get_quantile_ms(0.999),
                     histogram.get_quantile_ms(1));
}

}  // namespace

void IntervalStatistics::merge(const IntervalStatistics& other) {
  success_count += other.success_count;
  written_bytes += other.written_bytes;
  read_bytes += other.read_bytes;
  for (size_t index = 0; index < latencies.size(); ++index) latencies[index].merge(other.latencies[index]);
}

void BenchReport::merge(const BenchReport& other) {
  if (start_time == 0 || (other.start_time != 0 && other.start_time < start_time)) start_time = other.start_time;
  end_time = std::max(end_time, other.end_time);
  worker_count += other.worker_count;
  offered_rate += other.offered_rate;
  load_cpu_seconds += other.load_cpu_seconds;
  unissued_count += other.unissued_count;
  verified_name_count += other.verified_name_count;
  tracked_file_count += other.tracked_file_count;
  moved_file_count += other.moved_file_count;
  for (size_t index = 0; index < operation_latencies.size(); ++index) {
    operation_latencies[index].merge(other.operation_latencies[index]);
  }
  for (const auto& [second, interval] : other.timeline) timeline[second].merge(interval);
  for (const auto& [kind, count] : other.errors) errors[kind] += count;
  for (const auto& [kind, count] : other.wrong_answers) wrong_answers[kind] += count;
  examples.insert(examples.end(), other.examples.begin(), other.examples.end());
  examples.resize(std::min(examples.size(), kMaximumExampleCount));
}

void BenchReport::restrict_to_window(int64_t begin_second, int64_t end_second) {
  std::erase_if(timeline, [&](const auto& item) { return item.first < begin_second || item.first >= end_second; });
  const auto clamp_to_run = [this](int64_t second) {
    const int64_t last_second = end_time / kNanosecondsPerSecond + 1;
    return std::clamp(std::clamp<int64_t>(second, 0, last_second) * kNanosecondsPerSecond, start_time, end_time);
  };
  start_time = clamp_to_run(begin_second);
  end_time = clamp_to_run(end_second);
  operation_latencies = {};
}

IntervalStatistics BenchReport::get_totals() const {
  IntervalStatistics totals;
  for (const auto& [second, interval] : timeline) totals.merge(interval);
  return totals;
}

uint64_t BenchReport::get_error_count() const { return sum_counts(errors); }
uint64_t BenchReport::get_wrong_answer_count() const { return sum_counts(wrong_answers); }

std::string describe_report(const BenchReport& report) {
  const IntervalStatistics totals = report.get_totals();
  const double seconds = std::max(report.get_seconds(), 1e-9);
  std::string text = fmt::format(
      "{} operations by {} workers in {:.1f} s: {:.0f} per second, {:.1f} MB/s written, {:.1f} MB/s read\n\n"
      "{:<18} {:>10} {:>9} {:>9} {:>9} {:>9}\n",
      totals.success_count, report.worker_count, seconds, totals.success_count / seconds,
      totals.written_bytes / seconds / 1e6, totals.read_bytes / seconds / 1e6, "latency (ms)", "count", "p50", "p99",
      "p99.9", "max");
  for (size_t index = 0; index < kOperationNames.size(); ++index) {
    text += describe_latency(kOperationNames[index], report.operation_latencies[index]);
  }
  for (size_t index = 0; index < kLatencyClassNames.size(); ++index) {
    text += describe_latency(kLatencyClassNames[index], totals.latencies[index]);
  }
  text += fmt::format("\n{} errors, {} wrong answers, {} unissued operations; {} names verified\n",
                      report.get_error_count(), report.get_wrong_answer_count(), report.unissued_count,
                      report.verified_name_count);
  if (report.tracked_file_count > 0) {
    text += fmt::format("{} of {} preloaded files moved\n", report.moved_file_count, report.tracked_file_count);
  }
  for (const std::string& example : report.examples) text += example + "\n";
  return text;
}

std::string describe_interval(const IntervalStatistics& interval) {
  return fmt::format("{:>7} operations/s  p99 {:>8.2f} ms  mutation p99 {:>8.2f} ms  {} misses", interval.success_count,
                     interval.latencies[kOverall].get_quantile_ms(0.99),
                     interval.latencies[kMutations].get_quantile_ms(0.99),
                     interval.latencies[kOverall].get_miss_count());
}

}  // namespace hlfs::bench
