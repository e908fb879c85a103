#include "client/core/location_tracker.h"

#include <algorithm>

#include "client/core/client_loop.h"

namespace rwal {
namespace {

constexpr Duration kOutageLookupDelay = std::chrono::milliseconds(500);
constexpr Duration kMinLookupBackoff = std::chrono::milliseconds(100);
constexpr Duration kMaxLookupBackoff = std::chrono::seconds(2);

}  // namespace

LocationTracker::LocationTracker(ClientLoop& loop, std::string log_name, LogLocator::Callback callback)
    : ClientTask(loop),
      log_name_(std::move(log_name)),
      callback_(std::make_shared<LogLocator::Callback>(
          [this, callback = std::move(callback)](const auto& location, const auto& nodes) {
            backoff_ = std::clamp(2 * backoff_, kMinLookupBackoff, kMaxLookupBackoff);
            retry_time_ = get_time() + backoff_;
            schedule_advance();
            callback(location, nodes);
          })) {}

void LocationTracker::set_need(Need need) {
  const Need previous = std::exchange(need_, need);
  if (previous == need) return;
  if (previous == Need::kNone) need_time_ = get_time();
  if (need == Need::kNone) backoff_ = {};
  schedule_advance();
}

TimePoint LocationTracker::advance() {
  if (need_ == Need::kNone) return kNoDeadline;
  const TimePoint lookup_time =
      std::max(retry_time_, need_time_ + (need_ == Need::kAfterDelay ? kOutageLookupDelay : Duration{}));
  if (get_time() < lookup_time) return lookup_time;
  loop_.get_locator().locate_log(log_name_, callback_);
  return retry_time_ = kNoDeadline;
}

}  // namespace rwal
