#include "client/core/log_locator.h"

#include "client/core/client_loop.h"

namespace rwal {
namespace {

constexpr Duration kLocateTimeout = std::chrono::seconds(2);

}  // namespace

void LogLocator::locate_log(std::string log_name, std::weak_ptr<Callback> callback) {
  waiting_lookups_.emplace_back(std::move(log_name), std::move(callback));
  schedule_advance();
}

TimePoint LogLocator::advance() {
  if (waiting_lookups_.empty() || std::exchange(is_request_pending_, true)) return kNoDeadline;
  LocateLogs request;
  for (const auto& [log_name, callback] : waiting_lookups_) request.log_names.push_back(log_name);
  loop_.get_cluster_session().send_request(
      std::move(request), get_time() + kLocateTimeout,
      std::bind_front(&LogLocator::handle_response, this, std::exchange(waiting_lookups_, {})));
  return kNoDeadline;
}

void LogLocator::handle_response(const Lookups& lookups, const Result<ResponseBody>& response) {
  is_request_pending_ = false;
  schedule_advance();
  const LogLocations no_locations;
  const LogLocations* answer = response ? std::get_if<LogLocations>(&*response) : nullptr;
  const LogLocations& locations = answer != nullptr ? *answer : no_locations;
  std::map<std::string_view, const LogLocation*> logs;
  for (const LogLocation& location : locations.logs) logs.emplace(location.log_name, &location);
  for (const auto& [log_name, weak_callback] : lookups) {
    const std::shared_ptr<Callback> callback = weak_callback.lock();
    if (!callback) continue;
    if (const auto entry = logs.find(log_name); entry != logs.end()) {
      (*callback)(*entry->second, locations.nodes);
    } else if (response) {
      (*callback)(make_error(ErrorCode::kNotFound, "the cluster has no log={:?}", log_name), locations.nodes);
    } else {
      (*callback)(make_error(response.error()), {});
    }
  }
}

}  // namespace rwal
