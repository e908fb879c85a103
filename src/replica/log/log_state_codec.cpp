#include <utility>

#include "format/format1_layout.h"
#include "format/format_version.h"
#include "format/record_schema.h"
#include "protocol/sequence_run_schema.h"
#include "replica/log/log_state.h"

namespace rwal {

RWAL_DEFINE_FIELDS(Generation, (1, writer_id), (2, last_sequence), (3, last_use), (4, is_closed), (5, runs),
                   (6, was_open_at_fork));
RWAL_DEFINE_FIELDS(NameHolder, (1, writer_id), (2, open_token), (40, lease_timeout), (50, owner),
                   (51, is_owner_inherited));
RWAL_DEFINE_FIELDS(WriterTable, (1, next_generation), (2, use_count), (3, run_count), (4, generations),
                   (5, names));
RWAL_DEFINE_FIELDS(Lineage, (1, branches));
RWAL_DEFINE_FIELDS(TimeRuns, (1, runs));
RWAL_DEFINE_FIELDS(RequestTable, (1, expired_result_count), (2, results), (3, expired_change_count),
                   (4, changes));
RWAL_DEFINE_FIELDS(ArchiveState, (1, points), (2, extent), (3, rewind_count), (4, last_change_index),
                   (5, expiry_index));
RWAL_DEFINE_FIELDS(EngineTable, (1, periods), (2, engines_by_consumer), (3, skipped_ranges),
                   (4, format2_periods));
RWAL_DEFINE_FIELDS(LogState, (1, end), (2, trimmed), (3, archived), (4, is_archive_overridden), (5, history),
                   (6, consumers), (7, nodes), (8, writers), (9, lineage), (10, time_runs),
                   (11, consumer_owners), (12, requests), (13, archive), (14, format_version), (40, engines),
                   (45, last_timed_trim), (200, sealed_log_id));

// Format 1.
RWAL_DEFINE_LAYOUT(Generation, writer_id, last_sequence, last_use, is_closed, runs);
RWAL_DEFINE_LAYOUT(NameHolder, writer_id, open_token);
RWAL_DEFINE_LAYOUT(WriterTable, next_generation, use_count, run_count, generations, names);
RWAL_DEFINE_LAYOUT(LogState, end, trimmed, archived, is_archive_overridden, history, consumers, nodes,
                   writers);

namespace {

/// Format 1 has no lineage, but its epoch history shows each fork.
Result<LogState> decode_format1_state(const SharedBytes& bytes) {
  RWAL_ASSIGN_OR_RETURN(LogState state, decode_value<LogState>(bytes));
  for (size_t count = 1; count <= state.history.size(); ++count) {
    const auto history = std::span(state.history).first(count);
    if (!state.lineage.apply_epoch_start(history)) continue;
    // No generation continues across a fork, so a commit after the fork shows that it started there.
    for (auto& [id, generation] : state.writers.generations) {
      generation.was_open_at_fork =
          generation.runs.empty() || generation.runs.back().first_lsn < history.back().first_lsn;
    }
  }
  return state;
}

}  // namespace

Snapshot create_snapshot(const LogState& state) {
  if (state.format_version < kEngineFormatVersion && !state.engines.periods.empty()) {
    LogState copy = state;
    copy.engines.format2_periods = std::exchange(copy.engines.periods, {});
    return create_snapshot(copy);
  }
  return {state.end, state.trimmed, SharedBytes(encode_value(state.format_version) + encode_tagged(state))};
}

namespace {

Result<LogState> decode_versioned_state(const SharedBytes& bytes) {
  const auto version = Decoder(bytes).read<uint32_t>();
  if (version == 0 || version > kMaxFormatVersion) {
    return make_error(ErrorCode::kUnsupportedVersion,
                      "snapshot state has format_version={}, expected 1 to {}", version, kMaxFormatVersion);
  }
  const SharedBytes content = bytes.slice(sizeof version);
  if (version == 1) return decode_format1_state(content);
  RWAL_ASSIGN_OR_RETURN(LogState state, decode_tagged<LogState>(content));
  state.engines.periods.merge(std::exchange(state.engines.format2_periods, {}));
  if (state.format_version == version) return state;
  return make_error(ErrorCode::kUnsupportedVersion,
                    "snapshot state has format_version={}, but its prefix has {}", state.format_version,
                    version);
}

}  // namespace

Result<LogState> decode_log_state(const SharedBytes& bytes) {
  Result<LogState> state = decode_versioned_state(bytes);
  // The container of `bytes` has a valid checksum, so they are not damaged.
  if (!state) state.error().code = ErrorCode::kUnsupportedVersion;
  return state;
}

}  // namespace rwal
