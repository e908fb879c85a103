#include "replica/failover/loss_window.h"

#include <algorithm>

namespace rwal {

void LossWindow::record_totals(size_t interval_count, std::map<ConnectionId, SegmentCounts> totals) {
  intervals_.insert(intervals_.begin(), std::min(interval_count, LatencyWindow::kIntervalCount), {});
  intervals_.resize(LatencyWindow::kIntervalCount);
  for (const auto& [connection, counts] : totals) {
    const auto previous = totals_.find(connection);
    if (previous == totals_.end() || counts.sent_count == 0) continue;
    intervals_.front().sent_count += static_cast<int32_t>(counts.sent_count - previous->second.sent_count);
    intervals_.front().lost_count += static_cast<int32_t>(counts.lost_count - previous->second.lost_count);
  }
  totals_ = std::move(totals);
}

PacketLoss LossWindow::get_loss() const {
  Interval total;
  int64_t lossy_interval_count = 0;
  for (const Interval& interval : intervals_) {
    total.sent_count += interval.sent_count;
    total.lost_count += interval.lost_count;
    lossy_interval_count += std::clamp<int64_t>(interval.lost_count, -1, 1);
  }
  if (total.lost_count <= 0 || total.sent_count <= 0) return {};
  return {static_cast<double>(total.lost_count) / static_cast<double>(total.sent_count),
          std::min(lossy_interval_count, total.lost_count) * LatencyWindow::kInterval};
}

}  // namespace rwal
