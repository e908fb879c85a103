#include "bench/load_statistics.h"

#include <unistd.h>

#include <algorithm>

namespace rwal {
namespace {

/// How long the threads that pass a sample on may delay it.
constexpr Duration kMaxRecordingDelay = std::chrono::seconds(10);
constexpr Duration kGapBucketWidth = std::chrono::microseconds(250);
constexpr size_t kMaxGapBucketCount = kMaxRecordingDelay / kGapBucketWidth;
constexpr Duration kProgressInterval = std::chrono::milliseconds(500);

void replace_terminal_line(std::string_view text) {
  if (isatty(STDERR_FILENO) != 0) fmt::print(stderr, "\r\033[K{}", text);
}

}  // namespace

void GapTracker::record_time(Duration time) {
  const size_t index = time / kGapBucketWidth;
  if (index < closed_count_) return;
  while (index >= closed_count_ + buckets_.size()) {
    buckets_.emplace_back();
    if (buckets_.size() > kMaxGapBucketCount) close_oldest_bucket();
  }
  Bucket& bucket = buckets_[index - closed_count_];
  bucket = {std::min(bucket.first_time, time), std::max(bucket.last_time, time)};
}

std::vector<Duration> GapTracker::list_max_gaps(Duration end_time) const {
  GapTracker closed = *this;
  while (!closed.buckets_.empty()) closed.close_oldest_bucket();
  closed.record_gap(end_time);
  return closed.max_gaps_;
}

void GapTracker::record_gap(Duration end_time) {
  const size_t index = end_time / interval_;
  if (index >= max_gaps_.size()) max_gaps_.resize(index + 1);
  max_gaps_[index] = std::max(max_gaps_[index], end_time - last_closed_time_);
}

void GapTracker::close_oldest_bucket() {
  if (const Bucket& bucket = buckets_.front(); bucket.first_time <= bucket.last_time) {
    record_gap(bucket.first_time);
    last_closed_time_ = bucket.last_time;
  }
  buckets_.pop_front();
  ++closed_count_;
}

LoadStatistics::LoadStatistics(Duration timeline_interval, Duration timeout, Duration warmup)
    : warmup_(warmup),
      max_open_count_((timeout + kMaxRecordingDelay) / timeline_interval + 2),
      totals_{.timeline_interval = timeline_interval},
      confirmation_gaps_(timeline_interval) {}

void LoadStatistics::record_sample(const LoadSample& sample) {
  const Duration outcome_latency = sample.outcome_time - sample.arrival_time;
  const Duration latency = sample.get_latency();
  switch (sample.kind) {
    case OutcomeKind::kConfirmed:
      ++totals_.confirmed_count;
      ++totals_.timeline[extend_timeline(sample.outcome_time)].confirmed_count;
      confirmation_gaps_.record_time(sample.outcome_time);
      last_confirmation_time_ = std::max(last_confirmation_time_, sample.outcome_time);
      break;
    case OutcomeKind::kRefused:
      ++totals_.refused_count;
      ++totals_.refusal_counts[sample.reason];
      break;
    case OutcomeKind::kUnknown:
      ++totals_.unknown_count;
      break;
  }
  ++totals_.offered_count;
  totals_.max_outcome_latency = std::max(totals_.max_outcome_latency, outcome_latency);
  last_arrival_time_ = std::max(last_arrival_time_, sample.arrival_time);
  if (sample.arrival_time >= warmup_) latencies_.record_latency(latency);

  const size_t index = extend_timeline(sample.arrival_time);
  const size_t closed_count = totals_.timeline.size() - open_histograms_.size();
  ++totals_.timeline[index].offered_count;
  if (index >= closed_count) {
    open_histograms_[index - closed_count].record_latency(latency);
  } else {
    // This process was paused. The stored percentiles omit the slowest samples, so they are withdrawn.
    totals_.timeline[index].latency = {};
  }
}

size_t LoadStatistics::extend_timeline(Duration time) {
  std::vector<TimelineInterval>& timeline = totals_.timeline;
  const size_t index = time / totals_.timeline_interval;
  while (index >= timeline.size()) {
    timeline.push_back({.start_time = std::ssize(timeline) * totals_.timeline_interval});
    open_histograms_.emplace_back();
    if (open_histograms_.size() > max_open_count_) {
      timeline[timeline.size() - open_histograms_.size()].latency =
          open_histograms_.front().get_percentiles();
      open_histograms_.pop_front();
    }
  }
  return index;
}

LoadSummary LoadStatistics::create_summary(Duration duration) const {
  LoadSummary summary = totals_;
  summary.confirmed_per_second =
      static_cast<double>(summary.confirmed_count) / to_seconds(std::max(duration, last_confirmation_time_));
  summary.latency = latencies_.get_percentiles();
  summary.latency_histogram = latencies_;
  const std::vector<Duration> max_gaps = confirmation_gaps_.list_max_gaps(last_arrival_time_);
  summary.max_confirmation_gap = std::ranges::max(max_gaps);
  for (size_t index = 0; index < std::min(max_gaps.size(), summary.timeline.size()); ++index) {
    summary.timeline[index].max_confirmation_gap = max_gaps[index];
  }
  size_t index = summary.timeline.size() - open_histograms_.size();
  for (const Histogram& histogram : open_histograms_) {
    summary.timeline[index++].latency = histogram.get_percentiles();
  }
  return summary;
}

void LoadStatistics::print_progress(Duration now) {
  if (now - progress_time_ < kProgressInterval) return;
  const double rate = static_cast<double>(totals_.confirmed_count - progress_confirmed_count_) /
                      to_seconds(now - progress_time_);
  replace_terminal_line(fmt::format("{:.1f} s  {:.0f}/s  confirmed {}  refused {}  unknown {}  p99 {}",
                                    to_seconds(now), rate, totals_.confirmed_count, totals_.refused_count,
                                    totals_.unknown_count, format_latency(latencies_.get_percentiles().p99)));
  progress_time_ = now;
  progress_confirmed_count_ = totals_.confirmed_count;
}

void LoadStatistics::clear_progress() { replace_terminal_line(""); }

}  // namespace rwal
