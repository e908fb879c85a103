#pragma once

#include <cstddef>

namespace rwal {

/// Starts to load `byte_count` bytes at `address` for writing. The loads overlap, whereas code that walks
/// through an object that another core has used waits for each cache line in turn.
inline void prefetch_bytes(const void* address, size_t byte_count) {
  constexpr size_t kCacheLineBytes = 64;
  for (size_t offset = 0; offset < byte_count; offset += kCacheLineBytes) {
    const char* line = static_cast<const char*>(address) + offset;
#if defined(__x86_64__)
    // Without -mprfchw, the builtin loads the line only for reading.
    asm volatile("prefetchw %0" : : "m"(*line));  // NOLINT(hicpp-no-assembler)
#else
    __builtin_prefetch(line, /*rw=*/1);
#endif
  }
}

}  // namespace rwal
