#include "harness/checker.h"

#include <algorithm>
#include <array>
#include <limits>
#include <unordered_map>

namespace rwal::promises {
namespace {

constexpr Event kNoObservation{.end_ns = std::numeric_limits<int64_t>::max()};

struct CommitState {
  uint64_t lsn = 0;  ///< 0 if the commit is not in the log.
  uint32_t outcome_count = 0;
  bool is_unknown = false;
  bool is_resolved = false;
};

struct StreamState {
  std::vector<CommitState> commits;
  uint64_t next_sequence = 0;
  bool is_named = false;
  /// The stream's commits must be above `start_lsn` and at most `fence_lsn`.
  uint64_t start_lsn = 0;
  uint64_t fence_lsn = std::numeric_limits<uint64_t>::max();
};

struct LogEntry {
  uint64_t digest = 0;
  uint64_t prefix_digest = 0;
  /// The event by which a client first learned that this lsn or a later one was committed.
  const Event* observation = &kNoObservation;

  void add_observation(const Event& event) {
    if (event.end_ns < observation->end_ns) observation = &event;
  }
};

/// Each public method is one pass over the events, in the order of declaration.
class Checker {
 public:
  Checker(std::span<const Event> events, const CheckOptions& options) : events_(events), options_(options) {}

  void index_streams() {
    StreamState* previous_holder = nullptr;
    for (const Event& event : events_) {
      if (event.kind == EventKind::kStreamEnd) streams_[event.stream].commits.resize(event.sequence);
      if (event.kind == EventKind::kCheckpoint) checkpoints_[event.start_ns] = event.lsn;
      if (event.kind == EventKind::kOutage) outages_[event.start_ns] = event.end_ns;
      if (event.kind != EventKind::kWriterStart) continue;
      if (previous_holder != nullptr) previous_holder->fence_lsn = event.lsn;
      previous_holder = &streams_[event.stream];
      previous_holder->is_named = true;
      previous_holder->start_lsn = event.lsn;
    }
  }

  void build_log() {
    for (const Event& event : events_) {
      if (event.kind != EventKind::kLogEntry) continue;
      check_rule(event.lsn == log_.size(), "reader_error", event);
      log_.push_back({event.digest, log_.back().prefix_digest + bind_digest(event.digest, event.lsn)});
      CommitState* commit = find_commit(event);
      if (commit == nullptr || !check_rule(commit->lsn == 0, "duplicated", event)) continue;
      commit->lsn = log_.size() - 1;
      StreamState& stream = streams_[event.stream];
      check_rule(event.sequence >= stream.next_sequence, "reordered", event);
      check_rule(!stream.is_named || event.sequence <= stream.next_sequence, "missing_predecessor", event);
      check_rule(stream.start_lsn < event.lsn && event.lsn <= stream.fence_lsn, "late_commit", event);
      stream.next_sequence = event.sequence + 1;
    }
  }

  void index_observations() {
    for (const Event& event : events_) {
      if (is_observation(event) && check_rule(event.lsn < log_.size(), "lost", event))
        log_[event.lsn].add_observation(event);
    }
    for (size_t lsn = log_.size() - 1; lsn > 0; --lsn) log_[lsn - 1].add_observation(*log_[lsn].observation);
  }

  CheckReport check_events() {
    for (const Event& event : events_) check_event(event);
    for (const auto& [id, stream] : streams_) {
      Event event{.kind = EventKind::kOutcome, .stream = id};
      for (const CommitState& commit : stream.commits) {
        check_rule(commit.outcome_count == 1, "outcome_count", event);
        check_rule(commit.is_unknown == commit.is_resolved, "unresolved", event);
        ++event.sequence;
      }
    }
    report_.counts["log_commits"] = log_.size() - 1;
    report_.counts["outages"] = outages_.size();
    return report_;
  }

 private:
  static bool is_observation(const Event& event) {
    constexpr std::array kKinds{EventKind::kOutcome, EventKind::kLogEntry,    EventKind::kResolution,
                                EventKind::kRead,    EventKind::kWriterStart, EventKind::kCommitLsn};
    return event.outcome == OutcomeKind::kConfirmed && std::ranges::find(kKinds, event.kind) != kKinds.end();
  }

  void check_event(const Event& event) {
    switch (event.kind) {
      case EventKind::kOutcome:
        return check_outcome(event);
      case EventKind::kResolution:
        return check_resolution(event);
      case EventKind::kRead:
        return check_read(event);
      case EventKind::kWriterStart:
      case EventKind::kCommitLsn:
        ++report_.counts[event.kind == EventKind::kCommitLsn ? "commit_lsn_calls" : "named_writer_starts"];
        check_rule(!is_observed_before(event.lsn + 1, event.start_ns), "stale_end", event);
        return;
      case EventKind::kTrimmed:
        check_rule(!options_.has_archive && is_released(event.lsn, event.end_ns), "trimmed_early", event);
        return;
      case EventKind::kDiskRange:
        ++report_.counts["disk_scans"];
        check_rule(!is_observed_before(event.lsn + 1, event.start_ns), "missing_copy", event);
        check_rule(options_.has_archive || is_released(event.sequence - 1, event.start_ns), "trimmed_early",
                   event);
        return;
      case EventKind::kDiskEntry:
        if (!is_observed_before(event.lsn, event.start_ns)) return;
        ++report_.counts["disk_commits"];
        check_rule(log_[event.lsn].digest == event.digest, "missing_copy", event);
        return;
      default:
        check_rule(event.kind != EventKind::kFencedSuccess, "fenced_success", event);
        check_rule(event.kind != EventKind::kReaderError, "reader_error", event);
    }
  }

  void check_outcome(const Event& event) {
    constexpr std::array<std::string_view, 3> kNames{"confirmed", "refused", "unknown"};
    ++report_.counts[kNames.at(static_cast<size_t>(event.outcome))];
    const int64_t overrun_ns = event.end_ns - event.start_ns - int64_t{event.timeout_ms} * 1'000'000;
    report_.max_timeout_overrun_ns = std::max(report_.max_timeout_overrun_ns, overrun_ns);
    check_rule(overrun_ns <= options_.timeout_tolerance.count(), "late_outcome", event);
    CommitState* commit = find_commit(event);
    if (commit == nullptr) return;
    ++commit->outcome_count;
    commit->is_unknown = event.outcome == OutcomeKind::kUnknown;
    check_presence(event, *commit);
    if (commit->lsn == 0) return;
    check_rule(log_[commit->lsn].digest == event.digest, "altered", event);
    check_rule(!is_observed_before(commit->lsn, event.start_ns), "reordered", event);
    if (const auto outage = outages_.lower_bound(event.start_ns); outage != outages_.end())
      check_rule(!is_observed_before(commit->lsn, outage->second), "single_copy", event);
  }

  void check_resolution(const Event& event) {
    constexpr std::array<std::string_view, 3> kNames{"resolved_confirmed", "resolved_refused",
                                                     "resolved_expired"};
    ++report_.counts[kNames.at(static_cast<size_t>(event.outcome))];
    if (CommitState* commit = find_commit(event)) {
      commit->is_resolved = event.outcome != OutcomeKind::kUnknown;
      check_presence(event, *commit);
    }
  }

  void check_presence(const Event& event, const CommitState& commit) {
    if (event.outcome == OutcomeKind::kConfirmed)
      check_rule(commit.lsn != 0 && commit.lsn == event.lsn, "lost", event);
    if (event.outcome == OutcomeKind::kRefused) check_rule(commit.lsn == 0, "refused_yet_present", event);
  }

  void check_read(const Event& event) {
    if (event.lsn >= log_.size()) return;  // Already reported as lost.
    report_.counts["read_commits"] += event.lsn - event.sequence + 1;
    const uint64_t expected_digest =
        log_[event.lsn].prefix_digest - log_.at(event.sequence - 1).prefix_digest;
    check_rule(event.digest == expected_digest, "readers_disagree", event);
  }

  CommitState* find_commit(const Event& event) {
    std::vector<CommitState>& commits = streams_[event.stream].commits;
    return check_rule(event.sequence < commits.size(), "never_submitted", event) ? &commits[event.sequence]
                                                                                 : nullptr;
  }

  [[nodiscard]] bool is_observed_before(uint64_t lsn, int64_t time_ns) const {
    return lsn < log_.size() && log_[lsn].observation->end_ns < time_ns;
  }

  [[nodiscard]] bool is_released(uint64_t lsn, int64_t time_ns) const {
    const auto checkpoint = checkpoints_.lower_bound(time_ns);
    return lsn <= (checkpoint == checkpoints_.end() ? 0 : checkpoint->second);
  }

  bool check_rule(bool is_satisfied, std::string_view rule, const Event& event) {
    if (is_satisfied) return true;
    const Event& observation = event.lsn < log_.size() ? *log_[event.lsn].observation : kNoObservation;
    ++report_.violations.try_emplace(rule, Violation{0, event, observation}).first->second.count;
    return false;
  }

  std::span<const Event> events_;
  CheckOptions options_;
  CheckReport report_;
  std::unordered_map<uint32_t, StreamState> streams_;
  std::vector<LogEntry> log_{LogEntry{}};  ///< Indexed by lsn.
  // Keyed by `start_ns` in descending order, so `lower_bound` finds the latest one at or before a time.
  std::map<int64_t, uint64_t, std::greater<>> checkpoints_;
  std::map<int64_t, int64_t, std::greater<>> outages_;
};

}  // namespace

CheckReport check_history(std::span<const Event> events, const CheckOptions& options) {
  Checker checker(events, options);
  checker.index_streams();
  checker.build_log();
  checker.index_observations();
  return checker.check_events();
}

}  // namespace rwal::promises
