#pragma once

#include <optional>

#include "replica/failover/pair_ranking.h"

namespace rwal {

/// A reason to change the epoch, in descending order of severity.
enum class SymptomKind : uint8_t {
  kRequest,  ///< The primary asks its standby to lead.
  kNoEpoch,  ///< No pair has formed since the creation or the recovery of the log.
  kUnreachable,
  kRestarted,
  kStalledDisk,
  kNoSpace,
  kSwitchover,
  kRetiring,
  kLastingStall,  ///< Justifies a pair that is slow, behind or without space.
  kStallWithoutHandover,
  kNoSpaceWithoutHandover,
  kFenced,
  kNoAcknowledgment,
  kRecurringStalls,
  kSlowDisk,
  kRecurringPauses,
  kSlowLink,
};
inline constexpr size_t kSymptomKindCount = static_cast<size_t>(SymptomKind::kSlowLink) + 1;

/// A measurement above a threshold, and not a fact, must last for this long.
inline constexpr Duration kSlowMemberDelay = std::chrono::seconds(1);

/// When a symptom changes the epoch. It must last for `delay + (factor - 1) * backoff_step`, and have a
/// remedy for the last `delay` of that. The factor is multiplied by `backoff_growth` with each consecutive
/// change after which the symptom has returned.
struct SymptomRule {
  Duration delay{};
  Duration backoff_step{};
  int max_factor = 1;
  int backoff_growth = 4;
  /// The factor returns to 1 after this long without the symptom. The default covers the reconnection of the
  /// clients, whose load may be the cause.
  Duration reset_delay = std::chrono::seconds(3);
  /// The backoff counts from the last such change, and not from the onset of the symptom.
  bool counts_from_change = false;
};

SymptomRule get_symptom_rule(SymptomKind kind, const ReplicaOptions& options);

/// Valid as long as its `ClusterView`.
struct Symptom {
  SymptomKind kind;
  std::string node;  ///< Empty if it concerns the pair, or no node.
  std::string cause;
  /// The best pair without the symptom. Its standby is null if its primary should choose one.
  std::optional<NodePair> remedy;
  Duration extra_delay{};     ///< Lets another node act first.
  bool is_actionable = true;  ///< False if this node only observes it.
};

}  // namespace rwal
