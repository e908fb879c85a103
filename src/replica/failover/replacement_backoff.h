#pragma once

#include <functional>
#include <map>

#include "replica/failover/cluster_view.h"

namespace rwal {

/// Lengthens the delay before a member is replaced for a symptom, while such replacements only move the
/// symptom to another member. For a symptom that heartbeats report, it outlasts a change of primary.
class ReplacementBackoff {
 public:
  using SymptomCheck = std::function<bool(const NodeView& member, const NodeView& spare)>;

  /// A symptom must last for `detection_time` before `has_symptom` reports it.
  ReplacementBackoff(const TimePoint& now, SymptomCheck has_symptom, Duration detection_time = {});

  void record_view(const ClusterView& view);
  /// Returns 1 if the last replacement has helped, and four times more for each consecutive one that has not.
  [[nodiscard]] int get_delay_factor() const { return delay_factor_; }
  /// Returns how long `member` has had the symptom without interruption.
  [[nodiscard]] Duration get_symptom_duration(const NodeView& member) const;

 private:
  const TimePoint& now_;
  const SymptomCheck has_symptom_;
  const Duration symptom_free_duration_;
  std::map<std::string, TimePoint> symptom_times_;  ///< By member: when it last had the symptom.
  std::map<std::string, TimePoint> onset_times_;    ///< Of the members that had the symptom in the last view.
  TimePoint last_symptom_time_;
  int delay_factor_ = 1;
};

}  // namespace rwal
