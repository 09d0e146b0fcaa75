#include "bench/generator.h"

#include <algorithm>
#include <cstring>

#include "bench/random_source.h"

namespace hlfs::bench {
namespace {

constexpr uint64_t kExamplesPerKind = 3;

// Files start at any byte of the pool's margin, so two files rarely have the same content.
Buffer generate_content_pool(const BenchOptions& options) {
  const uint64_t maximum_size =
      std::max({options.file_size.maximum, options.reference_size.maximum, options.preload_size.maximum,
                options.large_share > 0 ? options.large_size.maximum : 0});
  const uint64_t margin = std::clamp<uint64_t>(maximum_size * 1024, 1 << 20, 64 << 20);
  std::string bytes((maximum_size + margin) / 8 * 8, '\0');
  RandomSource random(options.seed);
  for (size_t offset = 0; offset < bytes.size(); offset += 8) {
    const uint64_t word = random.generate_integer();
    std::memcpy(&bytes[offset], &word, 8);
  }
  return Buffer(std::move(bytes));
}

}  // namespace

SharedState::SharedState(BenchOptions bench_options)
    : options(std::move(bench_options)),
      content_pool(generate_content_pool(options)),
      completed_create_counts(options.worker_count) {}

Generator::Generator(SharedState& shared, BenchReport& report, std::mutex& report_mutex,
                     const std::vector<Client*>& clients)
    : shared_(shared), report_(report), report_mutex_(report_mutex), runtime_(clients.front()->get_runtime()) {
  for (Client* client : clients) clients_.emplace_back(*client);
}

Task<> Generator::wait_for_start() {
  if (phase_ != Phase::kSetup) co_return;
  ++ready_worker_count_;
  co_await measurement_started_.wait();
}

void Generator::start_measurement() {
  start_time_ = shared_.start_time;
  start_instant_ = runtime_.get_time() - Duration(runtime_.get_wall_time() - start_time_);
  phase_ = Phase::kMeasurement;
  measurement_started_.notify_all();
}

IntervalStatistics& Generator::get_interval(Duration offset) {
  return report_.timeline[(start_time_ + offset.count()) / kNanosecondsPerSecond];
}

void Generator::record_operation(Operation operation, uint64_t byte_count, Duration scheduled_offset,
                                 bool has_succeeded) {
  const Duration end_offset = get_elapsed_time();
  const auto add_sample = [&](LatencyHistogram& histogram) {
    has_succeeded ? histogram.add_latency(end_offset - scheduled_offset) : histogram.add_misses(1);
  };
  const std::lock_guard lock(report_mutex_);
  report_.end_time = start_time_ + end_offset.count();
  add_sample(report_.operation_latencies[operation]);
  auto& latencies = get_interval(scheduled_offset).latencies;
  const bool is_metadata = byte_count <= kDataTransferBytes;
  add_sample(latencies[kOverall]);
  if (is_mutation(operation)) add_sample(latencies[kMutations]);
  if (is_metadata) add_sample(latencies[kMetadata]);
  if (is_metadata && is_mutation(operation)) add_sample(latencies[kMetadataMutations]);
  if (!has_succeeded) return;
  IntervalStatistics& interval = get_interval(end_offset);
  ++interval.success_count;
  (is_mutation(operation) ? interval.written_bytes : interval.read_bytes) += byte_count;
}

void Generator::record_unissued_operation(Duration scheduled_offset) {
  const std::lock_guard lock(report_mutex_);
  ++report_.unissued_count;
  for (LatencyHistogram& histogram : get_interval(scheduled_offset).latencies) histogram.add_misses(1);
}

void Generator::record_problem(std::map<std::string, uint64_t>& counts, const std::string& kind,
                               const std::string& detail) {
  const std::string key = (phase_ == Phase::kSetup ? "setup:" : phase_ == Phase::kVerification ? "final:" : "") + kind;
  const std::lock_guard lock(report_mutex_);
  if (++counts[key] <= kExamplesPerKind) report_.examples.push_back(key + " " + detail);
}

void Generator::record_error(const std::string& kind, const std::string& detail) {
  record_problem(report_.errors, kind, detail);
}

void Generator::record_wrong_answer(const std::string& kind, const std::string& detail) {
  record_problem(report_.wrong_answers, kind, detail);
}

void Generator::add_to_counter(uint64_t BenchReport::* counter, uint64_t amount) {
  const std::lock_guard lock(report_mutex_);
  report_.*counter += amount;
}

}  // namespace hlfs::bench
