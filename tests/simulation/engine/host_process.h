#pragma once

#include "client/core/lease_session.h"
#include "client/core/reader_session.h"
#include "client/core/writer_session.h"
#include "engine/core/host_core.h"
#include "engine/core/lease_policy.h"
#include "format/commit_decoder.h"
#include "simulation/client_process.h"

namespace rwal::simulation {

/// Executes the steps of the production `HostCore`, as `HostDriver` does. Other events run wherever that
/// releases its mutex. The derived class is the engine.
class HostProcess : public ClientProcess {
 public:
  struct Options {
    std::string engine;
    std::string consumer;
    HostCore::Options core;
    bool may_take_over = true;
  };

  HostProcess(World& world, Options options, Lsn applied_lsn);

  [[nodiscard]] HostCore& get_host_core() { return host_core_; }
  /// The next call of the engine never returns.
  void deadlock_engine() { is_deadlocked_ = true; }

 protected:
  virtual void apply_commit(Lsn lsn, std::span<const Record> records) = 0;
  virtual void deliver_result(const HostCore::Delivery& delivery) = 0;
  virtual void discard_unconfirmed() = 0;
  /// A takeover that was requested at `start_time` has just succeeded.
  virtual void handle_takeover(TimePoint start_time) = 0;
  /// The core takes the engine's state to be the log's at `lsn`.
  virtual void check_position(Lsn lsn) = 0;

  /// Renews the lease, and starts the next step if one is due.
  void run_host();
  /// Returns true while the only thread of a pipelined engine is inside the host.
  [[nodiscard]] bool is_engine_blocked() const {
    return options_.core.is_pipelined && is_loop_step_ && host_core_.has_step();
  }
  [[nodiscard]] bool is_in_deadlock() const { return is_deadlocked_ && engine_call_count_ % 2 == 1; }
  [[nodiscard]] const Options& get_options() const { return options_; }
  [[nodiscard]] TimePoint get_time() const { return get_world().get_time(); }
  [[nodiscard]] WriterSession& get_writer() { return *writer_; }
  /// Returns the writer's index in the `HistoryChecker`.
  [[nodiscard]] uint32_t get_writer_index() const { return writer_index_; }

 private:
  void observe_lease();
  void start_step();
  void finish_step(const Result<void>& result);
  void fetch_info();
  void wait_for_commits(std::optional<Lsn> end_lsn, TimePoint deadline);
  void select_commits(std::optional<Lsn> end_lsn);
  void deliver_results();
  void watch_lease();
  void open_writer(HostCore::Step step);
  /// Runs `call` after the random duration of an engine's method.
  void call_engine(Action call);

  const Options options_;
  HostCore host_core_;
  LeasePolicy lease_policy_;
  TimePoint observation_time_;
  bool is_renewal_requested_ = false;
  uint64_t engine_call_count_ = 0;
  bool is_deadlocked_ = false;
  bool is_loop_step_ = false;

  LeaseSession lease_;
  std::optional<uint64_t> expired_holder_;
  BufferBudget budget_{kMiB};
  WriterChannel channel_{get_core()};
  std::optional<WriterSession> writer_;
  uint32_t writer_index_ = 0;

  std::optional<ReaderSession> reader_;
  std::vector<Batch> batches_;
  CommitDecoder decoder_;
  std::span<const Commit> commits_;  ///< Of `batches_`.
  Lsn next_read_lsn_;                ///< After `commits_`.
};

}  // namespace rwal::simulation
