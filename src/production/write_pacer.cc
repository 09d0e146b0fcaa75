#include "production/write_pacer.h"

#include <algorithm>

namespace hlfs {
namespace {

// The target latency without mutations, and with kMutationsAtMinimumTarget or more for each chunk. A long queue has
// the higher bandwidth, because the kernel merges the cache flushes that wait together.
constexpr Duration kMaximumTarget = 8ms;
constexpr Duration kMinimumTarget = 2ms;
constexpr double kMutationsAtMinimumTarget = 0.6;
constexpr int kDelayPerExcessLatency = 2;
// A stall, a writer that is not paced, or the mutations of a long period without chunks have a bounded effect.
constexpr int kMaximumLatencyPerTarget = 3;
constexpr uint64_t kMaximumMutationsPerSample = 4;
constexpr int kSamplesPerAverage = 16;

}  // namespace

Duration WritePacer::get_target_latency() const {
  const double weight = std::min(mutations_per_chunk_ / kMutationsAtMinimumTarget, 1.0);
  return kMaximumTarget - std::chrono::duration_cast<Duration>(weight * (kMaximumTarget - kMinimumTarget));
}

size_t WritePacer::get_window() const {
  const Duration target = get_target_latency();
  return kMaximumWindow - static_cast<size_t>(std::min(average_latency_, target) * (kMaximumWindow - 1) / target);
}

Duration WritePacer::get_delay() const {
  return kDelayPerExcessLatency * std::max<Duration>(average_latency_ - get_target_latency(), 0s);
}

void WritePacer::record_chunk(Duration latency, uint64_t mutation_count) {
  const auto bounded_count = static_cast<double>(std::min(mutation_count, kMaximumMutationsPerSample));
  mutations_per_chunk_ += (bounded_count - mutations_per_chunk_) / kSamplesPerAverage;
  const Duration bounded_latency = std::min(latency, kMaximumLatencyPerTarget * get_target_latency());
  average_latency_ += (bounded_latency - average_latency_) / kSamplesPerAverage;
}

}  // namespace hlfs
