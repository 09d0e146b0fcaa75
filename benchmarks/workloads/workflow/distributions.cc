#include "distributions.h"

#include <algorithm>
#include <cmath>
#include <vector>

namespace hlfs::workflow {
namespace {

constexpr size_t kLargeFileBytes = 1 << 20;
constexpr size_t kMaxFileBytes = 4 << 20;

size_t draw_log_uniform(Random& random, size_t minimum, size_t maximum) {
  return std::lround(std::exp(std::uniform_real_distribution(std::log(minimum), std::log(maximum))(random)));
}

size_t draw_file_size(Random& random, SizeProfile profile) {
  if (profile == SizeProfile::kMixed) {
    const size_t percentile = draw_below(random, 100);
    if (percentile < 5) return 0;
    if (percentile < 70) return draw_log_uniform(random, 64, kSmallFileBytes);
    if (percentile < 94) return draw_log_uniform(random, kSmallFileBytes + 1, kLargeFileBytes);
  }
  return kLargeFileBytes + draw_below(random, kMaxFileBytes - kLargeFileBytes + 1);
}

}  // namespace

Random make_random(uint32_t seed, RandomStream stream, uint32_t index) {
  std::seed_seq sequence{seed, static_cast<uint32_t>(stream), index};
  return Random(sequence);
}

size_t draw_below(Random& random, size_t limit) { return std::uniform_int_distribution<size_t>(0, limit - 1)(random); }

Duration draw_arrival_interval(Random& random, double arrivals_per_second) {
  return std::chrono::duration_cast<Duration>(std::exponential_distribution(arrivals_per_second)(random) * 1s);
}

size_t draw_reference_index(Random& random) {
  thread_local std::discrete_distribution<size_t> distribution(kReferenceCount, 0.5, kReferenceCount + 0.5,
                                                               [](double rank) { return std::pow(rank, -1.1); });
  return distribution(random);
}

size_t draw_sample_index(Random& random, size_t sample_count) {
  constexpr size_t kPrime = 2'654'435'761;  // Above `sample_count`, so the multiplication permutes the indexes.
  static_assert(kPrime > kMaximumSampleCount);
  return draw_log_uniform(random, 1, sample_count) * kPrime % sample_count;
}

std::string_view draw_content(Random& random, SizeProfile profile) {
  static const std::vector<uint64_t> kWords = [] {
    std::vector<uint64_t> words(2 * kMaxFileBytes / sizeof(uint64_t));
    std::ranges::generate(words, Random());
    return words;
  }();
  const size_t offset = draw_below(random, kMaxFileBytes);
  return {reinterpret_cast<const char*>(kWords.data()) + offset, draw_file_size(random, profile)};
}

}  // namespace hlfs::workflow
