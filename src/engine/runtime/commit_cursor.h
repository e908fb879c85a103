#pragma once

#include "base/types.h"
#include "rwal/engine_host.h"

namespace rwal {

/// Checks that the log has the commits of `position`, which may name an earlier branch. Returns the same lsn
/// on the log's own branch.
Result<Position> verify_position(Client& client, const Position& position, Timeout timeout);

/// Reads the log at increasing positions, with one reader as long as they are close. Not thread-safe.
class CommitCursor {
 public:
  struct WaitOptions {
    bool prefers_primary = false;    ///< The primary has a commit first.
    bool waits_for_transfer = true;  ///< The timeout does not end a transfer that progresses.
  };

  CommitCursor(Client client, LogId log_id) : client_(std::move(client)), log_id_(log_id) {}

  /// Returns the commits from `lsn` on that have arrived, if any. They are valid until the next call.
  Result<std::span<const Commit>> poll_commits(Lsn lsn) { return read_commits(lsn, {}, {}); }
  /// For an `lsn` that is committed. Fails with kUnavailable after `timeout` without any commit.
  Result<std::span<const Commit>> wait_for_commits(Lsn lsn, Timeout timeout, WaitOptions options);

 private:
  static constexpr Timeout kMinSwitchInterval = std::chrono::milliseconds(250);

  /// Reads from the primary, or from any node if the primary serves nothing.
  Result<std::span<const Commit>> read_from_preferred_node(Lsn lsn);
  [[nodiscard]] bool is_receiving() { return reader_ && reader_->is_receiving(); }
  Result<std::span<const Commit>> read_commits(Lsn lsn, Timeout timeout, const std::string& node);

  Client client_;
  LogId log_id_;
  std::optional<Reader> reader_;
  std::string node_;                 ///< Of `reader_`. Empty for any node.
  std::span<const Commit> commits_;  ///< Owned by `reader_`.
  Lsn next_lsn_;                     ///< After `commits_`.
  uint64_t skipped_bytes_ = 0;       ///< Since the last commit that was returned.
  bool avoids_primary_ = false;
  Timeout silent_duration_{};  ///< Of the current choice of nodes.
  Timeout switch_interval_ = kMinSwitchInterval;
};

}  // namespace rwal
