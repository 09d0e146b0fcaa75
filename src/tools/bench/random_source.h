#pragma once

#include <cstdint>

namespace hlfs::bench {

// SplitMix64: 8 bytes of state, so that each of 10,000 workers, and each file, can have its own.
class RandomSource {
 public:
  explicit RandomSource(uint64_t seed, uint64_t stream = 0) : state_(seed) {
    state_ = generate_integer() + stream * kOdd;
  }

  uint64_t generate_integer() {
    uint64_t value = state_ += 0x9e3779b97f4a7c15;
    value = (value ^ value >> 30) * 0xbf58476d1ce4e5b9;
    value = (value ^ value >> 27) * 0x94d049bb133111eb;
    return value ^ value >> 31;
  }
  uint64_t generate_below(uint64_t limit) { return generate_integer() % limit; }
  // Returns a value in [0, 1).
  double generate_fraction() { return static_cast<double>(generate_integer() >> 11) * 0x1p-53; }

 private:
  static constexpr uint64_t kOdd = 0xd1342543de82ef95;

  uint64_t state_;
};

}  // namespace hlfs::bench
