#pragma once

#include "client/core/log_locator.h"

namespace rwal {

/// Repeats the lookup of one log, with a backoff, for as long as its watcher needs one.
class LocationTracker final : public ClientTask {
 public:
  enum class Need : uint8_t {
    kNone,
    kAfterDelay,  ///< The log has no reachable primary, which a failover usually ends first.
    kImmediate,   ///< A node that should have the log does not.
  };

  LocationTracker(ClientLoop& loop, std::string log_name, LogLocator::Callback callback);

  void set_need(Need need);

 private:
  TimePoint advance() override;

  const std::string log_name_;
  const std::shared_ptr<LogLocator::Callback> callback_;
  Need need_ = Need::kNone;
  TimePoint need_time_;  ///< Since when `need_` has not been kNone.
  TimePoint retry_time_;
  Duration backoff_{};
};

}  // namespace rwal
