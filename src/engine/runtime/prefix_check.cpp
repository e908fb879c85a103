#include "engine/runtime/prefix_check.h"

#include <algorithm>

#include "base/bytes.h"
#include "client/runtime/admin_client.h"
#include "engine/core/commit_selector.h"
#include "engine/core/host_core.h"
#include "engine/core/search_ranges.h"
#include "engine/runtime/checkpointer.h"
#include "engine/runtime/commit_cursor.h"

namespace rwal {
namespace {

/// Returns a commit through `checkpoint` that has the prefix of `options`, unless any has one of `periods`.
Result<std::optional<Lsn>> find_skipped_commit(const Client& client, const EngineOptions& options,
                                               std::span<const PrefixPeriod> periods,
                                               const Position& checkpoint) {
  std::optional<Lsn> skipped_lsn;
  RWAL_ASSIGN_OR_RETURN(const NodeStatus status, AdminClient(client).get_primary_status(options.timeout));
  for (auto [lsn, last_lsn] :
       list_search_ranges(periods.front().first_lsn, status.first_lsn, checkpoint.lsn)) {
    for (CommitCursor cursor(client, checkpoint.log_id); lsn <= last_lsn;) {
      RWAL_ASSIGN_OR_RETURN(const auto commits, cursor.wait_for_commits(lsn, options.timeout, {}));
      for (const Commit& commit : commits) {
        if (commit.lsn > last_lsn) break;
        const auto is_selected = [&](const PrefixPeriod& period) {
          return commit.records.front().starts_with(period.commit_prefix.value_or(""));
        };
        if (std::ranges::any_of(periods, is_selected)) return std::nullopt;
        if (!skipped_lsn && commit.records.front().starts_with(options.commit_prefix))
          skipped_lsn = commit.lsn;
      }
      lsn = commits.back().lsn + 1;
    }
  }
  return skipped_lsn;
}

}  // namespace

Result<void> check_checkpoint_prefix(const EngineOptions& options, const EngineInfo& info,
                                     Lsn checkpoint_lsn) {
  if (!info.periods.empty() && checkpoint_lsn >= info.periods.front().first_lsn) return {};
  const auto consumer = std::ranges::find(info.consumers, get_consumer_name(options), &Consumer::name);
  const size_t index = consumer - info.consumers.begin();
  if (index >= info.skipped_ranges.size()) return {};
  const SkippedRange& range = info.skipped_ranges[index];
  if (checkpoint_lsn == Lsn{} || checkpoint_lsn < range.first_lsn || checkpoint_lsn > range.last_lsn)
    return {};
  const std::optional<std::string> first_prefix =
      info.periods.empty() ? options.commit_prefix : info.periods.front().commit_prefix;
  if (!first_prefix || range.prefix_checksum == compute_crc32c(*first_prefix) ||
      range.prefix_checksum == compute_crc32c(options.commit_prefix))
    return {};
  return make_error(
      ErrorCode::kInvalidArgument,
      "the checkpoint at lsn={} precedes the engine's first takeover, and was saved with another prefix "
      "than commit_prefix={:?}; start without the checkpoint",
      checkpoint_lsn, options.commit_prefix);
}

Result<void> check_new_prefix(const Client& client, const EngineOptions& options, const EngineInfo& info,
                              const Position& checkpoint) {
  const auto may_have_prefix = [&](const PrefixPeriod& period) {
    return period.commit_prefix.value_or(options.commit_prefix) == options.commit_prefix;
  };
  if (info.periods.empty() || std::ranges::any_of(info.periods, may_have_prefix)) return {};
  const auto skipped_lsn = find_skipped_commit(client, options, info.periods, checkpoint);
  if (!skipped_lsn && is_transient_error(skipped_lsn.error())) return make_error(skipped_lsn.error());
  // If the log no longer has those commits, this is an ordinary change of the prefix.
  if (!skipped_lsn || !*skipped_lsn) return {};
  return make_error(
      ErrorCode::kInvalidArgument,
      "commit_prefix={:?} matches lsn={}, which the engine skipped with commit_prefix={:?} before "
      "the checkpoint at lsn={}{}",
      options.commit_prefix, **skipped_lsn, info.periods.front().commit_prefix.value_or(""), checkpoint.lsn,
      kMistypedPrefixAdvice);
}

}  // namespace rwal
