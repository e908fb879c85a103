#include "replica/failover/replacement_backoff.h"

#include <algorithm>

namespace rwal {
namespace {

/// A replacement has helped once no member has had the symptom for this long. It covers the reconnection of
/// the clients, whose load may cause the symptom.
constexpr Duration kSymptomFreeDuration = std::chrono::seconds(3);
constexpr int kMaxDelayFactor = 1024;

}  // namespace

ReplacementBackoff::ReplacementBackoff(const TimePoint& now, SymptomCheck has_symptom,
                                       Duration detection_time)
    : now_(now),
      has_symptom_(std::move(has_symptom)),
      symptom_free_duration_(kSymptomFreeDuration + detection_time) {}

void ReplacementBackoff::record_view(const ClusterView& view) {
  const std::optional<ActiveEpoch>& active = view.get_self().state.active;
  if (!active) return;
  const auto is_member = [&](const std::string& node) { return active->find_member(node) != nullptr; };
  std::erase_if(symptom_times_,
                [&](const auto& entry) { return now_ - entry.second >= symptom_free_duration_; });
  if (std::erase_if(symptom_times_, [&](const auto& entry) { return !is_member(entry.first); }) > 0)
    delay_factor_ = std::min(4 * delay_factor_, kMaxDelayFactor);
  if (now_ - last_symptom_time_ >= symptom_free_duration_) delay_factor_ = 1;
  std::map<std::string, TimePoint> onset_times;
  for (const NodeView* member : view.get_nodes()) {
    for (const NodeView* spare : view.get_nodes()) {
      if (!is_member(member->member.node) || is_member(spare->member.node) || !has_symptom_(*member, *spare))
        continue;
      last_symptom_time_ = symptom_times_[member->member.node] = now_;
      onset_times[member->member.node] = now_ - get_symptom_duration(*member);
    }
  }
  onset_times_ = std::move(onset_times);
}

Duration ReplacementBackoff::get_symptom_duration(const NodeView& member) const {
  const auto onset = onset_times_.find(member.member.node);
  return onset == onset_times_.end() ? Duration{} : now_ - onset->second;
}

}  // namespace rwal
