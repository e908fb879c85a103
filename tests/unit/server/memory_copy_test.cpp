#include <gtest/gtest.h>

#include <cstring>
#include <numeric>
#include <vector>

namespace rwal {
namespace {

/// The server's `memmove` divides a large range into parts.
TEST(MemoryCopyTest, MovesOverlappingAndSeparateRangesOfAnySize) {
  std::vector<uint16_t> words(32'768);
  std::iota(words.begin(), words.end(), uint16_t{0});
  const auto* first_byte = reinterpret_cast<const char*>(words.data());
  const std::vector<char> original(first_byte, first_byte + 2 * words.size());
  constexpr size_t kSourceOffset = 20'000;
  for (const size_t size : {0, 1, 2047, 2048, 2049, 4096, 16'389}) {
    for (const size_t offset : {0, 17'000, 19'999, 20'000, 20'001, 22'048, 36'388, 40'000}) {
      std::vector<char> expected = original;
      for (size_t index = 0; index < size; ++index)
        expected[offset + index] = original[kSourceOffset + index];
      std::vector<char> bytes = original;
      ASSERT_EQ(std::memmove(&bytes[offset], &bytes[kSourceOffset], size), &bytes[offset]);
      ASSERT_TRUE(bytes == expected) << "size=" << size << " offset=" << offset;
      bytes = original;
      std::memcpy(&bytes[offset], &original[kSourceOffset], size);
      ASSERT_TRUE(bytes == expected) << "size=" << size << " offset=" << offset;
    }
  }
}

}  // namespace
}  // namespace rwal
