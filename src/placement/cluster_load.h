#pragma once

#include <map>
#include <set>
#include <string>

#include "base/types.h"

namespace rwal {

struct LogLoad {
  double bytes_per_second = 0;
  double batches_per_second = 0;
  std::set<std::string> recently_changed_nodes;  ///< Those that have gained or lost a replica.
  bool has_changed_roles_recently = false;

  /// Returns the CPU time that the log costs its primary, as the bytes per second that would cost as much.
  [[nodiscard]] double estimate_work() const {
    constexpr double kBytesPerBatch = 16 * 1024;
    return bytes_per_second + kBytesPerBatch * batches_per_second;
  }
};

/// The replicas that may move to even out the nodes' bytes per second.
enum class TrafficBalancing : uint8_t { kNone, kSpares, kAllReplicas };

/// What the controller knows about the traffic. `LoadModel` derives it.
struct ClusterLoad {
  std::map<LogId, LogLoad> logs;
  /// The nodes whose logs have been much slower than the others for seconds, and that have more work.
  std::set<std::string> congested_nodes;
  TrafficBalancing balancing = TrafficBalancing::kNone;
  std::map<LogId, uint64_t> held_bytes{};           ///< As last reported. No trim can free these.
  std::map<std::string, uint64_t> store_budgets{};  ///< By node. Any other counts as unlimited.

  [[nodiscard]] LogLoad get_log_load(LogId log_id) const {
    const auto log = logs.find(log_id);
    return log != logs.end() ? log->second : LogLoad{};
  }
};

}  // namespace rwal
