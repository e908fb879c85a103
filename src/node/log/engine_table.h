#pragma once

#include <map>
#include <vector>

#include "format/engine_records.h"

namespace rwal {

/// The commit prefixes and the consumers of the engines on a log.
struct EngineTable {
  /// The limit on the periods of all engines, not counting the first two of each.
  static constexpr size_t kMaxExtraPeriodCount = 256;

  std::map<std::string, std::vector<PrefixPeriod>> periods;  ///< By engine.
  std::map<std::string, std::string> engines_by_consumer;
  std::map<std::string, SkippedRange> skipped_ranges;  ///< By consumer.

  /// At the limit, the two oldest periods of the engine with the most become one, with their common prefix.
  /// An instance that replays those periods may then stop without need, but skips no commit of theirs.
  void apply_prefix(const EnginePrefixRecord& record);
};

}  // namespace rwal
