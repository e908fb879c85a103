#include "archive/format/compression.h"

#include <gtest/gtest.h>

namespace rwal {
namespace {

TEST(CompressionTest, DecompressesOnlyACompleteFrameOfTheExpectedSize) {
  for (const size_t size : {size_t{1}, kTransferStepBytes, kTransferStepBytes + 1, 9 * kTransferStepBytes}) {
    SCOPED_TRACE(size);
    std::string bytes;
    while (bytes.size() < size) bytes += std::to_string(bytes.size());
    bytes.resize(size);
    const std::string frame = compress_bytes(bytes);
    EXPECT_TRUE(decompress_bytes(frame, size).value() == bytes);
    EXPECT_FALSE(decompress_bytes(frame, size - 1));
    EXPECT_FALSE(decompress_bytes(frame, size + 1));
    EXPECT_FALSE(decompress_bytes(frame.substr(0, frame.size() - 1), size));
    EXPECT_FALSE(decompress_bytes(frame + "x", size));
    EXPECT_FALSE(decompress_bytes("", size));
  }
}

}  // namespace
}  // namespace rwal
