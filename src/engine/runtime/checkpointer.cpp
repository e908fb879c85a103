#include "engine/runtime/checkpointer.h"

#include <pthread.h>

#include <algorithm>

#include "client/runtime/admin_client.h"
#include "client/runtime/engine_requests.h"
#include "engine/core/skipped_range.h"

namespace rwal {
namespace {

/// How often the thread checks for a checkpoint request of the log, and an idle instance for the log's end.
constexpr Timeout kRequestCheckInterval = std::chrono::milliseconds(50);

}  // namespace

Checkpointer::Checkpointer(Client client, Engine& engine, const EngineOptions& options, HostDriver& driver,
                           const Position& position, Lsn consumer_lsn)
    : client_(std::move(client)),
      engine_(engine),
      options_(options),
      driver_(driver),
      consumer_(get_consumer_name(options)),
      policy_(consumer_, options.checkpoint_interval, TimePoint::clock::now()),
      saved_position_(position),
      consumer_lsn_(consumer_lsn),
      thread_([this](const std::stop_token& stop_token) { run_checkpoints(stop_token); }) {}

void Checkpointer::request_checkpoint() {
  const std::scoped_lock lock(mutex_);
  is_requested_ = true;
  requested_.notify_one();
}

Result<void> Checkpointer::stop() {
  thread_ = {};
  save_checkpoint();
  return status_;
}

void Checkpointer::run_checkpoints(const std::stop_token& stop_token) {
  pthread_setname_np(pthread_self(), "rwal-checkpoint");
  for (Position position;;) {
    std::unique_lock lock(mutex_);
    requested_.wait_for(lock, stop_token, kRequestCheckInterval, [this] { return is_requested_; });
    if (stop_token.stop_requested()) return;
    const bool is_requested = std::exchange(is_requested_, false);
    lock.unlock();

    const bool is_lagging = client_.is_checkpoint_requested() &&
                            std::ranges::count(client_.list_lagging_consumers(), consumer_) != 0;
    // A late request of an earlier process may have moved the consumer back.
    if (is_lagging) consumer_lsn_ = {};
    if (policy_.should_save(TimePoint::clock::now(), is_requested || is_lagging)) save_checkpoint();
    if (options_.eviction_timeout && client_.is_checkpoint_requested() && status_ &&
        !driver_.has_apply_failed()) {
      evict_stalled_consumers(*options_.eviction_timeout);
    } else {
      policy_.clear_stalls();
    }
    const Position previous_position = std::exchange(position, driver_.get_position());
    if (position == previous_position && driver_.is_active() && !driver_.is_log_idle())
      driver_.observe_log_end(client_.get_commit_lsn(options_.timeout).value_or(Lsn{}));
  }
}

void Checkpointer::save_checkpoint() {
  if (driver_.has_apply_failed() || !status_) return;
  const Position position = driver_.get_position();
  const auto skipped_range =
      create_skipped_range(options_.commit_prefix, driver_.get_last_selected_lsn(), position.lsn);
  if (position != saved_position_) {
    driver_.count_save_event();
    status_ = driver_.get_engine_guard().call_method("save_checkpoint",
                                                     [&] { return engine_.save_checkpoint(position); });
    driver_.count_save_event();
    if (!status_) return driver_.end_host(status_.error());
    saved_position_ = position;
  }
  // A node of release 0.3 drops the range, so the request is repeated although the consumer does not move.
  const bool repeats_range = skipped_range && position.lsn == consumer_lsn_;
  if ((position.lsn <= consumer_lsn_ && !repeats_range) || driver_.has_apply_failed()) return;
  // If this call fails, the next checkpoint repeats it.
  const auto advanced = advance_engine_consumer(client_,
                                                {.checkpoint = {consumer_, position.lsn, skipped_range},
                                                 .position_log_id = position.log_id,
                                                 .engine = options_.name},
                                                options_.timeout);
  if (advanced) {
    consumer_lsn_ = position.lsn;
    reported_failure_.reset();
  } else if (std::exchange(reported_failure_, advanced.error().code) != advanced.error().code) {
    report_warning(fmt::format("cannot advance consumer={}: {}", consumer_, advanced.error().message));
  }
}

void Checkpointer::evict_stalled_consumers(Timeout eviction_timeout) {
  const EngineInfo info = get_engine_info(client_, {options_.name}, options_.timeout).value_or(EngineInfo{});
  for (const auto& [name, lsn] :
       policy_.select_evictions(TimePoint::clock::now(), info, client_.list_lagging_consumers(),
                                saved_position_.lsn, eviction_timeout)) {
    const auto removed =
        AdminClient(client_).call_primary(ConsumerRemovalRecord{name, lsn}, options_.timeout);
    report_warning(removed ? fmt::format("removed consumer={}, which stalled at lsn={}", name, lsn)
                           : fmt::format("cannot remove consumer={}: {}", name, removed.error().message));
  }
}

void Checkpointer::report_warning(const std::string& message) const {
  const CallbackScope scope;
  if (options_.on_warning && !driver_.is_engine_detached()) return options_.on_warning(message);
  std::ignore = std::fputs((message + "\n").c_str(), stderr);
}

}  // namespace rwal
