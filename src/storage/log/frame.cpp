#include "storage/log/frame.h"

#include "format/fixed_codec.h"
#include "platform/core_yield.h"
#include "storage/log/file_access.h"

namespace rwal {

RWAL_DEFINE_LAYOUT(FrameHeader, version, segment, file_offset, flush_offset, start, payload_bytes,
                   ends_flush);

namespace {

constexpr size_t kChecksumBytes = sizeof(uint32_t);

tl::unexpected<Error> make_frame_error(const SegmentId& segment, uint64_t file_offset) {
  return make_error(ErrorCode::kCorruption, "segment_sequence={} has no valid frame at byte_offset={}",
                    segment.sequence, file_offset);
}

Result<FrameHeader> verify_frame_header(std::string_view bytes, const SegmentId& segment,
                                        uint64_t file_offset) {
  const auto header = parse_frame_header(bytes, file_offset);
  // The nonce is checked first, because a stale payload can hold a header with any version.
  if (!header || header->segment != segment) return make_frame_error(segment, file_offset);
  if (const auto supported = check_storage_version(header->version); !supported) {
    return make_error(supported.error().code, "the frame of segment_sequence={} at byte_offset={} has {}",
                      segment.sequence, file_offset, supported.error().message);
  }
  if (header->payload_bytes > kExtentBytes + kMaxBatchBytes) return make_frame_error(segment, file_offset);
  return *header;
}

}  // namespace

uint64_t FrameHeader::get_next_offset() const {
  const uint64_t end_offset = file_offset + kFrameHeaderSize + payload_bytes;
  return ends_flush ? round_up_to_block(end_offset) : end_offset;
}

std::vector<SegmentFrame> plan_flush(const SegmentId& segment, uint64_t file_offset, uint64_t max_bytes,
                                     const LogPosition& start, std::span<const Batch> batches) {
  std::vector<SegmentFrame> flush;
  const auto add_frame = [&](uint64_t offset, const LogPosition& position) {
    flush.push_back(
        {{.segment = segment, .file_offset = offset, .flush_offset = file_offset, .start = position}});
  };
  add_frame(file_offset, start);
  for (const Batch& batch : batches) {
    const FrameHeader& last = flush.back().header;
    const bool needs_frame = last.payload_bytes >= kExtentBytes;
    if (last.get_next_offset() + (needs_frame ? kFrameHeaderSize : 0) + batch.size() >
        file_offset + max_bytes)
      break;
    if (needs_frame) add_frame(last.get_next_offset(), flush.back().get_end());
    flush.back().header.payload_bytes += batch.size();
    flush.back().batches.push_back(batch);
  }
  flush.back().header.ends_flush = true;
  return flush;
}

uint64_t get_flush_size(std::span<const SegmentFrame> flush) {
  return flush.back().header.get_next_offset() - flush.front().header.file_offset;
}

EncodedFlush::EncodedFlush(std::span<const SegmentFrame> flush) : flush_(flush) {
  headers_.reserve(flush.size());
  for (const SegmentFrame& frame : flush) {
    const std::string header = encode_value(frame.header);
    RWAL_ASSERT(kChecksumBytes + header.size() == kFrameHeaderSize, "frame header has size={}",
                header.size());
    headers_.push_back(encode_value(compute_crc32c(header)) + header);
  }
}

FileWrite EncodedFlush::select_range(uint64_t start_offset, uint64_t end_offset) const {
  static constexpr std::array<char, kBlockBytes> kPadding{};
  FileWrite write{.offset = start_offset, .parts = {}};
  uint64_t skipped_bytes = start_offset - flush_.front().header.file_offset;
  uint64_t size = end_offset - start_offset;
  const auto add_bytes = [&](std::string_view bytes) {
    const std::string_view part = bytes.substr(std::min(skipped_bytes, bytes.size()), size);
    skipped_bytes = subtract_saturating(skipped_bytes, bytes.size());
    size -= part.size();
    if (!part.empty()) write.parts.push_back(part);
  };
  for (size_t index = 0; index < flush_.size(); ++index) {
    add_bytes(headers_[index]);
    for (const Batch& batch : flush_[index].batches) add_bytes(batch.get_bytes().view());
  }
  add_bytes({kPadding.data(), kPadding.size()});
  return write;
}

Result<void> write_flush_part(File& file, std::span<const SegmentFrame> flush, uint64_t offset,
                              uint64_t size) {
  const uint64_t file_offset = flush.front().header.file_offset + offset;
  return file.write_parts_durably(file_offset,
                                  EncodedFlush(flush).select_range(file_offset, file_offset + size).parts);
}

Result<void> check_storage_version(uint32_t version) {
  if (version >= 1 && version <= kStorageFormatVersion) return {};
  return make_error(ErrorCode::kUnsupportedVersion, "format_version={}, expected 1 to {}", version,
                    kStorageFormatVersion);
}

std::optional<FrameHeader> parse_frame_header(std::string_view bytes, uint64_t file_offset) {
  if (bytes.size() < kFrameHeaderSize) return std::nullopt;
  Decoder decoder(SharedBytes(nullptr, bytes));
  if (decoder.read<uint32_t>() !=
      compute_crc32c(bytes.substr(kChecksumBytes, kFrameHeaderSize - kChecksumBytes))) {
    return std::nullopt;
  }
  const auto header = decoder.read<FrameHeader>();
  if (header.file_offset != file_offset) return std::nullopt;
  return header;
}

Result<SegmentFrame> parse_frame(const SharedBytes& bytes, const SegmentId& segment, uint64_t file_offset) {
  RWAL_ASSIGN_OR_RETURN(const FrameHeader header, verify_frame_header(bytes.view(), segment, file_offset));
  if (bytes.size() < kFrameHeaderSize + header.payload_bytes) return make_frame_error(segment, file_offset);
  SegmentFrame frame{header};
  for (SharedBytes payload = bytes.slice(kFrameHeaderSize, header.payload_bytes); !payload.empty();) {
    yield_core_if_due();
    RWAL_ASSIGN_OR_RETURN(Batch batch, Batch::consume(payload));
    if (!batch.is_successor_of(frame.get_end())) return make_frame_error(segment, file_offset);
    frame.batches.push_back(std::move(batch));
  }
  return frame;
}

Result<std::vector<SegmentFrame>> FlushScanner::read_flush(uint64_t flush_offset) {
  std::vector<SegmentFrame> flush;
  for (uint64_t offset = flush_offset; flush.empty() || !flush.back().header.ends_flush;
       offset = flush.back().header.get_next_offset()) {
    RWAL_ASSIGN_OR_RETURN(SharedBytes bytes, read_bytes(offset, kFrameHeaderSize));
    RWAL_ASSIGN_OR_RETURN(const FrameHeader header, verify_frame_header(bytes.view(), segment_, offset));
    if (header.flush_offset != flush_offset || (!flush.empty() && header.start != flush.back().get_end()))
      return make_frame_error(segment_, offset);
    RWAL_ASSIGN_OR_RETURN(bytes, read_bytes(offset, kFrameHeaderSize + header.payload_bytes));
    RWAL_ASSIGN_OR_RETURN(flush.emplace_back(), parse_frame(bytes, segment_, offset));
  }
  return flush;
}

Result<std::vector<SegmentFrame>> FlushScanner::read_flush_headers(uint64_t flush_offset) {
  // Reading a smaller frame takes a device less time than a further I/O does.
  constexpr uint64_t kMinSkippedBytes = 64 * kKiB;
  std::vector<SegmentFrame> flush;
  for (uint64_t offset = flush_offset; flush.empty() || !flush.back().header.ends_flush;) {
    RWAL_ASSIGN_OR_RETURN(
        const SharedBytes bytes,
        read_bytes(offset, kFrameHeaderSize, std::min(small_frame_bytes_, 8 * kExtentBytes)));
    RWAL_ASSIGN_OR_RETURN(const FrameHeader header, verify_frame_header(bytes.view(), segment_, offset));
    if (header.flush_offset != flush_offset ||
        (!flush.empty() && header.start.offset != flush.back().header.get_end_log_offset()))
      return make_frame_error(segment_, offset);
    flush.push_back({header});
    const uint64_t frame_bytes = header.get_next_offset() - offset;
    small_frame_bytes_ = frame_bytes < kMinSkippedBytes ? small_frame_bytes_ + frame_bytes : 0;
    offset += frame_bytes;
  }
  return flush;
}

Result<bool> FlushScanner::has_flush_header(uint64_t flush_offset) {
  RWAL_ASSIGN_OR_RETURN(const SharedBytes bytes, read_bytes(flush_offset, kFrameHeaderSize));
  const auto header = parse_frame_header(bytes.view(), flush_offset);
  return header && header->segment == segment_ && header->flush_offset == flush_offset;
}

Result<SharedBytes> FlushScanner::read_bytes(uint64_t offset, uint64_t size, uint64_t min_read_bytes) {
  if (file_ == nullptr || offset + size > segment_bytes_) return make_frame_error(segment_, offset);
  if (offset < buffer_offset_ || offset + size > buffer_offset_ + buffer_.size()) {
    const uint64_t read_size = std::min(std::max(size, min_read_bytes), segment_bytes_ - offset);
    RWAL_ASSIGN_OR_RETURN(buffer_, read_range(*file_, offset, read_size));
    buffer_offset_ = offset;
  }
  return buffer_.slice(offset - buffer_offset_, size);
}

}  // namespace rwal
