#pragma once

#include <map>

#include "node/failover/cluster_view.h"

namespace rwal {

/// Lengthens the delay before a member is replaced for a disk symptom, while such replacements only move the
/// symptom to another member. Every node derives it from the heartbeats, so it outlasts a change of primary.
class DiskBackoff {
 public:
  using SymptomCheck = bool (*)(const NodeView& member, const NodeView& spare);

  DiskBackoff(const TimePoint& now, SymptomCheck has_symptom) : now_(now), has_symptom_(has_symptom) {}

  void record_view(const ClusterView& view);
  /// Returns 1 if the last replacement has helped, and four times more for each consecutive one that has not.
  [[nodiscard]] int get_delay_factor() const { return delay_factor_; }

 private:
  const TimePoint& now_;
  SymptomCheck has_symptom_;
  std::map<std::string, TimePoint> symptom_times_;  ///< By member: when it last had the symptom.
  TimePoint last_symptom_time_;
  int delay_factor_ = 1;
};

}  // namespace rwal
