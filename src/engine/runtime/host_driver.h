#pragma once

#include <atomic>
#include <condition_variable>
#include <mutex>
#include <thread>

#include "engine/core/host_core.h"
#include "engine/runtime/commit_cursor.h"

namespace rwal {

/// Executes the steps of a `HostCore`. Only the engine's own threads call the engine: its loop, or one of the
/// threads that wait in `commit_records`. See `EngineHost` for the calls of the same name. Thread-safe.
class HostDriver {
 public:
  /// `start` is the position of the engine's state on the log's own branch.
  HostDriver(Client client, Engine& engine, const EngineOptions& options, LeasedWriter writer,
             const Position& start);

  /// Applies the log through its current end.
  Result<void> replay_log();
  Result<bool> follow_log(Timeout timeout);
  Result<void> take_over();
  Result<void> keep_active(Timeout timeout);
  Result<Lsn> commit_records(std::span<const Record> records);
  void submit_commit(std::span<const Record> records, CommitCallback callback);
  /// Waits for the submitted commits and ends the lease. Must precede the destructor.
  void stop();

  void end_host(const Error& reason);
  void observe_log_end(Lsn commit_lsn);
  void set_saving(bool is_saving) { is_saving_ = is_saving; }
  [[nodiscard]] Position get_position() const { return {log_id_, applied_lsn_}; }
  [[nodiscard]] bool is_active() const { return is_active_; }
  [[nodiscard]] std::optional<ActiveInstance> find_active_instance() const {
    return client_.find_active_instance(options_.name);
  }
  /// Explains that this instance is not active, and names the one that is.
  [[nodiscard]] std::string describe_refusal() const;
  /// Returns true if the engine's state may have a part of a commit.
  [[nodiscard]] bool has_apply_failed() const { return has_apply_failed_; }

 private:
  using Lock = std::unique_lock<std::mutex>;
  struct Waiter;
  class LoopCall;

  /// Executes the next step without `lock`. Returns its result, or nothing if no step is due.
  std::optional<Result<void>> run_step(Lock& lock, bool may_call_engine);
  Result<void> read_commits(Lock& lock);
  void deliver_results(Lock& lock);
  Result<Lsn> open_writer(HostCore::Step step);
  Result<void> apply_commit(Lsn lsn, std::span<const Record> records);
  /// Publishes the core's state, and wakes a thread for its next step. Requires `mutex_`.
  void publish_state();
  [[nodiscard]] Result<void> check_running() const;

  void submit_and_wait(Lock& lock, Waiter& waiter, Timeout timeout);
  /// Runs steps until `get_open_count` exceeds `open_count`.
  Result<void> wait_for_reset(Lock& lock, uint64_t open_count, TimePoint deadline);
  Result<Lsn> resolve_outcome(Outcome outcome);
  void renew_lease(const std::stop_token& stop_token);
  /// Reads the commits of other writers for a pipelined engine, whose loop must not wait for that.
  void run_pipeline_steps();

  Client client_;
  Engine& engine_;
  PipelinedEngine* const pipelined_engine_;  ///< Null unless `engine_` is one.
  const EngineOptions& options_;
  const LogId log_id_;
  std::optional<LeasedWriter> writer_;  ///< Empty after `stop`.

  // Used by the thread that runs a step.
  CommitCursor cursor_;
  std::vector<HostCore::Delivery> deliveries_;

  std::atomic<Lsn> applied_lsn_;
  std::atomic<bool> is_active_ = false;
  std::atomic<bool> is_saving_ = false;
  std::atomic<bool> has_apply_failed_ = false;
  std::atomic<uint64_t> engine_call_count_ = 0;  ///< See `LeasePolicy`.
  std::atomic<uint64_t> loop_call_count_ = 0;    ///< Likewise, of the loop's calls of the host.
  std::atomic<std::thread::id> loop_thread_;

  std::mutex mutex_;
  std::condition_variable changed_;
  HostCore core_;            ///< Guarded by `mutex_`.
  bool has_leader_ = false;  ///< A waiter has been woken to run steps. Guarded by `mutex_`.
  bool was_open_ = false;    ///< When `changed_` was last notified. Guarded by `mutex_`.
  std::jthread lease_thread_;
  std::jthread pipeline_thread_;
};

}  // namespace rwal
