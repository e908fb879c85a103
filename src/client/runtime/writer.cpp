#include "base/names.h"
#include "client/core/writer_session.h"
#include "client/runtime/client_impl.h"
#include "platform/adaptive_mutex.h"

namespace rwal {

/// Passes commits from application threads to a `WriterSession` on a network thread.
class Writer::Impl {
 public:
  Impl(std::shared_ptr<Client::Impl> client, WriterOptions options,
       const std::optional<std::string>& commit_prefix)
      : client_(std::move(client)), thread_(client_->select_thread()), options_(std::move(options)) {
    thread_.run_task([&](ClientCore& core) {
      session_ = std::make_unique<WriterSession>(core, thread_.select_channel(), client_->get_budget(),
                                                 options_.name, options_.progress_timeout);
      session_->set_expected_holder(options_.expected_holder);
      session_->set_commit_prefix(commit_prefix);
    });
  }

  ~Impl() {
    thread_.run_operation<std::monostate>([this](ClientCore&, const auto& complete) {
      on_idle_ = complete;
      session_->set_observer([this] { handle_progress(); });
      handle_progress();
    });
    thread_.run_task([this](ClientCore&) { session_.reset(); });
  }

  bool try_submit_commit(std::span<const Record> records, Timeout timeout, Timeout max_block_time,
                         OutcomeCallback&& callback) {
    if (const auto checked = fork_detector_.check_process(); !checked) {
      if (callback) callback({.kind = OutcomeKind::kRefused, .reason = checked.error()});
      return true;
    }
    const TimePoint now = TimePoint::clock::now();
    const bool may_block = !options_.refuses_when_buffer_full && !is_on_network_thread();
    return session_->get_buffer().submit_commit(records, now, make_deadline(timeout, now), may_block,
                                                std::move(callback), make_deadline(max_block_time, now));
  }

  Result<Lsn> open(Timeout timeout, Timeout reservation_duration = {}) {
    RWAL_RETURN_IF_ERROR(client_->check_process());
    const TimePoint deadline = make_deadline(timeout);
    // The session brackets its own part. This covers the hand-offs between the threads too.
    const bool is_named = !options_.name.empty();
    if (is_named) session_->get_buffer().begin_reset();
    auto end_lsn = thread_.run_operation<Result<Lsn>>(
        [&](ClientCore&, const auto& complete) { session_->open(deadline, complete, reservation_duration); });
    if (end_lsn) start_lsn_ = *end_lsn;
    if (is_named) session_->get_buffer().end_reset(end_lsn.has_value());
    return end_lsn;
  }

  Result<void> advance_checkpoint(const std::string& consumer, Lsn lsn, LogId log_id, Timeout timeout) {
    RWAL_RETURN_IF_ERROR(client_->check_process());
    RWAL_RETURN_IF_ERROR(validate_name_size("consumer", consumer));
    AdvanceCheckpoint request{
        .checkpoint = {consumer, lsn}, .writer_name = options_.name, .position_log_id = log_id};
    request.writer_id = get_writer_id();
    RWAL_RETURN_IF_ERROR(client_->send_request({}, request, timeout));
    return {};
  }

  uint64_t get_writer_id() {
    if (!client_->check_process()) return 0;
    uint64_t writer_id = 0;
    thread_.run_task([&](ClientCore&) { writer_id = session_->get_writer_id(); });
    return writer_id;
  }

  [[nodiscard]] Lsn get_start_lsn() const { return start_lsn_; }

 private:
  void handle_progress() {
    if (on_idle_ && session_->is_idle()) std::exchange(on_idle_, nullptr)({});
  }

  const ForkDetector fork_detector_;  ///< The client's is two cache misses away.
  std::shared_ptr<Client::Impl> client_;
  LogThread& thread_;
  WriterOptions options_;
  std::atomic<Lsn> start_lsn_;

  // Used only on the network thread, except for the buffer of the session.
  std::unique_ptr<WriterSession> session_;

  std::function<void(std::monostate)> on_idle_;
};

Result<Writer> Client::open_writer(const WriterOptions& options, Timeout timeout) {
  return open_writer_with_prefix(options, std::nullopt, timeout);
}

Result<Writer> Client::open_writer_with_prefix(const WriterOptions& options,
                                               const std::optional<std::string>& commit_prefix,
                                               Timeout timeout) {
  if (!options.name.empty()) RWAL_RETURN_IF_ERROR(validate_name_size("writer", options.name));
  const TimePoint deadline = make_deadline(timeout);
  RWAL_RETURN_IF_ERROR(impl_->check_reader_positions(deadline));
  auto writer = make_shared_impl<Writer::Impl>(impl_, options, commit_prefix);
  if (const auto opened = writer->open(deadline - TimePoint::clock::now());
      !opened && (!options.name.empty() || is_permanent_error(opened.error()))) {
    return make_error(opened.error());
  }
  impl_->mark_end_returned();
  return Writer(std::move(writer));
}

Writer::Writer(std::shared_ptr<Impl> impl) : impl_(std::move(impl)) {}
Writer::Writer(Writer&&) noexcept = default;
Writer& Writer::operator=(Writer&&) noexcept = default;
Writer::~Writer() = default;

void Writer::submit_commit(std::span<const Record> records, Timeout timeout, OutcomeCallback callback) {
  impl_->try_submit_commit(records, timeout, timeout, std::move(callback));
}

bool Writer::try_submit_commit(std::span<const Record> records, Timeout timeout, Timeout max_block_time,
                               OutcomeCallback callback) {
  return impl_->try_submit_commit(records, timeout, max_block_time, std::move(callback));
}

Outcome Writer::commit_records(std::span<const Record> records, Timeout timeout) {
  return wait_for_completion<Outcome>(
      [&](const auto& complete) { submit_commit(records, timeout, complete); });
}

uint64_t Writer::get_writer_id() const { return impl_->get_writer_id(); }

Lsn Writer::get_start_lsn() const { return impl_->get_start_lsn(); }

Result<Lsn> Writer::reset(Timeout timeout) { return impl_->open(timeout); }

Result<Lsn> Writer::reset_with_reservation(Timeout reservation_duration, Timeout timeout) {
  return impl_->open(timeout, reservation_duration);
}

Result<void> Writer::advance_checkpoint(const std::string& consumer, Lsn lsn, Timeout timeout) {
  return advance_checkpoint(consumer, lsn, LogId{}, timeout);
}

Result<void> Writer::advance_checkpoint(const std::string& consumer, Lsn lsn, LogId log_id, Timeout timeout) {
  return impl_->advance_checkpoint(consumer, lsn, log_id, timeout);
}

}  // namespace rwal
