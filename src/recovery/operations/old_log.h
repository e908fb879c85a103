#pragma once

#include <set>

#include "archive/format/archive_marker.h"
#include "metadata/etcd_store.h"
#include "recovery/node_survey.h"
#include "replica/log/log_state.h"

namespace rwal {

/// How a command finds out that an old log is stopped.
struct StopPolicy {
  std::function<std::vector<NodeProbe>(LogId, const std::vector<NodeAddress>&)> probe_nodes;
  std::vector<std::string> assumed_stopped;
  bool validates_assumed_nodes = true;
  /// A refusal at a configured address does not show that the node is stopped at its recorded one.
  bool probes_configured_nodes = false;
};

/// For an initial log. `config` must outlive the result.
StopPolicy create_initial_stop_policy(const ClusterConfig& config, const std::optional<TlsOptions>& tls,
                                      std::vector<std::string> assumed_stopped);

Result<void> validate_assumed_nodes(const std::vector<std::string>& assumed_stopped,
                                    const std::set<std::string>& nodes);

/// A log that `rwal recover`, `rwal restore` or `rwal reinstate` replaces. spec/one_history.pml models the
/// three steps: read its record, check that its nodes are stopped, and mark it as superseded.
class OldLog {
 public:
  /// Reads the log's record, under whichever log_name etcd has it. `archive` may be null. The arguments must
  /// outlive the result.
  static Result<OldLog> open(const ClusterConfig& config, EtcdStore& etcd, ObjectStore* archive,
                             LogId log_id);

  /// Returns the logs that replace this one, directly or through others, and lack a mark of their own end.
  [[nodiscard]] Result<std::vector<OldLog>> open_unmarked_successors() const;

  /// Returns an empty state if the archive does not have this log.
  [[nodiscard]] Result<LogState> load_last_archived_state() const;

  /// Returns the configured nodes, and those that the record and `state` name.
  [[nodiscard]] std::set<std::string> list_nodes(const LogState& state) const;

  /// Probes the nodes that the record and `state` name, and a node's configured address if none is recorded.
  /// Returns the highest epoch on the disk of a node that answered.
  [[nodiscard]] Result<Epoch> check_stopped(const LogState& state, const StopPolicy& policy) const;

  /// Marks the record and the archive. Fails if either has changed since `open`: a pair may have started, or
  /// another command may have created a successor.
  /// The archive is known to hold the log through `archived_index`.
  Result<void> mark_superseded(LogId successor_log_id, BatchIndex archived_index);

  /// Cancels the mark that `open` has read from the archive. Returns false if there was none.
  Result<bool> cancel_archive_mark();

  /// Returns the present state of this log.
  [[nodiscard]] Result<OldLog> reopen() const;
  /// Fails with kAlreadyExists if another command has marked or created the log since `open`.
  [[nodiscard]] Result<void> check_unchanged() const;

  [[nodiscard]] LogId get_log_id() const { return log_id_; }
  /// Returns true for a successor whose restore or recovery has failed, or is still running.
  [[nodiscard]] bool is_unfinished() const { return is_unfinished_; }

  /// Returns the revision of the record under the configured log_name, or 0.
  [[nodiscard]] int64_t get_revision() const;

 private:
  OldLog(const ClusterConfig& config, EtcdStore& etcd, LogId log_id, LogId root_log_id)
      : config_(config), etcd_(etcd), log_id_(log_id), root_log_id_(root_log_id) {}

  /// Like `open`, for a log that a mark names. Its command may not have written its marker yet.
  [[nodiscard]] Result<OldLog> open_successor(LogId log_id) const;
  Result<void> read_archive_state(ObjectStore& archive, bool is_successor);
  Result<void> read_records();
  [[nodiscard]] Result<RecordMap> list_records(const std::set<std::string>& log_names) const;

  const ClusterConfig& config_;
  EtcdStore& etcd_;
  ObjectStore* archive_ = nullptr;  ///< Null unless it has the marker of this log, or a mark names this log.
  LogId log_id_;
  LogId root_log_id_;  ///< This log or a predecessor. Its marker shows that `archive_` is mounted.
  std::map<std::string, MetadataReply> records_;  ///< By log_name. Empty if etcd has none.
  std::optional<Supersession> supersession_;
  /// From the marker, if a recovery or a restore has created the log.
  std::optional<AddressMap> initial_addresses_;
  bool lacks_archive_mark_ = false;
  std::optional<ArchiveMarker> marker_;
  uint64_t next_mark_number_ = 0;
  bool is_unfinished_ = false;
};

/// Returns the value of `ArchiveMarker::addresses` for a new log.
AddressMap list_configured_addresses(const ClusterConfig& config);

/// Fails with kLogMismatch if `archive`, which may be null, marks the log as superseded. The caller must
/// exclude a missing mount.
Result<void> check_archive_mark(ObjectStore* archive, LogId log_id);

/// Prepares the `record` that `rwal etcd rebuild` is about to write. Fails if `archive`, which may be null,
/// marks its log as superseded, or cannot show that it does not. `allow_start_without_archive` turns the
/// latter into a warning. A store without the log's marker is new unless the log `was_archived`.
Result<void> check_rebuilt_record(const ClusterConfig& config, ObjectStore* archive, bool was_archived,
                                  EpochRecord& record);

/// If `archive` has ever marked the log of `record` as superseded, sets its `related_branches`.
Result<void> set_related_branches(ObjectStore& archive, EpochRecord& record);

/// Replaces an earlier supersession of the same log.
void add_supersession(EpochRecord& record, const Supersession& supersession);

}  // namespace rwal
