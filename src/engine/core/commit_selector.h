#pragma once

#include <span>
#include <string_view>

#include "protocol/lease_messages.h"

namespace rwal {

/// The one rule that selects an engine's commits: their first record starts with its `commit_prefix`. Any
/// other commit is skipped, but only once the log has shown that it is not a commit of another instance.
/// A selection depends only on the commit and the log's periods, so all instances agree on it or fail.
class CommitSelector {
 public:
  enum class Selection : uint8_t {
    kApply,
    kSkip,
    kNeedsInfo,  ///< Ask again after `update_info` with a newer `EngineInfo`.
  };

  explicit CommitSelector(std::string commit_prefix) : commit_prefix_(std::move(commit_prefix)) {}

  /// Skips each commit that the active instance has skipped, instead of failing.
  void follow_periods() { follows_periods_ = true; }

  /// Thread-safe.
  [[nodiscard]] bool has_prefix(std::span<const Record> records) const {
    return !records.empty() && records.front().starts_with(commit_prefix_);
  }
  /// Fails with kInvalidArgument if this instance and the one that was active at `lsn` disagree on the
  /// commit, unless a later active instance has skipped it although its prefix matches.
  [[nodiscard]] Result<Selection> select_commit(Lsn lsn, std::span<const Record> records);
  /// Fails with kInvalidArgument if this instance has selected commits before the engine's first takeover,
  /// and that takeover has another prefix.
  Result<void> update_info(const EngineInfo& info);
  /// Reports that no takeover has happened between the last `update_info` and `lsn`.
  void extend_through(Lsn lsn) { known_lsn_ = std::max(known_lsn_, lsn); }

 private:
  /// Returns true if a prefix that matches the commit has taken over after the period that skipped it. The
  /// engine's state then lacks that commit permanently.
  [[nodiscard]] bool is_skipped_by_successor(size_t period_index, Lsn lsn, Record first_record) const;

  const std::string commit_prefix_;
  bool follows_periods_ = false;
  Lsn known_lsn_;  ///< `periods_` is complete through this lsn.
  std::vector<PrefixPeriod> periods_;
  bool has_unverified_selection_ = false;  ///< A commit was selected or skipped while `periods_` was empty.
};

}  // namespace rwal
