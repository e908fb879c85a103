#pragma once

#include <set>
#include <unordered_map>
#include <unordered_set>

#include "base/types.h"

namespace rwal {

/// Start-time fair queueing: waiting flows get equal bytes, and one that uses less than that share is served
/// first. It holds only the order of the flows, not their data.
class FairSchedule {
 public:
  /// `flow` must not be waiting.
  void start_waiting(uint64_t flow);
  /// The past use of the share of `flow` still counts.
  void stop_waiting(uint64_t flow);
  void remove_flow(uint64_t flow);
  /// Records that the next flow was served `byte_count` bytes.
  void charge_next_flow(uint64_t byte_count, bool is_still_waiting);

  /// Requires a waiting flow.
  [[nodiscard]] uint64_t get_next_flow() const { return waiting_.begin()->second; }
  /// Returns true if the next flow uses less than its share.
  [[nodiscard]] bool has_light_flow() const {
    return !waiting_.empty() && waiting_.begin()->first < virtual_time_;
  }
  [[nodiscard]] uint64_t get_waiting_count() const { return waiting_.size(); }

 private:
  uint64_t virtual_time_ = 0;
  /// The lowest start tag of a new flow. It advances with the bytes that new flows are served, as if each
  /// continued an earlier one. A sequence of short flows would otherwise keep the virtual time constant.
  uint64_t new_flow_tag_ = 0;
  std::unordered_set<uint64_t> new_flows_;  ///< They wait for their first turn.
  /// By flow: the virtual time, in bytes, at which it is due.
  std::unordered_map<uint64_t, uint64_t> start_tags_;
  std::set<std::pair<uint64_t, uint64_t>> waiting_;  ///< The start tag and the flow.
};

}  // namespace rwal
