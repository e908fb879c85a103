#include "engine/runtime/commit_cursor.h"

#include "client/runtime/admin_client.h"
#include "engine/core/host_core.h"

namespace rwal {
namespace {

/// Reading more commits than this only to skip them costs more than a new connection.
constexpr uint64_t kMaxSkippedCount = 1024;
/// How often a waiting read checks whether the primary has changed.
constexpr Timeout kPrimaryCheckInterval = std::chrono::milliseconds(20);

}  // namespace

Result<Position> verify_position(Client& client, const Position& position, Timeout timeout) {
  RWAL_RETURN_IF_ERROR(client.check_position(position.lsn, position.log_id, timeout));
  RWAL_ASSIGN_OR_RETURN(const LogId log_id, client.get_log_id(timeout));
  return Position{log_id, position.lsn};
}

Result<std::span<const Commit>> CommitCursor::wait_for_commits(Lsn lsn, Timeout timeout, bool uses_primary) {
  for (const TimePoint deadline = TimePoint::clock::now() + timeout;;) {
    auto commits = uses_primary
                       ? read_commits(lsn, kPrimaryCheckInterval, AdminClient(client_).get_topology().primary)
                       : read_commits(lsn, timeout, {});
    if (commits ? !commits->empty() : !is_transient_error(commits.error())) return commits;
    if (TimePoint::clock::now() < deadline) continue;
    RWAL_RETURN_IF_ERROR(commits);
    return make_error(ErrorCode::kUnavailable, "no node served lsn={} within timeout={}s", lsn,
                      to_seconds(timeout));
  }
}

Result<std::span<const Commit>> CommitCursor::read_commits(Lsn lsn, Timeout timeout,
                                                           const std::string& node) {
  if (!reader_ || lsn >= next_lsn_) {
    commits_ = {};
    if (!reader_ || node != node_ || lsn > next_lsn_ + kMaxSkippedCount) {
      RWAL_ASSIGN_OR_RETURN(reader_, client_.open_reader({.from_lsn = lsn, .node = node, .log_id = log_id_}));
      node_ = node;
      next_lsn_ = lsn;
    }
    const auto commits = reader_->read_commits(timeout);
    // The engine's consumer may have passed the commits that this reader would skip.
    if (!commits && commits.error().code == ErrorCode::kTrimmed && next_lsn_ < lsn) {
      reader_.reset();
      return commits_;
    }
    RWAL_RETURN_IF_ERROR(commits);
    commits_ = *commits;
    next_lsn_ = next_lsn_ + commits_.size();
  }
  return commits_.last(subtract_saturating(next_lsn_.value, lsn.value));
}

}  // namespace rwal
