// Replaces `memcpy` and `memmove` in the programs that use tcmalloc, also for their shared libraries.
//
// glibc before 2.40 copies more than about 2 KiB with REP MOVSB. On AMD's Zen 3 that takes 20 times as long
// if the destination's offset in its page is 1 to 31 bytes above the source's. tcmalloc aligns large buffers
// to pages, so many copies of a TLS record are such a case. See journal/one-log-copies-and-stalls.md.

// No header that includes <string.h>, which can define both functions inline.
#include <cstddef>
#include <cstdint>

#if defined(RWAL_HAS_TCMALLOC) && defined(__x86_64__) && defined(__GLIBC__)

/// glibc's `memmove` under another name.
// NOLINTNEXTLINE(*-reserved-identifier, cert-dcl*, readability-identifier-naming)
extern "C" void* __memmove_chk(void* destination, const void* source, size_t size, size_t capacity) noexcept;

namespace {

/// Below glibc's `rep_movsb_threshold`.
constexpr size_t kMaxVectorCopyBytes = 2048;

/// Volatile, or the compiler would turn each call into one of `memmove`.
auto* const volatile kLibraryMove = &__memmove_chk;

[[gnu::noinline]] void* move_large_range(void* destination, const void* source, size_t size) {
  const bool overwrites_unread_bytes =
      reinterpret_cast<uintptr_t>(destination) - reinterpret_cast<uintptr_t>(source) < size;
  if (overwrites_unread_bytes || !__builtin_cpu_is("amd"))
    return kLibraryMove(destination, source, size, size);
  for (size_t offset = 0; offset < size; offset += kMaxVectorCopyBytes) {
    const size_t part_size = size - offset < kMaxVectorCopyBytes ? size - offset : kMaxVectorCopyBytes;
    kLibraryMove(static_cast<char*>(destination) + offset, static_cast<const char*>(source) + offset,
                 part_size, part_size);
  }
  return destination;
}

void* move_range(void* destination, const void* source, size_t size) {
  if (size > kMaxVectorCopyBytes) return move_large_range(destination, source, size);
  return kLibraryMove(destination, source, size, size);
}

}  // namespace

extern "C" [[gnu::visibility("default")]] void* memmove(void* destination, const void* source,
                                                        size_t size) noexcept {
  return move_range(destination, source, size);
}

extern "C" [[gnu::visibility("default")]] void* memcpy(void* destination, const void* source,
                                                       size_t size) noexcept {
  return move_range(destination, source, size);
}

#endif
