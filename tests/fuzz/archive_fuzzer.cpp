#include "archive/object_format.h"
#include "fuzz_target.h"
#include "support/sample_batches.h"

// The input is an archive object or a marker.

namespace rwal {

std::vector<std::string> create_seed_inputs() {
  ObjectHeader header{.log_id = LogId{7}};
  std::string chunks;
  for (const Batch& batch : create_sample_log()) {
    header.chunk_ends.push_back(batch.get_end());
    chunks += batch.get_bytes().view();
  }
  return {encode_object_header(header) + chunks,
          encode_archive_marker({LogId{8}, ParentLog{header.log_id, header.get_end()}})};
}

void check_input(std::string_view input) {
  if (const auto marker = decode_archive_marker(input)) {
    RWAL_ASSERT(decode_archive_marker(encode_archive_marker(*marker)).value().log_id == marker->log_id,
                "the marker of log_id={} fails a round trip", marker->log_id);
  }
  const auto header = decode_object_header(input.substr(0, kObjectHeaderBytes));
  if (!header) return;
  input.remove_prefix(kObjectHeaderBytes);
  LogPosition start = header->start;
  for (const LogPosition& end : header->chunk_ends) {
    const std::string_view chunk = input.substr(0, end.offset - start.offset);
    const auto batches = decode_chunk(SharedBytes(nullptr, chunk), start, end);
    if (!batches) return;
    RWAL_ASSERT(
        !batches->empty() && batches->front().is_successor_of(start) && batches->back().get_end() == end,
        "the chunk does not span batch_index={} to {}", start.batch_index + 1, end.batch_index);
    input.remove_prefix(chunk.size());
    start = end;
  }
}

}  // namespace rwal
