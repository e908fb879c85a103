#pragma once

#include "platform/posix_file_system.h"
#include "recovery/operations/old_log.h"
#include "recovery/restore_point.h"
#include "recovery/stopped_replica.h"

namespace rwal {

/// Where `rwal recover` and `rwal restore` create a log: the store of its first primary, and its keys in
/// etcd. One object serves one attempt.
class LogHost {
 public:
  virtual ~LogHost() = default;

  /// Its `log_name` is the name of the log's record, and its `nodes` are those of the log.
  [[nodiscard]] virtual const ClusterConfig& get_config() const = 0;
  /// The first primary.
  [[nodiscard]] virtual const NodeConfig& get_node() const = 0;
  virtual EtcdStore& get_etcd() = 0;
  virtual StopPolicy create_stop_policy(std::vector<std::string> assumed_stopped) = 0;

  // For `rwal recover`.

  /// The result is valid as long as this object.
  virtual Result<const StoppedReplica*> open_replica(AccessMode mode) = 0;
  /// Fails if the nodes may be unable to hold the part of `log` that `state` describes.
  virtual Result<void> check_recovered_size(const StoredLog& log, const LogState& state) = 0;
  /// Stores that part, and then `last_batch`, as the log `log_id`.
  virtual Result<void> write_recovered_log(LogId log_id, const StoredLog& log, const LogState& state,
                                           const std::optional<Batch>& last_batch) = 0;

  // For `rwal restore`.

  /// Fails if the name belongs to a log that a restore must not replace. Otherwise returns the log that it
  /// has to end besides its source, or zero. `current` is etcd's record.
  virtual Result<LogId> find_replaced_log(const EpochRecord& current, bool is_copy) = 0;
  /// Fails unless the node can take a new log.
  virtual Result<void> open_empty_store() = 0;
  virtual Result<void> write_restored_log(LogId log_id, const RestorePoint& point) = 0;

  // For both.

  /// The commit point: atomically makes the log of `record` the current one, if etcd still has `current`.
  virtual Result<void> commit_record(const MetadataReply& current, const EpochRecord& record) = 0;
  /// Follows `commit_record`. The log also runs without it.
  virtual Result<void> finish_store() = 0;
  /// Removes what only this attempt needed, after an overlapping command has created its log instead.
  virtual Result<void> discard_store() = 0;
};

/// For the initial log, on the machine of `node`. `config` must outlive the result.
Result<std::unique_ptr<LogHost>> open_initial_log_host(const ClusterConfig& config, const std::string& node);

/// Returns the logs of the unfinished restores in the data directory of `node`. Ignores errors.
std::set<LogId> find_restore_attempts(const NodeConfig& node);

}  // namespace rwal
