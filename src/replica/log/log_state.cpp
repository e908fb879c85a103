#include "replica/log/log_state.h"

#include <algorithm>

#include "protocol/message.h"
#include "replica/log/names.h"

namespace rwal {
namespace {

constexpr size_t kMinHistoryLength = 1000;

/// The periods of an engine outlive its writer name, because replays check its commits against them. If
/// `engines` is full, this erases those of the engine without a writer name whose last period is the oldest.
void evict_removed_engine(EngineTable& engines, const WriterTable& writers) {
  if (engines.periods.size() < kMaxNameCount) return;
  const auto oldest = std::ranges::min_element(engines.periods, {}, [&](const auto& entry) {
    return std::pair(writers.names.contains(entry.first), entry.second.back().first_lsn);
  });
  if (!writers.names.contains(oldest->first)) engines.periods.erase(oldest);
}

void apply_takeover(LogState& state, const EnginePrefixRecord& takeover) {
  if (!state.engines.periods.contains(takeover.engine)) evict_removed_engine(state.engines, state.writers);
  state.engines.apply_prefix(takeover);
}

void apply_writer_open(LogState& state, const WriterOpenRecord& open, uint64_t max_generation_count) {
  const auto holder = state.writers.names.find(open.name);
  const bool is_takeover = holder == state.writers.names.end() || holder->second.writer_id != open.writer_id;
  state.writers.apply_open(open, max_generation_count);
  if (open.name.empty()) return;
  NameHolder& new_holder = state.writers.names[open.name];
  if (open.lease_timeout) new_holder.lease_timeout = open.lease_timeout;
  if (open.owner) {
    new_holder.owner = open.owner;
    new_holder.is_owner_inherited = false;
  }
  // In format 2, a primary of an earlier release records no period, so the prefix becomes unknown.
  if (!open.period && (!is_takeover || state.format_version >= kEngineFormatVersion)) return;
  const PrefixPeriod period = open.period.value_or(PrefixPeriod{state.end.lsn + 1, std::nullopt});
  if (period.commit_prefix != state.engines.find_last_prefix(open.name))
    apply_takeover(state, {open.name, period});
}

void apply_checkpoint(LogState& state, const CheckpointRecord& checkpoint) {
  state.consumers[checkpoint.consumer] = checkpoint.lsn;
  if (checkpoint.engine) state.engines.engines_by_consumer[checkpoint.consumer] = *checkpoint.engine;
  state.engines.skipped_ranges.erase(checkpoint.consumer);
  if (checkpoint.skipped_range) state.engines.skipped_ranges[checkpoint.consumer] = *checkpoint.skipped_range;
}

}  // namespace

bool LogState::apply_batch(const Batch& batch, uint64_t max_generation_count) {
  RWAL_ASSERT(batch.is_successor_of(end), "batch_index={} does not continue applied batch_index={}",
              batch.get_index(), end.batch_index);
  end = batch.get_end();
  time_runs.apply_batch(batch.get_header());
  bool has_record = false;
  Lsn lsn = batch.get_header().first_lsn;
  for (Entries entries = batch.get_entries(); !entries.empty();) {
    const Entry entry = consume_entry(entries);
    if (entry.is_control_record()) {
      has_record = true;
      const ControlRecord record = decode_control_record(entry).value();
      apply_record(record, max_generation_count);
      // A snapshot of format 1 lacks this index, and must equal the replay of its log.
      if (entry.batch_version > 1 && is_needed_by_restore(record))
        archive.last_change_index = end.batch_index;
    } else {
      writers.apply_commits(entry.header, lsn, max_generation_count);
      lsn = lsn + entry.header.commit_count;
    }
  }
  return has_record;
}

void LogState::apply_record(const ControlRecord& record, uint64_t max_generation_count) {
  const Duration unix_time = time_runs.get_last_time();
  std::visit(Overloaded{
                 [&](const EpochStartRecord& start) {
                   history.push_back({end.epoch, end.batch_index, end.lsn + 1, start});
                   if (lineage.apply_epoch_start(history)) writers.apply_fork();
                   for (const RelatedBranch& branch : start.related_branches)
                     lineage.branches.push_back(branch);
                   while (history.size() > kMinHistoryLength && history.front().epoch < trimmed.epoch) {
                     history.erase(history.begin());
                   }
                 },
                 [&](const WriterOpenRecord& open) { apply_writer_open(*this, open, max_generation_count); },
                 [&](const WriterCloseRecord& close) { writers.apply_close(close); },
                 [&](const CheckpointRecord& checkpoint) { apply_checkpoint(*this, checkpoint); },
                 [&](const ConsumerRemovalRecord& removal) {
                   consumers.erase(removal.consumer);
                   consumer_owners.erase(removal.consumer);
                   engines.engines_by_consumer.erase(removal.consumer);
                   engines.skipped_ranges.erase(removal.consumer);
                 },
                 [](const TimeResetRecord&) {},
                 [&](const RelatedBranch& branch) { lineage.branches.push_back(branch); },
                 [&](const ConsumerOwnerRecord& assignment) {
                   consumer_owners[assignment.consumer] = assignment.owner;
                   if (assignment.owner == ConsumerOwner{}) consumer_owners.erase(assignment.consumer);
                 },
                 [&](const WriterRemovalRecord& removal) { writers.remove_name(removal.name); },
                 [&](const EnginePrefixRecord& takeover) { apply_takeover(*this, takeover); },
                 [&](const EngineConsumerRecord& adoption) {
                   engines.engines_by_consumer[adoption.consumer] = adoption.engine;
                 },
                 [&](const NodePurgeRecord& purge) { nodes.erase(purge.node); },
                 [&](const RequestRecord& request) { requests.apply_record(request, unix_time); },
                 [](const SwitchoverRecord&) {},
                 [&](const SealRecord& seal) { sealed_log_id = seal.log_id; },
                 [&](const FormatVersionRecord& upgrade) { format_version = upgrade.format_version; },
                 [&](const TrimRecord& trim) {
                   trimmed = trim.end;
                   if (trim.unix_time) last_timed_trim = trim;
                 },
                 [&](const ArchiveRecord& verified) {
                   archived = verified.end;
                   archive.apply_archived(verified);
                 },
                 [&](const ArchiveRewindRecord& rewind) {
                   archive.apply_rewind(rewind, select_earlier(archived, trimmed));
                   archived = archive.points.back().position;
                 },
                 [&](const LegacyDigestRecord& digest) { archive.apply_legacy_digest(digest); },
                 [&](const ArchiveExpiryRecord& expiry) {
                   archive.apply_expiry(expiry, end.batch_index);
                   trimmed = select_later(trimmed, expiry.end.position);
                 },
                 [&](const ArchiveOverrideRecord& change) { is_archive_overridden = change.is_enabled; },
                 [&](const NodeRecord& node) { nodes[node.node] = node; },
             },
             record);
  archive.remove_points_before(trimmed);
}

void LogState::truncate_archive(const LogPosition& position) {
  std::erase_if(archive.points,
                [&](const ChainPoint& point) { return point.get_index() > position.batch_index; });
  archived = archive.points.empty() ? select_earlier(archived, position) : archive.points.back().position;
  if (archive.expiry_index > position.batch_index) archive.expiry_index = {};
}

ArchiveView LogState::get_archive_view() const {
  return archive.points.empty() ? create_legacy_view(archived)
                                : ArchiveView{archive.points.back(), archive.extent};
}

bool is_needed_by_restore(const ControlRecord& record) {
  return !holds_any_of<WriterOpenRecord, WriterCloseRecord, TrimRecord, ArchiveRecord, ArchiveRewindRecord,
                       LegacyDigestRecord>(record);
}

std::optional<Consumer> LogState::find_slowest_consumer() const {
  std::optional<Consumer> slowest;
  for (const auto& [name, lsn] : consumers) {
    if (!slowest || lsn < slowest->lsn) slowest = {name, lsn};
  }
  return slowest;
}

std::vector<Consumer> LogState::list_consumers() const {
  std::vector<Consumer> list;
  list.reserve(consumers.size());
  for (const auto& [name, lsn] : consumers) list.push_back({name, lsn});
  return list;
}

std::vector<std::string> LogState::list_removed_nodes() const {
  std::vector<std::string> removed_nodes;
  for (const auto& [node, record] : nodes) {
    if (record.is_removed) removed_nodes.push_back(node);
  }
  return removed_nodes;
}

bool LogState::is_node_removed(const std::string& node) const {
  const auto record = nodes.find(node);
  return record != nodes.end() && record->second.is_removed;
}

}  // namespace rwal
