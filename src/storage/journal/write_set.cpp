#include "storage/journal/write_set.h"

#include <array>

namespace rwal {
namespace {

std::string_view get_zeros(uint64_t max_size) {
  static constexpr std::array<char, 64 * kKiB> kZeros{};
  return {kZeros.data(), std::min<uint64_t>(max_size, kZeros.size())};
}

}  // namespace

void WriteSet::add_parts(std::span<const FileRange> ranges, std::span<const std::string_view> parts) {
  std::string_view part;
  for (const auto [offset, size] : ranges) {
    if (writes_.empty() || offset != end_offset_) writes_.push_back({offset});
    std::vector<std::string_view>& output = writes_.back().parts;
    if (output.empty()) output.reserve(parts.size() + 2);
    for (uint64_t missing_bytes = size; missing_bytes > 0;) {
      for (; part.empty() && !parts.empty(); parts = parts.subspan(1)) part = parts.front();
      if (part.empty()) part = get_zeros(missing_bytes);
      output.push_back(part.substr(0, missing_bytes));
      part.remove_prefix(output.back().size());
      missing_bytes -= output.back().size();
    }
    end_offset_ = offset + size;
    byte_count_ += size;
  }
  RWAL_ASSERT(part.empty() && get_total_size(parts) == 0, "the parts exceed range_count={}", ranges.size());
}

Result<SharedBytes> read_ranges(File& file, std::span<const FileRange> ranges, uint64_t max_io_bytes) {
  uint64_t total_bytes = 0;
  for (const FileRange& range : ranges) total_bytes += range.size;
  const auto buffer = allocate_blocks(total_bytes);
  const uint64_t io_bytes = round_up_to_block(max_io_bytes);
  char* output = buffer.get();
  for (const auto [offset, size] : ranges) {
    for (uint64_t done = 0; done < size; done += io_bytes)
      RWAL_RETURN_IF_ERROR(file.read(offset + done, {output + done, std::min(io_bytes, size - done)}));
    output += size;
  }
  return SharedBytes(buffer, {buffer.get(), total_bytes});
}

FileWrite create_zero_write(uint64_t offset, uint64_t size) {
  FileWrite write{offset};
  for (; size > 0; size -= write.parts.back().size()) write.parts.push_back(get_zeros(size));
  return write;
}

}  // namespace rwal
