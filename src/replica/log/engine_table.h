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
  /// Holds `periods` in a snapshot of format 2, and is otherwise empty. Release 0.3 must not load them from
  /// there, because it never ends a period in that format.
  std::map<std::string, std::vector<PrefixPeriod>> format2_periods;

  /// Returns the prefix of the engine's last period, if that is known.
  [[nodiscard]] std::optional<std::string> find_last_prefix(const std::string& engine) const {
    const auto entry = periods.find(engine);
    return entry == periods.end() ? std::nullopt : entry->second.back().commit_prefix;
  }

  /// At the limit, the two oldest periods of the engine with the most become one, with their common prefix.
  /// An instance that replays those periods may then stop without need, but skips no commit of theirs.
  void apply_prefix(const EnginePrefixRecord& record);
};

}  // namespace rwal
