#pragma once

#include <optional>

#include "placement/catalog.h"
#include "placement/cluster_load.h"
#include "protocol/traffic_report.h"

namespace rwal {

/// Turns the nodes' reports into a `ClusterLoad`. It has all the hysteresis of balancing, so that the
/// planners need no state. A new controller starts with an empty one. See journal/catalog.md.
class LoadModel {
 public:
  /// `reports` has one round, by node. Has no effect unless `now` is later than in the previous call.
  void record_reports(const Catalog& catalog, const std::map<std::string, TrafficReport>& reports,
                      TimePoint now);
  /// Also notes the changes of `catalog` since the previous call.
  const ClusterLoad& compute_load(const Catalog& catalog, TimePoint now);

 private:
  struct NodeHistory {
    Duration report_time{};
    std::map<LogId, TrafficTotals> totals;
    std::optional<TimePoint> congestion_time;  ///< Since when each round has shown slow logs.
    bool is_busy = false;                      ///< It has more work than the mean.
  };
  struct LogHistory {
    std::vector<std::string> replicas;            ///< After its move, if it has one.
    std::map<std::string, TimePoint> move_times;  ///< When each node has gained or lost a replica.
    std::optional<TimePoint> role_time;
    std::optional<TimePoint> sample_time;
    std::optional<TimePoint> rate_change_time;
    double bytes_per_second = 0;  ///< A moving average.
  };
  struct Sample {
    LogLoad load;
    Duration mean_latency{};
    std::string_view primary;
  };

  std::map<LogId, Sample> extract_samples(const std::map<std::string, TrafficReport>& reports);
  void update_congestion(const Catalog& catalog, const std::map<LogId, Sample>& samples, TimePoint now);
  void record_catalog(const Catalog& catalog, TimePoint now);
  [[nodiscard]] bool has_uneven_traffic(const Catalog& catalog) const;

  ClusterLoad load_;
  std::map<std::string, NodeHistory> nodes_;
  std::map<LogId, LogHistory> logs_;
  std::optional<TimePoint> report_time_;
  std::optional<TimePoint> role_time_;  ///< Of the last change of any log's roles.
  std::optional<TimePoint> imbalance_time_;
  std::set<std::string> active_nodes_;
  std::optional<TimePoint> join_time_;  ///< When a new node last lacked its share, or was getting it.
};

}  // namespace rwal
