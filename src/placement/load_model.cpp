#include "placement/load_model.h"

#include <cmath>

#include "placement/role_planner.h"

namespace rwal {
namespace {

constexpr Duration kAveragingTime = std::chrono::seconds(3);
/// The planners see no smaller change of a rate, so noise cannot take it over one of their thresholds.
constexpr double kRateTolerance = 0.15;
/// After a larger change, they see the average for this long.
constexpr Duration kRateSettlingTime = 4 * kAveragingTime;
/// A new primary needs two reports for a sample, and that of an idle log sends none.
constexpr Duration kSampleTimeout = std::chrono::seconds(5);
/// A node is slow if three quarters of its logs exceed both margins above those of the median node.
constexpr int kSlowLatencyFactor = 2;
constexpr Duration kSlowLatencyMargin = std::chrono::microseconds(1500);
constexpr size_t kMinSampleCount = 3;
/// With less work than this multiple of the mean, a slow node has a fault, which the failover policy handles.
constexpr double kCongestedWorkFactor = 1.1;
/// About 1,000 batches per second. Less load slows no working node.
constexpr double kMinCongestedWork = 16e6;
/// Three consecutive rounds. A shorter burst moves nothing.
constexpr Duration kRoleCongestionTime = std::chrono::milliseconds(1500);
/// The latencies need this long to show the effect of a step.
constexpr Duration kRoleStepInterval = std::chrono::seconds(2);
constexpr Duration kReplicaCongestionTime = std::chrono::seconds(8);
constexpr Duration kJoinBalancingTime = std::chrono::seconds(20);
constexpr double kUnevenTrafficFactor = 1.3;
constexpr Duration kUnevenTrafficTime = std::chrono::minutes(5);
constexpr Duration kLogCooldown = std::chrono::minutes(10);

bool is_within(const std::optional<TimePoint>& time, TimePoint now, Duration duration) {
  return time && now - *time < duration;
}

bool has_lasted(const std::optional<TimePoint>& start_time, TimePoint now, Duration duration) {
  return start_time && now - *start_time >= duration;
}

void update_start_time(std::optional<TimePoint>& start_time, bool is_active, TimePoint now) {
  start_time = is_active ? std::optional(start_time.value_or(now)) : std::nullopt;
}

/// Returns the value that a fraction of `1 / divisor` of the others precedes.
Duration select_quantile(std::vector<Duration> values, size_t divisor) {
  const auto value = values.begin() + static_cast<ptrdiff_t>((values.size() - 1) / divisor);
  std::ranges::nth_element(values, value);
  return *value;
}

/// Returns the nodes that only one of the lists has.
std::vector<std::string> list_changed_nodes(std::vector<std::string> before, std::vector<std::string> after) {
  std::ranges::sort(before);
  std::ranges::sort(after);
  std::vector<std::string> nodes;
  std::ranges::set_symmetric_difference(before, after, std::back_inserter(nodes));
  return nodes;
}

/// Returns true if an active node has far fewer replicas than another of its rack.
bool has_nearly_empty_node(const Catalog& catalog) {
  std::map<std::string_view, size_t> replica_counts;
  for (const auto& [log_name, log] : catalog.logs) {
    for (const std::string& node : log.replicas) ++replica_counts[node];
  }
  std::map<std::string_view, size_t> rack_maxima;
  for (const auto& [name, node] : catalog.nodes)
    rack_maxima[node.rack] = std::max(rack_maxima[node.rack], replica_counts[name]);
  return std::ranges::any_of(catalog.nodes, [&](const auto& entry) {
    const size_t count = replica_counts[entry.first];
    return entry.second.state == NodeState::kActive && 3 * count + 3 < rack_maxima[entry.second.rack];
  });
}

}  // namespace

void LoadModel::record_reports(const Catalog& catalog, const std::map<std::string, TrafficReport>& reports,
                               TimePoint now) {
  if (report_time_ && now <= *report_time_) return;
  const double weight =
      1 - std::exp(-to_seconds(now - report_time_.value_or(now)) / to_seconds(kAveragingTime));
  report_time_ = now;
  const std::map<LogId, Sample> samples = extract_samples(reports);
  for (const auto& [node, report] : reports) {
    if (report.store_budget > 0) load_.store_budgets[node] = report.store_budget;
    for (const auto& [log_id, byte_count] : report.held_bytes) load_.held_bytes[log_id] = byte_count;
  }
  record_catalog(catalog, now);
  for (const auto& [log_id, sample] : samples) {
    const auto history = logs_.find(log_id);
    if (history == logs_.end()) continue;
    history->second.sample_time = now;
    const auto [entry, is_new] = load_.logs.try_emplace(log_id, sample.load);
    LogLoad& load = entry->second;
    double& average = history->second.bytes_per_second;
    average = is_new ? load.bytes_per_second : std::lerp(average, sample.load.bytes_per_second, weight);
    if (is_new || std::abs(average - load.bytes_per_second) > kRateTolerance * average)
      history->second.rate_change_time = now;
    if (is_within(history->second.rate_change_time, now, kRateSettlingTime)) load.bytes_per_second = average;
    load.batches_per_second = std::lerp(load.batches_per_second, sample.load.batches_per_second, weight);
  }
  update_congestion(catalog, samples, now);
  update_start_time(imbalance_time_, has_uneven_traffic(catalog), now);
}

std::map<LogId, LoadModel::Sample> LoadModel::extract_samples(
    const std::map<std::string, TrafficReport>& reports) {
  std::map<LogId, Sample> samples;
  std::erase_if(nodes_, [&](const auto& entry) { return !reports.contains(entry.first); });
  for (const auto& [node, report] : reports) {
    NodeHistory& history = nodes_[node];
    const double seconds = to_seconds(report.time - std::exchange(history.report_time, report.time));
    for (const auto& [log_id, before] : std::exchange(history.totals, report.primaries)) {
      const auto entry = report.primaries.find(log_id);
      // The counters and the clock can start again.
      if (entry == report.primaries.end() || entry->second.byte_count < before.byte_count ||
          entry->second.batch_count < before.batch_count || seconds <= 0)
        continue;
      const TrafficTotals& after = entry->second;
      const auto batch_count = static_cast<int64_t>(after.batch_count - before.batch_count);
      samples[log_id] = {{static_cast<double>(after.byte_count - before.byte_count) / seconds,
                          static_cast<double>(batch_count) / seconds},
                         (after.latency_sum - before.latency_sum) / std::max<int64_t>(batch_count, 1),
                         node};
    }
  }
  return samples;
}

void LoadModel::update_congestion(const Catalog& catalog, const std::map<LogId, Sample>& samples,
                                  TimePoint now) {
  std::map<std::string_view, std::vector<Duration>> log_latencies;
  for (const auto& [log_name, log] : catalog.logs) {
    const auto sample = samples.find(log.log_id);
    if (sample == samples.end() || sample->second.load.batches_per_second == 0 || log.replicas.size() < 2 ||
        sample->second.primary != log.replicas[0])
      continue;
    for (size_t role = 0; role < 2; ++role)
      log_latencies[log.replicas[role]].push_back(sample->second.mean_latency);
  }
  // A congestion delays all logs of its node, but only some of each partner.
  std::map<std::string_view, Duration> node_latencies;
  std::vector<Duration> values;
  for (const auto& [node, latencies] : log_latencies) {
    if (latencies.size() >= kMinSampleCount)
      values.push_back(node_latencies[node] = select_quantile(latencies, 4));
  }
  const Duration reference = values.empty() ? Duration{} : select_quantile(values, 2);
  const Duration max_latency = std::max(kSlowLatencyFactor * reference, reference + kSlowLatencyMargin);
  std::map<std::string, double> work = estimate_node_work(catalog, load_);
  double mean_work = 0;
  for (const auto& [node, node_work] : work) mean_work += node_work / static_cast<double>(work.size());
  for (auto& [node, history] : nodes_) {
    update_start_time(history.congestion_time, node_latencies[node] > max_latency, now);
    history.is_busy = work[node] > std::max(kCongestedWorkFactor * mean_work, kMinCongestedWork);
  }
}

bool LoadModel::has_uneven_traffic(const Catalog& catalog) const {
  std::map<std::string_view, double> rates;
  double total_rate = 0;
  for (const auto& [log_name, log] : catalog.logs) {
    const double rate = load_.get_log_load(log.log_id).bytes_per_second;
    for (const std::string& node : log.list_final_replicas()) {
      if (const auto entry = catalog.nodes.find(node); entry != catalog.nodes.end())
        rates[entry->first] += rate;
      total_rate += rate;
    }
  }
  return std::ranges::any_of(rates, [&](const auto& entry) {
    return entry.second * static_cast<double>(active_nodes_.size()) > kUnevenTrafficFactor * total_rate;
  });
}

void LoadModel::record_catalog(const Catalog& catalog, TimePoint now) {
  std::set<std::string> active_nodes;
  for (const auto& [name, node] : catalog.nodes) {
    if (node.state == NodeState::kActive) active_nodes.insert(name);
  }
  if (!active_nodes_.empty() && !std::ranges::includes(active_nodes_, active_nodes)) join_time_ = now;
  active_nodes_ = std::move(active_nodes);

  // Also for a controller that has not seen the node join, such as that node itself.
  if (has_nearly_empty_node(catalog)) join_time_ = now;

  std::map<LogId, LogHistory> previous = std::exchange(logs_, {});
  for (const auto& [log_name, log] : catalog.logs) {
    std::vector<std::string> replicas = log.list_final_replicas();
    const auto entry = previous.find(log.log_id);
    LogHistory& history = logs_[log.log_id] =
        entry != previous.end() ? std::move(entry->second) : LogHistory{replicas};
    if (history.replicas != replicas) {
      if (std::ranges::is_permutation(history.replicas, replicas)) history.role_time = role_time_ = now;
      for (const std::string& node : list_changed_nodes(history.replicas, replicas))
        history.move_times[node] = now;
      history.replicas = std::move(replicas);
    }
    if (log.move && log.move->reason == MoveReason::kBalance) join_time_ = now;
  }
  std::erase_if(load_.held_bytes, [&](const auto& entry) { return !logs_.contains(entry.first); });
  std::erase_if(load_.logs, [&](const auto& entry) {
    const auto history = logs_.find(entry.first);
    return history == logs_.end() || !is_within(history->second.sample_time, now, kSampleTimeout);
  });
}

const ClusterLoad& LoadModel::compute_load(const Catalog& catalog, TimePoint now) {
  record_catalog(catalog, now);
  for (auto& [log_id, load] : load_.logs) {
    const LogHistory& history = logs_.at(log_id);
    load.recently_changed_nodes.clear();
    for (const auto& [node, time] : history.move_times) {
      if (now - time < kLogCooldown) load.recently_changed_nodes.insert(node);
    }
    load.has_changed_roles_recently = is_within(history.role_time, now, kLogCooldown);
  }
  load_.balancing = has_lasted(imbalance_time_, now, kUnevenTrafficTime) ? TrafficBalancing::kSpares
                                                                         : TrafficBalancing::kNone;
  if (is_within(join_time_, now, kJoinBalancingTime)) load_.balancing = TrafficBalancing::kAllReplicas;
  load_.congested_nodes.clear();
  for (const auto& [node, history] : nodes_) {
    if (!history.is_busy) continue;
    const TimePoint report_time = report_time_.value_or(now);
    if (has_lasted(history.congestion_time, report_time, kRoleCongestionTime) &&
        !is_within(role_time_, report_time, kRoleStepInterval))
      load_.congested_nodes.insert(node);
    if (has_lasted(history.congestion_time, report_time, kReplicaCongestionTime))
      load_.balancing = TrafficBalancing::kAllReplicas;
  }
  return load_;
}

}  // namespace rwal
