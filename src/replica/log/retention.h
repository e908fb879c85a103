#pragma once

#include <optional>
#include <string>

#include "replica/log/local_log.h"

namespace rwal {

/// Each class of log entry must leave one unit of reserved space for each class before it, so no number of
/// later entries can use up the space of an earlier class.
enum class SpaceClass : uint8_t {
  kEpochStart,
  kRelease,     ///< Records that let a segment be recycled.
  kRecovery,    ///< Opening a named writer; changing the set of nodes.
  kCheckpoint,  ///< Other checkpoints.
  kResolution,  ///< Closing a generation to learn the outcome of its commits.
  kCommit,
};

/// Returns an upper bound on the segment space that batches occupy. Their bytes count twice because a batch
/// that does not fit in a segment leaves the rest of that segment unused.
constexpr uint64_t estimate_segment_usage(uint64_t byte_count, uint64_t batch_count) {
  return 2 * byte_count + batch_count * kMaxFlushOverheadBytes;
}

/// Returns a lower bound on what remains of `free_bytes` when a log grows from `durable_end` to `end`.
uint64_t estimate_remaining_space(uint64_t free_bytes, const LogPosition& durable_end,
                                  const LogPosition& end);

/// What the connected nodes report about their stores.
struct ArchiveHealth {
  bool has_peer_with_store = false;
  /// Most of them have not found the archived part of the live log there, or the check that precedes its
  /// recycling is overdue. That part is then not released.
  bool is_unconfirmed = false;
  Lsn lost_lsn;              ///< If nonzero, a recycled commit that all of them lack.
  BatchIndex checked_index;  ///< The objects of the live batches through here have just been verified.
};

/// Returns the space that a store must provide even beyond `log_budget`. Epoch starts and releases then
/// always fit. After a restart, which may have lowered the budget, a bounded number of other control records
/// fit too.
SpaceReserve derive_space_reserve(const ReplicaOptions& options);

/// The rules for how much of the log may be recycled and how much space must stay free.
class Retention {
 public:
  Retention(const ReplicaOptions& options, const Membership& membership, const LocalLog& log)
      : options_(options), membership_(membership), log_(log) {}

  void set_archive_health(const ArchiveHealth& health) { archive_health_ = health; }
  /// Sets the highest `SpaceReport::min_checkpoint_lsn` of the nodes that can make this primary's log full.
  void set_min_checkpoint_lsn(Lsn lsn) { min_checkpoint_lsn_ = lsn; }

  /// Returns the free space below which entries of `space_class` are not appended.
  [[nodiscard]] uint64_t get_required_space(SpaceClass space_class) const;
  /// Returns true if an idle log with `free_bytes` admits an entry of `space_class`.
  [[nodiscard]] bool has_space_for(SpaceClass space_class, uint64_t free_bytes) const;

  /// A log that was ever archived needs its archive, even on a node whose configuration lacks `archive_url`.
  [[nodiscard]] bool is_archive_required(const LogState& state) const;
  [[nodiscard]] Lsn get_released_lsn(const LogState& state) const;
  /// Returns true if nothing holds the batches through `end`, except a pending check of their objects.
  [[nodiscard]] bool is_released(const LogState& state, const LogPosition& end) const;
  /// Returns the end of the next trim, or `state.trimmed` if none is due. `requested` must be released.
  [[nodiscard]] LogPosition select_trim_end(const LogState& state, const LogPosition& requested) const;
  /// Fails with kTrimmed unless every commit after `lsn` can be read.
  [[nodiscard]] Result<void> check_new_consumer(const LogState& state, Lsn lsn) const;
  [[nodiscard]] Result<void> check_expiry(const LogState& state, const ChainPoint& end) const;
  /// Names what keeps the oldest commits in the log, and how to release them.
  [[nodiscard]] Problem describe_holder(const LogState& state, bool is_archive_stalled = false) const;

  /// Returns the last released end among this node's oldest `segment_count` segments.
  [[nodiscard]] std::optional<LogPosition> find_trim_position(uint64_t segment_count = UINT64_MAX) const;
  [[nodiscard]] SpaceReport create_space_report() const;
  /// See `SpaceReport::requested_trim`.
  [[nodiscard]] std::optional<LogPosition> find_requested_trim() const;
  /// Returns the space of this node's segments that hold a commit above `lsn`, and of the current segment.
  [[nodiscard]] uint64_t get_bytes_after(Lsn lsn) const;
  [[nodiscard]] bool is_checkpoint_requested() const;
  /// Returns the consumers that hold more than half of the log, slowest first.
  [[nodiscard]] std::vector<std::string> list_lagging_consumers() const;

 private:
  [[nodiscard]] Problem describe_consumer(const LogState& state, const Consumer& slowest) const;
  [[nodiscard]] bool is_lagging(Lsn lsn) const;
  [[nodiscard]] Lsn find_min_checkpoint_lsn() const;

  const ReplicaOptions& options_;
  const Membership& membership_;
  const LocalLog& log_;
  ArchiveHealth archive_health_;
  Lsn min_checkpoint_lsn_;
};

}  // namespace rwal
