#pragma once

#include <list>

#include "recovery/operations/old_log.h"

namespace rwal {

/// The logs that must end before a recovered, restored or reinstated log can start.
class ReplacedLogs {
 public:
  explicit ReplacedLogs(StopPolicy policy) : policy_(std::move(policy)) {}

  /// `state` is the last known one of `log`.
  void add_log(const OldLog& log, const LogState& state) { logs_.emplace_back(log, state); }
  /// Adds `log` with its last archived state, in front of the others, unless it is among them.
  Result<void> add_archived_log(const OldLog& log);
  /// Adds the log that an earlier command has started instead of `log`, if there is one.
  Result<void> add_last_successor(const OldLog& log);
  [[nodiscard]] bool has_log(LogId log_id) const;

  /// Also checks the logs of `other`. Returns the highest epoch on the disk of a node that answered.
  [[nodiscard]] Result<Epoch> check_stopped(const ReplacedLogs* other = nullptr) const;
  /// Fails if another command has marked or created one of the logs since it was added.
  [[nodiscard]] Result<void> check_unchanged() const;
  /// Marks each successor before its predecessor, and then probes their nodes again. A node listens before it
  /// reads the marks, so it either finds them or answers that probe. Fails like `check_unchanged`, and also
  /// if an overlapping command has finished a log that has archived a batch.
  Result<void> end_logs(LogId successor_log_id);

 private:
  [[nodiscard]] Result<void> check_still_stopped() const;

  StopPolicy policy_;
  std::list<std::pair<OldLog, LogState>> logs_;
};

/// Adds the remedies to the `cause` of a failure that follows the marks.
tl::unexpected<Error> make_marked_log_error(const Error& cause);

}  // namespace rwal
