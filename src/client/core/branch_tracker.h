#pragma once

#include <atomic>
#include <mutex>
#include <set>
#include <vector>

#include "base/types.h"
#include "client/core/generation_cache.h"

namespace rwal {

/// The branch that a client uses, and the positions that it has read or committed there. All threads of a
/// client share it. Thread-safe.
class BranchTracker {
 public:
  /// Beyond this many ranges the older half becomes one, which includes other clients' commits in between.
  static constexpr size_t kMaxRangeCount = 4096;

  struct Position {
    Lsn lsn;
    LogId log_id;

    friend auto operator<=>(const Position&, const Position&) = default;
  };

  /// `default_log_id` is the branch that the application names for its other positions, or zero.
  explicit BranchTracker(LogId default_log_id = {}) : default_log_id_(default_log_id) {}

  /// Binds the client to `log_id` unless it is bound already. Returns `get_log_id()`.
  LogId bind_log_id(LogId log_id);
  /// Returns zero until the client is bound, and the same value from then on.
  [[nodiscard]] LogId get_log_id() const { return log_id_; }

  /// Call when the branch is known to have no fork. Positions then need no log_id, and are not recorded.
  void mark_unforked() { is_unforked_ = true; }
  /// Call before `mark_unforked` if a checkpoint always needs a log_id. Positions are then still recorded.
  void require_log_id() { requires_log_id_ = true; }
  /// Records that the client has read or committed `first_lsn` through `last_lsn`.
  void record_range(Lsn first_lsn, Lsn last_lsn);

  /// Returns the branch to send with a commit id for which the call names `named_id`, or zero.
  [[nodiscard]] LogId select_log_id(LogId named_id) const {
    return named_id != LogId{} ? named_id : default_log_id_;
  }
  /// Likewise for a position.
  [[nodiscard]] LogId select_log_id(LogId named_id, Lsn lsn) const;
  /// Returns false if no node could answer kLogMismatch for `position`.
  [[nodiscard]] bool needs_check(const Position& position) const;

  // The start of a reader is unchecked while the application has no answer about its branch.

  void add_unchecked_position(const Position& position);
  void remove_unchecked_position(const Position& position);
  [[nodiscard]] std::set<Position> list_unchecked_positions() const;

  [[nodiscard]] GenerationCache& get_generation_cache() { return generation_cache_; }

 private:
  struct Range {
    Lsn first_lsn;
    Lsn last_lsn;
  };

  const LogId default_log_id_;
  std::atomic<LogId> log_id_;
  std::atomic<bool> is_unforked_ = false;
  std::atomic<bool> requires_log_id_ = false;
  GenerationCache generation_cache_;
  mutable std::mutex mutex_;
  std::vector<Range> ranges_;  ///< Sorted, and neither overlapping nor adjacent. Guarded by `mutex_`.
  std::set<Position> unchecked_positions_;  ///< Guarded by `mutex_`.
};

}  // namespace rwal
