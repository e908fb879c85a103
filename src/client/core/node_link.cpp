#include "client/core/node_link.h"

#include "base/jitter.h"
#include "client/core/client_loop.h"

namespace rwal {
namespace {

constexpr Duration kLinkProbeInterval = std::chrono::milliseconds(500);
constexpr Duration kLinkReceiveTimeout = std::chrono::seconds(1);
constexpr Duration kMinLinkBackoff = std::chrono::milliseconds(4);
constexpr Duration kMaxLinkBackoff = std::chrono::milliseconds(100);

}  // namespace

// The probes of a socket for readers replace their keepalives, and so have the same timing.
NodeLink::NodeLink(ClientLoop& loop, std::string address, ConnectionPurpose purpose)
    : ClientTask(loop),
      address_(std::move(address)),
      purpose_(purpose),
      probe_interval_(purpose == ConnectionPurpose::kReads ? kReadKeepaliveInterval : kLinkProbeInterval),
      receive_timeout_(purpose == ConnectionPurpose::kReads ? 3 * kReadKeepaliveInterval
                                                            : kLinkReceiveTimeout) {}

NodeLink::~NodeLink() {
  if (connection_ != 0) loop_.close_connection(connection_);
}

void NodeLink::prepare_for_backlog() { loop_.get_network().prepare_for_backlog(connection_); }

std::shared_ptr<uint64_t> NodeLink::acquire_lease_token() {
  std::shared_ptr<uint64_t> token = lease_token_.lock();
  if (token && *token != 0) return token;
  lease_token_ = token = std::make_shared<uint64_t>(loop_.generate_random() | 1U);
  renew_leases();
  schedule_advance();
  return token;
}

void NodeLink::renew_leases() {
  const std::shared_ptr<const uint64_t> token = lease_token_.lock();
  renewal_time_ = kNoDeadline;
  if (!token || *token == 0) return;
  if (connection_ != 0) loop_.get_network().send(connection_, RenewLeases{*token});
  // With aligned times, one wake-up serves all links.
  renewal_time_ = get_time() + kLeaseLinkInterval - get_time().time_since_epoch() % kLeaseLinkInterval;
}

void NodeLink::receive_message(Message& message) {
  if (const auto* rejection = std::get_if<ConnectionRejected>(&message))
    return handle_disconnect(rejection->reason);
  if (const auto* topology = std::get_if<Topology>(&message); topology != nullptr && topology->send_time)
    loop_.record_node_time(address_, *topology->send_time);
  receive_deadline_ = kNoDeadline;
  probe_time_ = get_time() + probe_interval_;
  // These probes are frequent. With aligned times, one wake-up of an idle node serves all links of a machine.
  if (purpose_ == ConnectionPurpose::kReads) probe_time_ -= probe_time_.time_since_epoch() % probe_interval_;
  backoff_ = {};
  set_unreachable(false);
  schedule_advance();
}

void NodeLink::handle_disconnect(Error cause) {
  loop_.close_connection(std::exchange(connection_, 0));
  if (const std::shared_ptr<uint64_t> token = lease_token_.lock()) *token = 0;
  receive_deadline_ = kNoDeadline;
  probe_time_ = get_time() + apply_jitter(backoff_, loop_.generate_random());
  backoff_ = std::clamp(2 * backoff_, kMinLinkBackoff, kMaxLinkBackoff);
  set_unreachable(cause.code == ErrorCode::kUnavailable);
  schedule_advance();
}

TimePoint NodeLink::advance() {
  check_receive_timeout();
  if (get_time() >= probe_time_) {
    if (connection_ == 0) {
      connection_ =
          loop_.open_connection(*this, address_, loop_.create_cluster_hello(purpose_), /*is_shared=*/true);
    }
    loop_.get_network().send(connection_, WatchTopology{.ignores_consumer_list = true});
    probe_time_ = kNoDeadline;
    receive_deadline_ = get_time() + receive_timeout_;
  }
  if (get_time() >= renewal_time_) renew_leases();
  return std::min({probe_time_, receive_deadline_, renewal_time_});
}

void NodeLink::check_receive_timeout() {
  if (get_time() < receive_deadline_) return;
  if (const Duration idle_time = loop_.get_network().get_idle_time(connection_);
      idle_time < receive_timeout_) {
    receive_deadline_ = get_time() + receive_timeout_ - idle_time;
    return;
  }
  const Error cause =
      format_error(ErrorCode::kUnavailable, "address={}: no message within receive_timeout={}s", address_,
                   to_seconds(receive_timeout_));
  handle_disconnect(cause);
  for (Listener* listener : listeners_) listener->handle_link_timeout(cause);
}

void NodeLink::set_unreachable(bool is_unreachable) {
  if (!std::exchange(is_unreachable_, is_unreachable) || is_unreachable) return;
  for (Listener* listener : listeners_) listener->handle_link_recovery();
}

}  // namespace rwal
