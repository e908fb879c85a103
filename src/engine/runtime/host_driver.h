#pragma once

#include <atomic>
#include <condition_variable>
#include <map>
#include <mutex>
#include <thread>

#include "client/runtime/fork_detector.h"
#include "engine/core/apply_backlog.h"
#include "engine/core/commit_call.h"
#include "engine/runtime/commit_cursor.h"
#include "engine/runtime/engine_guard.h"
#include "engine/runtime/wakeup.h"

namespace rwal {

/// Executes the steps of a `HostCore`. The engine is called by its loop, by a thread that waits in
/// `commit_records`, or by the host thread on behalf of a call with a callback. See `EngineHost` for the
/// calls of the same name. Thread-safe.
class HostDriver {
 public:
  /// `start` is the position of the engine's state on the log's own branch. The engine has no commit after
  /// `checkpoint_lsn` and through `start`.
  HostDriver(Client client, Engine& engine, const EngineOptions& options, LeasedWriter writer,
             const Position& start, Lsn checkpoint_lsn);
  ~HostDriver() { stop(); }

  /// Applies the log through its current end.
  Result<void> replay_log();
  Result<bool> follow_log(Timeout timeout);
  Result<void> take_over();
  Result<void> keep_active(Timeout timeout);
  Result<Lsn> commit_records(std::span<const Record> records);
  void submit_commit(std::span<const Record> records, CommitCallback callback);
  Result<void> confirm_read();
  void confirm_read(ReadCallback callback);
  /// Waits for the submitted commits and ends the lease.
  void stop();

  /// Ends the host, waits only for the running methods of the engine, and calls no further one.
  void detach_engine();
  [[nodiscard]] bool is_engine_detached() const { return engine_guard_.is_detached(); }
  EngineGuard& get_engine_guard() { return engine_guard_; }

  void end_host(const Error& reason);
  void observe_log_end(Lsn commit_lsn);
  /// See `LeasedWriter::is_log_idle`.
  [[nodiscard]] bool is_log_idle();
  /// Call it before and after each `save_checkpoint`.
  void count_save_event() { ++save_count_; }
  [[nodiscard]] Position get_position() const { return {log_id_, applied_lsn_}; }
  /// The engine has no commit after this lsn and through an earlier result of `get_position`.
  [[nodiscard]] Lsn get_last_selected_lsn() const { return last_selected_lsn_; }
  [[nodiscard]] Result<void> check_process() const { return fork_detector_.check_process(); }
  [[nodiscard]] bool is_active() const { return is_active_ && check_process(); }
  [[nodiscard]] std::optional<ActiveInstance> find_active_instance() const {
    return client_.find_active_instance(options_.name);
  }
  /// Explains that this instance is not active, and names the one that is.
  [[nodiscard]] std::string describe_refusal() const;
  /// Returns true if the engine's state may have a part of a commit, or may lack a commit.
  [[nodiscard]] bool has_apply_failed() const { return has_apply_failed_; }

 private:
  using Lock = std::unique_lock<SignalingMutex>;
  using Clock = TimePoint::clock;

  /// The longest wait for the end of the lease, or for a step that is to be repeated.
  static constexpr Timeout kStepInterval = std::chrono::milliseconds(5);
  /// How often a thread of the host checks a condition within that condition's timeout.
  static constexpr int kTimeoutCheckCount = 16;
  /// Bounds the memory of the errors that wait for the results of earlier commits.
  static constexpr size_t kMaxDeferredRefusalCount = 65536;
  /// Separates members that different threads write for each commit.
  static constexpr size_t kCacheLineBytes = 64;

  /// A commit of an engine that is not pipelined. Without `callback` it is on the stack of a waiting thread.
  struct PendingCommit {
    PendingCommit(std::span<const Record> source, Timeout timeout, CommitCallback result_callback);
    void report_result() const { callback(call.get_result()); }
    [[nodiscard]] size_t get_copied_size() const {
      return copied_bytes.size() + copied_records.size() * sizeof(Record);
    }

    CommitCall call;
    std::span<const Record> records;
    CommitCallback callback;
    std::string copied_bytes;
    std::vector<Record> copied_records;
    bool is_in_backlog = false;
    Wakeup wakeup;
    std::atomic<bool> is_leader = false;  ///< The next signal asks the thread to run a step.
  };

  /// The ticket of a pipelined engine's commit.
  struct PipelinedCommit {
    uint64_t index;
    CommitCallback callback;
  };

  struct Confirmation {
    void* ticket;
    Lsn lsn;
  };

  /// Spans a call of the host, and counts it if the engine's loop makes it. A call other than a method of the
  /// loop is a sign of life only while it waits, and if it succeeds.
  class LoopCall {
   public:
    explicit LoopCall(HostDriver& driver, bool is_loop_method = true);
    LoopCall(const LoopCall&) = delete;
    LoopCall& operator=(const LoopCall&) = delete;
    ~LoopCall();

    void report_progress() const;

   private:
    HostDriver* driver_ = nullptr;  ///< Null on other threads than the loop.
    const bool is_loop_method_;
  };

  /// Executes the next step without `lock`. Returns its result, or nothing if no step is due.
  std::optional<Result<void>> run_step(Lock& lock, bool may_call_engine);
  Result<void> read_commits(Lock& lock, Timeout timeout);
  void deliver_results(Lock& lock);
  void report_pipelined_results();
  void report_pipelined_result(const CommitCallback& callback, const Result<Lsn>& result);
  /// Returns the number of confirmed commits.
  size_t apply_deliveries();
  Result<Lsn> open_writer(HostCore::Step step, Timeout timeout);
  /// Applies and clears `commits_`.
  Result<void> apply_commits();
  /// Publishes the core's state, and wakes a thread for its next step. Requires `mutex_`.
  void publish_state();
  /// Aborts in a callback, where the call would wait for its own thread.
  static void assert_not_on_host_thread();
  [[nodiscard]] Result<void> check_running() const;
  void renew_lease(const std::stop_token& stop_token);

  // Defined in host_calls.cpp.

  /// After kSubmit and kResolve, `lock` is unlocked, and the caller must not use `commit` until it is
  /// resumed.
  CommitCall::Action advance_commit(Lock& lock, PendingCommit& commit);
  /// Adds `commit` to `backlog_`. Waits for space until its deadline, except on a thread that frees the
  /// space.
  Result<void> add_to_backlog(Lock& lock, PendingCommit& commit);
  /// Requires `mutex_`.
  void remove_from_backlog(PendingCommit& commit);
  /// Returns `commit` to its waiting thread or to the host thread. Requires `mutex_`.
  void resume_commit(PendingCommit& commit);
  void wait_for_resumption(PendingCommit& commit);
  // Each returns false after an immediate error.
  bool submit_pipelined_commit(std::span<const Record> records, CommitCallback callback);
  bool submit_independent_commit(std::span<const Record> records, CommitCallback callback);
  /// Blocks the loop at kMaxDeferredRefusalCount until all results are reported.
  void wait_for_deferred_refusals(Lock& lock);
  /// Collects the confirmations of one group of the client's events, so that they share one lock and one
  /// step.
  void handle_outcome(void* ticket, const Outcome& outcome);
  Lock lock_and_report_confirmations();
  void deliver_outcomes(Lock& lock);
  /// Requires `mutex_`.
  void send_barrier(TimePoint now);
  /// Runs the callbacks, and the steps for which no thread waits. For a pipelined engine those are the reads
  /// of other writers' commits, which must not delay its loop.
  void run_host_thread();
  /// Returns true if the next step is the host thread's. Requires `mutex_`.
  [[nodiscard]] bool has_host_step() const;
  // Each returns false if it had no work, and so did not release `lock`.
  bool resume_callback_commits(Lock& lock);
  bool deliver_reads(Lock& lock);

  const ForkDetector fork_detector_;
  Client client_;
  Engine& engine_;
  EngineGuard engine_guard_;
  PipelinedEngine* const pipelined_engine_;  ///< Null unless `engine_` is one.
  const EngineOptions& options_;
  const LogId log_id_;
  std::optional<LeasedWriter> writer_;  ///< Empty after `stop`.

  // Used by the writer's network thread.
  alignas(kCacheLineBytes) std::vector<Confirmation> confirmations_;
  std::atomic<std::thread::id> confirming_thread_;

  // Used by the thread that runs a step.
  CommitCursor cursor_;
  bool may_have_backlog_ = false;  ///< The last read returned commits, so a follower must not wait.
  std::vector<HostCore::Delivery> deliveries_;
  std::vector<EngineCommit> commits_;
  std::vector<Wakeup*> wakeups_;
  /// Results of a pipelined engine that wait for those of earlier commits, by `PipelinedCommit::index`.
  std::map<uint64_t, std::pair<CommitCallback, Result<Lsn>>> early_results_;
  std::atomic<uint64_t> reported_count_ = 0;

  // Used by the host thread: when it last checked `waiting_commits_`.
  std::pair<uint64_t, bool> checked_state_;
  TimePoint check_time_;

  std::atomic<Lsn> applied_lsn_;
  std::atomic<Lsn> last_selected_lsn_;  ///< Stored before `applied_lsn_`.
  // See `LeasePolicy`. They count the calls of the engine, the loop's calls of the host, and the callbacks on
  // the host thread.
  std::atomic<uint64_t> engine_call_count_ = 0;
  alignas(kCacheLineBytes) std::atomic<uint64_t> loop_call_count_ = 0;
  std::atomic<bool> has_loop_progress_ = false;
  std::atomic<uint64_t> host_callback_count_ = 0;

  alignas(kCacheLineBytes) std::atomic<bool> is_active_ = false;
  std::atomic<uint64_t> save_count_ = 0;
  std::atomic<bool> has_apply_failed_ = false;
  std::atomic<uint64_t> writer_id_ = 0;
  std::atomic<std::thread::id> loop_thread_;

  alignas(kCacheLineBytes) SignalingMutex mutex_;
  std::condition_variable_any changed_;
  std::condition_variable_any host_work_added_;
  std::condition_variable_any backlog_reduced_;

  // Guarded by `mutex_`.
  HostCore core_;
  ApplyBacklog backlog_;
  uint64_t pipelined_commit_count_ = 0;
  size_t deferred_refusal_count_ = 0;  ///< Since the last admitted commit.
  bool has_leader_ = false;            ///< A waiting thread has been woken to run a step.
  bool was_open_ = false;              ///< When `changed_` was last notified.
  size_t callback_count_ = 0;          ///< Pending barriers, reads, and commits that are the host thread's.
  std::vector<PendingCommit*> resumed_commits_;
  std::vector<PendingCommit*> waiting_commits_;  ///< Their last action was kWait.

  std::jthread lease_thread_;
  std::jthread host_thread_;
};

}  // namespace rwal
