#include "engine/runtime/prefix_correction.h"

#include <algorithm>

#include "base/bytes.h"
#include "engine/runtime/checkpointer.h"
#include "engine/runtime/commit_cursor.h"

namespace rwal {
namespace {

/// Returns true if the instance's checkpoint may have been saved with another prefix than that of `options`.
bool may_have_other_prefix(const EngineOptions& options, const EngineInfo& info) {
  const auto has_prefix = [&](const PrefixPeriod& period) {
    return period.commit_prefix == options.commit_prefix;
  };
  if (std::ranges::none_of(info.periods, has_prefix)) return true;
  const auto consumer = std::ranges::find(info.consumers, get_consumer_name(options), &Consumer::name);
  const size_t index = consumer - info.consumers.begin();
  if (index >= info.skipped_ranges.size()) return false;
  const SkippedRange& range = info.skipped_ranges[index];
  return range.last_lsn != Lsn{} && range.prefix_checksum != compute_crc32c(options.commit_prefix);
}

}  // namespace

Result<PrefixCorrection> find_prefix_correction(const Client& client, const EngineOptions& options,
                                                const EngineInfo& info, const Position& position) {
  const std::vector<PrefixPeriod>& periods = info.periods;
  const bool is_checkpoint_suspect = may_have_other_prefix(options, info);
  if (periods.empty() || (position.lsn + 1 > periods.back().first_lsn && !is_checkpoint_suspect))
    return PrefixCorrection{};
  // The first period that is known to be in use.
  auto used = std::ranges::find_if(periods, [&](const PrefixPeriod& period) {
    return period.commit_prefix.value_or(options.commit_prefix) == options.commit_prefix;
  });
  const auto get_last_lsn = [&] { return used == periods.end() ? info.commit_lsn : used->first_lsn - 1; };
  std::optional<Lsn> first_selected_lsn;
  CommitCursor cursor(client, position.log_id);
  for (Lsn lsn; used != periods.begin() && lsn < get_last_lsn();) {
    const auto commits = cursor.wait_for_commits(lsn + 1, options.timeout, {});
    if (!commits && commits.error().code == ErrorCode::kTrimmed) return PrefixCorrection{};
    RWAL_RETURN_IF_ERROR(commits);
    for (const Commit& commit : *commits) {
      lsn = commit.lsn;
      const Record record = commit.records.front();
      if (!first_selected_lsn && record.starts_with(options.commit_prefix)) first_selected_lsn = lsn;
      for (auto period = periods.begin(); period < used; ++period) {
        const bool has_ended = period + 1 != periods.end() && (period + 1)->first_lsn <= lsn;
        if (!has_ended && record.starts_with(period->commit_prefix.value_or(""))) used = period;
      }
    }
  }
  if (used == periods.begin()) return PrefixCorrection{};
  if (is_checkpoint_suspect && first_selected_lsn &&
      *first_selected_lsn <= std::min(position.lsn, get_last_lsn())) {
    return make_error(
        ErrorCode::kInvalidArgument,
        "commit_prefix={:?} selects lsn={}, which the checkpoint at lsn={} may have skipped with "
        "commit_prefix={:?}; start without the checkpoint",
        options.commit_prefix, *first_selected_lsn, position.lsn, periods.front().commit_prefix.value_or(""));
  }
  if (used == periods.end() && info.holder_id != 0) --used;
  return PrefixCorrection{get_last_lsn(), used == periods.end() ? std::nullopt : used->commit_prefix};
}

}  // namespace rwal
