#include "base/buffer_arena.h"

#include <gtest/gtest.h>

#include <thread>
#include <vector>

namespace rwal {
namespace {

class BufferArenaTest : public testing::Test {
 protected:
  ~BufferArenaTest() override { set_max_arena_bytes(0); }

  /// The thread ends, which releases its last block. Each buffer is filled with the low byte of its index.
  static std::vector<SharedBytes> allocate_buffers(size_t count, size_t size) {
    std::vector<SharedBytes> buffers;
    std::thread([&] {
      for (size_t index = 0; index < count; ++index) {
        auto [bytes, buffer] = allocate_arena_buffer(size);
        std::fill_n(buffer, size, static_cast<char>(index));
        buffers.push_back(std::move(bytes));
      }
    }).join();
    for (size_t index = 0; index < count; ++index)
      EXPECT_EQ(buffers[index].view(), std::string(size, static_cast<char>(index)));
    return buffers;
  }
};

TEST_F(BufferArenaTest, SmallBuffersShareABlockUntilTheLastIsReleased) {
  set_max_arena_bytes(kMiB);
  std::vector<SharedBytes> buffers = allocate_buffers(100, 1000);
  EXPECT_EQ(buffers[1].data(), buffers[0].data() + 1000);
  EXPECT_EQ(get_arena_bytes(), 2 * kArenaBlockBytes);
  buffers.resize(1);
  EXPECT_EQ(get_arena_bytes(), kArenaBlockBytes);
  buffers.clear();
  EXPECT_EQ(get_arena_bytes(), 0);
}

TEST_F(BufferArenaTest, RetainedBuffersKeepNoMoreBlocksThanTheLimit) {
  set_max_arena_bytes(3 * kArenaBlockBytes);
  const std::vector<SharedBytes> buffers = allocate_buffers(1000, 1000);
  EXPECT_EQ(get_arena_bytes(), 3 * kArenaBlockBytes);
}

TEST_F(BufferArenaTest, IsNotUsedByDefaultOrForLargeBuffers) {
  const std::vector<SharedBytes> small_buffers = allocate_buffers(2, 1000);
  set_max_arena_bytes(kMiB);
  const std::vector<SharedBytes> large_buffers = allocate_buffers(2, kMaxArenaBufferBytes + 1);
  EXPECT_EQ(get_arena_bytes(), 0);
}

}  // namespace
}  // namespace rwal
