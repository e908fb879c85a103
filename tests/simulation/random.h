#pragma once

#include <cmath>
#include <initializer_list>
#include <random>

#include "base/types.h"

namespace rwal::simulation {

/// The only source of randomness in a simulation. It avoids the standard distributions, whose results differ
/// between standard libraries.
class Random {
 public:
  explicit Random(uint64_t seed) : engine_(seed) {}

  uint64_t draw_seed() { return engine_(); }
  /// Returns a value in [0, count).
  size_t draw_index(size_t count) { return engine_() % count; }
  /// Returns a value in [minimum, maximum].
  uint64_t draw_integer(uint64_t minimum, uint64_t maximum) {
    return minimum + draw_index(maximum - minimum + 1);
  }
  bool draw_bool(double probability) { return draw_fraction() < probability; }

  /// Log-uniform: each order of magnitude in [minimum, maximum] is equally likely. `minimum` is positive.
  uint64_t draw_magnitude(uint64_t minimum, uint64_t maximum) {
    const auto base = static_cast<double>(minimum);
    return static_cast<uint64_t>(base * std::pow(static_cast<double>(maximum + 1) / base, draw_fraction()));
  }
  /// Log-uniform.
  Duration draw_duration(Duration minimum, Duration maximum) {
    return Duration(draw_magnitude(minimum.count(), maximum.count()));
  }

  template <typename Value>
  Value draw_element(std::initializer_list<Value> values) {
    return values.begin()[draw_index(values.size())];
  }

 private:
  double draw_fraction() { return static_cast<double>(engine_() >> 11U) * 0x1p-53; }

  std::mt19937_64 engine_;
};

}  // namespace rwal::simulation
