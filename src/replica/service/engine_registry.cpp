#include "replica/service/engine_registry.h"

#include <algorithm>

#include "base/names.h"

namespace rwal {

EngineInfo create_engine_info(const LogState& state, const std::string& engine, Lsn commit_lsn) {
  EngineInfo info{.commit_lsn = commit_lsn};
  if (const auto holder = state.writers.names.find(engine); holder != state.writers.names.end())
    info.holder_id = holder->second.writer_id;
  if (const auto periods = state.engines.periods.find(engine); periods != state.engines.periods.end())
    info.periods = periods->second;
  for (const auto& [consumer, owner] : state.engines.engines_by_consumer) {
    if (owner != engine) continue;
    const Lsn lsn = state.consumers.at(consumer);
    info.consumers.push_back({consumer, lsn});
    if (const auto range = state.engines.skipped_ranges.find(consumer);
        range != state.engines.skipped_ranges.end()) {
      info.skipped_ranges.resize(info.consumers.size() - 1);  // A range has the index of its consumer.
      // A recovery moves the consumer back if it discards commits.
      info.skipped_ranges.emplace_back(range->second).last_lsn = std::min(range->second.last_lsn, lsn);
    }
  }
  return info;
}

Result<std::string> select_engine(const LogState& state, const GetEngineInfo& request) {
  const auto& periods_by_engine = state.engines.periods;
  if (request.replay_prefix.empty() || periods_by_engine.empty() ||
      periods_by_engine.contains(request.engine) || state.writers.names.contains(request.engine))
    return request.engine;
  RWAL_RETURN_IF_ERROR(validate_name_size("commit_prefix", request.replay_prefix));
  const auto is_covered = [&](const PrefixPeriod& period) {
    return period.commit_prefix && period.commit_prefix->starts_with(request.replay_prefix);
  };
  std::vector<std::string> engines;
  for (const auto& [engine, periods] : periods_by_engine) {
    if (std::ranges::any_of(periods, is_covered)) engines.push_back(engine);
  }
  if (request.engine.empty()) {
    if (engines.size() == 1) return engines.front();
    return make_error(ErrorCode::kInvalidArgument,
                      "commit_prefix={:?} matches engine_count={} of this log, expected 1; correct it, or "
                      "pass the name of its writer",
                      request.replay_prefix, engines.size());
  }
  if (engines.empty()) return request.engine;
  RWAL_RETURN_IF_ERROR(validate_name_size("name", request.engine));
  return make_error(ErrorCode::kInvalidArgument,
                    "the log has no name={:?}; commit_prefix={:?} belongs to engine={:?}", request.engine,
                    request.replay_prefix, engines.front());
}

std::optional<EnginePrefixRecord> plan_prefix_period(const LogState& tail, const OpenWriter& open,
                                                     Lsn first_lsn) {
  if (open.name.empty()) return std::nullopt;
  // In format 2, a takeover without a period makes the prefix unknown.
  const bool is_repeated = open.commit_prefix && tail.format_version < kEngineFormatVersion;
  if (open.commit_prefix == tail.engines.find_last_prefix(open.name) && !is_repeated) return std::nullopt;
  return EnginePrefixRecord{open.name, {first_lsn, open.commit_prefix}};
}

Result<std::optional<EnginePrefixRecord>> plan_first_period(const LogState& tail,
                                                            const AdvanceCheckpoint& request, Lsn first_lsn) {
  const std::optional<std::string>& prefix = request.first_commit_prefix;
  if (request.engine.empty() || !prefix || tail.format_version < kEngineFormatVersion) return std::nullopt;
  if (!prefix->empty()) RWAL_RETURN_IF_ERROR(validate_name_size("commit_prefix", *prefix));
  const auto periods = tail.engines.periods.find(request.engine);
  if (periods == tail.engines.periods.end() || !find_recorded_prefix(periods->second))
    return EnginePrefixRecord{request.engine, {first_lsn, prefix}};
  RWAL_RETURN_IF_ERROR(check_recorded_prefix(periods->second, *prefix, std::nullopt));
  return std::nullopt;
}

Result<std::optional<EngineConsumerRecord>> plan_consumer_adoption(const LogState& tail,
                                                                   const AdvanceCheckpoint& request) {
  if (request.engine.empty()) return std::nullopt;
  RWAL_RETURN_IF_ERROR(validate_name("engine", request.engine));
  const std::string& consumer = request.checkpoint.consumer;
  const auto owner = tail.engines.engines_by_consumer.find(consumer);
  if (owner == tail.engines.engines_by_consumer.end()) return EngineConsumerRecord{request.engine, consumer};
  if (owner->second == request.engine) return std::nullopt;
  return make_error(ErrorCode::kPermissionDenied,
                    "consumer={:?} belongs to engine={:?}; give this instance of engine={:?} another name",
                    consumer, owner->second, request.engine);
}

Result<void> check_eviction(const LogState& tail, const std::string& consumer, Lsn stalled_lsn) {
  if (const Lsn lsn = tail.consumers.at(consumer); lsn != stalled_lsn)
    return make_error(ErrorCode::kInvalidArgument, "consumer={:?} has moved from stalled_lsn={} to lsn={}",
                      consumer, stalled_lsn, lsn);
  if (const auto owner = tail.engines.engines_by_consumer.find(consumer);
      owner != tail.engines.engines_by_consumer.end()) {
    const EngineInfo info = create_engine_info(tail, owner->second, {});
    if (std::ranges::max(info.consumers, {}, &Consumer::lsn).lsn > stalled_lsn) return {};
  }
  return make_error(ErrorCode::kInvalidArgument,
                    "the engine of consumer={:?} has no consumer above stalled_lsn={}", consumer,
                    stalled_lsn);
}

}  // namespace rwal
