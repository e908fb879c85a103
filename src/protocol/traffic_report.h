#pragma once

#include <map>

#include "base/types.h"

namespace rwal {

/// The batches that one replica has confirmed since it was created.
struct TrafficTotals {
  uint64_t byte_count = 0;
  uint64_t batch_count = 0;
  Duration latency_sum{};
};

/// From a node to the controller.
struct TrafficReport {
  Duration time{};                           ///< On the node's monotonic clock.
  std::map<LogId, TrafficTotals> primaries;  ///< Omits the logs that have confirmed nothing.
  uint64_t store_budget = 0;               ///< The bytes that its replicas may hold. Zero if that is unknown.
  std::map<LogId, uint64_t> held_bytes{};  ///< Of the logs whose primary it is.
};

}  // namespace rwal
