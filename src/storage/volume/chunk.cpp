#include "storage/volume/chunk.h"

#include <array>

#include "format/fixed_codec.h"
#include "platform/core_yield.h"

namespace rwal {
namespace {

struct RunHeader {
  uint32_t checksum = 0;
  uint32_t payload_bytes = 0;
  uint32_t run_bytes = 0;
};

uint32_t compute_run_checksum(const ChunkKey& key, uint64_t offset, uint64_t payload_bytes,
                              uint64_t run_bytes) {
  const std::array fields{key.nonce, key.store, key.flush_number, offset, payload_bytes, run_bytes};
  return compute_crc32c({reinterpret_cast<const char*>(fields.data()), sizeof fields});
}

}  // namespace

RWAL_DEFINE_LAYOUT(RunHeader, checksum, payload_bytes, run_bytes);

std::string encode_run_header(const ChunkKey& key, uint64_t offset, uint64_t payload_bytes,
                              uint64_t run_bytes) {
  return encode_value(RunHeader{compute_run_checksum(key, offset, payload_bytes, run_bytes),
                                static_cast<uint32_t>(payload_bytes), static_cast<uint32_t>(run_bytes)});
}

ChunkBounds get_chunk_bounds(const VolumeLayout& layout, StoreNumber number, const StoreState& store,
                             size_t index) {
  const StreamChunk& chunk = store.chunks[index];
  const LogPosition trimmed = store.get_trimmed();
  return {{layout.nonce, number, chunk.flush_number},
          chunk.offset,
          store.get_chunk_end_offset(index) - chunk.offset,
          {select_later(chunk.start, trimmed), store.get_chunk_end(index)}};
}

Result<void> parse_chunk(const ChunkBounds& chunk, const SharedBytes& bytes, std::vector<Batch>& batches) {
  const auto& [start, expected_end] = chunk.range;
  const size_t old_count = batches.size();
  LogPosition end = start;
  for (uint64_t offset = 0; offset < bytes.size();) {
    const auto header = Decoder(bytes.slice(offset)).read<RunHeader>();
    if (header.run_bytes == 0 ||
        header.checksum !=
            compute_run_checksum(chunk.key, chunk.offset + offset, header.payload_bytes, header.run_bytes))
      break;
    for (SharedBytes payload = bytes.slice(offset + kRunHeaderBytes, header.payload_bytes);
         !payload.empty();) {
      yield_core_if_due();
      RWAL_ASSIGN_OR_RETURN(Batch batch, Batch::consume(payload));
      if (end == start && batch.get_index() <= start.batch_index) continue;
      if (!batch.is_successor_of(end) ||
          (batch.get_index() == expected_end.batch_index && batch.get_end() != expected_end)) {
        batches.resize(old_count);
        return make_error(ErrorCode::kCorruption, "batch_index={} belongs to another log", batch.get_index());
      }
      end = batch.get_end();
      batches.push_back(std::move(batch));
      if (end == expected_end) return {};
    }
    offset += header.run_bytes;
  }
  return make_error(ErrorCode::kCorruption, "no valid run continues batch_index={}", end.batch_index);
}

}  // namespace rwal
