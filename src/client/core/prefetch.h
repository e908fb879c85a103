#pragma once

#include <cstddef>
#include <string_view>

namespace rwal {

inline constexpr size_t kPrefetchLineBytes = 64;

/// Starts to load `byte_count` bytes at `address` for writing. The loads overlap, whereas code that walks
/// through an object that another core has used waits for each cache line in turn. Unlike
/// `Preloader`, it reads nothing, so other threads may be writing there.
inline void prefetch_bytes(const void* address, size_t byte_count) {
  for (size_t offset = 0; offset < byte_count; offset += kPrefetchLineBytes) {
    const char* line = static_cast<const char*>(address) + offset;
#if defined(__x86_64__)
    // Without -mprfchw, the builtin loads the line only for reading.
    asm volatile("prefetchw (%0)" : : "r"(line));  // NOLINT(hicpp-no-assembler)
#else
    __builtin_prefetch(line, /*rw=*/1);
#endif
  }
}

/// Like `prefetch_bytes`, but other cores keep their copies.
inline void prefetch_for_reading(std::string_view bytes) {
  for (size_t offset = 0; offset < bytes.size(); offset += kPrefetchLineBytes)
    __builtin_prefetch(bytes.data() + offset);
}

template <typename Object>
void prefetch_object(const Object& object) {
  prefetch_bytes(&object, sizeof(Object));
}

}  // namespace rwal
