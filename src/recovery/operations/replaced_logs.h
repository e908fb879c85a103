#pragma once

#include <list>

#include "recovery/operations/old_log.h"

namespace rwal {

/// The logs that must end before a restored or reinstated log can start.
class ReplacedLogs {
 public:
  /// `state` is the last archived one of `log`.
  void add_log(const OldLog& log, const LogState& state) { logs_.emplace_back(log, state); }
  /// Adds the log that an earlier command has started instead of `log`, if there is one.
  Result<void> add_last_successor(const OldLog& log);

  [[nodiscard]] Result<void> check_stopped(const std::optional<TlsOptions>& tls,
                                           const std::vector<std::string>& assumed_stopped) const;
  /// Fails if another command has marked or created one of the logs since it was added.
  [[nodiscard]] Result<void> check_unchanged() const;
  /// Marks each successor before its predecessor. Fails like `check_unchanged`.
  Result<void> mark_superseded(LogId successor_log_id);
  /// Call it after `mark_superseded`. A node listens before it reads the marks, so it either finds them or
  /// answers this probe. Also fails if an overlapping command has finished a log that has archived a batch.
  [[nodiscard]] Result<void> check_still_stopped(const std::optional<TlsOptions>& tls,
                                                 const std::vector<std::string>& assumed_stopped) const;

 private:
  std::list<std::pair<OldLog, LogState>> logs_;
};

/// Adds the remedies to the `cause` of a failure that follows the marks.
tl::unexpected<Error> make_marked_log_error(const Error& cause);

}  // namespace rwal
