#include "client/core/standby_connection.h"

#include "base/jitter.h"

namespace rwal {
namespace {

constexpr RetryPolicy kStandbyPolicy{.max_backoff = std::chrono::seconds(1),
                                     .receive_timeout = std::chrono::seconds(1),
                                     .purpose = ConnectionPurpose::kCommits};
/// The handshakes then do not compete with the start of many clients, and a short-lived writer makes none.
constexpr Duration kStandbyConnectDelay = std::chrono::seconds(1);
/// After the backlog of a failover, and before the next step of a rolling restart.
constexpr Duration kStandbyReconnectDelay = std::chrono::milliseconds(200);

}  // namespace

StandbyConnection::StandbyConnection(ClientCore& core) : Session(core, kStandbyPolicy) {}

void StandbyConnection::set_primary_address(std::string primary_address) {
  if (primary_address == primary_address_) return;
  const bool is_first = std::exchange(primary_address_, std::move(primary_address)).empty();
  postpone_connection(is_first ? kStandbyConnectDelay : kStandbyReconnectDelay);
  schedule_advance();
}

void StandbyConnection::hand_over(const NodeAddress& primary, Session& session) {
  if (is_connected() && get_peer() == primary) transfer_connection(session);
}

void StandbyConnection::handle_connection_failure(const Error& /*cause*/) {
  postpone_connection(kStandbyConnectDelay);
}

void StandbyConnection::postpone_connection(Duration delay) {
  connect_time_ = get_time() + apply_jitter(delay, loop_.generate_random());
  has_reserved_time_ = false;
}

bool StandbyConnection::is_useful(const std::string& address) const {
  const Result<Topology>& report = get_watcher().get_reports().at(address);
  if (primary_address_.empty() || address == primary_address_ || !report) return false;
  return report->role == Role::kStandby || report->role == Role::kCandidate || report->role == Role::kPrimary;
}

TimePoint StandbyConnection::advance() {
  if (is_connected() && !is_useful(get_peer().address)) {
    disconnect();
    postpone_connection(kStandbyReconnectDelay);
  }
  if (is_connected() || primary_address_.empty()) return kNoDeadline;
  if (get_time() >= connect_time_ && !std::exchange(has_reserved_time_, true))
    connect_time_ = loop_.reserve_connect_time(get_time());
  if (get_time() < connect_time_) return connect_time_;
  for (const auto& [address, report] : get_watcher().get_reports()) {
    if (!is_useful(address) || report->role != Role::kStandby) continue;
    connect({report->node, address});
    break;
  }
  return kNoDeadline;
}

}  // namespace rwal
