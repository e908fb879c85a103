#include "protocol/lease_messages.h"

#include <algorithm>

#include "base/names.h"

namespace rwal {

Result<void> validate_report(const InstanceReport& report) {
  RWAL_RETURN_IF_ERROR(validate_name("instance", report.instance));
  return report.address.empty() ? Result<void>() : validate_name("address", report.address);
}

Result<void> check_watch_limit(size_t watch_count, std::string_view engine) {
  if (watch_count < kMaxWatchCount) return {};
  return make_error(ErrorCode::kTooLarge,
                    "cannot watch engine={:?}: the client watches max_watch_count={} engines", engine,
                    kMaxWatchCount);
}

std::optional<std::string> find_recorded_prefix(std::span<const PrefixPeriod> periods) {
  std::optional<std::string> recorded_prefix;
  for (const PrefixPeriod& period : periods) {
    if (period.commit_prefix) recorded_prefix = period.commit_prefix;
  }
  return recorded_prefix;
}

Result<void> check_recorded_prefix(std::span<const PrefixPeriod> periods, const std::string& commit_prefix,
                                   const std::optional<std::string>& previous_commit_prefix) {
  const auto is_named = [&](const PrefixPeriod& period) {
    return period.commit_prefix &&
           (period.commit_prefix == commit_prefix || period.commit_prefix == previous_commit_prefix);
  };
  const std::optional<std::string> recorded_prefix = find_recorded_prefix(periods);
  if (!recorded_prefix || std::ranges::any_of(periods, is_named)) return {};
  return make_error(
      ErrorCode::kInvalidArgument,
      "this instance has commit_prefix={0:?}, but the log has recorded commit_prefix={1:?} for its "
      "engine{2}; to replace a correct prefix, set previous_commit_prefix={1:?}",
      commit_prefix, *recorded_prefix, kMistypedPrefixAdvice);
}

}  // namespace rwal
