#pragma once

#include <boost/container/deque.hpp>
#include <functional>
#include <limits>
#include <optional>

#include "client/core/commit_chunk.h"
#include "client/core/deadline_window.h"
#include "client/core/outcome_dispatcher.h"
#include "protocol/client_messages.h"

namespace rwal {

/// The commits of one writer that have no outcome, in submission order: first the sent ones, which belong to
/// the current generation, then the unsent ones. Assigns sequences and reports each outcome exactly once.
class CommitQueue {
 public:
  /// If `is_dependent`, a commit that is not confirmed prevents the sending of all later ones.
  CommitQueue(bool is_dependent, OutcomeDispatcher& outcomes)
      : is_dependent_(is_dependent), outcomes_(outcomes) {}

  void add_commit(PendingCommit&& commit);

  /// Requires that no commit is sent.
  void start_generation(uint64_t writer_id, uint64_t generation, uint64_t max_commit_bytes);
  /// Marks the next commits as sent and returns them. Refuses those that are too large or whose remaining
  /// timeout is too short for an answer. Returns nothing if no commit is unsent or `window_bytes` are
  /// unanswered.
  std::optional<CommitRun> take_run(TimePoint now, uint64_t window_bytes);

  /// Updates the estimate of the answer latency from the oldest sent commit, which is answered at `now`.
  /// Returns that commit's latency, or zero if no commit is sent.
  Duration sample_latency(TimePoint now);
  void confirm_commits(std::span<const SequenceRun> runs);
  /// Reports the sent commits through `last_sequence` as unknown, because the log has forgotten their lsns.
  void abandon_commits(uint64_t last_sequence);
  /// Reports all sent commits as unknown, because no confirmation can follow.
  void abandon_all_commits(const Error& cause);
  /// Makes the sent commits from `first_sequence` on, which are known to be absent, unsent again.
  void requeue_commits(uint64_t first_sequence);
  /// Refuses the unsent commits whose submission index is below `end_index`.
  void refuse_unsent(uint64_t end_index, const Error& reason);
  /// No commit expires before `min_deadline`, or is refused for lack of time.
  void extend_deadlines(TimePoint min_deadline) { min_deadline_ = min_deadline; }
  /// Ends the commits whose deadline has expired. `get_cause` gives the reason.
  void expire_commits(TimePoint now, const std::function<Error()>& get_cause);

  /// Treats every commit as the successor of a failed one, until `clear_failure`.
  void fail_all() { record_failure(0); }
  void clear_failure() { first_failed_index_ = kNoFailure; }
  /// Refuses the unsent commits that follow a failed one.
  void refuse_successors();

  [[nodiscard]] bool has_sent() const { return !sent_.empty(); }
  [[nodiscard]] bool has_unsent() const { return !unsent_.empty(); }
  /// Returns when the first unsent commit was submitted. Requires `has_unsent`.
  [[nodiscard]] TimePoint get_unsent_submit_time() const { return unsent_.front().submit_time; }
  [[nodiscard]] bool empty() const { return sent_.empty() && unsent_.empty(); }
  [[nodiscard]] uint64_t get_writer_id() const { return last_id_.writer_id; }
  [[nodiscard]] uint64_t get_generation() const { return last_id_.generation; }
  /// Returns true if a commit of the current generation was reported as unknown.
  [[nodiscard]] bool has_unknown_outcome() const { return has_unknown_outcome_; }
  [[nodiscard]] uint64_t get_next_submission_index() const { return next_submission_index_; }
  [[nodiscard]] uint64_t get_first_unsent_index() const;

  /// Returns the total `get_buffered_size` of the sent commits through `last_sequence`.
  [[nodiscard]] uint64_t count_sent_bytes(uint64_t last_sequence) const;
  [[nodiscard]] uint64_t get_sent_bytes() const { return sent_bytes_; }
  /// Returns the total `get_buffered_size` of all commits that have had an outcome.
  [[nodiscard]] uint64_t get_finished_bytes() const { return finished_bytes_; }
  [[nodiscard]] TimePoint get_expiry_time() const {
    return empty() ? TimePoint::max() : std::max(expiry_time_, min_deadline_);
  }

 private:
  using Commits =
      boost::container::deque<PendingCommit, void,
                              boost::container::deque_options_t<boost::container::block_size<32>>>;
  static constexpr uint64_t kNoFailure = std::numeric_limits<uint64_t>::max();

  void refuse_unsendable(TimePoint now);
  [[nodiscard]] bool can_meet_deadline(const PendingCommit& commit, TimePoint now) const;
  /// Removes the expired `commits` after passing each to `report`. Returns the number of other commits
  /// visited.
  size_t remove_expired(Commits& commits, TimePoint now, const std::function<void(PendingCommit&)>& report);
  void record_failure(uint64_t submission_index);
  void report_refused(const PendingCommit& commit, const Error& reason);
  void report_unknown(const PendingCommit& commit, const Error& reason);
  void report_outcome(const PendingCommit& commit, const Outcome& outcome);

  bool is_dependent_;
  OutcomeDispatcher& outcomes_;
  Commits sent_;
  Commits unsent_;
  uint64_t next_submission_index_ = 1;
  uint64_t first_failed_index_ = kNoFailure;
  uint64_t max_commit_bytes_ = 0;
  uint64_t finished_bytes_ = 0;
  uint64_t sent_bytes_ = 0;

  CommitId last_id_;  ///< Of the last sent commit.
  uint64_t released_sequence_ = 0;
  bool has_unknown_outcome_ = false;
  DeadlineWindow deadline_window_;

  TimePoint expiry_time_ = TimePoint::max();  ///< When `expire_commits` next searches.
  TimePoint min_deadline_;
  TimePoint latest_deadline_;
  /// No deadline precedes that of an earlier commit by more than this, which bounds the search.
  Duration max_deadline_inversion_{};
};

}  // namespace rwal
