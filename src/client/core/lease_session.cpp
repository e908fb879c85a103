#include "client/core/lease_session.h"

namespace rwal {
namespace {

constexpr int kRequestsPerTimeout = 8;

/// Closing the connection ends the lease, so the receive timeout exceeds `lease_timeout`.
RetryPolicy create_retry_policy(Duration lease_timeout) {
  return {.max_backoff = std::chrono::milliseconds(50),
          .receive_timeout = lease_timeout + std::chrono::seconds(1)};
}

}  // namespace

LeaseSession::LeaseSession(ClientCore& core, std::string name, Duration lease_timeout)
    : Session(core, create_retry_policy(lease_timeout)),
      request_{.name = std::move(name), .lease_timeout = lease_timeout} {}

void LeaseSession::start_renewal(uint64_t writer_id, LivenessCheck is_alive) {
  request_.writer_id = writer_id;
  is_alive_ = std::move(is_alive);
  is_request_due_ = true;
  clear_expired_holder();
}

void LeaseSession::publish_instance(InstanceReport report, ReportUpdate update_report) {
  report.host_token = core_.generate_random();
  request_.report = std::move(report);
  update_report_ = std::move(update_report);
  send_report();
}

void LeaseSession::send_report() {
  is_request_due_ = true;
  schedule_advance();
}

void LeaseSession::clear_expired_holder() {
  expired_holder_.reset();
  schedule_advance();
}

void LeaseSession::handle_message(Message& message) {
  if (const auto* refused = std::get_if<LeaseRefused>(&message)) return fail_connection(refused->reason);
  const auto* state = std::get_if<LeaseState>(&message);
  if (state == nullptr) return fail_on_unexpected_message(message);
  is_reply_pending_ = false;
  reset_backoff();
  if (is_alive_) return;
  if (state->remaining_time <= Duration{}) {
    expired_holder_ = state->holder_id;
  } else {
    expired_holder_.reset();
    next_request_time_ =
        std::min(next_request_time_, get_time() + std::min(state->remaining_time, kMaxLeaseTimeout));
  }
}

void LeaseSession::handle_connection_failure(const Error& cause) {
  is_reply_pending_ = false;
  expired_holder_.reset();
  // The primary ends the lease unless the holder reconnects at once.
  is_request_due_ |= was_alive_;
  if (is_permanent_error(cause)) error_ = cause;
}

TimePoint LeaseSession::advance() {
  if (error_) return kNoDeadline;
  fail_if_primary_changed();
  fail_on_receive_timeout();
  if (get_time() >= next_request_time_) {
    next_request_time_ = get_time() + request_.lease_timeout / kRequestsPerTimeout;
    was_alive_ = !is_alive_ || is_alive_();
    is_request_due_ |= was_alive_;
  }
  if (is_request_due_ && connect_to_primary()) {
    request_.log_id = get_watcher().get_topology().log_id;
    if (request_.report) update_report_(*request_.report);
    send(request_);
    is_request_due_ = false;
    is_reply_pending_ = true;
  }
  set_message_expected(is_reply_pending_);
  return std::min(get_connection_deadline(), next_request_time_);
}

}  // namespace rwal
