#include "recovery/archived_state.h"

#include <algorithm>
#include <ranges>

#include "archive/format/archive_head.h"
#include "archive/format/archive_lineage.h"
#include "archive/format/archive_snapshot.h"

namespace rwal {
namespace {

void replay_batch(const Batch& batch, LogState& state) {
  state.end = batch.get_end();
  state.time_runs.apply_batch(batch.get_header());
  for (Entries entries = batch.get_entries(); !entries.empty();) {
    const Entry entry = consume_entry(entries);
    if (!entry.is_control_record()) continue;
    const ControlRecord record = decode_control_record(entry).value();
    // The open of a name records its owner, and in format 2 the prefix of its engine.
    const auto* open = std::get_if<WriterOpenRecord>(&record);
    if (is_needed_by_restore(record) || (open != nullptr && !open->name.empty()))
      state.apply_record(record, /*max_generation_count=*/0);
  }
  // Nodes compare logs by their epoch history, which must therefore include the epoch of the last batch.
  if (const BatchHeader& header = batch.get_header();
      state.history.empty() || state.history.back().epoch != header.epoch) {
    state.history.push_back(
        {header.epoch, header.batch_index, header.first_lsn, {.cause = "start not restored"}});
  }
}

/// An upload stores the snapshot of the live log's end, which may not be archived.
Result<std::optional<Snapshot>> find_next_snapshot(const ArchivedLog& log, BatchIndex index) {
  std::optional<Snapshot> next;
  for (uint64_t low = index.value, high = UINT64_MAX; low < high;) {
    const uint64_t max_index = next ? high - (high - low) / 2 : high;
    RWAL_ASSIGN_OR_RETURN(const auto snapshot,
                          find_stored_snapshot(*log.store, log.log_id, BatchIndex{max_index},
                                               [](const Snapshot&) { return Result<bool>(true); }));
    if (snapshot && snapshot->applied.batch_index > index) {
      next = snapshot;
      high = std::min(max_index, snapshot->applied.batch_index.value) - 1;
    } else {
      low = max_index;
    }
  }
  return next;
}

/// Takes from `later` what the records in the gap that ends at `gap_lsn` may have set.
void merge_later_state(const LogState& later, Lsn gap_lsn, LogState& state) {
  state.format_version = std::max(state.format_version, later.format_version);
  // Every consumer had passed the gap when it was recycled.
  std::erase_if(state.consumers, [&](const auto& entry) { return entry.second < gap_lsn; });
  for (const auto& [name, lsn] : later.consumers) state.consumers.try_emplace(name, gap_lsn);
  const auto is_removed = [&](const auto& entry) { return !state.consumers.contains(entry.first); };
  std::erase_if(state.consumer_owners, is_removed);
  std::erase_if(state.engines.engines_by_consumer, is_removed);
  for (const auto& [name, owner] : later.consumer_owners) state.consumer_owners[name] = owner;
  for (const auto& [name, engine] : later.engines.engines_by_consumer)
    state.engines.engines_by_consumer[name] = engine;
  for (const auto& [name, holder] : later.writers.names) state.writers.names[name] = holder;
  for (const auto& [name, node] : later.nodes) state.nodes[name] = node;
  for (auto [engine, periods] : later.engines.periods) {
    std::erase_if(periods, [&](const PrefixPeriod& period) { return period.first_lsn > state.end.lsn + 1; });
    if (!periods.empty()) state.engines.periods[engine] = std::move(periods);
  }
  std::vector<EpochHistoryEntry> history = later.history;
  std::erase_if(history, [&](const EpochHistoryEntry& entry) { return entry.epoch > state.end.epoch; });
  if (history.empty() || history.back().epoch != state.end.epoch) return;
  state.history = std::move(history);
  state.lineage = later.lineage;
}

Result<void> merge_state_of_gap(ArchiveReader& reader, Lsn gap_lsn, LogState& state) {
  RWAL_ASSIGN_OR_RETURN(const auto lineage, load_lineage(reader.get_store(), reader.get_log_id()));
  for (const auto& log : std::views::reverse(lineage)) {
    if (log.end.batch_index < state.end.batch_index) continue;
    RWAL_ASSIGN_OR_RETURN(const auto snapshot, find_next_snapshot(log, state.end.batch_index));
    if (!snapshot) continue;
    RWAL_ASSIGN_OR_RETURN(const LogState later, decode_log_state(snapshot->state));
    merge_later_state(later, gap_lsn, state);
    break;
  }
  return {};
}

}  // namespace

void prepare_restored_state(const ArchiveView& view, LogState& state) {
  state.archived = state.trimmed = state.end;
  state.archive = {};
  if (view.head.get_index() > view.extent.legacy_end.batch_index) state.archive = {{view.head}, view.extent};
  state.is_archive_overridden = false;
  // A removal also ends the rights of the node's certificate.
  std::erase_if(state.nodes, [](const auto& entry) { return !entry.second.is_removed; });
  state.writers.expire_writers();
}

Result<LogState> load_archived_state(ArchiveReader& reader, std::optional<BatchIndex> last_index) {
  RWAL_ASSIGN_OR_RETURN(const ArchiveView view,
                        last_index ? reader.get_view_at(*last_index) : reader.get_view());
  RWAL_ASSIGN_OR_RETURN(const auto snapshot, reader.find_snapshot(view.head.get_index()));
  RWAL_ASSIGN_OR_RETURN(LogState state, snapshot ? decode_log_state(snapshot->state) : LogState());
  const bool crosses_gap = state.end.batch_index < view.extent.gap_end.batch_index;
  RWAL_RETURN_IF_ERROR(reader.scan_batches(
      state.end.batch_index + 1,
      [&](const Batch& batch) {
        replay_batch(batch, state);
        return Result<void>();
      },
      view.head.get_index()));
  if (state.history.empty())
    return make_error(ErrorCode::kNotFound, "the archive holds no batch of this log");
  if (crosses_gap) RWAL_RETURN_IF_ERROR(merge_state_of_gap(reader, view.extent.gap_end.lsn, state));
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

Result<void> replay_intact_node_records(ArchiveReader reader, LogState& state) {
  if (is_damage(reader.get_view())) {
    const auto readable = find_last_readable_view(reader.get_store(), reader.get_log_id(), Lsn{1});
    if (!is_damage(readable)) RWAL_RETURN_IF_ERROR(readable);
    if (!readable || !*readable) return {};
    reader.set_view(**readable);
  }
  RWAL_ASSIGN_OR_RETURN(const ArchiveView view, reader.get_view());
  ObjectLocator locator(reader.get_store(), reader.get_log_id());
  for (BatchIndex next_index = state.end.batch_index + 1; next_index <= view.head.get_index();) {
    Result<void> scan = reader.scan_batches(next_index, [&](const Batch& batch) {
      for (Entries entries = batch.get_entries(); !entries.empty();) {
        const Entry entry = consume_entry(entries);
        if (!entry.is_control_record()) continue;
        const ControlRecord record = decode_control_record(entry).value();
        if (std::holds_alternative<NodeRecord>(record))
          state.apply_record(record, /*max_generation_count=*/0);
      }
      state.end = batch.get_end();
      next_index = batch.get_index() + 1;
      return Result<void>();
    });
    if (!is_damage(scan)) return scan;
    const auto later = locator.find_object_after_loss(view, next_index);
    if (!is_damage(later)) RWAL_RETURN_IF_ERROR(later);
    if (!later || !*later) break;
    next_index = std::max(next_index + 1, (*later)->name.first_batch_index);
  }
  return {};
}

Result<bool> has_expired_state(ArchiveReader& reader, BatchIndex last_index) {
  RWAL_ASSIGN_OR_RETURN(const ArchiveView view, reader.get_view());
  if (view.extent.expired.get_index() == BatchIndex{}) return false;
  RWAL_ASSIGN_OR_RETURN(const auto snapshot, reader.find_snapshot(last_index));
  return !snapshot;
}

}  // namespace rwal
