#pragma once

#include <cstdint>
#include <initializer_list>

namespace rwal::wallet {

/// Mixes `values` with the finalizer of SplitMix64. Checkpoints store the results, so they must never change.
constexpr uint64_t hash_values(std::initializer_list<uint64_t> values) {
  uint64_t hash = 0;
  for (const uint64_t value : values) {
    hash += value + 0x9e3779b97f4a7c15;
    hash = (hash ^ (hash >> 30U)) * 0xbf58476d1ce4e5b9;
    hash = (hash ^ (hash >> 27U)) * 0x94d049bb133111eb;
    hash ^= hash >> 31U;
  }
  return hash;
}

}  // namespace rwal::wallet
