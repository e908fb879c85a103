#pragma once

#include <span>

#include "replica/failover/symptom.h"

namespace rwal {

/// A standby that has acknowledged nothing for this many times `failure_timeout` has a symptom.
inline constexpr int kAcknowledgmentTimeoutFactor = 4;

/// Decides how long a symptom must last. The delay grows while epoch changes only move the symptom to another
/// member. Each node observes that for itself, so the delay outlasts a change of primary.
class SymptomBackoff {
 public:
  SymptomBackoff(const ReplicaOptions& options, const TimePoint& now) : options_(options), now_(now) {}

  /// `symptoms` are all current ones.
  void record_symptoms(const std::optional<ActiveEpoch>& active, std::span<const Symptom> symptoms);
  /// Ends the backoff of `kind`, because its last change has been shown to help.
  void reset_factor(SymptomKind kind) { states_[kind].factor = 1; }
  void restart_delays() {
    for (auto& [kind, state] : states_) state.remedy_time.reset();
  }

  /// `symptom` must be among those of the last `record_symptoms`.
  [[nodiscard]] bool is_due(const Symptom& symptom) const;

 private:
  struct State {
    std::optional<TimePoint> onset_time;   ///< Since when the current pair has had the symptom.
    std::optional<TimePoint> remedy_time;  ///< Since when this node could have acted on it.
    TimePoint last_time;
    bool had_remedy = false;  ///< With the current pair.
    int factor = 1;
    TimePoint change_time;  ///< When `factor` last grew.
  };

  void update_state(SymptomKind kind, State& state, bool has_pair_changed,
                    std::span<const Symptom> symptoms) const;

  const ReplicaOptions& options_;
  const TimePoint& now_;
  std::pair<std::string, std::string> pair_;  ///< The primary and the standby at the last call.
  std::map<SymptomKind, State> states_;       ///< Of the current and the recent symptoms.
};

}  // namespace rwal
