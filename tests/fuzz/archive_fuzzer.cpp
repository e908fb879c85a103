#include "archive/audit/range_proof.h"
#include "archive/format/archive_snapshot.h"
#include "format/archive_chain_schema.h"
#include "fuzz_target.h"
#include "support/sample_batches.h"
#include "unit/archive/memory_object_store.h"

// The input is a data object, a marker, a metadata snapshot, an archive record or a digest token.

namespace rwal {
namespace {

/// Runs the searches and the audit on a store whose only object is `bytes`.
void check_object(const ObjectHeader& header, std::string_view bytes) {
  MemoryObjectStore store;
  const ObjectName name = store_object(store, header, bytes).value();
  RWAL_ASSERT(write_archive_marker(store, {header.log_id}) && store_index_entry(store, name),
              "cannot store key={}", name.format_data_key());
  ArchiveReader reader(store, header.log_id);
  std::ignore = reader.read_batches({name.last_lsn});
  std::ignore = reader.find_batch_at_time(Duration(1));
  std::ignore = audit_archive(reader);
  const auto token = create_digest_token(reader);
  if (!token) return;
  std::ignore = audit_archive(reader, {{*token}});
  for (const CommitQuery& query : {CommitQuery{name.last_lsn}, CommitQuery{.min_unix_time = Duration(1)}}) {
    if (const auto proof = prove_range(reader, std::array{*token}, query))
      std::ignore = read_proved_commits(reader, *proof, [](auto) { return Result<void>(); });
  }
}

void check_time_table(std::span<const TimeTableEntry> table) {
  const auto candidates = find_candidates({.min_unix_time = Duration(5)}, {{Lsn{3}, Lsn{9}}}, table);
  RWAL_ASSERT(!candidates || (candidates->lsns.first >= Lsn{3} && candidates->lsns.last <= Lsn{9}),
              "a table with entry_count={} selects commits outside the unread ones", table.size());
}

}  // namespace

std::vector<std::string> create_seed_inputs() {
  ObjectHeader header{.log_id = LogId{7}, .links = {{}}};
  const std::vector<Batch> batches = create_sample_log();
  ChainPoint end;
  for (const Batch& batch : batches) {
    if (extend_chain(end, HashedBatch(batch))) header.chunks.push_back({end});
  }
  return {encode_object(header, batches),
          encode_archive_marker(
              {LogId{8}, ParentLog{header.log_id, end.position, "file:///a", ArchiveView{end}}}),
          encode_archived_snapshot({end.position, {}, SharedBytes(std::string(99, 's'))}),
          encode_tagged(ArchiveRecord{.time_table = {{Lsn{4}}, {Lsn{20}, Duration(2), Duration(8), true}}}),
          format_digest_token({header.log_id, Lsn{1}, BatchIndex{2}, {}, end.digest, /*is_from_store=*/true}),
          format_digest_token({header.log_id, Lsn{1}, BatchIndex{2}, BatchIndex{1}, end.digest})};
}

void check_input(std::string_view input) {
  if (const auto marker = decode_archive_marker(input)) {
    RWAL_ASSERT(decode_archive_marker(encode_archive_marker(*marker)).value().log_id == marker->log_id,
                "the marker of log_id={} fails a round trip", marker->log_id);
  }
  if (const auto snapshot = decode_archived_snapshot(input)) {
    RWAL_ASSERT(decode_archived_snapshot(encode_archived_snapshot(*snapshot)).value().state.view() ==
                    snapshot->state.view(),
                "the snapshot of {} bytes fails a round trip", snapshot->state.size());
  }
  if (const auto token = parse_digest_token(input))
    RWAL_ASSERT(parse_digest_token(format_digest_token(*token)).value() == *token,
                "token={:?} fails a round trip", input);
  if (const auto record = decode_tagged<ArchiveRecord>(SharedBytes(std::string(input))))
    check_time_table(record->time_table);
  const auto header = decode_object_header(input.substr(0, kMaxHeaderBytes));
  if (!header) return;
  check_object(*header, input);
  for (size_t index = 0; index < header->chunks.size() && header->get_chunk_offset(index) < input.size();
       ++index) {
    const ChunkDescriptor& expected = header->chunks[index];
    const auto chunk = decode_chunk(
        *header, index, std::string(input.substr(header->get_chunk_offset(index), expected.stored_bytes)));
    RWAL_ASSERT(!chunk || (chunk->at(0).batch.is_successor_of(header->get_chunk_start(index).position) &&
                           chunk->back().batch.get_end() == expected.end.position),
                "chunk_index={} does not span the range of its header", index);
  }
}

}  // namespace rwal
