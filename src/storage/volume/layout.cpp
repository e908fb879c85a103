#include "storage/volume/layout.h"

#include "format/fixed_codec.h"

namespace rwal {

RWAL_DEFINE_LAYOUT(VolumeLayout, nonce, extent_bytes, journal_bytes);
RWAL_DEFINE_LAYOUT(JournalPosition, flush_number, offset);
RWAL_DEFINE_LAYOUT(Superblock, layout, checkpoint_number, table, journal_start, durable_flush_number);

std::vector<FileRange> VolumeLayout::map_range(std::span<const ExtentNumber> extents, uint64_t offset,
                                               uint64_t size) const {
  RWAL_ASSERT(offset + size <= extents.size() * extent_bytes, "offset={} and size={} exceed extent_count={}",
              offset, size, extents.size());
  std::vector<FileRange> ranges;
  for (const uint64_t end_offset = offset + size; offset < end_offset;) {
    const uint64_t file_offset = get_extent_offset(extents[offset / extent_bytes]) + offset % extent_bytes;
    const uint64_t part_bytes = std::min(end_offset - offset, extent_bytes - offset % extent_bytes);
    if (ranges.empty() || ranges.back().offset + ranges.back().size != file_offset)
      ranges.push_back({file_offset});
    ranges.back().size += part_bytes;
    offset += part_bytes;
  }
  return ranges;
}

void write_blob_part(const VolumeLayout& layout, const MirroredBlob& blob, std::string_view bytes,
                     uint64_t offset, uint64_t size, WriteSet& writes) {
  const uint64_t copy_bytes = round_up_to_block(bytes.size());
  for (const uint64_t end_offset = offset + size; offset < end_offset;) {
    const uint64_t part_bytes = std::min(end_offset - offset, copy_bytes - offset % copy_bytes);
    const std::string_view part = bytes.substr(offset % copy_bytes, part_bytes);
    writes.add_parts(layout.map_range(blob.extents, offset, part_bytes), {&part, 1});
    offset += part_bytes;
  }
}

Result<BlobContent> read_blob(File& file, const VolumeLayout& layout, const MirroredBlob& blob) {
  const uint64_t copy_bytes = round_up_to_block(blob.byte_count);
  Result<BlobContent> content =
      make_error(ErrorCode::kCorruption, "both copies of byte_count={} are damaged", blob.byte_count);
  size_t intact_count = 0;
  for (const uint64_t offset : {uint64_t{0}, copy_bytes}) {
    const Result<SharedBytes> copy = read_ranges(file, layout.map_range(blob.extents, offset, copy_bytes));
    if (!copy && !content) content = make_error(copy.error());
    if (!copy || compute_crc32c(copy->view().substr(0, blob.byte_count)) != blob.checksum) continue;
    content = BlobContent{copy->slice(0, blob.byte_count), ++intact_count < 2};
  }
  return content;
}

Result<std::optional<Superblock>> read_superblock(File& file, size_t index) {
  const FileRange range{index * kSuperblockBytes, kSuperblockBytes};
  RWAL_ASSIGN_OR_RETURN(const SharedBytes bytes, read_ranges(file, {&range, 1}));
  Decoder decoder(bytes);
  const auto checksum = decoder.read<uint32_t>();
  const auto body = decoder.read<SharedBytes>();
  if (body.size() < sizeof kVolumeFormatVersion || compute_crc32c(body.view()) != checksum)
    return std::nullopt;
  if (const auto version = Decoder(body).read<uint32_t>(); version != kVolumeFormatVersion) {
    return make_error(ErrorCode::kUnsupportedVersion, "the volume has format_version={}, expected {}",
                      version, kVolumeFormatVersion);
  }
  return decode_value<Superblock>(body.slice(sizeof kVolumeFormatVersion));
}

void write_superblock(const Superblock& superblock, size_t index, WriteSet& writes) {
  const std::string body = encode_value(kVolumeFormatVersion) + encode_value(superblock);
  const std::string_view bytes = writes.keep_bytes(encode_value(compute_crc32c(body)) + encode_value(body));
  RWAL_ASSERT(bytes.size() <= kSuperblockBytes, "the table has extent_count={}",
              superblock.table.extents.size());
  const FileRange range{index * kSuperblockBytes, round_up_to_block(bytes.size())};
  writes.add_parts({&range, 1}, {&bytes, 1});
}

}  // namespace rwal
