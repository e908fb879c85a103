#include "rwal/leased_writer.h"

#include "client/core/lease_session.h"
#include "client/runtime/client_impl.h"

namespace rwal {

/// Connects the application to a `LeaseSession` on a network thread.
class LeasedWriter::Impl {
 public:
  Impl(const std::shared_ptr<Client::Impl>& client, WriterOptions options, Timeout lease_timeout)
      : client_(client), thread_(client->select_thread()), options_(std::move(options)) {
    thread_.run_task([&](ClientCore& core) {
      session_ = std::make_unique<LeaseSession>(core, options_.name, lease_timeout);
      session_->set_observer([this] { publish_state(); });
    });
  }

  ~Impl() {
    set_automatic_renewal(true);
    writer_.reset();
    thread_.run_task([this](ClientCore&) { session_.reset(); });
  }

  Result<bool> wait_for_lease_end(Timeout timeout) {
    RWAL_RETURN_IF_ERROR(client_->check_process());
    assert_blocking_allowed();
    std::unique_lock lock(mutex_);
    state_published_.wait_until(lock, make_deadline(timeout),
                                [this] { return expired_holder_ || has_error_; });
    if (has_error_) return make_error(error_);
    observed_holder_ = expired_holder_;
    return observed_holder_.has_value();
  }

  Result<void> wait_for_admission(TimePoint deadline) {
    RWAL_RETURN_IF_ERROR(client_->check_process());
    assert_blocking_allowed();
    // This follows the task of `publish_instance`.
    thread_.run_task([this](ClientCore&) { publish_state(); });
    std::unique_lock lock(mutex_);
    if (!state_published_.wait_until(lock, deadline, [this] { return is_admitted_ || has_error_; })) {
      return make_error(ErrorCode::kUnavailable,
                        "no primary accepted this instance of writer={} within the timeout; a paused process "
                        "may have its instance name",
                        options_.name);
    }
    return has_error_ ? make_error(error_) : Result<void>();
  }

  Result<void> open_writer(bool is_forced, Timeout timeout) {
    RWAL_RETURN_IF_ERROR(client_->check_process());
    if (writer_) return make_error(ErrorCode::kInvalidArgument, "writer={} is already open", options_.name);
    if (!is_forced && !observed_holder_) {
      return make_error(ErrorCode::kInvalidArgument,
                        "take_over of writer={} requires that wait_for_lease_end returned true",
                        options_.name);
    }
    // The primary records the `lease_timeout` of this client's request with the takeover.
    const TimePoint deadline = make_deadline(timeout);
    if (is_forced) RWAL_RETURN_IF_ERROR(wait_for_admission(deadline));
    options_.expected_holder = is_forced ? std::nullopt : std::exchange(observed_holder_, std::nullopt);
    Result<Writer> writer =
        Client(client_).open_writer_with_prefix(options_, commit_prefix_, deadline - TimePoint::clock::now());
    if (!writer) {
      thread_.run_task([this](ClientCore&) { session_->clear_expired_holder(); });
      return make_error(writer.error());
    }
    thread_.post_task([this, writer_id = writer->get_writer_id()](ClientCore&) {
      session_->start_renewal(
          writer_id, [this] { return is_renewal_requested_.exchange(false) || is_renewal_automatic_; });
    });
    writer_ = std::move(*writer);
    return {};
  }

  Writer& get_writer() {
    RWAL_ASSERT(writer_.has_value(), "get_writer of writer={} requires a takeover", options_.name);
    return *writer_;
  }

  Result<void> renew_lease() {
    RWAL_RETURN_IF_ERROR(client_->check_process());
    if (has_error_) return make_error(error_);
    is_renewal_requested_.store(true, std::memory_order_relaxed);
    has_progress_.store(true, std::memory_order_relaxed);
    return {};
  }

  Result<void> publish_instance(const std::string& instance, const std::string& address) {
    RWAL_RETURN_IF_ERROR(client_->check_process());
    InstanceReport report{instance, address};
    RWAL_RETURN_IF_ERROR(validate_report(report));
    thread_.post_task([this, report](ClientCore&) {
      session_->publish_instance(report, [this](InstanceReport& next) {
        next.applied_lsn = applied_lsn_;
        next.is_active = is_active_;
        next.is_stalled = !has_progress_.exchange(false) && !is_renewal_automatic_;
      });
    });
    return {};
  }

  void report_state(Lsn applied_lsn, bool is_active) {
    applied_lsn_.store(applied_lsn, std::memory_order_relaxed);
    if (is_active_ != is_active && is_active_.exchange(is_active) != is_active)
      thread_.post_task([this](ClientCore&) { session_->send_report(); });
  }

  void set_automatic_renewal(bool is_enabled) {
    is_renewal_automatic_.store(is_enabled, std::memory_order_relaxed);
  }

  [[nodiscard]] bool is_log_idle() const { return is_standing_; }

  void set_commit_prefix(std::string commit_prefix) { commit_prefix_ = std::move(commit_prefix); }

 private:
  /// Runs on the network thread.
  void publish_state() {
    const std::scoped_lock lock(mutex_);
    is_standing_ = session_->is_standing();
    expired_holder_ = session_->get_expired_holder();
    if (session_->get_error() && !has_error_) {
      error_ = *session_->get_error();
      has_error_ = true;
    }
    const bool was_admitted = std::exchange(is_admitted_, session_->is_admitted());
    if (expired_holder_ || has_error_ || is_admitted_ != was_admitted) state_published_.notify_one();
  }

  std::shared_ptr<Client::Impl> client_;
  LogThread& thread_;
  std::unique_ptr<LeaseSession> session_;  ///< Used only on the network thread.
  std::atomic<bool> is_renewal_requested_ = false;
  std::atomic<bool> is_renewal_automatic_ = false;
  std::atomic<bool> has_progress_ = false;
  std::atomic<bool> is_active_ = false;
  std::atomic<bool> is_standing_ = false;
  std::atomic<Lsn> applied_lsn_;
  std::atomic<bool> has_error_ = false;
  Error error_;  ///< Constant once `has_error_` is true.

  std::mutex mutex_;
  std::condition_variable state_published_;
  std::optional<uint64_t> expired_holder_;  ///< Guarded by `mutex_`.
  bool is_admitted_ = false;                ///< Guarded by `mutex_`.

  // Used only by the application.
  WriterOptions options_;
  std::optional<std::string> commit_prefix_;
  std::optional<uint64_t> observed_holder_;
  std::optional<Writer> writer_;
};

LeasedWriter::LeasedWriter(std::shared_ptr<Impl> impl) : impl_(std::move(impl)) {}
LeasedWriter::LeasedWriter(LeasedWriter&&) noexcept = default;
LeasedWriter& LeasedWriter::operator=(LeasedWriter&&) noexcept = default;
LeasedWriter::~LeasedWriter() = default;

Result<LeasedWriter> LeasedWriter::create(const Client& client, const WriterOptions& options,
                                          Timeout lease_timeout) {
  RWAL_RETURN_IF_ERROR(client.impl_->check_process());
  if (options.name.empty())
    return make_error(ErrorCode::kInvalidArgument, "name is empty, but a lease requires one");
  if (lease_timeout < kMinLeaseTimeout || lease_timeout > kMaxLeaseTimeout) {
    return make_error(ErrorCode::kInvalidArgument, "lease_timeout={}s is invalid, expected {}s to {}s",
                      to_seconds(lease_timeout), to_seconds(kMinLeaseTimeout), to_seconds(kMaxLeaseTimeout));
  }
  return LeasedWriter(make_shared_impl<Impl>(client.impl_, options, lease_timeout));
}

Result<bool> LeasedWriter::wait_for_lease_end(Timeout timeout) { return impl_->wait_for_lease_end(timeout); }

Result<void> LeasedWriter::take_over(Timeout timeout) {
  return impl_->open_writer(/*is_forced=*/false, timeout);
}

Result<void> LeasedWriter::force_takeover(Timeout timeout) {
  return impl_->open_writer(/*is_forced=*/true, timeout);
}

void LeasedWriter::set_commit_prefix(std::string commit_prefix) {
  impl_->set_commit_prefix(std::move(commit_prefix));
}

Result<void> LeasedWriter::publish_instance(const std::string& instance, const std::string& address) {
  return impl_->publish_instance(instance, address);
}

Result<void> LeasedWriter::wait_for_instance_name(Timeout timeout) {
  return impl_->wait_for_admission(make_deadline(timeout));
}

void LeasedWriter::report_state(Lsn applied_lsn, bool is_active) {
  impl_->report_state(applied_lsn, is_active);
}

bool LeasedWriter::is_log_idle() const { return impl_->is_log_idle(); }

Writer& LeasedWriter::get_writer() { return impl_->get_writer(); }

Result<void> LeasedWriter::renew_lease() { return impl_->renew_lease(); }

void LeasedWriter::set_automatic_renewal(bool is_enabled) { impl_->set_automatic_renewal(is_enabled); }

}  // namespace rwal
