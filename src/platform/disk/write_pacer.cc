#include "disk/write_pacer.h"

#include <algorithm>
#include <cmath>

namespace hlfs {
namespace {

// The target latency without mutations, and with kMutationsAtMinimumTarget or more for each small chunk. A long queue
// has the higher bandwidth, because the kernel merges the cache flushes that wait together.
constexpr Duration kMaximumTarget = 32ms;
constexpr Duration kMinimumTarget = 1ms;
constexpr double kMutationsAtMinimumTarget = 0.3;
// The delay starts a quarter above the target, so that smaller chunks get the first chance to lower the latency.
constexpr int kDelayPerExcessLatency = 6;
// A stall, a writer that is not paced, or the mutations of a long period without chunks have a bounded effect.
constexpr int kMaximumLatencyPerTarget = 3;
constexpr Duration kAlwaysCountedLatency = 8ms;
constexpr Duration kMaximumDelay = 8ms;
constexpr double kMaximumMutationsPerSample = 2;
constexpr int kSamplesPerAverage = 16;

}  // namespace

WritePacer::WritePacer() : average_latency_(kMinimumTarget), mutations_per_chunk_(kMutationsAtMinimumTarget) {}

Duration WritePacer::get_target_latency() const {
  const double weight = std::min(mutations_per_chunk_ / kMutationsAtMinimumTarget, 1.0);
  return kMinimumTarget +
         std::chrono::duration_cast<Duration>(std::pow(1 - weight, 2) * (kMaximumTarget - kMinimumTarget));
}

size_t WritePacer::get_chunk_bytes() const {
  const Duration target = get_target_latency();
  if (average_latency_ >= target) return kSmallChunkBytes;
  return std::min(kLargeChunkBytes, kSmallChunkBytes * std::lround(to_seconds(target) / to_seconds(kMinimumTarget)));
}

size_t WritePacer::get_window() const {
  const Duration target = get_target_latency();
  return kMaximumWindow - static_cast<size_t>(std::min(average_latency_, target) * (kMaximumWindow - 1) / target);
}

Duration WritePacer::get_delay() const {
  const Duration excess_latency = average_latency_ - get_target_latency() * 5 / 4;
  return std::clamp<Duration>(kDelayPerExcessLatency * excess_latency, 0s, kMaximumDelay);
}

void WritePacer::record_chunk(size_t chunk_bytes, Duration latency, uint64_t mutation_count) {
  const double scale = static_cast<double>(kSmallChunkBytes) / static_cast<double>(chunk_bytes);
  const double bounded_count = std::min(scale * static_cast<double>(mutation_count), kMaximumMutationsPerSample);
  mutations_per_chunk_ += (bounded_count - mutations_per_chunk_) / kSamplesPerAverage;
  const Duration bounded_latency =
      std::min(latency, std::max(kMaximumLatencyPerTarget * get_target_latency(), kAlwaysCountedLatency));
  average_latency_ += (bounded_latency - average_latency_) / kSamplesPerAverage;
}

}  // namespace hlfs
