#include "client/core/session.h"

#include <algorithm>

#include "base/jitter.h"
#include "client/core/client_core.h"
#include "client/core/prefetch.h"

namespace rwal {
namespace {

constexpr Duration kMinBackoff = std::chrono::milliseconds(4);
constexpr int kMaxReceiveTimeoutFactor = 4;
/// The first handshakes after a renewal can precede the reload of the files.
constexpr Duration kHandshakeRetryDuration = std::chrono::seconds(2);

}  // namespace

Session::Session(ClientCore& core, RetryPolicy policy)
    : ClientTask(core.get_loop()),
      core_(core),
      policy_(policy),
      network_(loop_.get_network()),
      registration_(core.add_session(*this)),
      receive_timeout_(policy.receive_timeout) {
  schedule_advance();
}

Session::~Session() {
  disconnect();
  set_link(nullptr);
  core_.remove_session(registration_);
}

const TopologyWatcher& Session::get_watcher() const { return core_.get_watcher(); }

BranchTracker& Session::get_branch() const { return core_.get_branch(); }

void Session::set_link(std::shared_ptr<NodeLink> link) {
  if (link_) link_->remove_listener(link_registration_);
  link_ = std::move(link);
  if (link_) link_registration_ = link_->add_listener(*this);
}

void Session::handle_link_timeout(const Error& cause) {
  if (policy_.relies_on_link && is_connected()) fail_connection(cause);
}

void Session::connect(NodeAddress peer) {
  disconnect();
  peer_ = std::move(peer);
  is_probe_sent_ = false;
  const bool is_shared = get_watcher().is_catalog_log();
  set_link(is_shared ? loop_.acquire_link(peer_.address, policy_.purpose) : nullptr);
  connection_ = loop_.open_connection(*this, peer_.address, core_.create_hello(policy_.purpose), is_shared);
}

void Session::transfer_connection(Session& session) {
  session.peer_ = peer_;
  session.is_probe_sent_ = false;
  session.connection_ = std::exchange(connection_, 0);
  loop_.set_handler(session.connection_, session);
}

std::optional<NodeAddress> Session::find_primary() const {
  const auto candidate = policy_.follows_candidate ? get_watcher().find_candidate() : std::nullopt;
  return candidate ? candidate : get_watcher().find_primary();
}

bool Session::connect_to_primary() {
  if (!is_connected() && !is_in_backoff()) {
    auto primary = find_primary();
    if (primary && !get_watcher().is_suspected(*primary)) connect(std::move(*primary));
  }
  return is_connected();
}

void Session::send(const Message& message) {
  if (is_connected()) network_.send(connection_, message);
}

bool Session::has_output_space() const { return is_connected() && network_.has_output_space(connection_); }

void Session::disconnect() {
  if (!is_connected()) return;
  loop_.close_connection(std::exchange(connection_, 0));
  receive_deadline_ = kNoDeadline;
}

void Session::handle_disconnect(Error cause) {
  if (cause.code != ErrorCode::kPermissionDenied || policy_.is_address_fixed) {
    handshake_rejection_times_.erase(peer_.address);
    return fail_connection(cause);
  }
  handshake_rejection_times_.try_emplace(peer_.address, get_time());
  const bool may_be_accepted = std::ranges::any_of(get_watcher().get_reports(), [&](const auto& report) {
    const auto rejection = handshake_rejection_times_.find(report.first);
    return rejection == handshake_rejection_times_.end()
               ? report.second.has_value()
               : get_time() < rejection->second + kHandshakeRetryDuration;
  });
  if (may_be_accepted) cause.code = ErrorCode::kUnavailable;
  fail_connection(cause);
}

void Session::fail_connection(const Error& cause) {
  disconnect();
  core_.report_connection_failure(peer_);
  // The first retry has no backoff. Jitter spreads the later ones of many sessions.
  delay_retry(apply_jitter(backoff_, loop_.generate_random()));
  backoff_ = std::clamp(2 * backoff_, kMinBackoff, policy_.max_backoff);
  last_failure_ = cause;
  schedule_advance();
  handle_connection_failure(cause);
}

void Session::fail_if_primary_changed() {
  const Topology& topology = get_watcher().get_topology();
  if (!is_connected()) return;
  const auto candidate = policy_.follows_candidate ? get_watcher().find_candidate() : std::nullopt;
  if (peer_.node == (candidate ? candidate->node : topology.primary)) return;
  reset_backoff();
  fail_connection(candidate
                      ? format_error(ErrorCode::kNotPrimary, "replaced by candidate={}", candidate->node)
                      : format_error(ErrorCode::kNotPrimary, "replaced by primary={} in epoch={}",
                                     topology.primary, topology.epoch));
}

void Session::fail_on_receive_timeout() {
  if (get_time() >= get_probe_time()) {
    is_probe_sent_ = true;
    send(WatchTopology{.ignores_consumer_list = true});
  }
  if (get_time() < receive_deadline_) return;
  if (const Duration idle_time = get_idle_time(); idle_time < receive_timeout_) {
    receive_deadline_ = get_time() + receive_timeout_ - idle_time;
    return;
  }
  const Duration expired_timeout = receive_timeout_;
  receive_timeout_ = std::min(2 * receive_timeout_, kMaxReceiveTimeoutFactor * policy_.receive_timeout);
  fail_connection(format_error(ErrorCode::kUnavailable, "address={}: no message within receive_timeout={}s",
                               peer_.address, to_seconds(expired_timeout)));
}

void Session::fail_on_unexpected_message(const Message& message) {
  fail_connection(format_error(ErrorCode::kProtocolViolation, "address={}: unexpected message_type={}",
                               peer_.address, message.index()));
}

void Session::set_message_expected(bool is_expected) {
  receive_deadline_ = is_expected && is_connected()
                          ? std::min(receive_deadline_, get_time() + receive_timeout_)
                          : kNoDeadline;
}

void Session::reset_backoff() {
  backoff_ = {};
  last_failure_.reset();
}

TimePoint Session::get_connection_deadline() const {
  return std::min({receive_deadline_, get_probe_time(), is_in_backoff() ? retry_time_ : kNoDeadline});
}

TimePoint Session::get_probe_time() const {
  if (!policy_.probes_primary || is_probe_sent_ || receive_deadline_ == kNoDeadline) return kNoDeadline;
  return receive_deadline_ - receive_timeout_ / 2;
}

void Session::handle_probe_answer(const Topology& topology) {
  is_probe_sent_ = false;
  if (topology.role == Role::kPrimary || topology.role == Role::kCandidate) return;
  fail_connection(format_error(ErrorCode::kNotPrimary, "node={} has role={}", topology.node,
                               get_role_name(topology.role)));
}

std::optional<Duration> Session::convert_to_peer_time(TimePoint time) const {
  return loop_.convert_to_node_time(peer_.address, time);
}

bool Session::is_rejected_as_overloaded() const {
  return last_failure_ && last_failure_->code == ErrorCode::kOverloaded;
}

Error Session::get_primary_error() const {
  if (!is_connected() && !get_watcher().find_primary()) {
    return get_watcher().make_unavailable_error("no primary is reachable");
  }
  if (last_failure_ && handshake_rejection_times_.contains(peer_.address))
    return {ErrorCode::kPermissionDenied, last_failure_->message};
  return format_error(is_rejected_as_overloaded() ? ErrorCode::kOverloaded : ErrorCode::kUnavailable,
                      "primary={} did not answer within the timeout{}", get_watcher().get_topology().primary,
                      last_failure_ ? "; last failure: " + last_failure_->message : "");
}

void Session::receive_message(Message& message) {
  prefetch_object(*this);
  handshake_rejection_times_.erase(peer_.address);
  receive_timeout_ = policy_.receive_timeout;
  receive_deadline_ = kNoDeadline;
  schedule_advance();
  auto* topology = std::get_if<Topology>(&message);
  if (topology != nullptr && topology->send_time) {
    // Without `send_time`, topologies differ only if the node's state does.
    loop_.record_node_time(peer_.address, *std::exchange(topology->send_time, std::nullopt));
  }
  if (const auto* rejection = std::get_if<ConnectionRejected>(&message)) {
    handle_rejection(*rejection);
    fail_connection(
        format_error(rejection->reason.code, "address={}: {}", peer_.address, rejection->reason.message));
  } else if (topology != nullptr && policy_.probes_primary) {
    handle_probe_answer(*topology);
  } else {
    handle_message(message);
  }
}

}  // namespace rwal
