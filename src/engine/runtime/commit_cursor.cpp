#include "engine/runtime/commit_cursor.h"

#include "client/runtime/admin_client.h"
#include "engine/core/host_core.h"

namespace rwal {
namespace {

/// Reading more than this only to skip them costs more than a new connection.
constexpr uint64_t kMaxSkippedCount = 1024;
constexpr uint64_t kMaxSkippedBytes = kMiB;
/// How often a waiting read checks whether the primary has changed.
constexpr Timeout kPrimaryCheckInterval = std::chrono::milliseconds(20);

uint64_t count_record_bytes(std::span<const Commit> commits) {
  uint64_t byte_count = 0;
  for (const Commit& commit : commits) {
    for (const Record record : commit.records) byte_count += record.size();
  }
  return byte_count;
}

}  // namespace

Result<Position> verify_position(Client& client, const Position& position, Timeout timeout) {
  RWAL_RETURN_IF_ERROR(client.check_position(position.lsn, position.log_id, timeout));
  RWAL_ASSIGN_OR_RETURN(const LogId log_id, client.get_log_id(timeout));
  return Position{log_id, position.lsn};
}

Result<std::span<const Commit>> CommitCursor::wait_for_commits(Lsn lsn, Timeout timeout,
                                                               WaitOptions options) {
  for (const TimePoint deadline = TimePoint::clock::now() + timeout;;) {
    auto commits = options.prefers_primary ? read_from_preferred_node(lsn) : read_commits(lsn, timeout, {});
    if (commits ? !commits->empty() : !is_transient_error(commits.error())) return commits;
    if (TimePoint::clock::now() < deadline || (options.waits_for_transfer && is_receiving())) continue;
    RWAL_RETURN_IF_ERROR(commits);
    return make_error(ErrorCode::kUnavailable, "no node served lsn={} within timeout={}s", lsn,
                      to_seconds(timeout));
  }
}

Result<std::span<const Commit>> CommitCursor::read_from_preferred_node(Lsn lsn) {
  const TimePoint start_time = TimePoint::clock::now();
  auto commits = read_commits(lsn, kPrimaryCheckInterval,
                              avoids_primary_ ? "" : AdminClient(client_).get_topology().primary);
  silent_duration_ += TimePoint::clock::now() - start_time;
  const bool has_commits = commits && !commits->empty();
  if (has_commits || is_receiving()) {
    silent_duration_ = {};
    if (has_commits) switch_interval_ = kMinSwitchInterval;
  } else if (silent_duration_ >= switch_interval_) {
    avoids_primary_ = !avoids_primary_;
    silent_duration_ = {};
    // Every node may need longer than the interval, for example to read the archive.
    switch_interval_ *= 2;
  }
  return commits;
}

Result<std::span<const Commit>> CommitCursor::read_commits(Lsn lsn, Timeout timeout,
                                                           const std::string& node) {
  if (!reader_ || lsn >= next_lsn_) {
    commits_ = {};
    if (!reader_ || node != node_ || lsn > next_lsn_ + kMaxSkippedCount ||
        skipped_bytes_ > kMaxSkippedBytes) {
      RWAL_ASSIGN_OR_RETURN(reader_, client_.open_reader({.from_lsn = lsn, .node = node, .log_id = log_id_}));
      node_ = node;
      next_lsn_ = lsn;
      skipped_bytes_ = 0;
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
    skipped_bytes_ = next_lsn_ < lsn ? skipped_bytes_ + count_record_bytes(commits_) : 0;
  }
  return commits_.last(subtract_saturating(next_lsn_.value, lsn.value));
}

}  // namespace rwal
