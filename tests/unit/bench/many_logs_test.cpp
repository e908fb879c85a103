#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <set>

#include "bench/log_latencies.h"
#include "bench/log_plan.h"
#include "bench/weighted_choice.h"

namespace rwal {
namespace {

BenchOptions create_platform_options(uint64_t seed) {
  return {.profile = {350'000, std::chrono::seconds(1)},
          .payload = {.seed = seed},
          .log_count = 1000,
          .hot_log_rate = 250'000,
          .client_count = 4};
}

Histogram create_histogram(uint64_t fast_count, uint64_t slow_count, Duration slow_latency = Duration(100)) {
  Histogram histogram;
  for (uint64_t index = 0; index < fast_count + slow_count; ++index)
    histogram.record_latency(index < fast_count ? Duration(1) : slow_latency);
  return histogram;
}

TEST(LogPlanTest, GivesZipfRatesAndAddsHotRateToColdestLog) {
  const std::vector<LogPlan> logs = plan_logs(create_platform_options(1));
  const double first_zipf_rate = 350'000 / 7.48547;
  EXPECT_TRUE(logs[0].is_hot);
  EXPECT_NEAR(logs[0].share * 600'000, 250'000 + first_zipf_rate / 1000, 1);
  EXPECT_NEAR(logs[1].share * 600'000, first_zipf_rate, 1);
  EXPECT_NEAR(logs[10].share * 600'000, first_zipf_rate / 10, 1);
  std::set<std::string> names;
  for (const LogPlan& log : logs) names.insert(log.log_name);
  EXPECT_EQ(names.size(), 1000U);
  EXPECT_THAT(names, testing::IsSupersetOf({"log-1", "log-1000"}));
  EXPECT_NE(plan_logs(create_platform_options(2))[0].log_name, logs[0].log_name);
}

TEST(LogPlanTest, GivesEachLogItsRateAndWritersAndSpreadsHotLogOverAllClients) {
  const BenchOptions options = create_platform_options(1);
  const std::vector<LogPlan> logs = plan_logs(options);
  std::vector<double> shares(logs.size());
  std::vector<size_t> writer_counts(logs.size());
  std::set<size_t> hot_clients;
  for (const GeneratorPlan& plan : plan_log_generators(options, logs, 32)) {
    EXPECT_EQ(plan.profile.rate, 600'000);
    EXPECT_EQ(plan.network_thread_count, 1U);
    for (size_t index = 0; index < plan.writer_weights.size(); ++index) {
      const uint32_t log_index = plan.writer_log_indexes.at(index);
      shares[log_index] += plan.writer_weights[index];
      ++writer_counts[log_index];
      if (logs[log_index].is_hot) hot_clients.insert(plan.client_index);
    }
  }
  EXPECT_EQ(hot_clients.size(), 4U);
  for (size_t index = 0; index < logs.size(); ++index) {
    EXPECT_NEAR(shares[index], logs[index].share, 1e-12);
    EXPECT_EQ(writer_counts[index], index == 0 ? 64U : 2U);
  }
}

TEST(LogPlanTest, DividesLogsAndRateAmongParts) {
  BenchOptions options = create_platform_options(1);
  options.part_count = 4;
  std::multiset<std::string> names;
  std::vector<double> rates;
  for (options.part_number = 1; options.part_number <= options.part_count; ++options.part_number) {
    const std::vector<LogPlan> logs = plan_logs(options);
    for (const LogPlan& log : logs) names.insert(log.log_name);
    double& rate = rates.emplace_back();
    for (const GeneratorPlan& plan : plan_log_generators(options, logs, 32))
      rate += plan.share * plan.profile.rate;
  }
  EXPECT_EQ(names.size(), 1000U);
  EXPECT_EQ(std::set(names.begin(), names.end()).size(), 1000U);
  const auto is_third_of_zipf_rate = testing::DoubleNear(350'000.0 / 3, 100);
  EXPECT_THAT(rates, testing::ElementsAre(testing::DoubleNear(250'000, 100), is_third_of_zipf_rate,
                                          is_third_of_zipf_rate, is_third_of_zipf_rate));
}

TEST(WeightedChoiceTest, DrawsEachIndexInProportionToItsWeight) {
  const std::vector<double> weights{60, 0, 1, 25, 4, 10};
  const WeightedChoice choice(weights);
  FastRandom random(1);
  std::vector<double> counts(weights.size());
  for (int count = 0; count < 200'000; ++count) ++counts[choice.draw_index(random)];
  for (size_t index = 0; index < weights.size(); ++index)
    EXPECT_NEAR(counts[index], 2000 * weights[index], 4 * std::sqrt(2000 * weights[index]));
}

TEST(WorstLogTest, BusyLogDoesNotHideSlowPool) {
  const WorstLog worst = find_worst_log(std::vector{create_histogram(100'000, 0), create_histogram(6000, 0),
                                                    create_histogram(6000, 0), create_histogram(5000, 0),
                                                    create_histogram(4880, 120)});
  EXPECT_EQ(worst.p99, Duration(100));
  EXPECT_EQ(worst.log_index, 3U);
  EXPECT_EQ(worst.log_count, 2U);
}

TEST(WorstLogTest, RemainderJoinsLastPool) {
  const WorstLog worst = find_worst_log(
      std::vector{create_histogram(6000, 0), create_histogram(6000, 0), create_histogram(0, 10)});
  EXPECT_EQ(worst.p99, Duration(1));
  EXPECT_EQ(worst.log_count, 3U);
}

TEST(WorstLogTest, UnconfirmedCommitsOfOneLogMakeItInfinite) {
  const WorstLog worst = find_worst_log(
      std::vector{create_histogram(9000, 1000, kInfiniteLatency), create_histogram(9000, 1000)});
  EXPECT_EQ(worst.p99, std::nullopt);
  EXPECT_EQ(worst.log_index, 0U);
}

}  // namespace
}  // namespace rwal
