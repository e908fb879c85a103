#include <gmock/gmock.h>

#include "bench/load_statistics.h"

namespace rwal {
namespace {

using std::chrono::milliseconds;
using std::chrono::seconds;

TEST(HistogramTest, RoundsPercentilesUpByLessThanOnePercent) {
  for (Duration latency(1); latency < seconds(100); latency += latency / 7 + Duration(1)) {
    Histogram histogram;
    histogram.record_latency(latency);
    histogram.record_latency(seconds(200));
    EXPECT_GE(histogram.get_percentiles().p50, latency);
    EXPECT_LE(histogram.get_percentiles().p50, latency + latency / 100);
    EXPECT_EQ(histogram.get_percentiles().max, seconds(200));
  }
}

TEST(HistogramTest, OmitsPercentilesThatIncludeInfiniteLatency) {
  Histogram finite;
  for (int index = 0; index < 99; ++index) finite.record_latency(milliseconds(1));
  Histogram merged;
  EXPECT_EQ(merged.get_percentiles().p50, std::nullopt);
  merged.record_latency(kInfiniteLatency);
  merged.merge_histogram(finite);
  EXPECT_EQ(merged.get_percentiles().p99, milliseconds(1));
  EXPECT_EQ(merged.get_percentiles().p99_9, std::nullopt);
  EXPECT_EQ(merged.get_percentiles().max, std::nullopt);
}

TEST(GapTrackerTest, FindsLongestGapAmongUnorderedTimes) {
  GapTracker tracker(seconds(30));
  for (const int time : {10, 500, 200, 30, 510}) tracker.record_time(milliseconds(time));
  EXPECT_EQ(tracker.list_max_gaps(milliseconds(510)), std::vector<Duration>{milliseconds(300)});
  EXPECT_EQ(tracker.list_max_gaps(milliseconds(2510)), std::vector<Duration>{seconds(2)});
  tracker.record_time(milliseconds(60'510));
  EXPECT_EQ(tracker.list_max_gaps({}), (std::vector<Duration>{milliseconds(300), {}, seconds(60)}));
}

TEST(LoadStatisticsTest, CountsEachKindOfOutcome) {
  LoadStatistics statistics(seconds(1), seconds(3));
  statistics.record_sample({milliseconds(1), milliseconds(2)});
  statistics.record_sample({milliseconds(2), milliseconds(3)});
  statistics.record_sample({milliseconds(3), milliseconds(4), OutcomeKind::kRefused, ErrorCode::kLogFull});
  statistics.record_sample({milliseconds(4), milliseconds(3004), OutcomeKind::kUnknown});
  const LoadSummary summary = statistics.create_summary(seconds(2));
  EXPECT_EQ(summary.offered_count, 4U);
  EXPECT_EQ(summary.unknown_count, 1U);
  EXPECT_THAT(summary.refusal_counts, testing::ElementsAre(testing::Pair(ErrorCode::kLogFull, 1)));
  EXPECT_DOUBLE_EQ(summary.confirmed_per_second, 1);
  EXPECT_EQ(summary.latency.p50, milliseconds(1));
  EXPECT_EQ(summary.latency.p99, std::nullopt);
  EXPECT_EQ(summary.max_outcome_latency, seconds(3));
}

TEST(LoadStatisticsTest, AssignsLatencyToIntervalOfArrival) {
  LoadStatistics statistics(seconds(1), seconds(3));
  for (int index = 0; index < 100; ++index) {
    statistics.record_sample({seconds(index), seconds(index + 1) + milliseconds(index)});
  }
  const auto timeline = statistics.create_summary(seconds(100)).timeline;
  ASSERT_EQ(timeline.size(), 101U);
  for (int index = 0; index < 100; ++index) {
    EXPECT_EQ(timeline[index].latency.max, milliseconds(1000 + index));
    EXPECT_EQ(timeline[index].confirmed_count, index == 0 ? 0U : 1U);
  }
}

}  // namespace
}  // namespace rwal
