#pragma once

#include <optional>

#include "base/types.h"

namespace rwal {

/// Selects the heartbeats that one peer gets. A peer whose commits do not depend on this node gets only every
/// fourth periodic one. Each link keeps its own phase, so that half of the peers still notice a silence soon.
class HeartbeatSchedule {
 public:
  static constexpr int kSparseFactor = 4;

  /// `phase` is from 0 to `kSparseFactor - 1`.
  explicit HeartbeatSchedule(int phase = 0) : skip_count_(phase) {}

  /// The peer gets the next heartbeat.
  void request_heartbeat() { deadline_ = {}; }

  /// The node sends a heartbeat at `now`, the next one by `next_time`, and further ones every `period`.
  /// Returns nothing if the peer does not get this one, and otherwise the longest time until it gets another.
  std::optional<Duration> select_interval(TimePoint now, TimePoint next_time, Duration period,
                                          bool is_sparse) {
    skip_count_ = (skip_count_ + kSparseFactor - 1) % kSparseFactor;
    if (is_sparse && next_time <= deadline_ && skip_count_ != kSparseFactor - 1) return std::nullopt;
    deadline_ = is_sparse ? next_time + skip_count_ * period + period / 2 : next_time;
    return deadline_ - now;
  }

 private:
  int skip_count_;      ///< The number of heartbeats until the next one of this link's phase.
  TimePoint deadline_;  ///< What the last heartbeat has announced.
};

}  // namespace rwal
