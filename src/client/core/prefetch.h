#pragma once

#include <cstddef>

namespace rwal {

/// Starts to load `byte_count` bytes at `address` for writing. The loads overlap, whereas code that walks
/// through an object that another core has used waits for each cache line in turn. Unlike
/// `Preloader`, it reads nothing, so other threads may be writing there.
inline void prefetch_bytes(const void* address, size_t byte_count) {
  constexpr size_t kCacheLineBytes = 64;
  for (size_t offset = 0; offset < byte_count; offset += kCacheLineBytes) {
    const char* line = static_cast<const char*>(address) + offset;
#if defined(__x86_64__)
    // Without -mprfchw, the builtin loads the line only for reading.
    asm volatile("prefetchw (%0)" : : "r"(line));  // NOLINT(hicpp-no-assembler)
#else
    __builtin_prefetch(line, /*rw=*/1);
#endif
  }
}

template <typename Object>
void prefetch_object(const Object& object) {
  prefetch_bytes(&object, sizeof(Object));
}

}  // namespace rwal
