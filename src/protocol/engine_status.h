#pragma once

#include <optional>
#include <string>
#include <vector>

#include "base/types.h"

namespace rwal {

enum class InstanceState : uint8_t {
  kStopped,     ///< Has a consumer, but no connection.
  kStalled,     ///< Is connected, but its process or its loop does not run.
  kLagging,     ///< Has not applied the commits that are older than kMaxFollowerDelay.
  kFollowing,   ///< A current follower.
  kTakingOver,  ///< Holds the lease, and applies the commits of its predecessors.
  kActive,
};

inline constexpr Duration kMaxFollowerDelay = std::chrono::seconds(1);

std::string_view get_instance_state_name(InstanceState state);

struct InstanceStatus {
  std::string instance;  ///< Empty for a host of release 0.2.
  InstanceState state = InstanceState::kStopped;
  std::string address;  ///< `EngineOptions::address`.
  /// The last applied lsn, or the checkpoint of a stopped instance. Absent for a host of release 0.2.
  std::optional<Lsn> lsn;
  uint64_t lag_commit_count = 0;  ///< From `lsn` to `commit_lsn`, when the primary received `lsn`.
  std::string client_address;     ///< Of its connection to the primary.
  uint64_t process_id = 0;
  bool is_duplicate = false;  ///< Another running host has the same `instance`.
};

struct EngineStatus {
  std::string engine;
  std::vector<InstanceStatus> instances;  ///< Sorted by name.

  [[nodiscard]] uint64_t count_instances(InstanceState state) const;
  /// Returns each name that several running hosts use, once.
  [[nodiscard]] std::vector<std::string> list_duplicate_names() const;
};

}  // namespace rwal
