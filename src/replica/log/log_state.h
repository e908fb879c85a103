#pragma once

#include <map>
#include <optional>
#include <string>
#include <vector>

#include "format/storage_messages.h"
#include "replica/log/archive_state.h"
#include "replica/log/engine_table.h"
#include "replica/log/lineage.h"
#include "replica/log/request_table.h"
#include "replica/log/time_runs.h"
#include "replica/log/writer_table.h"

namespace rwal {

/// What the control records of a log prefix have built up. log_state_codec.cpp has its encoding.
struct LogState {
  LogPosition end;
  LogPosition trimmed;
  LogPosition archived;
  bool is_archive_overridden = false;
  /// Every epoch from that of `trimmed` on, and a bounded number of earlier ones.
  std::vector<EpochHistoryEntry> history;
  std::map<std::string, Lsn> consumers;
  std::map<std::string, NodeRecord> nodes;
  WriterTable writers;
  Lineage lineage;
  TimeRuns time_runs;
  std::map<std::string, ConsumerOwner> consumer_owners;
  RequestTable requests;
  ArchiveState archive;
  uint32_t format_version = kMinFormatVersion;  ///< Nodes write nothing that needs a later one.
  EngineTable engines;
  std::optional<TrimRecord> last_timed_trim;  ///< The last trim with a `unix_time`.
  std::optional<LogId> sealed_log_id;

  /// `batch` must be the successor of `end`. Returns true if it has a control record.
  bool apply_batch(const Batch& batch, uint64_t max_generation_count);
  /// Applies one record of the batch that ends at `end`.
  void apply_record(const ControlRecord& record, uint64_t max_generation_count);
  /// Moves `archived` back to `position` or before it, for a recovery that discards later batches.
  void truncate_archive(const LogPosition& position);

  /// Returns the time of the batch that ends at `position`, if `last_timed_trim` has it.
  [[nodiscard]] std::optional<Duration> find_trim_time(const LogPosition& position) const {
    return last_timed_trim && last_timed_trim->end == position ? last_timed_trim->unix_time : std::nullopt;
  }
  [[nodiscard]] ArchiveView get_archive_view() const;
  [[nodiscard]] bool was_archived() const { return archived != LogPosition{} || !archive.points.empty(); }
  /// Returns true if all that is archived is legacy history.
  [[nodiscard]] bool needs_chain_start() const { return was_archived() && archive.points.empty(); }
  /// Returns true if the archive holds a commit that the live log lacks.
  [[nodiscard]] bool has_archived_prefix() const {
    return std::min(archived.lsn, trimmed.lsn) > archive.extent.expired.position.lsn;
  }
  [[nodiscard]] std::optional<Consumer> find_slowest_consumer() const;
  [[nodiscard]] std::vector<Consumer> list_consumers() const;
  [[nodiscard]] bool is_node_removed(const std::string& node) const;
  [[nodiscard]] std::vector<std::string> list_removed_nodes() const;
};

/// Returns true if a restore applies `record`, so that it is archived even if no commit follows it.
bool is_needed_by_restore(const ControlRecord& record);

Snapshot create_snapshot(const LogState& state);
Result<LogState> decode_log_state(const SharedBytes& bytes);

}  // namespace rwal
