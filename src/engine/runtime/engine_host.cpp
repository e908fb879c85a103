#include "rwal/engine_host.h"

#include <unistd.h>

#include <algorithm>

#include "client/runtime/engine_requests.h"
#include "client/runtime/interruption_blockers.h"
#include "engine/runtime/checkpointer.h"
#include "engine/runtime/engine_call.h"

namespace rwal {
namespace {

Result<void> validate_options(const EngineOptions& options) {
  if (options.name.empty() || options.instance.empty()) {
    return make_error(ErrorCode::kInvalidArgument, "name={:?} and instance={:?} must not be empty",
                      options.name, options.instance);
  }
  if (options.timeout <= Timeout{} || options.timeout > std::chrono::hours(24)) {
    return make_error(ErrorCode::kInvalidArgument, "timeout={}s must be above 0s and at most 24h",
                      to_seconds(options.timeout));
  }
  return {};
}

/// Returns the consumer's lsn. An existing consumer stays in place, because it may be above an older
/// checkpoint.
Result<Lsn> register_consumer(Client& client, const EngineOptions& options, const Position& position) {
  const std::string name = get_consumer_name(options);
  RWAL_ASSIGN_OR_RETURN(const auto consumers, client.list_consumers(options.timeout));
  const auto consumer = std::ranges::find(consumers, name, &Consumer::name);
  const Lsn lsn = consumer == consumers.end() ? position.lsn : consumer->lsn;
  RWAL_RETURN_IF_ERROR(
      advance_engine_consumer(client, options.name, name, lsn, position.log_id, options.timeout));
  return lsn;
}

}  // namespace

class EngineHost::Impl {
 public:
  /// `start` is `checkpoint` on the log's own branch.
  Impl(const Client& client, Engine& engine, EngineOptions options, LeasedWriter writer,
       const Position& checkpoint, const Position& start, Lsn consumer_lsn)
      : options_(std::move(options)),
        driver_(client, engine, options_, std::move(writer), start),
        checkpointer_(client, engine, options_, driver_, checkpoint, consumer_lsn) {}

  ~Impl() { std::ignore = stop(); }

  HostDriver& get_driver() { return driver_; }
  void request_checkpoint() { checkpointer_.request_checkpoint(); }

  /// A child of `fork` lacks the threads, so it must neither stop nor destroy the host.
  [[nodiscard]] bool is_inherited() const { return getpid() != process_id_; }

  Result<void> stop() {
    if (is_inherited())
      return make_error({ErrorCode::kClosed, "a child of fork cannot stop the host of its parent"});
    if (!stop_status_) {
      driver_.stop();
      stop_status_ = checkpointer_.stop();
    }
    return *stop_status_;
  }

 private:
  const EngineOptions options_;
  const pid_t process_id_ = getpid();
  HostDriver driver_;
  Checkpointer checkpointer_;
  std::optional<Result<void>> stop_status_;
};

EngineHost::EngineHost(std::shared_ptr<Impl> impl) : impl_(std::move(impl)) {}
EngineHost::EngineHost(EngineHost&&) noexcept = default;
EngineHost& EngineHost::operator=(EngineHost&&) noexcept = default;
EngineHost::~EngineHost() = default;

Result<EngineHost> EngineHost::start(const Client& client, Engine& engine, const EngineOptions& options) {
  RWAL_RETURN_IF_ERROR(validate_options(options));
  RWAL_ASSIGN_OR_RETURN(LeasedWriter writer,
                        LeasedWriter::create(client, {.name = options.name}, options.lease_timeout));
  writer.set_commit_prefix(options.commit_prefix);
  RWAL_RETURN_IF_ERROR(writer.publish_instance(options.instance, options.address));
  std::ignore = client.find_active_instance(options.name);  // Starts the watch before the first refusal.
  RWAL_ASSIGN_OR_RETURN(const Position checkpoint,
                        call_engine("load_checkpoint", [&] { return engine.load_checkpoint(); }));
  Client handle = client;
  RWAL_ASSIGN_OR_RETURN(const Position start, verify_position(handle, checkpoint, options.timeout));
  RWAL_ASSIGN_OR_RETURN(const Lsn consumer_lsn, register_consumer(handle, options, start));
  std::optional<SignalBlocker> signal_blocker(std::in_place);  // For the threads of the host.
  std::shared_ptr<Impl> impl(
      new Impl(client, engine, options, std::move(writer), checkpoint, start, consumer_lsn), [](Impl* host) {
        if (!host->is_inherited()) delete host;
      });
  signal_blocker.reset();
  RWAL_RETURN_IF_ERROR(impl->get_driver().replay_log());
  return EngineHost(std::move(impl));
}

Result<bool> EngineHost::follow_log(Timeout timeout) { return impl_->get_driver().follow_log(timeout); }

Result<void> EngineHost::take_over() { return impl_->get_driver().take_over(); }

bool EngineHost::is_active() const { return impl_->get_driver().is_active(); }

Result<void> EngineHost::check_active() const {
  if (is_active()) return {};
  return make_error(ErrorCode::kUnavailable, "{}", impl_->get_driver().describe_refusal());
}

std::optional<ActiveInstance> EngineHost::find_active_instance() const {
  return impl_->get_driver().find_active_instance();
}

Result<void> EngineHost::keep_active(Timeout timeout) { return impl_->get_driver().keep_active(timeout); }

Result<Lsn> EngineHost::commit_records(std::span<const Record> records) {
  Result<Lsn> lsn = impl_->get_driver().commit_records(records);
  if (!lsn && !is_active()) lsn.error().message += "; " + impl_->get_driver().describe_refusal();
  return lsn;
}

void EngineHost::submit_commit(std::span<const Record> records, CommitCallback callback) {
  if (!is_active() && callback) {
    callback = [refusal = impl_->get_driver().describe_refusal(),
                inner = std::move(callback)](Result<Lsn> lsn) {
      if (!lsn) lsn.error().message += "; " + refusal;
      inner(lsn);
    };
  }
  impl_->get_driver().submit_commit(records, std::move(callback));
}

Result<void> EngineHost::confirm_read() { return impl_->get_driver().confirm_read(); }

void EngineHost::confirm_read(ReadCallback callback) {
  impl_->get_driver().confirm_read(std::move(callback));
}

void EngineHost::request_checkpoint() { impl_->request_checkpoint(); }

Position EngineHost::get_position() const { return impl_->get_driver().get_position(); }

Result<void> EngineHost::stop() { return impl_->stop(); }

}  // namespace rwal
