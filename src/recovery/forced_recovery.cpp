#include "recovery/forced_recovery.h"

#include <algorithm>
#include <utility>

#include "replica/log/replica_options.h"
#include "replica/log/retention.h"
#include "storage/log/log_store.h"

namespace rwal {
namespace {

class NullRecoveryHandler : public RecoveryHandler {
 public:
  Result<void> restore_snapshot(const Snapshot& /*snapshot*/) override { return {}; }
  void replay_batch(const Batch& /*batch*/) override {}
};

Result<std::unique_ptr<LogStore>> open_store(FileSystem& files, LogId log_id, uint64_t log_budget) {
  NullRecoveryHandler handler;
  return LogStore::open(
      files, {.log_id = log_id, .log_budget = log_budget, .random_seed = std::random_device()()}, handler);
}

/// Removes from `state` what refers to batches after `end`. The earlier values are not stored, so consumers
/// move back only as far as they must, and all writers expire.
void rewind_state(LogState& state, const LogPosition& end) {
  state.end = end;
  state.truncate_archive(end);
  std::erase_if(state.history, [&](const EpochHistoryEntry& entry) { return entry.epoch > end.epoch; });
  for (auto& [name, lsn] : state.consumers) lsn = std::min(lsn, end.lsn);
  state.writers.expire_writers();
  for (auto& [engine, periods] : state.engines.periods)
    std::erase_if(periods, [&](const PrefixPeriod& period) { return period.first_lsn > end.lsn + 1; });
  std::erase_if(state.engines.periods, [](const auto& entry) { return entry.second.empty(); });
  std::vector<TimeRun>& runs = state.time_runs.runs;
  std::erase_if(runs, [&](const TimeRun& run) { return run.first_batch_index > end.batch_index; });
  if (runs.empty()) return;
  runs.back().last_batch_index = end.batch_index;
  runs.back().last_lsn = end.lsn;
}

Result<LogState> replay_untrimmed_log(LogStore& store, BatchIndex end_index) {
  LogState state;
  while (state.end.batch_index < end_index) {
    RWAL_ASSIGN_OR_RETURN(const auto batches, store.read_batches({state.end.batch_index + 1}));
    for (const Batch& batch : batches) {
      if (batch.get_index() <= end_index) state.apply_batch(batch, ReplicaOptions{}.max_generation_count);
    }
  }
  return state;
}

Result<void> rewind_store(FileSystem& files, LogId log_id, uint64_t log_budget, LogState state) {
  RWAL_ASSIGN_OR_RETURN(const auto store, open_store(files, log_id, log_budget));
  // Other nodes derive their state from an untrimmed log and get no snapshot, so a rewound one would differ.
  if (state.trimmed == LogPosition{}) {
    RWAL_ASSIGN_OR_RETURN(state, replay_untrimmed_log(*store, state.end.batch_index));
  } else if (state.end != state.trimmed && !state.time_runs.runs.empty()) {
    RWAL_ASSIGN_OR_RETURN(const auto batches, store->read_batches({state.end.batch_index}));
    state.time_runs.runs.back().last_unix_time = Duration(batches.front().get_header().unix_time_ns);
  }
  return store->rewind_log(create_snapshot(state));
}

Result<void> verify_rewritten_log(const StoredLog& log, const LogState& expected) {
  RWAL_ASSIGN_OR_RETURN(const auto damages, find_damaged_segments(log));
  const std::string damage = format_damage(log, damages);
  if (damage.empty() && log.end == expected.end && log.state.end == expected.end &&
      log.state.trimmed == expected.trimmed)
    return {};
  return make_error(ErrorCode::kCorruption,
                    "{}the rewritten directory has lsn={} to lsn={}, expected an intact log from lsn={} to "
                    "lsn={}; repeat this command",
                    damage, log.state.trimmed.lsn + 1, log.end.lsn, expected.trimmed.lsn + 1,
                    expected.end.lsn);
}

}  // namespace

Result<LogState> select_recovered_state(const StoredLog& log, std::span<const SegmentDamage> damages,
                                        bool has_archive) {
  LogState state = log.state;
  const Lsn recyclable_lsn =
      has_archive ? state.archived.lsn : state.find_slowest_consumer().value_or(Consumer{}).lsn;
  LogPosition end = log.end;
  for (const SegmentDamage& damage : damages) {
    if (damage.range.end.lsn > recyclable_lsn || damage.range.end.batch_index > end.batch_index) {
      end = select_earlier(end, damage.range.start);
      break;
    }
    state.trimmed = damage.range.end;
  }
  if (end != state.end) rewind_state(state, end);
  if (state.history.empty()) {
    return make_error(ErrorCode::kNotFound,
                      "the log has no intact prefix; use another node, or `rwal restore`");
  }
  return state;
}

Result<void> check_recovered_size(const StoredLog& log, const LogState& state, uint64_t log_budget) {
  const uint64_t segment_count = std::ranges::count_if(log.segments, [&](const StoredSegment& stored) {
    return stored.segment.start.lsn < state.end.lsn && stored.end.batch_index > state.trimmed.batch_index;
  });
  // Batches of the default maximum size can leave an eighth of each segment unused.
  const uint64_t byte_count =
      std::min(segment_count * log.identity.segment_bytes, (state.end.offset - state.trimmed.offset) * 8 / 7);
  const uint64_t capacity_bytes = derive_catch_up_capacity(
      {.log_budget = log_budget, .reserve = derive_space_reserve({.log_budget = log_budget})});
  if (byte_count <= capacity_bytes) return {};
  return make_error(
      ErrorCode::kInvalidArgument,
      "nothing was changed; the log needs byte_count={}, but an empty node with log_budget={} holds "
      "only {}; raise log_budget on all nodes until a checkpoint has released the log",
      byte_count, log_budget, capacity_bytes);
}

Result<void> rewrite_stored_log(FileSystem& files, const StoreIdentity& identity, uint64_t log_budget,
                                const LogState& state) {
  RWAL_RETURN_IF_ERROR(write_identity(files, identity));
  RWAL_RETURN_IF_ERROR(rewind_store(files, identity.log_id, log_budget, state));
  RWAL_ASSIGN_OR_RETURN(StoredLog log, read_stored_log(files));
  for (const std::string& name : std::exchange(log.short_file_names, {}))
    RWAL_RETURN_IF_ERROR(files.remove_file(name));
  return verify_rewritten_log(log, state);
}

std::optional<Lsn> find_shared_lsn(const LogState& state, LogId log_id) {
  if (!state.history.empty() && state.history.back().start.log_id == log_id) return state.end.lsn;
  const auto branch = std::ranges::find(state.lineage.branches, log_id, &RelatedBranch::log_id);
  if (branch == state.lineage.branches.end()) return std::nullopt;
  return std::min(branch->shared_lsn, state.end.lsn);
}

std::optional<Batch> create_fork_batch(const LogState& state, LogId replaced_id,
                                       std::span<const ControlRecord> other_records) {
  const bool is_branch_unknown = replaced_id != LogId{} && !find_shared_lsn(state, replaced_id);
  if (!is_branch_unknown && other_records.empty()) return std::nullopt;
  BatchBuilder builder;
  if (is_branch_unknown) builder.add_control_record(RelatedBranch{replaced_id});
  for (const ControlRecord& record : other_records) builder.add_control_record(record);
  return builder.build(state.end, state.end.epoch, state.end.batch_index, state.time_runs.get_last_time());
}

Result<void> execute_offline_command(FileSystem& files, LogId log_id, uint64_t log_budget,
                                     const StorageCommand& command) {
  RWAL_ASSIGN_OR_RETURN(const auto store, open_store(files, log_id, log_budget));
  RWAL_RETURN_IF_ERROR(store->execute_commands({&command, 1}));
  return {};
}

ActiveEpoch create_single_member_epoch(const std::string& node, const LogState& state) {
  return {.epoch = state.end.epoch,
          .start_batch_index = state.history.back().start_batch_index,
          .primary = {.node = node}};
}

}  // namespace rwal
