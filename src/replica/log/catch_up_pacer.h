#pragma once

#include <map>
#include <queue>
#include <string>
#include <vector>

#include "base/types.h"

namespace rwal {

/// Spreads the catch-ups that a busy node sends evenly over time, so that no handler, socket or flush gets a
/// burst of them. It limits only the rate at which a spare gains on its log. See journal/paced-moves.md.
///
/// A stream sends one small message in each *turn*, and then reserves its next turn.
class CatchUpPacer {
 public:
  static constexpr uint64_t kTurnBytes = 64 * kKiB;

  explicit CatchUpPacer(uint64_t bytes_per_second) : bytes_per_second_(bytes_per_second) {}

  /// While it is disabled, streams ignore their turns.
  void set_enabled(bool is_enabled) { is_enabled_ = is_enabled; }
  [[nodiscard]] bool is_enabled() const { return is_enabled_; }
  /// The moves to one node share the rate, whichever nodes send them.
  void set_move_counts(std::map<std::string, int64_t> counts) { move_counts_ = std::move(counts); }

  /// Charges the message that a stream to `node` has sent in its turn at `turn_time`. Returns the time of its
  /// next turn, which `take_due_logs` reports.
  TimePoint reserve_turn(LogId log_id, const std::string& node, uint64_t byte_count, uint64_t batch_count,
                         TimePoint turn_time, TimePoint now);
  /// Returns the logs whose turn has come since the last call.
  std::vector<LogId> take_due_logs(TimePoint now);
  [[nodiscard]] TimePoint get_deadline() const {
    return turns_.empty() ? TimePoint::max() : turns_.top().first;
  }

 private:
  using Turn = std::pair<TimePoint, LogId>;

  const uint64_t bytes_per_second_;
  bool is_enabled_ = false;
  TimePoint last_turn_time_;                    ///< Of the node's rate, regardless of the receivers.
  std::map<std::string, int64_t> move_counts_;  ///< By target.
  std::priority_queue<Turn, std::vector<Turn>, std::greater<>> turns_;
};

}  // namespace rwal
