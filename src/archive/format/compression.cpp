#include "archive/format/compression.h"

#include <zstd.h>

#include <algorithm>

#include "archive/store/part_reader.h"
#include "base/bytes.h"

namespace rwal {
namespace {

using CompressionContext = std::unique_ptr<ZSTD_CCtx, decltype(&ZSTD_freeCCtx)>;

}  // namespace

std::string compress_bytes(std::string_view bytes) { return compress_parts({&bytes, 1}); }

std::string compress_parts(ObjectParts parts) {
  constexpr int kLevel = 1;
  const uint64_t size = get_total_size(parts);
  const CompressionContext context(ZSTD_createCCtx(), ZSTD_freeCCtx);
  ZSTD_CCtx_setParameter(context.get(), ZSTD_c_compressionLevel, kLevel);
  ZSTD_CCtx_setPledgedSrcSize(context.get(), size);
  std::string frame(ZSTD_compressBound(size), '\0');
  ZSTD_outBuffer output{frame.data(), frame.size()};
  for (PartReader reader(parts);;) {
    const std::string_view bytes = reader.read_bytes(kTransferStepBytes);
    const bool is_last = reader.get_offset() == size;
    ZSTD_inBuffer input{bytes.data(), bytes.size()};
    const size_t status =
        ZSTD_compressStream2(context.get(), &output, &input, is_last ? ZSTD_e_end : ZSTD_e_continue);
    RWAL_ASSERT(input.pos == input.size && (is_last ? status : ZSTD_isError(status)) == 0,
                "compressing {} bytes failed: {}", size, ZSTD_getErrorName(status));
    if (is_last) return frame.substr(0, output.pos);
  }
}

bool is_compressible(ObjectParts parts) {
  constexpr size_t kSliceCount = 4;
  const uint64_t size = get_total_size(parts);
  const size_t slice_bytes = std::clamp<uint64_t>(size / 128, 2 * kKiB, 8 * kKiB);
  std::string sample(kSliceCount * slice_bytes, '\0');
  size_t sample_size = 0;
  PartReader reader(parts);
  for (size_t index = 0; index < kSliceCount; ++index) {
    reader.skip_to(index * size / kSliceCount);
    sample_size += reader.copy_bytes(std::span(sample).subspan(sample_size, slice_bytes));
  }
  sample.resize(sample_size);
  return compress_bytes(sample).size() <= sample_size - sample_size / 10;
}

Result<std::string> decompress_bytes(std::string_view frame, size_t expected_size) {
  std::string bytes(expected_size, '\0');
  const std::unique_ptr<ZSTD_DCtx, decltype(&ZSTD_freeDCtx)> context(ZSTD_createDCtx(), ZSTD_freeDCtx);
  ZSTD_inBuffer input{frame.data(), frame.size()};
  ZSTD_outBuffer output{bytes.data()};
  for (;; yield_core_if_due()) {
    const size_t earlier_progress = input.pos + output.pos;
    output.size = std::min(output.pos + kTransferStepBytes, expected_size);
    const size_t status = ZSTD_decompressStream(context.get(), &output, &input);
    const bool has_ended = status == 0 && input.pos == input.size;
    if (has_ended && output.pos == expected_size) return bytes;
    if (!has_ended && ZSTD_isError(status) == 0 && input.pos + output.pos != earlier_progress) continue;
    return make_error(ErrorCode::kCorruption,
                      "compressed data does not expand to its stated size of {} bytes: {}", expected_size,
                      ZSTD_isError(status) != 0
                          ? ZSTD_getErrorName(status)
                          : fmt::format("actual_bytes={} has_ended={}", output.pos, has_ended));
  }
}

}  // namespace rwal
