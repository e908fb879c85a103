#pragma once

#include <chrono>
#include <cstddef>

namespace rwal::wallet {

/// Limits a client's unanswered requests to those that the wallet, at its recent rate, executes in a sixth of
/// the timeout. The others wait in the client, which can still refuse them.
class RequestWindow {
 public:
  using Clock = std::chrono::steady_clock;

  explicit RequestWindow(Clock::duration timeout) : interval_(timeout / 12) {}

  void record_result(Clock::time_point now) {
    advance_interval(now);
    ++result_count_;
  }

  /// Each result raises the limit, so it doubles with each round trip of a burst.
  size_t compute_limit(Clock::time_point now) {
    advance_interval(now);
    return kMinRequestCount + previous_result_count_ + result_count_;
  }

 private:
  static constexpr size_t kMinRequestCount = 8;

  void advance_interval(Clock::time_point now) {
    if (now < interval_end_) return;
    previous_result_count_ = now < interval_end_ + interval_ ? result_count_ : 0;
    result_count_ = 0;
    interval_end_ = now + interval_;
  }

  const Clock::duration interval_;
  Clock::time_point interval_end_;
  size_t result_count_ = 0;
  size_t previous_result_count_ = 0;
};

}  // namespace rwal::wallet
