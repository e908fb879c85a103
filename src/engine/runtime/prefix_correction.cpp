#include "engine/runtime/prefix_correction.h"

#include <algorithm>

#include "base/bytes.h"
#include "engine/core/host_core.h"
#include "engine/runtime/checkpointer.h"
#include "engine/runtime/commit_cursor.h"

namespace rwal {
namespace {

/// Returns true if the log shows that the instance has saved its checkpoint with the prefix of `options`.
bool is_checkpoint_prefix_known(const EngineOptions& options, const EngineInfo& info) {
  const auto has_prefix = [&](const PrefixPeriod& period) {
    return period.commit_prefix == options.commit_prefix;
  };
  const auto consumer = std::ranges::find(info.consumers, get_consumer_name(options), &Consumer::name);
  if (consumer == info.consumers.end() || std::ranges::none_of(info.periods, has_prefix)) return false;
  const size_t index = consumer - info.consumers.begin();
  if (index >= info.skipped_ranges.size()) return true;
  const SkippedRange& range = info.skipped_ranges[index];
  return range.last_lsn == Lsn{} || range.prefix_checksum == compute_crc32c(options.commit_prefix);
}

class PrefixSearch {
 public:
  PrefixSearch(Client client, LogId log_id, Timeout timeout)
      : client_(std::move(client)), log_id_(log_id), timeout_(timeout) {}

  /// Returns true if `prefix` selects a commit from `first_lsn` through `last_lsn`.
  [[nodiscard]] Result<bool> has_commit(std::string_view prefix, Lsn first_lsn, Lsn last_lsn) const {
    CommitCursor cursor(client_, log_id_);
    for (Lsn lsn = first_lsn; lsn <= last_lsn;) {
      RWAL_ASSIGN_OR_RETURN(const auto commits, cursor.wait_for_commits(lsn, timeout_, {}));
      for (const Commit& commit : commits) {
        if (commit.lsn <= last_lsn && commit.records.front().starts_with(prefix)) return true;
      }
      lsn = commits.back().lsn + 1;
    }
    return false;
  }

  /// Like `has_commit` from lsn 1, but also returns true if the log no longer has those commits.
  [[nodiscard]] Result<bool> may_have_commit(const PrefixPeriod& period, Lsn last_lsn) const {
    const std::string prefix = period.commit_prefix.value_or("");
    // A prefix that is in use usually has a commit at the start of its period.
    Result<bool> is_found = has_commit(prefix, period.first_lsn, last_lsn);
    if (is_found && !*is_found) is_found = has_commit(prefix, Lsn{1}, period.first_lsn - 1);
    return is_found || is_transient_error(is_found.error()) ? is_found : Result<bool>(true);
  }

 private:
  const Client client_;
  const LogId log_id_;
  const Timeout timeout_;
};

}  // namespace

Result<size_t> count_unused_periods(const Client& client, const EngineOptions& options,
                                    const EngineInfo& info, const Position& position) {
  const std::vector<PrefixPeriod>& periods = info.periods;
  const bool is_prefix_known = is_checkpoint_prefix_known(options, info);
  if (periods.empty() || (is_prefix_known && position.lsn + 1 >= periods.back().first_lsn)) return 0;
  const PrefixSearch search(client, position.log_id, options.timeout);
  size_t count = 0;
  Lsn unused_lsn;  // The end of the unused periods.
  for (; count < periods.size(); ++count) {
    if (periods[count].commit_prefix.value_or(options.commit_prefix) == options.commit_prefix) break;
    const Lsn last_lsn = count + 1 < periods.size() ? periods[count + 1].first_lsn - 1 : info.commit_lsn;
    RWAL_ASSIGN_OR_RETURN(const bool is_used, search.may_have_commit(periods[count], last_lsn));
    if (is_used) break;
    unused_lsn = last_lsn;
  }
  if (count > 0 && !is_prefix_known) {
    const std::string& prefix = options.commit_prefix;
    RWAL_ASSIGN_OR_RETURN(const bool may_lack_commit,
                          search.has_commit(prefix, Lsn{1}, std::min(position.lsn, unused_lsn)));
    // An instance with an unused prefix ends at the first such commit of a later period.
    RWAL_ASSIGN_OR_RETURN(const bool has_later_commit,
                          may_lack_commit ? search.has_commit(prefix, unused_lsn + 1, position.lsn) : false);
    if (may_lack_commit && !has_later_commit) {
      return make_error(ErrorCode::kInvalidArgument,
                        "commit_prefix={:?} selects commits that the checkpoint at lsn={} may have skipped "
                        "with commit_prefix={:?}; start without the checkpoint",
                        prefix, position.lsn, periods.front().commit_prefix.value_or(""));
    }
  }
  return count == periods.size() && info.holder_id != 0 ? count - 1 : count;
}

}  // namespace rwal
