#pragma once

#include "replica/failover/cluster_view.h"

namespace rwal {

/// Limits how often a member is replaced for its link. Each replacement is a trial, because the congestion
/// may be everywhere. The delay before the next trial grows until one is shown to have helped.
class TrialBackoff {
 public:
  explicit TrialBackoff(const TimePoint& now) : now_(now) {}

  /// Records a proposal to replace `suspect`. All proposals in one `active_epoch` are one trial.
  void record_trial(Epoch active_epoch, const std::string& suspect);
  /// On the primary. Ends the delay if the suspect's link stays slow while that of the new pair is not.
  void evaluate_trial(const ClusterView& view);
  /// Continues from the state of the primary, which this node may succeed.
  void adopt_trial(const LinkTrial& trial);

  [[nodiscard]] bool allows_trial(Epoch active_epoch) const;
  [[nodiscard]] LinkTrial get_trial() const { return {epoch_, suspect_, trial_count_, now_ - trial_time_}; }

 private:
  [[nodiscard]] Duration get_delay() const;

  const TimePoint& now_;
  Epoch epoch_;
  std::string suspect_;
  uint64_t trial_count_ = 0;
  TimePoint trial_time_;
  TimePoint inconclusive_time_;  ///< When the suspect's link was last not the slower one.
};

}  // namespace rwal
