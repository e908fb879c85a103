#pragma once

#include <map>

#include "replica/failover/peer_table.h"
#include "replica/log/retention.h"
#include "replica/maintenance/slow_archiver_detector.h"

namespace rwal {

/// A role is empty if too few nodes have a store.
struct ArchiveRoles {
  std::string uploader;
  std::string verifier;
  std::string checker;
};

/// Combines the archive reports of all connected nodes. `own_report` is that of this node.
class ArchiveCoordinator {
 public:
  ArchiveCoordinator(const ReplicaOptions& options, const TimePoint& now, ReplicaObserver& observer,
                     const LocalLog& log, const PeerTable& peers, const ArchiveReport& own_report)
      : options_(options),
        now_(now),
        observer_(observer),
        log_(log),
        peers_(peers),
        own_report_(own_report) {}

  /// On the primary.
  ArchiveRoles assign_roles();
  /// Call while this node is not the primary.
  void reset_timeout() { progress_time_ = check_progress_time_ = check_wait_time_ = now_; }
  /// On the primary. Returns the record that the reports call for.
  [[nodiscard]] std::optional<ControlRecord> select_record(const LogState& tail) const;

  /// Returns the end of the archived batches that precede the newest half of this node's capacity.
  [[nodiscard]] BatchIndex find_aged_index() const;
  /// On the primary. Returns the highest `find_aged_index` of all nodes.
  [[nodiscard]] BatchIndex find_requested_check_index() const;

  [[nodiscard]] ArchiveHealth evaluate_health() const;
  /// Returns the first live batch that some node did not find in its store.
  [[nodiscard]] std::optional<BatchIndex> find_missing_index() const {
    return count_stores(log_.get_state()).missing_index;
  }
  /// Returns true if some node cannot use its store.
  [[nodiscard]] bool has_unusable_store() const {
    return std::ranges::any_of(list_reports(), &ArchiveReport::is_store_unusable);
  }
  /// Returns true if `assign_roles` can change with time alone.
  [[nodiscard]] bool has_penalized_node() const {
    return std::ranges::any_of(excluded_until_, [this](const auto& entry) { return now_ < entry.second; });
  }

 private:
  struct StoreCounts {
    size_t complete_count = 0;
    size_t incomplete_count = 0;
    std::optional<BatchIndex> missing_index;
  };

  [[nodiscard]] std::vector<const ArchiveReport*> list_reports() const;
  [[nodiscard]] StoreCounts count_stores(const LogState& state) const;
  /// Returns an empty report if `node` is not connected.
  [[nodiscard]] const ArchiveReport& get_report(const std::string& node) const;
  /// Ranks the node for which the archive waits last, if it has made no progress for some time.
  void exclude_stalled_node();
  void exclude_stalled_checker();
  [[nodiscard]] std::vector<ArchiveBacklog> list_backlogs() const;
  /// Returns true if no upload is due, but a store has an object after the head, as a copied cluster writes
  /// it.
  [[nodiscard]] bool has_object_beyond_idle_log() const;
  [[nodiscard]] BatchIndex find_checked_index() const;

  const ReplicaOptions& options_;
  const TimePoint& now_;
  ReplicaObserver& observer_;
  const LocalLog& log_;
  const PeerTable& peers_;
  const ArchiveReport& own_report_;
  BatchIndex progress_index_;
  TimePoint progress_time_;
  std::map<std::string, uint64_t>
      progress_counts_;  ///< The last one that each node reported while it had work.
  // Since the archive's head last advanced.
  unsigned timeout_count_ = 0;
  bool has_rejection_ = false;
  std::map<std::string, uint64_t> rejected_run_ids_;  ///< The last one of each verifier.
  std::map<std::string, TimePoint> excluded_until_;
  BatchIndex check_progress_index_;  ///< The end of the batches that are checked or recycled.
  TimePoint check_wait_time_;        ///< Since then a check is pending, and that index is the same.
  TimePoint check_progress_time_;
  std::map<std::string, uint64_t> check_progress_counts_;  ///< The last one of each checker.
  unsigned check_timeout_count_ = 0;
  SlowArchiverDetector slow_nodes_{options_, now_, observer_, log_};
};

}  // namespace rwal
