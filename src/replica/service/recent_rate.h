#pragma once

#include "base/types.h"

namespace rwal {

/// The mean rate of a quantity over the last 5 to 10 s, or since `start_time` if that is later.
class RecentRate {
 public:
  explicit RecentRate(TimePoint start_time) : previous_{start_time}, current_{start_time} {}

  void add_amount(TimePoint now, uint64_t amount) {
    if (const Duration age = now - current_.start_time; age >= kWindow) {
      const TimePoint start_time = now - age % kWindow;
      previous_ = {start_time - kWindow, age < 2 * kWindow ? current_.amount : 0};
      current_ = {start_time};
    }
    current_.amount += amount;
  }

  [[nodiscard]] double get_amount_per_second(TimePoint now) const {
    RecentRate rate = *this;
    rate.add_amount(now, 0);
    const Duration elapsed = std::max<Duration>(now - rate.previous_.start_time, std::chrono::seconds(1));
    return static_cast<double>(rate.previous_.amount + rate.current_.amount) / to_seconds(elapsed);
  }

 private:
  static constexpr Duration kWindow = std::chrono::seconds(5);

  struct Window {
    TimePoint start_time;
    uint64_t amount = 0;
  };

  Window previous_;
  Window current_;
};

}  // namespace rwal
