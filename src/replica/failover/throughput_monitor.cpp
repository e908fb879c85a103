#include "replica/failover/throughput_monitor.h"

#include <cmath>

namespace rwal {
namespace {

constexpr Duration kRateSampleInterval = std::chrono::milliseconds(100);
constexpr double kRateAveragingSeconds = 0.4;
constexpr double kUsualRateRiseSeconds = 2;
constexpr double kUsualRateFallSeconds = 30;
/// A link that carries less than this share of the usual rate has become slower.
constexpr double kMinUsualRateShare = 2.0 / 3;
/// A log with a shorter queue does not fill a link by itself.
constexpr double kMinOwnQueueBytes = 256 * kKiB;
constexpr double kMinLargeWindowBytes = 64 * kKiB;
/// The start of such a load overflows the queues of a link.
constexpr double kMinRiseFactor = 1.5;
/// A link that carries less is faulty, whatever the load.
constexpr double kMinSaturatedRate = 8e6;

/// The clients reconnect during this time, so the measurement of a trial starts after it.
constexpr Duration kTrialSettlingTime = std::chrono::milliseconds(500);
constexpr Duration kTrialDuration = std::chrono::milliseconds(2500);
constexpr Duration kReturnTimeout = std::chrono::seconds(20);
/// A trial has failed if its rate is between these shares of the previous one. Below, the load has ended.
constexpr double kMinFailedRateShare = 0.25;
constexpr double kMaxFailedRateShare = 0.8;

double compute_rate_average(double average, double sample, double seconds, double averaging_seconds) {
  return std::lerp(sample, average, std::exp(-seconds / averaging_seconds));
}

}  // namespace

void ThroughputMonitor::record_log_end(uint64_t offset) {
  offset_ = offset;
  if (now_ - sample_time_ < kRateSampleInterval) return;
  const bool is_first_sample = sample_time_ == TimePoint{};
  const double seconds = to_seconds(now_ - std::exchange(sample_time_, now_));
  const uint64_t byte_count = subtract_saturating(offset, std::exchange(sample_offset_, offset));
  const double sample = is_first_sample ? 0 : static_cast<double>(byte_count) / seconds;
  rate_ = compute_rate_average(rate_, sample, seconds, kRateAveragingSeconds);
  usual_rate_ = compute_rate_average(usual_rate_, rate_, seconds,
                                     rate_ > usual_rate_ ? kUsualRateRiseSeconds : kUsualRateFallSeconds);
}

void ThroughputMonitor::record_members(NodePair members, bool is_trial_due) {
  if (!trial_ && !is_trial_due) return;
  PairNames names(members.primary->member.node, members.standby->member.node);
  if (trial_ && trial_->previous_pair != names) {
    if (!trial_->start_time && now_ - trial_->due_time < kTrialDuration) trial_->start_time = now_;
    if (trial_->start_time && now_ - *trial_->start_time < kReturnTimeout) {
      evaluate_trial(*trial_);
      if (trial_->has_failed || now_ - *trial_->start_time < kTrialDuration) return;
    }
    trial_.reset();
  }
  if (is_trial_due) {
    trial_ = Trial{.previous_pair = std::move(names), .previous_rate = rate_, .due_time = now_};
  } else if (trial_ && (trial_->start_time || now_ - trial_->due_time >= kTrialDuration)) {
    trial_.reset();
  }
}

void ThroughputMonitor::evaluate_trial(Trial& trial) const {
  const Duration elapsed = now_ - trial.start_time.value();
  if (elapsed <= kTrialSettlingTime) trial.start_offset = offset_;
  if (elapsed < kTrialDuration || trial.has_failed) return;
  const double rate = static_cast<double>(subtract_saturating(offset_, trial.start_offset)) /
                      to_seconds(elapsed - kTrialSettlingTime);
  // The random variation of a light load says nothing about the pair.
  trial.has_failed = trial.previous_rate * to_seconds(kTrialDuration) >= 16 * kMinOwnQueueBytes &&
                     rate > kMinFailedRateShare * trial.previous_rate &&
                     rate < kMaxFailedRateShare * trial.previous_rate;
}

LinkLoad ThroughputMonitor::classify_link_load(NodePair members) const {
  const LinkHealth link = members.get_link();
  const bool is_heavy = rate_ * to_seconds(link.round_trip) >= kMinLargeWindowBytes;
  const Duration queue_time = link.stream_delay - link.round_trip;
  const bool has_own_queue =
      queue_time > link.round_trip / 2 && rate_ * to_seconds(queue_time) >= kMinOwnQueueBytes;
  // TCP finds the capacity by losses. It could not keep a large window if they were frequent.
  const bool loses_packets = get_link_delay(*members.primary, *members.standby) > link.stream_delay;
  const bool is_rising = rate_ >= kMinRiseFactor * usual_rate_;
  if (rate_ >= std::max(kMinSaturatedRate, kMinUsualRateShare * usual_rate_) &&
      (loses_packets ? is_heavy || is_rising : has_own_queue))
    return LinkLoad::kSaturated;
  return is_heavy ? LinkLoad::kHeavy : LinkLoad::kLight;
}

std::optional<NodePair> ThroughputMonitor::find_faster_previous_pair(const ClusterView& view) const {
  if (!trial_ || !trial_->has_failed) return std::nullopt;
  return view.find_healthy_pair(trial_->previous_pair.first, trial_->previous_pair.second);
}

}  // namespace rwal
