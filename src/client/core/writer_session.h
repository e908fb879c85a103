#pragma once

#include "client/core/client_core.h"
#include "client/core/commit_queue.h"
#include "client/core/submission_buffer.h"
#include "client/core/writer_channel.h"

namespace rwal {

/// The protocol of one writer: opens generations on the primary, and sends each commit at most once in each.
/// Callbacks may submit commits and call `open`.
class WriterSession final : public ClientTask, private Coalescer::Source {
 public:
  using OpenCallback = std::function<void(Result<Lsn>)>;

  /// `name` is empty for an anonymous writer. The session connects at the first commit or `open`.
  /// See `WriterOptions` for `progress_timeout`.
  WriterSession(ClientCore& core, WriterChannel& channel, BufferBudget& budget, std::string name,
                Duration progress_timeout = {});
  /// Lets the log forget the generation if all its outcomes are known. Calls no callback.
  ~WriterSession() override;

  /// See `WriterOptions::expected_holder`. Call it before the first `open`.
  void set_expected_holder(std::optional<uint64_t> writer_id) { expected_holder_ = writer_id; }
  /// See `OpenWriter::commit_prefix`. Call it before the first `open`.
  void set_commit_prefix(std::optional<std::string> prefix) { commit_prefix_ = std::move(prefix); }
  /// Starts a new generation and reports the end of the log. Implements `Writer::reset` as well.
  /// See `OpenWriter` for `reservation_duration`.
  void open(TimePoint deadline, OpenCallback callback, Duration reservation_duration = {});
  /// Takes the commits. It is the only part of the session that other threads may use.
  SubmissionBuffer& get_buffer() { return buffer_; }

  /// Returns zero before the first generation.
  [[nodiscard]] uint64_t get_writer_id() const { return queue_.get_writer_id(); }

  /// Returns true if every commit and every `open` has its result.
  [[nodiscard]] bool is_idle() const {
    return queue_.empty() && !open_call_ && refusals_.empty() && buffer_.empty();
  }

  // Called by the channel.
  void handle_connection_failure(const Error& cause);
  void handle_opened(const WriterOpened& opened);
  /// Returns the latency of the run's first commit.
  Duration handle_confirmed(const SequenceRun& run, uint64_t window_bytes);
  void handle_refused(const CommitsRefused& refused);
  void handle_ended(const Error& reason);
  std::optional<CommitRun> take_run();

 private:
  enum class State : uint8_t {
    kClosed,   ///< No generation accepts commits. Sent commits may still be confirmed.
    kOpening,  ///< `OpenWriter` is unanswered.
    kOpen,
  };

  struct OpenCall {
    TimePoint deadline;
    OpenCallback callback;
    Duration reservation_duration{};
    bool is_sent = false;  ///< The last `OpenWriter` was sent after the call.
  };

  TimePoint advance() override;
  [[nodiscard]] bool is_sender() const override { return !open_call_; }
  void prefetch_state() const override;
  void dispatch_submissions() override;

  /// Tells the channel whether this writer waits for a message, and the size of its unanswered commits.
  void report_pending_state(bool is_waiting, uint64_t sent_bytes);
  void confirm_commits(std::span<const SequenceRun> runs);
  void expire_calls();
  void report_refusals();
  /// Returns when an idle writer replaces its generation, so that the log can forget that one's runs.
  [[nodiscard]] TimePoint get_renewal_time() const;
  /// Returns the buffer space of the finished commits, and of `finishing_bytes` more.
  void release_bytes(uint64_t finishing_bytes);
  void send_open();
  /// Refuses the commits and the `open` call that preceded the last `OpenWriter`.
  void refuse_open(const Error& reason);
  void finish_open_call(const Result<Lsn>& result);
  void release_generation(bool is_closed);
  [[nodiscard]] bool is_taking_name() const { return !name_.empty() && get_writer_id() == 0; }
  [[nodiscard]] bool are_all_outcomes_known() const;
  [[nodiscard]] Error get_timeout_cause() const;

  ClientCore& core_;
  BranchTracker& branch_;
  WriterChannel& channel_;
  std::string name_;
  Duration progress_timeout_;
  uint64_t open_token_;
  std::optional<uint64_t> expected_holder_;
  std::optional<std::string> commit_prefix_;
  SubmissionBuffer buffer_;
  std::vector<PendingCommit> dispatched_commits_;
  std::list<DeferredRefusal> refusals_;
  TimePoint refusal_time_ = kNoDeadline;  ///< When `refusals_` are reported.
  uint64_t released_bytes_ = 0;
  CommitQueue queue_;
  State state_ = State::kClosed;
  uint64_t window_bytes_ = 0;
  uint64_t reported_sent_bytes_ = 0;
  SendingWriter send_entry_{*this};
  bool is_send_requested_ = false;
  bool is_waiting_ = false;
  TimePoint open_time_;  ///< When the last `OpenWriter` was sent.
  TimePoint reopen_time_;
  uint64_t unreleased_run_count_ =
      0;  ///< Confirmed since the last sent run, which releases the earlier ones.
  Lsn confirmed_lsn_;
  TimePoint confirmation_time_;
  Duration open_backoff_{};
  /// The next submission index when the last `OpenWriter` was sent. Its refusal applies to earlier commits.
  uint64_t open_submission_index_ = 0;
  uint64_t unanswered_open_count_ = 0;  ///< On connections that have failed.
  std::optional<OpenCall> open_call_;
  std::optional<Error> refusal_reason_;  ///< Why the node ended the generation of this connection.
  std::optional<Error> fence_error_;
};

}  // namespace rwal
