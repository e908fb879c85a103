#pragma once

#include <deque>
#include <map>

#include "bench/histogram.h"
#include "rwal/outcome.h"

namespace rwal {

/// The outcome of one arrival.
struct LoadSample {
  Duration arrival_time{};
  Duration outcome_time{};
  OutcomeKind kind = OutcomeKind::kConfirmed;
  ErrorCode reason{};  ///< Set if refused.

  [[nodiscard]] Duration get_latency() const {
    return kind == OutcomeKind::kConfirmed ? outcome_time - arrival_time : kInfiniteLatency;
  }
};

struct TimelineInterval {
  Duration start_time{};
  uint64_t offered_count = 0;       ///< Arrivals in the interval.
  uint64_t confirmed_count = 0;     ///< Confirmations in the interval.
  Percentiles latency;              ///< Of the arrivals.
  Duration max_confirmation_gap{};  ///< Of the gaps that end in the interval.
};

struct LoadSummary {
  uint64_t offered_count = 0;
  uint64_t confirmed_count = 0;
  uint64_t refused_count = 0;
  uint64_t unknown_count = 0;
  std::map<ErrorCode, uint64_t> refusal_counts;
  double confirmed_per_second = 0;
  Percentiles latency;  ///< An unconfirmed commit counts as infinite.
  Histogram latency_histogram;
  Duration max_outcome_latency{};
  Duration max_confirmation_gap{};
  Duration timeline_interval{};
  std::vector<TimelineInterval> timeline;
};

/// Finds the longest gaps between times that are recorded slightly out of order. Exact above 250 us.
class GapTracker {
 public:
  explicit GapTracker(Duration interval) : interval_(interval) {}

  void record_time(Duration time);
  /// Returns the longest gap that ends in each interval, with those after time zero and before `end_time`.
  [[nodiscard]] std::vector<Duration> list_max_gaps(Duration end_time) const;

 private:
  struct Bucket {
    Duration first_time = Duration::max();
    Duration last_time = Duration::min();
  };

  void close_oldest_bucket();
  void record_gap(Duration end_time);

  Duration interval_;
  std::deque<Bucket> buckets_;
  size_t closed_count_ = 0;
  Duration last_closed_time_{};
  std::vector<Duration> max_gaps_;
};

/// Aggregates samples. Only the timeline's rows grow with the length of the run. Not thread-safe.
class LoadStatistics {
 public:
  /// `timeout` bounds how long after its arrival a sample is recorded. The overall latency leaves out
  /// arrivals before `warmup`.
  LoadStatistics(Duration timeline_interval, Duration timeout, Duration warmup = {});

  void record_sample(const LoadSample& sample);
  /// `duration` is the time for which load was offered.
  [[nodiscard]] LoadSummary create_summary(Duration duration) const;
  /// Rewrites a line on standard error, if that is a terminal and the line is out of date.
  void print_progress(Duration now);
  static void clear_progress();

 private:
  /// Extends the timeline through `time`, and returns the index of its interval.
  size_t extend_timeline(Duration time);

  Duration warmup_;
  size_t max_open_count_;
  LoadSummary totals_;
  Histogram latencies_;
  std::deque<Histogram> open_histograms_;  ///< Of the last intervals of the timeline.
  GapTracker confirmation_gaps_;
  Duration last_arrival_time_{};
  Duration last_confirmation_time_{};
  Duration progress_time_{};
  uint64_t progress_confirmed_count_ = 0;
};

}  // namespace rwal
