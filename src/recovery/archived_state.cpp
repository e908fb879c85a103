#include "recovery/archived_state.h"

namespace rwal {
namespace {

void replay_batch(const Batch& batch, LogState& state) {
  state.end = batch.get_end();
  state.time_runs.apply_batch(batch.get_header());
  for (Entries entries = batch.get_entries(); !entries.empty();) {
    const Entry entry = consume_entry(entries);
    if (!entry.is_control_record()) continue;
    const ControlRecord record = decode_control_record(entry).value();
    if (is_needed_by_restore(record)) state.apply_record(record, /*max_generation_count=*/0);
  }
  // Nodes compare logs by their epoch history, which must therefore include the epoch of the last batch.
  if (const BatchHeader& header = batch.get_header();
      state.history.empty() || state.history.back().epoch != header.epoch) {
    state.history.push_back(
        {header.epoch, header.batch_index, header.first_lsn, {.cause = "start not restored"}});
  }
}

}  // namespace

void prepare_restored_state(const ArchiveView& view, LogState& state) {
  state.archived = state.trimmed = state.end;
  state.archive = {};
  if (view.head.get_index() > view.extent.legacy_end.batch_index) state.archive = {{view.head}, view.extent};
  state.is_archive_overridden = false;
  state.nodes.clear();
  state.writers = {.next_generation = state.writers.next_generation};
}

Result<LogState> load_archived_state(ArchiveReader& reader, std::optional<BatchIndex> last_index) {
  RWAL_ASSIGN_OR_RETURN(const ArchiveView view,
                        last_index ? reader.get_view_at(*last_index) : reader.get_view());
  RWAL_ASSIGN_OR_RETURN(const auto snapshot, reader.find_snapshot(view.head.get_index()));
  RWAL_ASSIGN_OR_RETURN(LogState state, snapshot ? decode_log_state(snapshot->state) : LogState());
  RWAL_RETURN_IF_ERROR(reader.scan_batches(
      state.end.batch_index + 1,
      [&](const Batch& batch) {
        replay_batch(batch, state);
        return Result<void>();
      },
      view.head.get_index()));
  if (state.history.empty())
    return make_error(ErrorCode::kNotFound, "the archive holds no batch of this log");
  prepare_restored_state(view, state);
  return state;
}

Result<LogState> load_last_readable_state(ArchiveReader& reader, LogState earlier_state) {
  if (Result<LogState> state = load_archived_state(reader); !is_damage(state)) return state;
  const Result<void> scan = reader.scan_batches(earlier_state.end.batch_index + 1, [&](const Batch& batch) {
    replay_batch(batch, earlier_state);
    return Result<void>();
  });
  if (!is_damage(scan)) RWAL_RETURN_IF_ERROR(scan);
  return earlier_state;
}

Result<bool> has_expired_state(ArchiveReader& reader, BatchIndex last_index) {
  RWAL_ASSIGN_OR_RETURN(const ArchiveView view, reader.get_view());
  if (view.extent.expired.get_index() == BatchIndex{}) return false;
  RWAL_ASSIGN_OR_RETURN(const auto snapshot, reader.find_snapshot(last_index));
  return !snapshot;
}

}  // namespace rwal
