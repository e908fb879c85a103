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
  /// Marks each successor before its predecessor.
  Result<void> mark_superseded(LogId successor_log_id);

 private:
  std::list<std::pair<OldLog, LogState>> logs_;
};

}  // namespace rwal
