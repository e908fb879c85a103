#pragma once

#include <cstddef>

namespace rwal {

/// Starts to load the first `byte_count` bytes of `object` into the cache. The misses then overlap, whereas
/// the code that uses the object would wait for each in turn.
template <typename Object>
void prefetch_object(const Object& object, size_t byte_count = sizeof(Object)) {
  constexpr size_t kCacheLineBytes = 64;
  const auto* bytes = reinterpret_cast<const char*>(&object);
  for (size_t offset = 0; offset < byte_count; offset += kCacheLineBytes) __builtin_prefetch(bytes + offset);
  __builtin_prefetch(bytes + byte_count - 1);
}

}  // namespace rwal
