#include <gmock/gmock.h>

#include "bench/bench_options.h"

namespace rwal {
namespace {

using std::chrono::milliseconds;
using std::chrono::seconds;
using testing::DoubleNear;
using testing::Pointwise;

std::vector<double> count_arrivals(const RateProfile& profile, double share, Duration interval) {
  std::vector<double> counts(profile.duration / interval);
  ArrivalSchedule schedule(profile, share, 1);
  while (const auto time = schedule.draw_arrival_time()) ++counts.at(*time / interval);
  return counts;
}

TEST(ArrivalScheduleTest, HasMeanAndVarianceOfPoissonProcess) {
  double sum = 0;
  double squared_deviation_sum = 0;
  for (const double count : count_arrivals({.rate = 40'000, .duration = seconds(10)}, 0.5, milliseconds(1))) {
    sum += count;
    squared_deviation_sum += (count - 20) * (count - 20);
  }
  EXPECT_NEAR(sum / 10'000, 20, 0.2);
  EXPECT_NEAR(squared_deviation_sum / 10'000, 20, 1);
}

TEST(ArrivalScheduleTest, FollowsStartRateAndRamp) {
  const RateProfile profile{.rate = 50'000,
                            .duration = seconds(4),
                            .start_rate = 10'000,
                            .start_duration = seconds(1),
                            .ramp_duration = seconds(2)};
  EXPECT_THAT(count_arrivals(profile, 1, seconds(1)), Pointwise(DoubleNear(1000), {1e4, 2e4, 4e4, 5e4}));
}

TEST(ArrivalScheduleTest, EndsEachIntervalWithBurst) {
  const RateProfile profile{.rate = 10'000,
                            .duration = seconds(4),
                            .burst_rate = 50'000,
                            .burst_duration = seconds(1),
                            .burst_interval = seconds(2)};
  EXPECT_THAT(count_arrivals(profile, 1, seconds(1)), Pointwise(DoubleNear(1000), {1e4, 5e4, 1e4, 5e4}));
}

TEST(GeneratorPlanTest, DividesWholeLoadAndAllConnections) {
  const auto plans = plan_generators(
      {.profile = {4e6, seconds(1)}, .connection_count = 10'000, .light_writer_share = 0.01}, 32);
  ASSERT_EQ(plans.size(), 9U);
  size_t writer_count = 0;
  for (const GeneratorPlan& plan : plans) {
    EXPECT_NEAR(plan.share, plan.role == GeneratorRole::kLight ? 0.01 : 0.99 / 8, 1e-4);
    EXPECT_EQ(plan.first_writer_index, writer_count);
    writer_count += plan.writer_weights.size();
  }
  EXPECT_EQ(writer_count, 10'001U);
}

TEST(GeneratorPlanTest, GivesEachClosedLoopThreadAnOutstandingCommit) {
  const auto plans = plan_generators({.outstanding_count = 3}, 32);
  EXPECT_EQ(plans.size(), 3U);
  EXPECT_THAT(plans, testing::Each(testing::Field(&GeneratorPlan::outstanding_count, 1)));
}

TEST(BenchOptionsTest, NamesInvalidOption) {
  const RateProfile profile{1000, seconds(1)};
  EXPECT_TRUE(validate_bench_options({.profile = profile}));
  const std::vector<std::pair<std::string, BenchOptions>> cases = {
      {"--rate", {.profile = {0, seconds(1)}}},
      {"--duration", {.profile = {1000}}},
      {"--start-duration", {.profile = {1000, seconds(1), 10, seconds(2)}}},
      {"--burst-interval", {.profile = {.rate = 1, .duration = seconds(1), .burst_interval = {}}}},
      {"--connections", {.profile = profile, .connection_count = 0}},
      {"--closed-loop", {.profile = profile, .outstanding_count = 1}},
      {"--min-records", {.profile = profile, .payload = {.min_record_count = 7}}},
      {"--record-size", {.profile = profile, .payload = {.record_bytes = kGiB}}},
      {"--timeline-interval", {.profile = profile, .timeline_interval = {}}}};
  for (const auto& [name, options] : cases) {
    const auto result = validate_bench_options(options);
    ASSERT_FALSE(result) << name;
    EXPECT_THAT(result.error().message, testing::HasSubstr(name));
  }
}

}  // namespace
}  // namespace rwal
