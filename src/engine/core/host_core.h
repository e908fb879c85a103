#pragma once

#include <deque>

#include "engine/core/commit_selector.h"
#include "engine/core/read_queue.h"
#include "rwal/outcome.h"

namespace rwal {

/// Returns true for an error of the client that a later attempt may not have.
bool is_transient_error(const Error& error);

/// Decides which commits one instance of an engine applies, in which order, and when it may commit. It has no
/// I/O, clock or threads. Its owner executes one `Step` at a time, and reports the result.
class HostCore {
 public:
  /// An instance ends if the log leaves the outcome of a waiting call open for this many timeouts.
  static constexpr int kResolutionTimeoutCount = 10;

  /// Bounds one `apply_commits`, which must return well within the lease timeout.
  static constexpr size_t kMaxGroupSize = 1024;

  struct Options {
    std::string commit_prefix;
    bool is_pipelined = false;
    Duration timeout{};
  };

  enum class Step : uint8_t {
    kNone,
    kFetchInfo,  ///< Ends with `handle_info`.
    /// Passes the commits after `get_applied_lsn` and through `get_read_end` to `select_commit`. Ends with
    /// `finish_step`.
    kRead,
    kDeliver,     ///< Applies or reports the results of `take_deliveries`. Ends with `finish_step`.
    kDiscard,     ///< Calls `discard_unconfirmed`. Ends with `finish_step`.
    kWatchLease,  ///< Ends with `handle_lease_state`.
    kTakeOver,    ///< Ends with `handle_writer_opened`.
    kForceTakeover,
    kResetWriter,
  };

  /// The result of one of this instance's commits. `ticket` is the owner's.
  struct Delivery {
    void* ticket;
    Result<Lsn> result;
  };

  HostCore(Options options, Lsn applied_lsn)
      : options_(std::move(options)), selector_(options_.commit_prefix), applied_lsn_(applied_lsn) {}

  /// Starts the next step, unless one is running. Without `may_call_engine` the step changes no engine state.
  Step start_step(TimePoint now, bool may_call_engine);
  [[nodiscard]] Step find_step(TimePoint now, bool may_call_engine) const;
  /// Returns the timeout of the step's request to the log.
  [[nodiscard]] Duration get_step_timeout(TimePoint now) const;
  /// Returns `OpenWriter::reservation_duration` for kResetWriter. It is zero unless a commit of another
  /// writer has caused the reset of a pipelined engine that is in use.
  [[nodiscard]] Duration get_reservation_duration() const;
  void finish_step(const Result<void>& result, TimePoint now);
  void handle_info(const Result<EngineInfo>& info, TimePoint now);
  void handle_lease_state(const Result<bool>& has_ended, TimePoint now);
  void handle_writer_opened(const Result<Lsn>& end_lsn, TimePoint now);

  /// Returns the last lsn of the read, or nothing if it takes only the commits that have arrived.
  [[nodiscard]] std::optional<Lsn> get_read_end() const;
  /// Returns whether to apply the commit, or nothing if the read ends before it. `advance_to` follows,
  /// possibly after further commits are selected.
  std::optional<bool> select_commit(Lsn lsn, std::span<const Record> records);
  /// Appends the next results in order. `advance_to` follows for the last confirmed one that was applied.
  void take_deliveries(std::vector<Delivery>& deliveries);
  void advance_to(Lsn lsn) { applied_lsn_ = lsn; }

  /// After a success the owner submits the commit, and later calls `handle_outcome`.
  Result<void> admit_commit(std::span<const Record> records);
  void handle_outcome(void* ticket, const Outcome& outcome, TimePoint now);
  /// Queues an error of `admit_commit` as a delivery, so that the owner can report it after earlier results.
  void defer_refusal(void* ticket, const Error& reason);
  /// Ends the host if a step fails at or after `deadline`, unless the writer is reset before.
  void limit_resolution(TimePoint deadline) {
    resolution_deadline_ = std::min(resolution_deadline_, deadline);
  }

  /// Queues the confirmation of a read that the engine has just made. `start_barrier` follows.
  Result<void> admit_read(void* ticket, TimePoint now);
  /// For each barrier the owner requests the `EngineInfo`, and calls `handle_barrier` and then this again.
  std::optional<ReadQueue::Barrier> start_barrier(TimePoint now) { return reads_.start_barrier(now); }
  /// `writer_id` is that of this instance's writer.
  void handle_barrier(const ReadQueue::Barrier& barrier, const Result<EngineInfo>& info, uint64_t writer_id,
                      TimePoint now);
  /// Appends the results of reads in call order. The owner also calls it periodically, for their timeouts.
  void take_read_deliveries(TimePoint now, std::vector<ReadQueue::Delivery>& deliveries) {
    reads_.take_deliveries({applied_lsn_, delivered_count_}, now, deliveries);
  }

  /// Reports an end of the log. An active instance without commits of its own learns of others only so.
  void observe_log_end(Lsn commit_lsn) { log_end_lsn_ = std::max(log_end_lsn_, commit_lsn); }
  /// Until this call a follower stops at the end that the log had at its start.
  void start_following() { is_following_enabled_ = true; }
  void request_takeover() { is_takeover_requested_ = true; }
  /// Permanent. Confirmed commits are still delivered, as far as that needs no read.
  void end_host(const Error& reason);
  /// Like `end_host`, but also reads the commits of other writers that precede confirmed ones.
  void stop_host(const Error& reason);

  [[nodiscard]] Lsn get_applied_lsn() const { return applied_lsn_; }
  /// Counts how often the state has reached the writer's end of the log, after a takeover or a reset.
  [[nodiscard]] uint64_t get_open_count() const { return open_count_; }
  [[nodiscard]] bool is_open() const { return phase_ == Phase::kOpen; }
  [[nodiscard]] bool is_ended() const { return phase_ == Phase::kEnded; }
  [[nodiscard]] bool is_active() const { return open_count_ > 0 && !is_ended(); }
  [[nodiscard]] bool is_following() const { return phase_ == Phase::kFollowing && !has_lease_ended_; }
  /// Returns true if the state may differ from that of the other instances, so that it must not be saved.
  [[nodiscard]] bool has_diverged() const { return has_diverged_; }
  [[nodiscard]] bool has_step() const { return step_ != Step::kNone; }
  [[nodiscard]] bool is_idle() const { return !has_commits() && !has_step(); }
  [[nodiscard]] bool has_reads() const { return !reads_.empty(); }
  [[nodiscard]] bool has_read_delivery() const {
    return reads_.has_delivery({applied_lsn_, delivered_count_});
  }
  /// Returns false if the instance holds the name, but another one should have it.
  [[nodiscard]] bool needs_lease() const { return is_ended() ? !is_idle() : !has_read_failed_; }
  /// Returns the ticket of the oldest result that is not delivered, or null.
  [[nodiscard]] void* get_next_ticket() const {
    return deliveries_.empty() ? nullptr : deliveries_.front().ticket;
  }
  /// Returns why commits are refused.
  [[nodiscard]] const Error& get_reason() const { return reason_; }

 private:
  enum class Phase : uint8_t {
    kFollowing,
    kCatchingUp,  ///< Holds the name, and applies the log through `target_lsn_`.
    kOpen,
    kDraining,  ///< A commit has failed. The writer is reset once all results are delivered.
    kEnded,
  };

  [[nodiscard]] Step find_follower_step() const;
  [[nodiscard]] bool has_commits() const { return submitted_count_ > 0 || !deliveries_.empty(); }
  [[nodiscard]] bool can_deliver(Lsn applied_lsn) const;
  /// Ends the host if it has never been active.
  void check_has_been_active(std::string_view call);
  void close_admission(const Error& reason);
  void start_resolution_timeout(TimePoint now);
  /// Abandons the confirmed commits of an ended host if their delivery needs a read.
  void abandon_if_ended();
  /// Reports the confirmed commits that are not delivered as unknown. A replay applies them.
  void abandon_confirmed_commits(const Error& cause);

  const Options options_;
  CommitSelector selector_;
  Phase phase_ = Phase::kFollowing;
  Error reason_{ErrorCode::kUnavailable, "the instance has not taken over"};
  uint64_t open_count_ = 0;
  Lsn applied_lsn_;
  Lsn target_lsn_;
  Lsn log_end_lsn_;

  Step step_ = Step::kNone;
  bool may_call_engine_ = false;  ///< Of `step_`.
  TimePoint retry_time_;
  bool needs_info_ = true;
  bool needs_discard_ = false;
  bool has_read_failed_ = false;
  bool has_diverged_ = false;
  bool is_stopping_ = false;  ///< Only `stop_host` has ended the host.

  // Of a follower.
  bool is_following_enabled_ = false;
  bool needs_target_ = true;  ///< The next info sets `target_lsn_`.
  bool has_lease_ended_ = false;
  bool is_lease_check_due_ = false;
  bool is_takeover_requested_ = false;

  uint64_t submitted_count_ = 0;  ///< Commits without an outcome.
  std::deque<Delivery> deliveries_;
  std::optional<Error> abandonment_;  ///< The result of each further confirmed commit, until the reset.
  TimePoint resolution_deadline_ = TimePoint::max();

  // Of a pipelined engine. A conflict is a commit of another writer that causes a reset.
  bool has_conflict_ = false;
  bool has_call_since_reset_ = false;
  std::optional<TimePoint> conflict_time_;
  Duration recovery_duration_{};  ///< From the last conflict until the engine could commit again.

  // Totals of this instance's commits.
  uint64_t admitted_count_ = 0;
  uint64_t delivered_count_ = 0;
  ReadQueue reads_;
};

}  // namespace rwal
