#include "replica/failover/symptom_backoff.h"

#include <algorithm>

namespace rwal {
namespace {

using namespace std::chrono_literals;

/// Covers an epoch change and the reconnection of the clients, whose load may cause a symptom.
constexpr Duration kChangeDuration = 3s;

/// A symptom must last for `delay + (factor - 1) * backoff_step`, and have a remedy for the last `delay` of
/// that. The factor is multiplied by `backoff_growth` with each change after which the symptom returns.
struct SymptomRule {
  Duration delay{};
  Duration backoff_step{};
  int max_factor = 1;
  int backoff_growth = 4;
  Duration reset_delay = kChangeDuration;  ///< The factor returns to 1 after this long without the symptom.
  bool counts_from_change = false;         ///< Instead of from the onset of the symptom.
};

SymptomRule get_symptom_rule(SymptomKind kind, Duration timeout) {
  // A slow disk differs from a stalled one only in that it reports no stall for longer than `timeout`.
  const Duration stall_delay = std::max<Duration>(1s, 2 * timeout);
  const Duration acknowledgment_timeout = kAcknowledgmentTimeoutFactor * timeout;
  // Nothing is confirmed during a stall, so those delays have a limit of about 32 times `timeout`.
  switch (kind) {
    case SymptomKind::kStalledDisk:
      return {0s, timeout, 32};
    case SymptomKind::kLastingStall:
      return {stall_delay, timeout, 32};
    case SymptomKind::kNoHandover:
      return {stall_delay + timeout, timeout, 32};
    case SymptomKind::kNoAcknowledgment:
      return {0s, acknowledgment_timeout, 8, 4, kChangeDuration + acknowledgment_timeout};
    case SymptomKind::kRecurringDelays:
      // The measurements of these and of a link already span time. The delay lets those of other nodes
      // arrive.
      return {timeout, 1s, 1024, 4, 10s};
    case SymptomKind::kSlowDisk:
      return {1s, 1s, 1024};
    case SymptomKind::kSlowLink:
      // Congestion everywhere looks the same. The second change follows soon, because the first may have
      // replaced the wrong member. Any four changes span more than 10 minutes.
      return {250ms, 250ms, 2000, 20, 10min, /*counts_from_change=*/true};
    default:
      return {};
  }
}

}  // namespace

void SymptomBackoff::record_symptoms(const std::optional<ActiveEpoch>& active,
                                     std::span<const Symptom> symptoms) {
  bool has_pair_changed = false;
  if (active && !active->standbys.empty()) {
    const std::pair pair(active->primary.node, active->get_standby().node);
    has_pair_changed = std::exchange(pair_, pair) != pair;
  }
  for (const Symptom& symptom : symptoms) states_.try_emplace(symptom.kind);
  for (auto& [kind, state] : states_) update_state(kind, state, has_pair_changed, symptoms);
}

void SymptomBackoff::update_state(SymptomKind kind, State& state, bool has_pair_changed,
                                  std::span<const Symptom> symptoms) const {
  const SymptomRule rule = get_symptom_rule(kind, options_.failure_timeout);
  state.had_remedy &= state.onset_time.has_value() || now_ - state.last_time < kChangeDuration;
  if (has_pair_changed && std::exchange(state.had_remedy, false)) {
    state.factor = std::min(rule.backoff_growth * state.factor, rule.max_factor);
    state.change_time = now_;
  }
  bool is_present = false;
  bool can_act = false;
  for (const Symptom& symptom : symptoms) {
    if (symptom.kind != kind) continue;
    is_present = true;
    state.had_remedy |= symptom.remedy.has_value();
    can_act |= symptom.remedy && symptom.is_actionable;
  }
  if (has_pair_changed || !is_present) state.onset_time.reset();
  if (has_pair_changed || !can_act) state.remedy_time.reset();
  if (!state.onset_time && now_ - state.last_time >= rule.reset_delay) state.factor = 1;
  if (is_present) state.last_time = now_;
  if (is_present) state.onset_time = state.onset_time.value_or(now_);
  if (can_act) state.remedy_time = state.remedy_time.value_or(now_);
}

bool SymptomBackoff::is_due(const Symptom& symptom) const {
  const State& state = states_.at(symptom.kind);
  const SymptomRule rule = get_symptom_rule(symptom.kind, options_.failure_timeout);
  const TimePoint start_time = rule.counts_from_change ? state.change_time : state.onset_time.value_or(now_);
  return state.remedy_time && now_ - *state.remedy_time >= rule.delay + symptom.extra_delay &&
         now_ - start_time >= rule.delay + (state.factor - 1) * rule.backoff_step;
}

}  // namespace rwal
