#include "client/core/lease_session.h"

namespace rwal {
namespace {

constexpr int kRequestsPerTimeout = 8;
constexpr Duration kNameCheckInterval = std::chrono::milliseconds(20);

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
  alive_time_ = get_time();
  is_request_due_ = true;
  clear_expired_holder();
}

void LeaseSession::publish_instance(InstanceReport report, ReportUpdate update_report) {
  report.host_token = loop_.generate_random();
  request_.report = std::move(report);
  is_admitted_ = false;
  stale_reply_count_ = pending_reply_count_;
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
  if (pending_reply_count_ > 0 && !state->is_unsolicited) {
    --pending_reply_count_;
    is_admitted_ |= stale_reply_count_ == 0 && !state->is_instance_name_in_use;
    stale_reply_count_ = subtract_saturating(stale_reply_count_, 1);
  }
  if (state->is_instance_name_in_use)
    next_request_time_ = std::min(next_request_time_, get_time() + kNameCheckInterval);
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
  pending_reply_count_ = stale_reply_count_ = 0;
  expired_holder_.reset();
  // The primary ends the lease unless the holder reconnects at once.
  is_request_due_ |= !is_alive_ || get_time() - alive_time_ < request_.lease_timeout;
  if (is_permanent_error(cause)) error_ = cause;
}

TimePoint LeaseSession::advance() {
  if (error_) return kNoDeadline;
  fail_if_primary_changed();
  fail_on_receive_timeout();
  if (get_time() >= next_request_time_) {
    const Duration interval = request_.lease_timeout / kRequestsPerTimeout;
    next_request_time_ = get_time() + interval;
    // With aligned times, one wake-up and one write to each socket renew the leases of all logs.
    if (find_link() != nullptr) next_request_time_ -= next_request_time_.time_since_epoch() % interval;
    if (!is_alive_ || is_alive_()) {
      alive_time_ = get_time();
      is_request_due_ = true;
    }
  }
  if (is_request_due_ && connect_to_primary()) {
    request_.log_id = get_watcher().get_topology().log_id;
    if (request_.report) update_report_(*request_.report);
    send(request_);
    is_request_due_ = false;
    ++pending_reply_count_;
  }
  set_message_expected(pending_reply_count_ > 0);
  return std::min(get_connection_deadline(), next_request_time_);
}

}  // namespace rwal
