#pragma once

#include <optional>
#include <string>
#include <vector>

#include "base/types.h"

namespace rwal {

/// One run of a node's process.
struct Member {
  std::string node;
  uint64_t incarnation = 0;  ///< Random and nonzero at each process start.

  friend bool operator==(const Member&, const Member&) = default;
};

struct ActiveEpoch {
  Epoch epoch;
  BatchIndex start_batch_index;
  Member primary;
  /// One member, or none after `rwal recover` or `rwal restore`: the log of `primary.node` alone is then
  /// selected.
  std::vector<Member> standbys;

  [[nodiscard]] const Member& get_standby() const { return standbys.at(0); }
  [[nodiscard]] const Member* find_member(const std::string& node) const {
    for (const Member& standby : standbys) {
      if (standby.node == node) return &standby;
    }
    return primary.node == node ? &primary : nullptr;
  }
  /// Returns true if this epoch names this very run of the node.
  [[nodiscard]] bool is_continuous(const Member& run) const {
    const Member* member = find_member(run.node);
    return member != nullptr && *member == run;
  }
  [[nodiscard]] std::vector<std::string> list_standby_names() const {
    std::vector<std::string> names;
    names.reserve(standbys.size());
    for (const Member& standby : standbys) names.push_back(standby.node);
    return names;
  }
  friend bool operator==(const ActiveEpoch&, const ActiveEpoch&) = default;
};

/// The value that etcd stores for a log.
struct EpochRecord {
  LogId log_id;
  Epoch reserved_epoch;
  std::optional<ActiveEpoch> active;

  friend bool operator==(const EpochRecord&, const EpochRecord&) = default;
};

/// The stored record after a linearizable read or a compare-and-swap.
struct MetadataReply {
  EpochRecord record;
  int64_t revision = 0;
  bool is_swapped = false;  ///< True only if this very request replaced the record.
};

}  // namespace rwal
