#pragma once

#include "replica/log/problem_registry.h"
#include "replica/replication/replicator.h"

namespace rwal {

/// Checks at the start, and whenever etcd's record may have changed, that it is the log's current one. Reads
/// the archive's supersession mark. A later active epoch fences the node. It stops if etcd's record
/// supersedes the log, or if the archive has a mark that it could not read at its start. Everything else is a
/// reported problem. spec/one_history.pml models it.
class RecordMonitor {
 public:
  RecordMonitor(const ReplicaOptions& options, const TimePoint& now, MetadataPort& metadata,
                ReplicaObserver& observer, ProblemRegistry& problems, const LogState& state, PeerTable& peers,
                Replicator& replicator);

  void handle_tick();
  void check_record();
  void handle_check_result(const Result<MetadataReply>& reply);
  void handle_archive_mark_result(const Result<std::optional<Supersession>>& mark);

  /// Returns true if it needs no tick. The mark of a started, idle replica is not read again.
  [[nodiscard]] bool is_idle() const {
    return !options_.has_archive || (!first_mark_error_ && !archive_mark_ && !has_unconfirmed_supersession_);
  }
  /// Returns the result of the last check, unless that has found a problem.
  [[nodiscard]] const std::optional<MetadataReply>& get_cached_record() const { return cached_record_; }
  /// Returns true while the archive may have a mark that this node has not read.
  [[nodiscard]] bool is_archive_mark_unknown() const;
  /// Returns true while a starting node waits for the archive's mark, or for a continuous member.
  [[nodiscard]] bool is_archive_mark_pending() const {
    return is_archive_mark_unknown() && !peers_.has_continuous_member();
  }
  [[nodiscard]] const std::optional<Problem>& get_archive_mark() const { return archive_mark_; }

 private:
  void read_archive_mark();
  void add_problems(std::vector<Problem>& problems) const;

  const ReplicaOptions& options_;
  const TimePoint& now_;
  MetadataPort& metadata_;
  ReplicaObserver& observer_;
  const LogState& state_;
  PeerTable& peers_;
  Replicator& replicator_;

  bool has_started_ = false;
  KnownEpochs known_epochs_;  ///< When the pending check was sent.
  std::optional<MetadataReply> cached_record_;
  /// Of an outdated record. It applies only if the archive has a mark too.
  bool has_unconfirmed_supersession_ = false;
  std::optional<Problem> record_problem_;
  std::string assigned_address_;
  bool is_log_new_ = false;  ///< etcd's record has no active epoch.

  TimePoint mark_read_time_;  ///< The maximum while a read is pending.
  TimePoint mark_deadline_ = TimePoint::max();
  std::optional<Problem> archive_mark_;
  bool has_logged_mark_error_ = false;
  /// Why no read of the mark has succeeded yet. Absent after the first success.
  std::optional<Error> first_mark_error_ = Error{ErrorCode::kUnavailable, "the archive has not answered"};
};

}  // namespace rwal
