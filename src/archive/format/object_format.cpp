#include "archive/format/object_format.h"

#include <algorithm>

#include "archive/format/compression.h"
#include "archive/store/part_reader.h"
#include "format/archive_chain_schema.h"
#include "format/fixed_codec.h"
#include "format/verified_content.h"

namespace rwal {

RWAL_DEFINE_FIELDS(ChunkDescriptor, (1, end), (2, stored_bytes), (3, stored_checksum), (4, compression));
RWAL_DEFINE_FIELDS(ObjectLink, (1, object_number), (2, end));
RWAL_DEFINE_FIELDS(ObjectHeader, (1, log_id), (2, start), (3, chunks), (4, links), (5, extent),
                   (6, time_runs), (7, gap_unix_time), (0, version), (0, encoded_bytes));

struct Format1ObjectHeader {
  LogId log_id;
  LogPosition start;
  std::vector<LogPosition> chunk_ends;
};
RWAL_DEFINE_LAYOUT(Format1ObjectHeader, log_id, start, chunk_ends);

namespace {

constexpr std::string_view kObjectMagic = "RWALARCH";

Result<ObjectHeader> decode_format1_header(const SharedBytes& value) {
  RWAL_ASSIGN_OR_RETURN(const auto stored, decode_value<Format1ObjectHeader>(value));
  ObjectHeader header{.log_id = stored.log_id, .start = {stored.start}, .version = 1};
  uint64_t offset = stored.start.offset;
  for (const LogPosition& end : stored.chunk_ends)
    header.chunks.push_back({{end}, end.offset - std::exchange(offset, end.offset)});
  return header;
}

Result<void> validate_chunk(const LogPosition& start, const ChunkDescriptor& chunk) {
  const LogPosition& end = chunk.end.position;
  if (end.offset <= start.offset || end.batch_index <= start.batch_index || end.lsn < start.lsn) {
    return make_error(ErrorCode::kCorruption,
                      "chunk ends at offset={} batch_index={} lsn={}, not after its start at {}, {} and {}",
                      end.offset, end.batch_index, end.lsn, start.offset, start.batch_index, start.lsn);
  }
  const uint64_t size = end.offset - start.offset;
  if (size > kMaxChunkBytes || chunk.stored_bytes == 0 || chunk.stored_bytes > kMaxChunkBytes) {
    return make_error(ErrorCode::kCorruption, "chunk has size={} stored_bytes={}, expected 1 to {}", size,
                      chunk.stored_bytes, kMaxChunkBytes);
  }
  if (chunk.compression > Compression::kZstd) {
    return make_error(ErrorCode::kUnsupportedVersion, "chunk has compression={}, expected 0 or 1",
                      static_cast<int>(chunk.compression));
  }
  return {};
}

void encode_chunk(ChunkDescriptor& chunk, ChunkParts& parts) {
  std::vector<std::string_view> views(parts.size());
  std::ranges::transform(parts, views.begin(), &SharedBytes::view);
  if (is_compressible(views)) {
    if (std::string frame = compress_parts(views); frame.size() < get_total_size(views)) {
      chunk.compression = Compression::kZstd;
      parts = {SharedBytes(std::move(frame))};
      views = {parts.front().view()};
    }
  }
  chunk.stored_bytes = get_total_size(views);
  chunk.stored_checksum = compute_parts_crc32c(views);
}

}  // namespace

uint64_t ObjectHeader::get_chunk_offset(size_t chunk_index) const {
  uint64_t offset = encoded_bytes;
  for (const ChunkDescriptor& chunk : std::span(chunks).first(chunk_index)) offset += chunk.stored_bytes;
  return offset;
}

size_t ObjectHeader::find_chunk(const ReadStart& target) const {
  return std::ranges::count_if(chunks,
                               [&](const auto& chunk) { return !is_within(target, chunk.end.position); });
}

void advance_links(std::vector<ObjectLink>& links, const ChainPoint& end) {
  const uint64_t number = links.back().object_number + 1;
  // An object whose number is an odd multiple of 2^k is linked by the next 2^(k+1) objects. Each object thus
  // has at least two links to it, and a search passes a lost one.
  std::erase_if(links, [&](const ObjectLink& link) {
    return link.object_number != 0 &&
           (number - link.object_number) >> std::countr_zero(link.object_number) >= 2;
  });
  links.push_back({number, end});
}

std::string encode_object_header(const ObjectHeader& header) {
  return encode_envelope(kObjectMagic, encode_tagged(header));
}

Result<ObjectHeader> decode_object_header(std::string_view bytes) {
  RWAL_ASSIGN_OR_RETURN(const Envelope envelope, decode_envelope(kObjectMagic, bytes));
  RWAL_ASSIGN_OR_RETURN(ObjectHeader header, envelope.version == 1
                                                 ? decode_format1_header(envelope.value)
                                                 : decode_verified<ObjectHeader>(envelope.value));
  header.encoded_bytes = envelope.size;
  if (header.chunks.empty() || (header.version > 1 && header.links.empty())) {
    return make_error(ErrorCode::kCorruption, "header has chunk_count={} link_count={}, expected at least 1",
                      header.chunks.size(), header.links.size());
  }
  for (size_t index = 0; index < header.chunks.size(); ++index)
    RWAL_RETURN_IF_ERROR(validate_chunk(header.get_chunk_start(index).position, header.chunks[index]));
  for (const ObjectLink& link : header.links) {
    if (link.end.get_index() > header.start.get_index()) {
      return make_error(ErrorCode::kCorruption, "header links to batch_index={}, after its start at {}",
                        link.end.get_index(), header.start.get_index());
    }
  }
  return header;
}

void encode_chunks(ObjectHeader& header, std::span<ChunkParts> chunks) {
  for (size_t index = 0; index < chunks.size(); ++index) {
    ChunkDescriptor& descriptor = header.chunks.at(index);
    descriptor = {descriptor.end};
    encode_chunk(descriptor, chunks[index]);
  }
}

std::string encode_object(ObjectHeader& header, std::span<const Batch> batches) {
  std::vector<ChunkParts> chunks;
  for (const ChunkDescriptor& chunk : header.chunks) {
    const size_t batch_count = chunk.end.get_index() - batches.front().get_index() + 1;
    std::ranges::transform(batches.first(batch_count), std::back_inserter(chunks.emplace_back()),
                           &Batch::get_bytes);
    batches = batches.subspan(batch_count);
  }
  encode_chunks(header, chunks);
  std::string object = encode_object_header(header);
  for (const ChunkParts& parts : chunks) {
    for (const SharedBytes& part : parts) object += part.view();
  }
  return object;
}

Result<Chunk> decode_chunk(const ObjectHeader& header, size_t chunk_index, std::string bytes) {
  const ChunkDescriptor& expected = header.chunks.at(chunk_index);
  ChainPoint point = header.get_chunk_start(chunk_index);
  if (const uint32_t checksum = compute_crc32c(bytes);
      header.version > 1 && checksum != expected.stored_checksum) {
    return make_error(ErrorCode::kCorruption, "chunk_index={} has crc32c={:#010x}, expected {:#010x}",
                      chunk_index, checksum, expected.stored_checksum);
  }
  if (expected.compression == Compression::kZstd) {
    RWAL_ASSIGN_OR_RETURN(bytes,
                          decompress_bytes(bytes, expected.end.position.offset - point.position.offset));
  }
  const uint64_t expected_count = expected.end.get_index() - point.get_index();
  Chunk chunk;
  chunk.reserve(std::min<uint64_t>(expected_count, bytes.size() / sizeof(BatchHeader)));
  for (SharedBytes rest(std::move(bytes)); !rest.empty();) {
    RWAL_ASSIGN_OR_RETURN(Batch batch, Batch::consume(rest));
    RWAL_RETURN_IF_ERROR(extend_chain(point, chunk.emplace_back(std::move(batch))));
  }
  if (header.version == 1) point = {point.position};
  if (point == expected.end && chunk.size() == expected_count) return chunk;
  return make_error(
      ErrorCode::kCorruption,
      "chunk_index={} has batch_count={} and ends at lsn={} crc32c={:#010x} digest={}, expected "
      "{}, {}, {:#010x} and {}",
      chunk_index, chunk.size(), point.position.lsn, point.position.checksum, format_digest(point.digest),
      expected_count, expected.end.position.lsn, expected.end.position.checksum,
      format_digest(expected.end.digest));
}

}  // namespace rwal
