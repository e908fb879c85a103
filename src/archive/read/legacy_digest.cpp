#include "archive/read/legacy_digest.h"

namespace rwal {

Result<LegacyDigestRecord> digest_legacy_history(ArchiveReader& reader, uint64_t max_bytes) {
  RWAL_ASSIGN_OR_RETURN(const ArchiveView view, reader.get_view());
  const LogPosition& end = view.extent.legacy_end;
  LegacyDigestRecord record{view.extent.legacy_digested};
  LogPosition& position = record.digested.position;
  const uint64_t start_offset = position.offset;
  const auto add_chunk = [&](const LocatedObject&, const Chunk& chunk) -> Result<void> {
    if (position.offset - start_offset >= max_bytes)
      return make_error(ErrorCode::kTooLarge, "max_bytes={} is reached", max_bytes);
    if (const BatchHeader& first = chunk.front().batch.get_header(); first.first_lsn != position.lsn + 1)
      record.gap_end = {.batch_index = first.batch_index - 1, .lsn = first.first_lsn - 1};
    for (const HashedBatch& batch : chunk) RWAL_RETURN_IF_ERROR(extend_chain(record.digested, batch));
    return {};
  };
  const Result<void> result = reader.scan_chunks(position.batch_index + 1, end.batch_index, add_chunk);
  if (!result && result.error().code == ErrorCode::kTooLarge) return record;
  RWAL_RETURN_IF_ERROR(result);
  if (position.lsn != end.lsn) record.gap_end = end;
  position = end;
  return record;
}

}  // namespace rwal
