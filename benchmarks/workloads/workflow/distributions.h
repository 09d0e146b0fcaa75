#pragma once

#include <cstddef>
#include <cstdint>
#include <random>
#include <string_view>

#include "common/time.h"
#include "options.h"

namespace hlfs::workflow {

using Random = std::mt19937_64;

inline constexpr size_t kReferenceCount = 64;
inline constexpr size_t kMaximumSampleCount = 1'000'000;
// The size up to which the transfer of a file takes far less than a round trip.
inline constexpr size_t kSmallFileBytes = 16 << 10;

enum class RandomStream { kTasks, kArrivals, kArchive };

// Returns independent generators for different arguments.
Random make_random(uint32_t seed, RandomStream stream, uint32_t index);
size_t draw_below(Random& random, size_t limit);
// Returns the time to the next arrival of a Poisson process.
Duration draw_arrival_interval(Random& random, double arrivals_per_second);
// Returns an index below kReferenceCount, with a Zipf distribution of exponent 1.1.
size_t draw_reference_index(Random& random);
// Returns an index below `sample_count`, with about a Zipf distribution of exponent 1. The frequent ones are far apart.
size_t draw_sample_index(Random& random, size_t sample_count);
// Returns a random range of an incompressible static buffer, which is the same in all processes.
std::string_view draw_content(Random& random, SizeProfile profile);

}  // namespace hlfs::workflow
