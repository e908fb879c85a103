#pragma once

#include <algorithm>
#include <optional>
#include <utility>

#include "base/jitter.h"
#include "replica/log/replica_options.h"

namespace rwal {

/// Slows the connection attempts to a peer down while they do not help, because each costs TLS handshakes.
class ReconnectBackoff {
 public:
  static constexpr Duration kMaxRetryDelay = std::chrono::seconds(1);

  /// The connection was refused or closed. The first retry has no delay.
  void record_failure(const ReplicaOptions& options, TimePoint now, uint64_t random_value) {
    retry_time_ = now + apply_jitter(retry_delay_, random_value);
    retry_delay_ = std::min(
        {2 * retry_delay_ + options.get_tick_interval(), 2 * options.failure_timeout, kMaxRetryDelay});
  }
  [[nodiscard]] bool allows_retry(TimePoint now) const { return now >= retry_time_; }

  /// Call while the peer is disconnected although its host acknowledges the heartbeats. Returns true at long
  /// intervals, because a proxy acknowledges also what it cannot deliver.
  bool check_replacement(const ReplicaOptions& options, TimePoint now, uint64_t random_value) {
    if (replacement_time_ && now < *replacement_time_) return false;
    return std::exchange(replacement_time_,
                         now + apply_jitter(kReplacementFactor * options.failure_timeout, random_value))
        .has_value();
  }

 private:
  static constexpr int kReplacementFactor = 32;

  TimePoint retry_time_;
  Duration retry_delay_{};
  std::optional<TimePoint> replacement_time_;
};

}  // namespace rwal
