#include "client/core/discovery_session.h"

namespace rwal {
namespace {

constexpr RetryPolicy kDiscoveryPolicy{.max_backoff = std::chrono::milliseconds(50),
                                       .receive_timeout = std::chrono::seconds(1)};
/// Repeating `WatchEngine` detects a connection that failed without a reset.
constexpr Duration kRepeatInterval = std::chrono::milliseconds(500);
/// A primary of release 0.2 rejects each attempt. The next epoch ends the interval.
constexpr Duration kErrorRetryInterval = std::chrono::seconds(5);

}  // namespace

DiscoverySession::DiscoverySession(ClientCore& core) : Session(core, kDiscoveryPolicy) {}

void DiscoverySession::watch_engine(const std::string& engine) {
  watches_.try_emplace(engine);
  if (!error_) request_time_ = {};
  schedule_advance();
}

void DiscoverySession::handle_message(Message& message) {
  if (const auto* refused = std::get_if<LeaseRefused>(&message)) return fail_connection(refused->reason);
  auto* state = std::get_if<EngineState>(&message);
  const auto entry = state != nullptr ? watches_.find(state->engine) : watches_.end();
  if (entry == watches_.end()) return fail_on_unexpected_message(message);
  is_reply_pending_ = false;
  error_.reset();
  reset_backoff();
  if (state->is_known) entry->second = {std::move(*state), /*is_current=*/true};
}

void DiscoverySession::handle_connection_failure(const Error& cause) {
  is_reply_pending_ = false;
  for (auto& [engine, watch] : watches_) watch.is_current = false;
  error_ = is_permanent_error(cause) ? std::optional(cause) : std::nullopt;
  request_time_ = get_time() + (error_ ? kErrorRetryInterval : Duration{});
}

TimePoint DiscoverySession::advance() {
  fail_if_primary_changed();
  fail_on_receive_timeout();
  const Topology& topology = get_watcher().get_topology();
  // A node that becomes the primary again has dropped the watches, but not the connection.
  if (std::exchange(epoch_, topology.epoch) != topology.epoch) {
    error_.reset();
    request_time_ = {};
  }
  if (get_time() >= request_time_ && !watches_.empty() && connect_to_primary()) {
    for (const auto& [engine, watch] : watches_) send(WatchEngine{topology.log_id, engine});
    request_time_ = get_time() + kRepeatInterval;
    is_reply_pending_ = true;
  }
  set_message_expected(is_reply_pending_);
  return std::min(get_connection_deadline(), request_time_ > get_time() ? request_time_ : kNoDeadline);
}

}  // namespace rwal
