#pragma once

#include <map>
#include <string>

#include "base/types.h"

namespace rwal {

/// Replaces `failure_timeout` with a longer timeout while several nodes fall silent and return. The cause is
/// then common to them, such as an overloaded host, so another pair would be no better, and each silence
/// would cost an epoch change for a sixth of all logs. See journal/epoch-change-storms.md.
class TimeoutExtension {
 public:
  TimeoutExtension(const TimePoint& now, Duration failure_timeout)
      : now_(now), failure_timeout_(failure_timeout) {}

  /// The process of `node`, which may be this one, has resumed after `duration`.
  void record_silence(const std::string& node, Duration duration);
  /// Applies the recorded silences and their decay. Call it periodically.
  void update_timeout();

  /// Zero, or above `failure_timeout` and at most four times as long.
  [[nodiscard]] Duration get_timeout() const { return timeout_; }

 private:
  const TimePoint& now_;
  const Duration failure_timeout_;
  std::map<std::string, Duration> peak_silences_;
  TimePoint update_time_;
  Duration timeout_{};
};

}  // namespace rwal
