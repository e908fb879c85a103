#include "base/buffer_arena.h"

#include <algorithm>
#include <array>
#include <atomic>

#include "base/preloader.h"

namespace rwal {
namespace {

/// About one small batch. The processor follows a longer copy by itself.
constexpr size_t kArenaPrefetchBytes = kKiB;

std::atomic<size_t> max_arena_bytes = 0;
std::atomic<size_t> arena_bytes = 0;

struct ArenaBlock {
  // NOLINTNEXTLINE(*-member-init): each buffer is filled by its user.
  ArenaBlock() { arena_bytes.fetch_add(kArenaBlockBytes, std::memory_order_relaxed); }
  ArenaBlock(const ArenaBlock&) = delete;
  ArenaBlock& operator=(const ArenaBlock&) = delete;
  ~ArenaBlock() { arena_bytes.fetch_sub(kArenaBlockBytes, std::memory_order_relaxed); }

  /// Other threads change the reference count, which precedes it.
  std::array<char, Preloader::kLineBytes> padding;
  /// The whole allocation fits in `kArenaBlockBytes`.
  std::array<char, kArenaBlockBytes - 2 * Preloader::kLineBytes> bytes;
};

struct ArenaCursor {
  std::shared_ptr<ArenaBlock> block;
  std::span<char> unused;
};

}  // namespace

void set_max_arena_bytes(size_t byte_count) { max_arena_bytes = byte_count; }

size_t get_arena_bytes() { return arena_bytes.load(std::memory_order_relaxed); }

std::pair<SharedBytes, char*> allocate_arena_buffer(size_t size) {
  const size_t max_bytes = max_arena_bytes.load(std::memory_order_relaxed);
  if (size > kMaxArenaBufferBytes || max_bytes == 0) return SharedBytes::allocate_buffer(size);
  thread_local ArenaCursor cursor;
  if (size > cursor.unused.size()) {
    if (get_arena_bytes() + kArenaBlockBytes > max_bytes) return SharedBytes::allocate_buffer(size);
    cursor.block = std::make_shared<ArenaBlock>();
    cursor.unused = cursor.block->bytes;
  }
  char* buffer = cursor.unused.data();
  cursor.unused = cursor.unused.subspan(size);
  const size_t prefetch_bytes = std::min(cursor.unused.size(), kArenaPrefetchBytes);
  for (size_t offset = subtract_saturating(prefetch_bytes, size); offset < prefetch_bytes;
       offset += Preloader::kLineBytes)
    __builtin_prefetch(&cursor.unused[offset], /*rw=*/1);
  return {SharedBytes(cursor.block, {buffer, size}), buffer};
}

}  // namespace rwal
