#include "client/core/commit_queue.h"

#include <algorithm>

namespace rwal {
namespace {

// The delay between searches for expired commits grows with their cost, which mixed timeouts raise.
constexpr Duration kMinExpiryDelay = std::chrono::milliseconds(1);
constexpr Duration kMaxExpiryDelay = std::chrono::milliseconds(25);
constexpr Duration kExpiryDelayPerCommit = std::chrono::microseconds(10);

}  // namespace

void CommitQueue::add_commit(PendingCommit&& commit) {
  commit.submission_index = next_submission_index_++;
  if (commit.bytes.empty()) return record_failure(commit.submission_index);
  if (empty()) {
    expiry_time_ = latest_deadline_ = commit.deadline;
    max_deadline_inversion_ = {};
  }
  expiry_time_ = std::min(expiry_time_, commit.deadline);
  latest_deadline_ = std::max(latest_deadline_, commit.deadline);
  max_deadline_inversion_ = std::max(max_deadline_inversion_, latest_deadline_ - commit.deadline);

  unsent_.push_back(std::move(commit));
}

void CommitQueue::start_generation(uint64_t writer_id, uint64_t generation, uint64_t max_commit_bytes) {
  RWAL_ASSERT(sent_.empty(), "generation={} still has sent_count={}", last_id_.generation, sent_.size());
  last_id_ = {writer_id, generation, 0};
  max_commit_bytes_ = max_commit_bytes;
  released_sequence_ = 0;
  has_unknown_outcome_ = false;
}

void CommitQueue::refuse_unsendable(TimePoint now) {
  static const Error kTooLate{ErrorCode::kOverloaded,
                              "the commit waited until its remaining timeout was too short for an answer"};
  for (refuse_successors(); !unsent_.empty(); refuse_successors()) {
    const PendingCommit& commit = unsent_.front();
    if (commit.record_bytes > max_commit_bytes_) {
      report_refused(commit, format_error(ErrorCode::kTooLarge, "commit_bytes={} exceeds max_commit_bytes={}",
                                          commit.record_bytes, max_commit_bytes_));
    } else if (!can_meet_deadline(commit, now)) {
      report_refused(commit, kTooLate);
    } else {
      return;
    }
    unsent_.pop_front();
  }
}

std::optional<CommitRun> CommitQueue::take_run(TimePoint now, uint64_t window_bytes) {
  refuse_unsendable(now);
  window_bytes = std::min(window_bytes, deadline_window_.get_bytes());
  if (unsent_.empty() || sent_bytes_ >= window_bytes) return std::nullopt;

  std::shared_ptr<const void> block = unsent_.front().block;
  const char* const begin = unsent_.front().bytes.data();
  const char* end = begin;
  const uint64_t first_sequence = last_id_.sequence + 1;
  TimePoint deadline = TimePoint::max();
  for (; !unsent_.empty() && sent_bytes_ < window_bytes; unsent_.pop_front()) {
    PendingCommit& commit = unsent_.front();
    if (commit.block != block || commit.bytes.data() != end || commit.record_bytes > max_commit_bytes_ ||
        !can_meet_deadline(commit, now))
      break;
    end += commit.bytes.size();
    sent_bytes_ += commit.bytes.size();
    deadline = std::min(deadline, commit.deadline);
    commit.sequence = ++last_id_.sequence;
    commit.send_time = now;
    commit.unanswered_bytes = sent_bytes_;
    sent_.push_back(std::move(commit));
  }
  return CommitRun{
      .generation = last_id_.generation,
      .first_sequence = first_sequence,
      .released_sequence = released_sequence_,
      .timeout = std::max(deadline, min_deadline_) - now,
      .commits = {std::move(block), {begin, end}},
      .summary = {.commit_count = static_cast<uint32_t>(last_id_.sequence + 1 - first_sequence)}};
}

Duration CommitQueue::sample_latency(TimePoint now) {
  if (!has_sent()) return {};
  const PendingCommit& commit = sent_.front();
  return deadline_window_.record_answer(
      now, {.send_time = commit.send_time,
            .timeout = std::max(commit.deadline, min_deadline_) - commit.submit_time,
            .commit_bytes = commit.bytes.size(),
            .unanswered_bytes = commit.unanswered_bytes});
}

void CommitQueue::confirm_commits(std::span<const SequenceRun> runs) {
  Outcome outcome{.kind = OutcomeKind::kConfirmed};
  for (const SequenceRun& run : runs) {
    abandon_commits(run.first_sequence - 1);
    for (; has_sent() && sent_.front().sequence - run.first_sequence < run.commit_count; sent_.pop_front()) {
      const PendingCommit& commit = sent_.front();
      outcome.lsn = run.first_lsn + (commit.sequence - run.first_sequence);
      sent_bytes_ -= commit.bytes.size();
      // The log must keep the lsn of an unknown commit, which any process may resolve later.
      if (!has_unknown_outcome_) released_sequence_ = commit.sequence;
      report_outcome(commit, outcome);
    }
  }
}

void CommitQueue::abandon_commits(uint64_t last_sequence) {
  for (; has_sent() && sent_.front().sequence <= last_sequence; sent_.pop_front()) {
    report_unknown(
        sent_.front(),
        format_error(ErrorCode::kExpired, "the log no longer holds the state of generation={} sequence={}",
                     last_id_.generation, sent_.front().sequence));
  }
}

void CommitQueue::abandon_all_commits(const Error& cause) {
  const Error reason{ErrorCode::kOutcomeUnknown, "the writer ended after sending: " + cause.message};
  for (; has_sent(); sent_.pop_front()) report_unknown(sent_.front(), reason);
}

void CommitQueue::requeue_commits(uint64_t first_sequence) {
  for (; has_sent() && sent_.back().sequence >= first_sequence; sent_.pop_back()) {
    sent_bytes_ -= sent_.back().bytes.size();
    unsent_.push_front(std::move(sent_.back()));
  }
}

void CommitQueue::refuse_unsent(uint64_t end_index, const Error& reason) {
  for (; !unsent_.empty() && unsent_.front().submission_index < end_index; unsent_.pop_front()) {
    report_refused(unsent_.front(), reason);
  }
}

void CommitQueue::expire_commits(TimePoint now, const std::function<Error()>& get_cause) {
  if (now < get_expiry_time()) return;
  const Error cause = get_cause();
  const Error unknown_reason{ErrorCode::kOutcomeUnknown,
                             "the timeout expired after sending: " + cause.message};
  expiry_time_ = TimePoint::max();
  size_t visited_count = remove_expired(
      sent_, now, [&](const PendingCommit& commit) { report_unknown(commit, unknown_reason); });
  visited_count +=
      remove_expired(unsent_, now, [&](const PendingCommit& commit) { report_refused(commit, cause); });
  const Duration delay = static_cast<int64_t>(visited_count) * kExpiryDelayPerCommit;
  expiry_time_ = std::max(expiry_time_, now + std::clamp(delay, kMinExpiryDelay, kMaxExpiryDelay));
}

void CommitQueue::refuse_successors() {
  static const Error kReason{ErrorCode::kPredecessorFailed,
                             "an earlier commit of this named writer was not confirmed; reset the writer"};
  if (first_failed_index_ == kNoFailure) return;
  const auto first = std::partition_point(
      unsent_.begin(), unsent_.end(),
      [this](const PendingCommit& commit) { return commit.submission_index < first_failed_index_; });
  std::for_each(first, unsent_.end(),
                [this](const PendingCommit& commit) { report_refused(commit, kReason); });
  if (first != unsent_.end()) unsent_.erase(first, unsent_.end());
}

uint64_t CommitQueue::get_first_unsent_index() const {
  return unsent_.empty() ? next_submission_index_ : unsent_.front().submission_index;
}

uint64_t CommitQueue::count_sent_bytes(uint64_t last_sequence) const {
  uint64_t byte_count = 0;
  for (auto commit = sent_.begin(); commit != sent_.end() && commit->sequence <= last_sequence; ++commit)
    byte_count += get_buffered_size(commit->bytes.size());
  return byte_count;
}

bool CommitQueue::can_meet_deadline(const PendingCommit& commit, TimePoint now) const {
  return now < min_deadline_ || deadline_window_.can_meet_deadline(
                                    std::max(now - commit.submit_time, Duration{}), commit.deadline - now);
}

size_t CommitQueue::remove_expired(Commits& commits, TimePoint now,
                                   const std::function<void(PendingCommit&)>& report) {
  const auto end = std::find_if(commits.begin(), commits.end(), [&](const PendingCommit& commit) {
    return commit.deadline - max_deadline_inversion_ > now;
  });
  if (end != commits.end()) expiry_time_ = std::min(expiry_time_, end->deadline - max_deadline_inversion_);
  const auto retained_end = std::remove_if(commits.begin(), end, [&](PendingCommit& commit) {
    if (commit.deadline > now) {
      expiry_time_ = std::min(expiry_time_, commit.deadline);
      return false;
    }
    report(commit);
    return true;
  });
  const auto retained_count = static_cast<size_t>(retained_end - commits.begin());
  if (retained_end != end) commits.erase(retained_end, end);
  return retained_count;
}

void CommitQueue::record_failure(uint64_t submission_index) {
  if (is_dependent_) first_failed_index_ = std::min(first_failed_index_, submission_index);
}

void CommitQueue::report_refused(const PendingCommit& commit, const Error& reason) {
  record_failure(commit.submission_index);
  report_outcome(commit, {.kind = OutcomeKind::kRefused, .reason = reason});
}

void CommitQueue::report_unknown(const PendingCommit& commit, const Error& reason) {
  record_failure(commit.submission_index);
  has_unknown_outcome_ = true;
  sent_bytes_ -= commit.bytes.size();
  report_outcome(commit, {.kind = OutcomeKind::kUnknown,
                          .commit_id = {last_id_.writer_id, last_id_.generation, commit.sequence},
                          .reason = reason});
}

void CommitQueue::report_outcome(const PendingCommit& commit, const Outcome& outcome) {
  finished_bytes_ += get_buffered_size(commit.bytes.size());
  if (commit.callback) outcomes_.report_outcome(commit.callback, outcome);
}

}  // namespace rwal
