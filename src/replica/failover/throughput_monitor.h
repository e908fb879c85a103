#pragma once

#include <optional>
#include <string>

#include "replica/failover/cluster_view.h"

namespace rwal {

/// What the log itself does to the link between its members.
enum class LinkLoad : uint8_t {
  kLight,
  kHeavy,      ///< It needs a large TCP window, so the link probably has no bandwidth for a second copy.
  kSaturated,  ///< It fills the link, which carries about as much as before.
};

/// Judges a pair by the rate at which the log grows. A delay cannot do that: each link has a queue at its
/// capacity, and so would the idle link that it is compared with. See journal/saturated-links.md.
class ThroughputMonitor {
 public:
  explicit ThroughputMonitor(const TimePoint& now) : now_(now) {}

  void record_log_end(uint64_t offset);
  /// Call at each evaluation that finds `members`. `is_trial_due` means that they seem slow, and that another
  /// pair seems faster.
  void record_members(NodePair members, bool is_trial_due);

  /// In bytes per second.
  [[nodiscard]] double get_rate() const { return rate_; }
  [[nodiscard]] LinkLoad classify_link_load(NodePair members) const;
  /// Returns the pair before the last trial, if it carried much more than its successor does.
  [[nodiscard]] std::optional<NodePair> find_faster_previous_pair(const ClusterView& view) const;

 private:
  using PairNames = std::pair<std::string, std::string>;

  struct Trial {
    PairNames previous_pair;
    double previous_rate = 0;
    TimePoint due_time;                   ///< The last one.
    std::optional<TimePoint> start_time;  ///< When the pair changed.
    uint64_t start_offset = 0;            ///< At the start of the measurement.
    bool has_failed = false;
  };

  void evaluate_trial(Trial& trial) const;

  const TimePoint& now_;
  uint64_t offset_ = 0;
  uint64_t sample_offset_ = 0;
  TimePoint sample_time_;
  // Moving averages, in bytes per second.
  double rate_ = 0;
  double usual_rate_ = 0;  ///< Rises within seconds, and falls within a minute.
  std::optional<Trial> trial_;
};

}  // namespace rwal
