#pragma once

#include "engine/core/host_core.h"

namespace rwal {

/// Decides the result of one commit of an engine that is not pipelined. It resubmits a commit that failed
/// only with its predecessor, and holds back an unknown outcome until the state has the commit exactly if the
/// log has it.
class CommitCall {
 public:
  enum class Action : uint8_t {
    kWait,     ///< The call waits for a reset or a retry. The owner executes steps, and repeats `advance`.
    kSubmit,   ///< The core has admitted the commit. Ends with `handle_outcome`, then `handle_delivery`.
    kResolve,  ///< Resolves `get_commit_id`. Ends with `handle_resolution`.
    kFinish,
  };

  CommitCall(TimePoint now, Duration timeout)
      : resolution_deadline_(now + HostCore::kResolutionTimeoutCount * timeout), deadline_(now + timeout) {}

  /// Requires that the previous action has ended.
  Action advance(HostCore& core, std::span<const Record> records, TimePoint now);
  void handle_outcome(const Outcome& outcome) { outcome_ = outcome; }
  void handle_delivery(Result<Lsn> result, TimePoint now);
  void handle_resolution(const Result<Outcome>& outcome, const HostCore& core, TimePoint now);
  /// Requires that no action is running.
  void finish_call(Result<Lsn> result);

  [[nodiscard]] bool is_finished() const { return phase_ == Phase::kFinished; }
  [[nodiscard]] const Result<Lsn>& get_result() const { return result_; }
  [[nodiscard]] TimePoint get_deadline() const { return deadline_; }
  [[nodiscard]] const CommitId& get_commit_id() const { return outcome_.commit_id; }

 private:
  enum class Phase : uint8_t {
    kUnsubmitted,
    kNotAdmitted,  ///< Is submitted after the reset.
    kUnknown,      ///< Is resolved after the reset, which applies the commit if the log has it.
    kUnresolved,
    kFinished,
  };

  void check_reset(const HostCore& core, TimePoint now);

  TimePoint resolution_deadline_;
  TimePoint deadline_;  ///< Of the commit, and later of its resolution.
  TimePoint retry_time_;
  Phase phase_ = Phase::kUnsubmitted;
  uint64_t open_count_ = 0;  ///< At the last `admit_commit`.
  Outcome outcome_;
  Result<Lsn> result_;
};

/// Returns kOutcomeUnknown with `cause` in its message.
tl::unexpected<Error> make_unknown_outcome(const Error& cause);

}  // namespace rwal
