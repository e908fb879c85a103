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
  sent_state_.reset();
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
    if (pending_reply_count_ == 0) may_request_stand_ = state->is_standing;
    stale_reply_count_ = subtract_saturating(stale_reply_count_, 1);
  }
  if (state->is_standing) {
    is_standing_ = pending_reply_count_ == 0 && link_token_;
  } else {
    end_standing();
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
  // The primary may not have noticed the failure, and must not renew the request any longer.
  if (const auto token = std::exchange(link_token_, nullptr); token && may_request_stand_) *token = 0;
  may_request_stand_ = is_standing_ = false;
  request_.link_token = 0;
  sent_state_.reset();
  // The primary ends the lease unless the holder reconnects at once.
  is_request_due_ |= !is_alive_ || get_time() - alive_time_ < request_.lease_timeout;
  if (is_permanent_error(cause)) error_ = cause;
}

TimePoint LeaseSession::advance() {
  if (error_) return kNoDeadline;
  fail_if_primary_changed();
  fail_on_receive_timeout();
  // A node that becomes the primary again has forgotten the request, but not the connection.
  if (const Epoch epoch = get_watcher().get_topology().epoch; std::exchange(epoch_, epoch) != epoch)
    end_standing();
  if (link_token_ && *link_token_ == 0) {
    link_token_.reset();
    end_standing();
  }
  const bool is_report_current = get_time() >= next_request_time_ && check_application();
  if (is_request_due_ && connect_to_primary()) {
    if (!is_report_current) update_report();
    send_request();
  }
  set_message_expected(pending_reply_count_ > 0);
  return std::min(get_connection_deadline(), next_request_time_);
}

bool LeaseSession::check_application() {
  const Duration interval = request_.lease_timeout / kRequestsPerTimeout;
  next_request_time_ = get_time() + interval;
  // With aligned times, one wake-up and one write to each socket renew the leases of all logs.
  if (find_link() != nullptr) next_request_time_ -= next_request_time_.time_since_epoch() % interval;
  if (!is_alive_ || is_alive_()) {
    if (is_alive_) alive_time_ = get_time();
    is_request_due_ |= !is_standing_;
  }
  if (request_.link_token == 0) return false;
  update_report();
  is_request_due_ |= !can_request_stand();
  return true;
}

void LeaseSession::update_report() {
  if (request_.report) update_report_(*request_.report);
  if (!is_alive_ && (!request_.report || !request_.report->is_stalled)) alive_time_ = get_time();
}

void LeaseSession::send_request() {
  request_.log_id = get_watcher().get_topology().log_id;
  request_.renewal_age = request_.link_token != 0 ? get_time() - alive_time_ : Duration{};
  request_.link_token = 0;
  if (can_request_stand()) {
    link_token_ = find_link()->acquire_lease_token();
    request_.link_token = *link_token_;
    may_request_stand_ = true;
  }
  send(request_);
  sent_state_ = get_request_state();
  is_request_due_ = is_standing_ = false;
  ++pending_reply_count_;
}

void LeaseSession::end_standing() { is_request_due_ |= std::exchange(is_standing_, false); }

LeaseSession::RequestState LeaseSession::get_request_state() const {
  if (!request_.report) return {request_.writer_id, {}, false};
  return {request_.writer_id, request_.report->applied_lsn, request_.report->is_active};
}

bool LeaseSession::can_request_stand() const {
  // An application reports its progress at least every quarter of the timeout.
  return find_link() != nullptr && request_.lease_timeout >= kMinStandingLeaseTimeout &&
         sent_state_ == get_request_state() && get_time() - alive_time_ < request_.lease_timeout / 2;
}

}  // namespace rwal
