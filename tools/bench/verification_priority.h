#pragma once

#include "platform/idle_priority.h"

namespace rwal {

/// The idle policy for one thread that reads or verifies many logs. On a machine that also runs the nodes, it
/// would otherwise delay their threads. See journal/client-rounds.md.
class VerificationPriority {
 public:
  /// Only the one thread may call it, whenever it makes progress.
  void record_progress() {
    const TimePoint now = TimePoint::clock::now();
    if (now < renewal_time_) return;
    renewal_time_ = now + kRenewalInterval;
    priority_.lower_until(now + kMaxStallDuration);
  }

  void restore_priority() { priority_.restore_priority(); }

 private:
  static constexpr Duration kRenewalInterval = std::chrono::milliseconds(5);
  /// Longer than the interval between a node's feeds.
  static constexpr Duration kMaxStallDuration = std::chrono::milliseconds(30);

  IdlePriority priority_;
  TimePoint renewal_time_;
};

}  // namespace rwal
