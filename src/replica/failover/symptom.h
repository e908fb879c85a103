#pragma once

#include "replica/failover/pair_ranking.h"

namespace rwal {

/// A reason to change the epoch, in descending order of severity.
enum class SymptomKind : uint8_t {
  kRequest,  ///< The primary asks its standby to lead.
  kNoLeader,
  kNoStandby,
  kStalledDisk,
  kNoSpace,
  kSwitchover,
  kRetiring,
  kLastingStall,  ///< Justifies a pair that is slow, behind or without space.
  kNoHandover,    ///< The primary keeps its role with a stalled or full disk.
  kFenced,
  kNoAcknowledgment,
  // Another pair is faster. The kind names the measurement that makes this one slow.
  kRecurringDelays,
  kSlowDisk,
  kSlowLink,
};

/// Valid as long as its `ClusterView`.
struct Symptom {
  SymptomKind kind;
  std::string cause;
  /// The best pair without the symptom. Its standby is null if its primary should choose one.
  std::optional<NodePair> remedy;
  Duration extra_delay{};
  bool is_actionable = true;  ///< False if this node only observes it.
};

}  // namespace rwal
