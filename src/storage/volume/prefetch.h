#pragma once

#include <algorithm>
#include <cstddef>

namespace rwal {

/// Starts to load the first `size` bytes at `address`, but at most 1 KiB. A flush visits many small stores
/// whose memory is in no cache, and would otherwise wait for one line after another.
inline void prefetch_bytes(const void* address, size_t size) {
  constexpr size_t kCacheLineBytes = 64;
  constexpr size_t kMaxBytes = 1024;
  for (size_t offset = 0; offset < std::min(size, kMaxBytes); offset += kCacheLineBytes)
    __builtin_prefetch(static_cast<const char*>(address) + offset);
}

}  // namespace rwal
