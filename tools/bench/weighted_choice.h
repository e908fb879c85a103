#pragma once

#include <numeric>
#include <span>
#include <vector>

#include "bench/random.h"

namespace rwal {

/// Draws an index in proportion to its weight, in constant time: Walker's alias method.
class WeightedChoice {
 public:
  /// Requires at least one weight.
  explicit WeightedChoice(std::span<const double> weights) : slots_(weights.size()) {
    const double mean =
        std::accumulate(weights.begin(), weights.end(), 0.0) / static_cast<double>(weights.size());
    std::vector<size_t> light_indexes;
    std::vector<size_t> heavy_indexes;
    for (size_t index = 0; index < weights.size(); ++index) {
      slots_[index] = {mean > 0 ? weights[index] / mean : 1, index};
      (slots_[index].probability < 1 ? light_indexes : heavy_indexes).push_back(index);
    }
    while (!light_indexes.empty() && !heavy_indexes.empty()) {
      Slot& light = slots_[light_indexes.back()];
      light_indexes.pop_back();
      light.alias = heavy_indexes.back();
      slots_[light.alias].probability -= 1 - light.probability;
      if (slots_[light.alias].probability >= 1) continue;
      light_indexes.push_back(light.alias);
      heavy_indexes.pop_back();
    }
  }

  size_t draw_index(FastRandom& random) const {
    const size_t index = random.draw_integer(0, slots_.size() - 1);
    return random.draw_fraction() < slots_[index].probability ? index : slots_[index].alias;
  }

 private:
  struct Slot {
    double probability;  ///< That the slot yields its own index.
    size_t alias;
  };

  std::vector<Slot> slots_;
};

}  // namespace rwal
