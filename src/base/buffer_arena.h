#pragma once

#include "base/bytes.h"
#include "base/types.h"

// A node keeps each batch for about a second, so the memory that the allocator returns for the next one has
// left every CPU cache. Consecutive addresses let the processor load it ahead, and one reference count and
// one deallocation serve a whole *block*. See journal/batch-arena.md.

namespace rwal {

inline constexpr size_t kArenaBlockBytes = 64 * kKiB;
inline constexpr size_t kMaxArenaBufferBytes = kArenaBlockBytes / 4;

/// Bounds the blocks of all threads, because one retained buffer keeps its whole block. The default is zero.
/// Thread-safe.
void set_max_arena_bytes(size_t byte_count);
/// Returns the size of the blocks that are in use. Thread-safe.
size_t get_arena_bytes();

/// Like `SharedBytes::allocate_buffer`, for buffers that are released in about the order of their allocation.
/// A large one, and any at the limit of `set_max_arena_bytes`, gets an allocation of its own.
std::pair<SharedBytes, char*> allocate_arena_buffer(size_t size);

}  // namespace rwal
