#include "net/frame_reader.h"

#include <gtest/gtest.h>

#include <random>

#include "protocol/message.h"

namespace rwal {
namespace {

TEST(FrameReaderTest, ReturnsTheSameFramesForAnyReadSizes) {
  for (uint32_t seed = 0; seed < 200; ++seed) {
    std::mt19937 random(seed);
    const auto draw_size = [&] { return static_cast<uint32_t>(1 + random() % (1U << (random() % 17))); };
    std::vector<std::string> expected_bodies;
    std::string stream(kConnectionPreamble);
    for (int index = 0; index < 10; ++index) {
      const uint32_t size = draw_size();
      std::string& body = expected_bodies.emplace_back(size, '\0');
      std::generate(body.begin(), body.end(), [&] { return static_cast<char>(random()); });
      stream.append(reinterpret_cast<const char*>(&size), sizeof size).append(body);
    }

    FrameReader reader;
    std::vector<char> scratch(4096);
    std::vector<std::string> bodies;
    for (std::string_view unread = stream; !unread.empty();) {
      const std::span<char> buffer = reader.select_buffer(scratch);
      std::string_view input(buffer.data(),
                             unread.copy(buffer.data(), std::min<size_t>(buffer.size(), draw_size())));
      unread.remove_prefix(input.size());
      while (const auto body = reader.consume_frame(input, kMiB).value()) bodies.emplace_back(body->view());
    }
    ASSERT_TRUE(bodies == expected_bodies) << "seed=" << seed;
    EXPECT_EQ(reader.get_partial_frame_bytes(), 0);
  }
}

TEST(FrameReaderTest, PeeksOnlyAtWholeValidFrameAtFrameBoundary) {
  constexpr std::string_view kFrame("\3\0\0\0abc", 7);
  FrameReader reader;
  const auto consume_bytes = [&](std::string_view input) { ASSERT_TRUE(reader.consume_frame(input, kMiB)); };
  EXPECT_EQ(reader.peek_body(kFrame, kMiB), "");
  consume_bytes(kConnectionPreamble);
  for (size_t size = 1; size < kFrame.size(); ++size) {
    EXPECT_EQ(reader.peek_body(kFrame, 3), "abc");
    EXPECT_EQ(reader.peek_body(kFrame, 2), "");
    EXPECT_EQ(reader.peek_body(kFrame.substr(0, size), kMiB), "");
    consume_bytes(kFrame.substr(0, size));
    EXPECT_EQ(reader.peek_body(kFrame, kMiB), "") << "size=" << size;
    consume_bytes(kFrame.substr(size));
  }
}

}  // namespace
}  // namespace rwal
