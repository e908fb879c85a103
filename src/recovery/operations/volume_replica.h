#pragma once

#include "client/runtime/admin_cluster.h"
#include "recovery/stopped_replica.h"

// The stores in the volume of a running node. `cluster` must outlive these objects.

namespace rwal {

/// The replica of a stopped catalog log.
class VolumeReplica final : public StoppedReplica {
 public:
  VolumeReplica(AdminCluster& cluster, std::string address, std::string log_name, LogId log_id)
      : cluster_(cluster), address_(std::move(address)), log_name_(std::move(log_name)), log_id_(log_id) {}

  [[nodiscard]] Result<StoredLog> read_log(BatchIndex max_index) const override;
  [[nodiscard]] Result<std::vector<SegmentDamage>> find_damage(const StoredLog& log) const override;
  [[nodiscard]] std::vector<Batch> read_intact_batches(const StoredLog& log, LogPosition start,
                                                       BatchIndex last_index) const override;

  /// Returns the end of the log and its snapshot.
  [[nodiscard]] Result<StoppedReplicaPart> describe_store() const { return read_part({}); }
  [[nodiscard]] Result<Batch> read_batch(BatchIndex index) const;
  /// Passes the batches after `position` through `last_index` to `visit`, about 1 MiB at a time, and advances
  /// `position` past them. Fails with kCorruption at a damaged one.
  Result<void> scan_batches(LogPosition& position, BatchIndex last_index,
                            const std::function<Result<void>(std::span<const Batch>)>& visit) const;

 private:
  [[nodiscard]] Result<StoppedReplicaPart> read_part(BatchIndex start_index) const;

  AdminCluster& cluster_;
  const std::string address_;
  const std::string log_name_;
  const LogId log_id_;
};

/// Writes the store of a log that the catalog does not have yet. Each call returns once its data is durable.
class DraftWriter {
 public:
  /// `draft` has the fields that are equal in all requests.
  DraftWriter(AdminCluster& cluster, std::string address, WriteDraft draft)
      : cluster_(cluster), address_(std::move(address)), draft_(std::move(draft)) {}

  /// Precedes all batches. `state` must be trimmed.
  Result<void> write_snapshot(const LogState& state);
  Result<void> write_batches(std::span<const Batch> batches);

 private:
  Result<void> write_bytes(std::string_view bytes, bool is_snapshot, const LogPosition& expected_end);

  AdminCluster& cluster_;
  const std::string address_;
  const WriteDraft draft_;
};

}  // namespace rwal
