#include "base/bytes.h"

#ifdef RWAL_USES_CRC_INSTRUCTION
#include <nmmintrin.h>

#include <cstring>
#else
#include <isa-l/crc.h>
#endif

namespace rwal {
namespace {

/// Adds a buffer to the one allocation of `std::allocate_shared`.
template <typename Value>
struct BufferAllocator {
  using value_type = Value;

  BufferAllocator(size_t size, char*& output) : buffer_size(size), buffer(&output) {}
  template <typename Other>
  explicit BufferAllocator(const BufferAllocator<Other>& other)
      : buffer_size(other.buffer_size), buffer(other.buffer) {}

  Value* allocate(size_t count) {
    char* memory = std::allocator<char>().allocate(count * sizeof(Value) + buffer_size);
    *buffer = memory + count * sizeof(Value);
    return reinterpret_cast<Value*>(memory);
  }
  void deallocate(Value* memory, size_t count) {
    std::allocator<char>().deallocate(reinterpret_cast<char*>(memory), count * sizeof(Value) + buffer_size);
  }

  size_t buffer_size;
  char** buffer;  ///< Valid only during the allocation.
};

}  // namespace

std::pair<SharedBytes, char*> SharedBytes::allocate_buffer(size_t size) {
  char* buffer = nullptr;
  std::shared_ptr<const void> owner = std::allocate_shared<char>(BufferAllocator<char>(size, buffer));
  return {SharedBytes(std::move(owner), {buffer, size}), buffer};
}

#ifdef RWAL_USES_CRC_INSTRUCTION
uint32_t compute_crc32c(std::string_view bytes, uint32_t prefix_checksum) {
  uint32_t checksum = ~prefix_checksum;
  for (uint64_t word = 0; bytes.size() >= sizeof(word); bytes.remove_prefix(sizeof(word))) {
    std::memcpy(&word, bytes.data(), sizeof(word));
    checksum = static_cast<uint32_t>(_mm_crc32_u64(checksum, word));
  }
  for (const char byte : bytes) checksum = _mm_crc32_u8(checksum, static_cast<uint8_t>(byte));
  return ~checksum;
}
#else
uint32_t compute_crc32c(std::string_view bytes, uint32_t prefix_checksum) {
  // ISA-L applies neither the initial nor the final inversion, and does not modify the buffer.
  auto* data = reinterpret_cast<unsigned char*>(const_cast<char*>(bytes.data()));
  const uint32_t checksum = ~crc32_iscsi(data, static_cast<int>(bytes.size()), ~prefix_checksum);
#ifdef __x86_64__
  // Its AVX-512 version omits this instruction, which makes the caller's SSE code up to three times slower.
  if (__builtin_cpu_supports("avx")) asm volatile("vzeroupper" ::: "memory");  // NOLINT(hicpp-no-assembler)
#endif
  return checksum;
}
#endif

}  // namespace rwal
