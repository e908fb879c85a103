#include "client/core/discovery_session.h"

namespace rwal {
namespace {

constexpr RetryPolicy kDiscoveryPolicy{.max_backoff = std::chrono::milliseconds(50),
                                       .receive_timeout = std::chrono::seconds(1),
                                       .relies_on_link = true};
/// Repeating `WatchEngine` detects a connection that failed without a reset. A channel has its `NodeLink`.
constexpr Duration kRepeatInterval = std::chrono::milliseconds(500);
/// A primary of release 0.2 rejects each attempt. The next epoch ends the interval.
constexpr Duration kErrorRetryInterval = std::chrono::seconds(5);
/// A client whose previous certificate is revoked reconnects with its renewed one within this time.
constexpr Duration kRejectionTimeout = std::chrono::seconds(3);

}  // namespace

DiscoverySession::DiscoverySession(ClientCore& core) : Session(core, kDiscoveryPolicy) {}

void DiscoverySession::watch_engine(const std::string& engine) {
  watches_.try_emplace(engine);
  if (!error_) request_time_ = {};
  schedule_advance();
}

std::optional<Error> DiscoverySession::get_error() const {
  if (error_ || !rejection_time_ || get_time() < *rejection_time_ + kRejectionTimeout) return error_;
  return get_primary_error();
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
  // The watcher's connections show whether a denial persists.
  error_ = is_permanent_error(cause) && cause.code != ErrorCode::kPermissionDenied ? std::optional(cause)
                                                                                   : std::nullopt;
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
    request_time_ = find_link() != nullptr ? kNoDeadline : get_time() + kRepeatInterval;
    is_reply_pending_ = true;
  }
  set_message_expected(is_reply_pending_);
  const bool is_rejected = !is_connected() && is_permanent_error(get_primary_error());
  rejection_time_ = is_rejected ? std::optional(rejection_time_.value_or(get_time())) : std::nullopt;
  // The watcher does not report that one error has replaced another, so the session polls without a primary.
  return std::min(get_connection_deadline(),
                  request_time_ > get_time() ? request_time_ : get_time() + kRepeatInterval);
}

}  // namespace rwal
