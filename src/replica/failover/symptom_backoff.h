#pragma once

#include <array>
#include <map>
#include <span>

#include "replica/failover/symptom.h"

namespace rwal {

/// Decides how long a symptom must last. The delay grows while epoch changes only move the symptom to another
/// member. Each node observes that for itself, so the delay outlasts a change of primary.
class SymptomBackoff {
 public:
  SymptomBackoff(const ReplicaOptions& options, const TimePoint& now) : options_(options), now_(now) {}

  /// `symptoms` are all current ones.
  void record_symptoms(const std::optional<ActiveEpoch>& active, std::span<const Symptom> symptoms);
  /// Ends the backoff of `kind`, because its last change has been shown to help.
  void reset_factor(SymptomKind kind) { get_state(kind).factor = 1; }
  /// Starts the delays of all symptoms again.
  void restart_delays();

  /// `symptom` must be among those of the last `record_symptoms`.
  [[nodiscard]] bool is_due(const Symptom& symptom) const;
  /// Returns how long `node` has had the symptom, with or without a remedy.
  [[nodiscard]] Duration get_duration(SymptomKind kind, const std::string& node) const;

 private:
  struct Occurrence {
    TimePoint onset_time;
    std::optional<TimePoint> remedy_time;  ///< Since when it has had a remedy without interruption.
    TimePoint last_time;
    bool had_remedy = false;
    bool is_current = false;
  };

  struct State {
    int factor = 1;
    TimePoint change_time;  ///< When `factor` last grew.
    TimePoint last_time;
    std::map<std::string, Occurrence> occurrences;  ///< By `Symptom::node`. The current and the recent ones.
  };

  /// Ends the occurrences that `symptoms` lacks, and updates the factor.
  void update_state(SymptomKind kind, bool has_pair_changed, std::span<const Symptom> symptoms);
  [[nodiscard]] State& get_state(SymptomKind kind) { return states_.at(static_cast<size_t>(kind)); }
  [[nodiscard]] const State& get_state(SymptomKind kind) const {
    return states_.at(static_cast<size_t>(kind));
  }

  const ReplicaOptions& options_;
  const TimePoint& now_;
  std::pair<std::string, std::string> pair_;  ///< The primary and the standby at the last call.
  std::array<State, kSymptomKindCount> states_;
};

}  // namespace rwal
