#include "rwal/engine_host.h"

#include <unistd.h>

#include <algorithm>
#include <system_error>
#include <utility>

#include "client/runtime/admin_client.h"
#include "client/runtime/engine_requests.h"
#include "client/runtime/interruption_blockers.h"
#include "client/runtime/shared_impl.h"
#include "engine/core/skipped_range.h"
#include "engine/runtime/checkpointer.h"
#include "engine/runtime/engine_call.h"
#include "engine/runtime/prefix_check.h"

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

/// Returns the consumer's lsn. An existing consumer moves back to an older checkpoint, so that it retains the
/// commits to replay. It does not advance here, because a full log may lack the space for that.
Result<Lsn> register_consumer(Client& client, const EngineOptions& options, const EngineInfo& info,
                              const Position& position, Lsn checkpoint_lsn) {
  const std::string name = get_consumer_name(options);
  RWAL_ASSIGN_OR_RETURN(const auto consumers, client.list_consumers(options.timeout));
  const auto consumer = std::ranges::find(consumers, name, &Consumer::name);
  const Lsn lsn = consumer == consumers.end() ? position.lsn : std::min(consumer->lsn, position.lsn);
  const AdvanceCheckpoint request{
      .checkpoint = {name, lsn, create_skipped_range(options.commit_prefix, checkpoint_lsn, lsn)},
      .position_log_id = position.log_id,
      .engine = options.name,
      .may_rewind = true,
      .first_commit_prefix =
          find_recorded_prefix(info.periods) ? std::nullopt : std::optional(options.commit_prefix)};
  RWAL_RETURN_IF_ERROR(advance_engine_consumer(client, request, options.timeout));
  return lsn;
}

/// Registers the consumer and the prefix, and returns the consumer's lsn. Advances `position` past commits
/// that the engine does not need.
Result<Lsn> register_instance(Client& client, const EngineOptions& options, const EngineInfo& info,
                              Position& position) {
  const Lsn checkpoint_lsn = position.lsn;
  position.lsn = find_resume_lsn(info, options.commit_prefix, checkpoint_lsn);
  Result<Lsn> consumer_lsn = register_consumer(client, options, info, position, checkpoint_lsn);
  const bool is_new = options.is_new_engine && checkpoint_lsn == Lsn{} && info.periods.empty() &&
                      info.consumers.empty() && info.holder_id == 0;
  if (consumer_lsn || consumer_lsn.error().code != ErrorCode::kTrimmed || !is_new) return consumer_lsn;
  RWAL_ASSIGN_OR_RETURN(const NodeStatus status, AdminClient(client).get_primary_status(options.timeout));
  position.lsn = status.first_lsn - 1;
  return register_consumer(client, options, info, position, checkpoint_lsn);
}

}  // namespace

class EngineHost::Impl {
 public:
  /// `start` is the last known position with the state of `checkpoint`, on the log's own branch.
  Impl(const Client& client, Engine& engine, EngineOptions options, LeasedWriter writer,
       const Position& checkpoint, const Position& start, Lsn consumer_lsn)
      : engine_(engine),
        options_(std::move(options)),
        driver_(client, engine, options_, std::move(writer), start, checkpoint.lsn),
        checkpointer_(client, engine, options_, driver_, checkpoint, consumer_lsn) {}

  ~Impl() { std::ignore = stop(); }

  Engine& get_engine() { return engine_; }
  HostDriver& get_driver() { return driver_; }
  void request_checkpoint() {
    if (!is_inherited()) checkpointer_.request_checkpoint();
  }

  /// A child of `fork` lacks the threads, so it must neither stop nor destroy the host.
  [[nodiscard]] bool is_inherited() const { return getpid() != process_id_; }

  [[nodiscard]] bool is_detached() const { return driver_.is_engine_detached(); }

  /// The engine may be destroyed after this call. A callback cannot wait for the threads of the host.
  void release_engine() {
    if (is_inherited()) return;
    if (CallbackScope::is_entered() || is_on_network_thread()) return driver_.detach_engine();
    std::ignore = stop();
  }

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
  Engine& engine_;
  const EngineOptions options_;
  const pid_t process_id_ = getpid();
  HostDriver driver_;
  Checkpointer checkpointer_;
  std::optional<Result<void>> stop_status_;
};

EngineHost::EngineHost(std::shared_ptr<Impl> impl) : impl_(std::move(impl)) {}
EngineHost::EngineHost(EngineHost&&) noexcept = default;

EngineHost& EngineHost::operator=(EngineHost&& other) noexcept {
  const EngineHost previous(std::exchange(impl_, std::move(other.impl_)));
  return *this;
}

EngineHost::~EngineHost() {
  if (impl_) impl_->release_engine();
}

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
  RWAL_ASSIGN_OR_RETURN(Position start, verify_position(handle, checkpoint, options.timeout));
  RWAL_RETURN_IF_ERROR(
      writer.wait_for_instance_name(options.timeout + std::max(options.lease_timeout, kMaxFollowerDelay)));
  RWAL_ASSIGN_OR_RETURN(const EngineInfo info, get_engine_info(handle, {options.name}, options.timeout));
  RWAL_RETURN_IF_ERROR(
      check_recorded_prefix(info.periods, options.commit_prefix, options.previous_commit_prefix));
  RWAL_RETURN_IF_ERROR(check_checkpoint_prefix(options, info, start.lsn));
  RWAL_RETURN_IF_ERROR(check_new_prefix(client, options, info, start));
  RWAL_ASSIGN_OR_RETURN(const Lsn consumer_lsn, register_instance(handle, options, info, start));
  std::optional<SignalBlocker> signal_blocker(std::in_place);  // For the threads of the host.
  std::shared_ptr<Impl> impl;
  try {
    impl = std::shared_ptr<Impl>(
        new Impl(client, engine, options, std::move(writer), checkpoint, start, consumer_lsn),
        [](Impl* host) {
          if (host->is_inherited()) return;
          if (host->is_detached()) return delete_on_new_thread(host);
          delete host;
        });
  } catch (const std::system_error& error) {
    return make_error(ErrorCode::kIoError, "cannot start a thread of the engine host: {}", error.what());
  }
  signal_blocker.reset();
  RWAL_RETURN_IF_ERROR(impl->get_driver().replay_log());
  return EngineHost(std::move(impl));
}

Result<bool> EngineHost::follow_log(Timeout timeout) { return impl_->get_driver().follow_log(timeout); }

Result<void> EngineHost::take_over() { return impl_->get_driver().take_over(); }

bool EngineHost::is_active() const { return impl_->get_driver().is_active(); }

Result<void> EngineHost::check_active() const {
  if (is_active()) return {};
  RWAL_RETURN_IF_ERROR(impl_->get_driver().check_process());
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
  const CallbackScope scope;
  // The temporary outlives a host that the callback destroys.
  std::shared_ptr(impl_)->get_driver().submit_commit(records, std::move(callback));
}

Result<void> EngineHost::confirm_read() { return impl_->get_driver().confirm_read(); }

void EngineHost::confirm_read(ReadCallback callback) {
  const CallbackScope scope;
  std::shared_ptr(impl_)->get_driver().confirm_read(std::move(callback));
}

void EngineHost::request_checkpoint() { impl_->request_checkpoint(); }

Position EngineHost::get_position() const { return impl_->get_driver().get_position(); }

Engine& EngineHost::get_engine() const { return impl_->get_engine(); }

Result<void> EngineHost::stop() { return impl_->stop(); }

}  // namespace rwal
