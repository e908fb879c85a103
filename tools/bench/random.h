#pragma once

#include <cmath>
#include <cstdint>
#include <limits>
#include <random>

namespace rwal {

/// The wyrand generator: one multiplication for each value and no cost to seed, so that each commit can have
/// its own.
class FastRandom {
 public:
  using result_type = uint64_t;  // NOLINT(readability-identifier-naming): required by <random>.

  explicit FastRandom(uint64_t seed) : state_(seed) {}

  static constexpr uint64_t min() { return 0; }
  static constexpr uint64_t max() { return std::numeric_limits<uint64_t>::max(); }

  uint64_t operator()() {
    state_ += 0xa0761d6478bd642fU;
    const __uint128_t product = static_cast<__uint128_t>(state_) * (state_ ^ 0xe7037ed1a0b428dbU);
    return static_cast<uint64_t>(product >> 64U) ^ static_cast<uint64_t>(product);
  }

  /// Returns a value from `low` through `high`.
  uint64_t draw_integer(uint64_t low, uint64_t high) {
    return std::uniform_int_distribution(low, high)(*this);
  }

  /// Returns a value in [0, 1).
  double draw_fraction() { return static_cast<double>((*this)() >> 11U) * 0x1p-53; }

  /// Returns an index below `count` from the continuous form of the Zipf distribution with exponent 1.
  uint32_t draw_zipf_index(uint32_t count) {
    return (static_cast<uint32_t>(std::exp2(std::log2(count + 1.0) * draw_fraction())) - 1) % count;
  }

 private:
  uint64_t state_;
};

/// Returns the seed of an independent sequence for each `stream`.
inline uint64_t derive_seed(uint64_t seed, uint64_t stream) {
  return FastRandom(FastRandom(seed)() ^ stream)();
}

inline uint64_t generate_random_id() {
  std::random_device device;
  return std::uniform_int_distribution<uint64_t>()(device);
}

}  // namespace rwal
