#pragma once

#include <deque>
#include <map>

#include "protocol/network.h"
#include "replica/failover/latency_window.h"

namespace rwal {

/// The packet loss of the connections with one peer, over the intervals of a `LatencyWindow`.
class LossWindow {
 public:
  /// Starts `interval_count` new intervals, and records the increase of `totals` since the last call.
  void record_totals(size_t interval_count, std::map<ConnectionId, SegmentCounts> totals);
  [[nodiscard]] PacketLoss get_loss() const;

 private:
  struct Interval {
    int64_t sent_count = 0;
    int64_t lost_count = 0;  ///< Negative if an earlier retransmission turned out to be needless.
  };

  std::map<ConnectionId, SegmentCounts> totals_;
  std::deque<Interval> intervals_{LatencyWindow::kIntervalCount, Interval{}};  ///< The newest first.
};

}  // namespace rwal
