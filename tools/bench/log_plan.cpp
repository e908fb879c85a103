#include "bench/log_plan.h"

#include <algorithm>
#include <numeric>

namespace rwal {
namespace {

constexpr uint64_t kDefaultLogWriterCount = 2;
constexpr uint64_t kHotLogWriterCount = 64;

/// Returns `count` shares that total 1.
std::vector<double> list_zipf_shares(uint64_t count, bool is_uniform = false) {
  std::vector<double> shares(count);
  for (size_t index = 0; index < count; ++index)
    shares[index] = is_uniform ? 1 : 1 / static_cast<double>(index + 1);
  const double total = std::accumulate(shares.begin(), shares.end(), 0.0);
  for (double& share : shares) share /= total;
  return shares;
}

/// A ramp or a burst scales the hot log's rate like that of the others.
RateProfile add_hot_rate(RateProfile profile, double hot_log_rate) {
  const double factor = profile.rate > 0 ? 1 + hot_log_rate / profile.rate : 1;
  profile.start_rate *= factor;
  profile.burst_rate *= factor;
  profile.rate += hot_log_rate;
  return profile;
}

/// Gives each of `logs`, the busiest first, to the part with the lowest rate so far. Returns this process's.
std::vector<LogPlan> select_part(const BenchOptions& options, const std::vector<LogPlan>& logs) {
  std::vector<double> part_shares(options.part_count);
  std::vector<LogPlan> selected_logs;
  for (const LogPlan& log : logs) {
    const auto part_share = std::ranges::min_element(part_shares);
    *part_share += log.share;
    if (std::cmp_equal(part_share - part_shares.begin() + 1, options.part_number))
      selected_logs.push_back(log);
  }
  return selected_logs;
}

}  // namespace

std::vector<LogPlan> plan_logs(const BenchOptions& options) {
  const double hot_share =
      options.hot_log_rate > 0 ? options.hot_log_rate / (options.profile.rate + options.hot_log_rate) : 0;
  std::vector<LogPlan> logs(options.log_count);
  for (size_t index = 0; index < logs.size(); ++index)
    logs[index].log_name = fmt::format("log-{}", index + 1);
  // `std::shuffle` differs between standard libraries.
  FastRandom random(options.payload.seed);
  for (size_t index = 1; index < logs.size(); ++index) std::swap(logs[index], logs[random() % (index + 1)]);
  const std::vector<double> shares = list_zipf_shares(logs.size());
  for (size_t index = 0; index < logs.size(); ++index) logs[index].share = shares[index] * (1 - hot_share);
  logs.back().share += hot_share;
  logs.back().is_hot = hot_share > 0;
  std::ranges::stable_sort(logs, std::greater(), &LogPlan::share);
  logs = select_part(options, logs);
  for (size_t index = 0; index < logs.size(); ++index)
    logs[index].client_index = index % options.client_count;
  return logs;
}

std::vector<GeneratorPlan> plan_log_generators(const BenchOptions& options, const std::vector<LogPlan>& logs,
                                               uint64_t core_count) {
  const size_t threads_per_client = select_threads_per_client(options, core_count);
  std::vector<GeneratorPlan> plans(
      options.client_count * threads_per_client,
      {.profile = add_hot_rate(options.profile, options.hot_log_rate),
       .network_thread_count = select_network_thread_count(options, core_count)});
  for (size_t index = 0; index < plans.size(); ++index)
    plans[index].client_index = index / threads_per_client;
  const uint64_t writer_count = options.writer_count != 0 ? options.writer_count : kDefaultLogWriterCount;
  for (uint32_t log_index = 0; log_index < logs.size(); ++log_index) {
    const LogPlan& log = logs[log_index];
    const std::span candidates =
        log.is_hot ? std::span(plans)
                   : std::span(plans).subspan(log.client_index * threads_per_client, threads_per_client);
    for (const double share :
         list_zipf_shares(log.is_hot ? kHotLogWriterCount : writer_count, options.is_round_robin)) {
      GeneratorPlan& plan = *std::ranges::min_element(candidates, {}, &GeneratorPlan::share);
      plan.share += plan.writer_weights.emplace_back(share * log.share);
      plan.writer_log_indexes.push_back(log_index);
    }
  }
  std::erase_if(plans, [](const GeneratorPlan& plan) { return plan.writer_weights.empty(); });
  uint32_t writer_index = 0;
  for (size_t index = 0; index < plans.size(); ++index) {
    plans[index].outstanding_count = (options.outstanding_count + index) / plans.size();
    plans[index].first_writer_index = writer_index;
    writer_index += plans[index].writer_weights.size();
  }
  return plans;
}

}  // namespace rwal
