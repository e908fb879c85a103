#pragma once

#include <map>
#include <string>
#include <vector>

#include "format/storage_messages.h"
#include "protocol/message.h"
#include "simulation/change_checker.h"
#include "simulation/history_checker.h"
#include "simulation/time_checker.h"

namespace rwal::simulation {

/// Derives the committed log from what nodes store, send and write to etcd, and checks P1 to P3 and
/// retention. A batch counts as committed when any node first acts as if it were. Each method throws
/// `Violation`.
class LogChecker {
 public:
  /// `racks` has the rack of each node, by name.
  LogChecker(const std::map<std::string, std::string>& racks, bool has_archive, HistoryChecker& history);

  void record_submitted_command(const std::string& node, const StorageCommand& command);
  void record_durable_end(const std::string& node, const LogPosition& end);
  /// A disk that no fault has damaged must still hold every batch that was durable on it.
  void record_recovery(const std::string& node, const LogPosition& end, bool is_disk_intact);
  /// `node` has begun to delete its replica, and may recover all of it or nothing.
  void record_deletion(const std::string& node) { nodes_.at(node).durable = &get_batch({}); }
  void record_sent_message(const std::string& node, const Message& message);
  void record_swap(const EpochRecord& previous, const EpochRecord& current);

  void set_commit_observer(std::function<void(const TimeChecker::BatchTime&)> observer) {
    commit_observer_ = std::move(observer);
  }
  /// From now on a trim needs the archive or the override.
  void require_archive() { has_archive_ = true; }
  /// From now on `node` may stop, and may not append or truncate.
  void expect_stop(const std::string& node) { nodes_.at(node).is_stop_expected = true; }
  /// From now on any node may stop, and may continue afterwards.
  void allow_stops() { are_stops_allowed_ = true; }
  /// Returns true if the log that ends at `end` is a prefix or an extension of the committed log.
  bool agrees_with_committed_log(const LogPosition& end);
  /// Lets one activation replace committed batches, after a fault that the members cannot detect. The checks
  /// of this class continue on the new branch. `HistoryChecker` and the observer do not receive its commits.
  void accept_lost_commits() { are_commits_lost_ = true; }
  /// Ends the checks of the committed log, for a fuzzer whose commits have no `CommitKey`.
  void ignore_commits() { are_commits_ignored_ = true; }
  /// Returns true if `lsn` was trimmed before it was recorded as archived.
  [[nodiscard]] bool is_discarded(Lsn lsn) const;
  /// Also counts the records that are not committed.
  [[nodiscard]] BatchIndex get_highest_trim_index() const;
  /// Returns the end of each trimmed batch with commits that the archive must hold.
  [[nodiscard]] std::vector<LogPosition> list_recycled_batches() const;
  /// Returns the consumers after the committed batch with `index`.
  [[nodiscard]] std::map<std::string, Lsn> replay_consumers(BatchIndex index) const;
  [[nodiscard]] uint32_t get_format_version() const { return format_version_; }
  [[nodiscard]] ChangeChecker& get_changes() { return changes_; }
  [[nodiscard]] LogPosition get_submitted_end(const std::string& node) const {
    return nodes_.at(node).submitted->end;
  }

 private:
  using Rank = std::pair<Epoch, BatchIndex>;

  /// A vertex in the tree of all batches that were ever appended. The root is the empty log.
  struct BatchState {
    LogPosition end;
    BatchState* parent = nullptr;
    std::vector<CommitKey> commits;
    std::vector<ControlRecord> control_records;
    /// A bit for each node that flushed the batch and has not truncated it. Disk faults do not clear it.
    uint32_t holder_mask = 0;
    Duration unix_time{};
    BatchIndex commit_batch_index;
  };

  struct NodeState {
    std::string rack;
    uint32_t mask = 0;
    BatchState* submitted = nullptr;
    BatchState* durable = nullptr;  ///< The last batch that is durable and is not being truncated.
    Epoch fence_epoch;  ///< The highest one that any incarnation announced or found reserved at its start.
    bool is_stop_expected = false;
    bool is_relaying = false;  ///< The last stream that the node started is a relay.
  };

  static BatchState& find_ancestor(BatchState& batch, BatchIndex index);
  static bool is_prefix(const BatchState& prefix, BatchState& batch);
  BatchState& get_batch(Rank rank);
  BatchState& add_batch(BatchState& parent, const Batch& batch);
  void check_role(const std::string& node, const Message& message);
  void commit_lsn(const std::string& node, Lsn lsn);
  void commit_format_upgrade(const std::string& node);
  void commit_batch(std::string_view node, BatchState& batch);
  void rewind_to_common_prefix(BatchState& batch);
  void check_two_racks(std::string_view node, const BatchState& batch) const;
  void apply_control_record(const ControlRecord& record);
  void apply_trim(Lsn lsn);
  void check_consumers_have_passed(Lsn trimmed_lsn) const;

  bool has_archive_;
  HistoryChecker& history_;
  std::function<void(const TimeChecker::BatchTime&)> commit_observer_;
  ChangeChecker changes_;
  std::map<std::string, NodeState> nodes_;
  std::map<Rank, BatchState> batches_;
  std::vector<const BatchState*> committed_;  ///< By batch index.
  Epoch reserved_epoch_;
  Epoch active_epoch_;
  std::map<std::string, Lsn> consumers_;
  uint32_t format_version_ = kMinFormatVersion;
  Lsn archived_lsn_;
  bool is_archive_overridden_ = false;
  Lsn trimmed_lsn_;
  std::map<Lsn, Lsn> discarded_ranges_;  ///< The first lsn of each range, by its last lsn.
  bool are_commits_lost_ = false;
  BatchState* lost_end_ = nullptr;  ///< The last committed batch of the replaced branch.
  Lsn lost_trimmed_lsn_;            ///< Of the replaced branch.
  bool are_commits_ignored_ = false;
  bool are_stops_allowed_ = false;
};

}  // namespace rwal::simulation
