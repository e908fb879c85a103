#include "replica/failover/symptom_backoff.h"

#include <algorithm>

namespace rwal {
namespace {

/// An epoch change within this time after a symptom counts as its replacement.
constexpr Duration kOccurrenceLifetime = std::chrono::seconds(3);

}  // namespace

void SymptomBackoff::record_symptoms(const std::optional<ActiveEpoch>& active,
                                     std::span<const Symptom> symptoms) {
  bool has_pair_changed = false;
  if (active && !active->standbys.empty()) {
    const std::pair pair(active->primary.node, active->get_standby().node);
    has_pair_changed = std::exchange(pair_, pair) != pair;
  }
  for (size_t index = 0; index < states_.size(); ++index) {
    if (const State& state = states_.at(index); !state.occurrences.empty() || state.factor > 1)
      update_state(static_cast<SymptomKind>(index), has_pair_changed, symptoms);
  }
  for (const Symptom& symptom : symptoms) {
    State& state = get_state(symptom.kind);
    Occurrence& occurrence = state.occurrences[symptom.node];
    if (!occurrence.is_current)
      occurrence = {.onset_time = now_, .had_remedy = occurrence.had_remedy, .is_current = true};
    occurrence.had_remedy |= symptom.remedy.has_value();
    if (!symptom.remedy || !symptom.is_actionable) {
      occurrence.remedy_time.reset();
    } else if (!occurrence.remedy_time) {
      occurrence.remedy_time = now_;
    }
    state.last_time = occurrence.last_time = now_;
  }
}

void SymptomBackoff::update_state(SymptomKind kind, bool has_pair_changed,
                                  std::span<const Symptom> symptoms) {
  State& state = get_state(kind);
  const SymptomRule rule = get_symptom_rule(kind, options_);
  std::erase_if(state.occurrences, [&](const auto& entry) {
    return !entry.second.is_current && now_ - entry.second.last_time >= kOccurrenceLifetime;
  });
  bool is_replaced = false;
  std::erase_if(state.occurrences, [&](const auto& entry) {
    const bool has_left = has_pair_changed && entry.first != pair_.first && entry.first != pair_.second;
    is_replaced |= has_left && entry.second.had_remedy;
    return has_left;
  });
  if (is_replaced) {
    state.factor = std::min(rule.backoff_growth * state.factor, rule.max_factor);
    state.change_time = now_;
  }
  for (auto& [node, occurrence] : state.occurrences) {
    occurrence.is_current &= std::ranges::any_of(symptoms, [&, &name = node](const Symptom& symptom) {
      return symptom.kind == kind && symptom.node == name;
    });
    if (occurrence.is_current) state.last_time = now_;
  }
  if (now_ - state.last_time >= rule.reset_delay) state.factor = 1;
}

void SymptomBackoff::restart_delays() {
  for (State& state : states_) {
    for (auto& [node, occurrence] : state.occurrences) occurrence.remedy_time.reset();
  }
}

bool SymptomBackoff::is_due(const Symptom& symptom) const {
  const State& state = get_state(symptom.kind);
  const SymptomRule rule = get_symptom_rule(symptom.kind, options_);
  const Occurrence& occurrence = state.occurrences.at(symptom.node);
  const TimePoint start_time = rule.counts_from_change ? state.change_time : occurrence.onset_time;
  return occurrence.remedy_time && now_ - *occurrence.remedy_time >= rule.delay + symptom.extra_delay &&
         now_ - start_time >= rule.delay + (state.factor - 1) * rule.backoff_step;
}

Duration SymptomBackoff::get_duration(SymptomKind kind, const std::string& node) const {
  const auto& occurrences = get_state(kind).occurrences;
  const auto entry = occurrences.find(node);
  return entry != occurrences.end() && entry->second.is_current ? now_ - entry->second.onset_time
                                                                : Duration{};
}

}  // namespace rwal
