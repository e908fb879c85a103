#include "archive/format/compression.h"

#include <zstd.h>

namespace rwal {

std::string compress_bytes(std::string_view bytes) {
  constexpr int kLevel = 1;
  std::string frame(ZSTD_compressBound(bytes.size()), '\0');
  const size_t size = ZSTD_compress(frame.data(), frame.size(), bytes.data(), bytes.size(), kLevel);
  RWAL_ASSERT(ZSTD_isError(size) == 0, "compressing {} bytes failed: {}", bytes.size(),
              ZSTD_getErrorName(size));
  frame.resize(size);
  return frame;
}

Result<std::string> decompress_bytes(std::string_view frame, size_t expected_size) {
  std::string bytes(expected_size, '\0');
  const size_t size = ZSTD_decompress(bytes.data(), bytes.size(), frame.data(), frame.size());
  if (size == expected_size) return bytes;
  return make_error(ErrorCode::kCorruption,
                    "compressed data does not expand to its stated size of {} bytes: {}", expected_size,
                    ZSTD_isError(size) != 0 ? ZSTD_getErrorName(size) : fmt::format("actual_bytes={}", size));
}

}  // namespace rwal
