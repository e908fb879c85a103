#include <atomic>
#include <mutex>

#include "conversion.h"
#include "named_options.h"

using rwal::Lsn;
using rwal::Position;
using rwal::Result;
using rwal::run_reentrant;
using rwal::Timeout;

namespace {

/// Takes ownership of `error`, which a callback has returned.
Result<void> convert_callback_error(rwal_error* error) {
  if (error == nullptr) return {};
  const std::unique_ptr<rwal_error, void (*)(rwal_error*)> owner(error, rwal_free_error);
  const rwal_status status = error->status == RWAL_OK ? RWAL_IO_ERROR : error->status;
  return rwal::make_error(static_cast<rwal::ErrorCode>(status), "{}", error->message);
}

class CallbackEngine final : public rwal::Engine {
 public:
  explicit CallbackEngine(const rwal_engine& callbacks) : callbacks_(callbacks) {}

  Result<Position> load_checkpoint() override {
    rwal_position position{};
    RWAL_RETURN_IF_ERROR(convert_callback_error(callbacks_.load_checkpoint(callbacks_.context, &position)));
    RWAL_RETURN_IF_ERROR(rwal::validate_position(position));
    return Position{{position.log_id}, {position.lsn}};
  }

  Result<void> apply_commit(const Position& position, std::span<const rwal::Record> records) override {
    const rwal::EngineCommit commit{position, records};
    RWAL_RETURN_IF_ERROR(apply_commits({&commit, 1}));
    return {};
  }

  /// One callback for a group, because entering a managed runtime is slow.
  Result<size_t> apply_commits(std::span<const rwal::EngineCommit> commits) override {
    commits = commits.first(std::min(commits.size(), kMaxGroupSize));
    records_.clear();
    for (const rwal::EngineCommit& commit : commits) {
      for (const rwal::Record record : commit.records) records_.push_back({record.data(), record.size()});
    }
    commits_.clear();
    const rwal::LogId log_id = commits.front().position.log_id;
    const rwal_record* next_record = records_.data();
    for (const rwal::EngineCommit& commit : commits) {
      if (commit.position.log_id != log_id) break;
      commits_.push_back({commit.position.lsn.value, next_record, commit.records.size()});
      next_record += commit.records.size();
    }
    RWAL_RETURN_IF_ERROR(convert_callback_error(
        callbacks_.apply_commits(callbacks_.context, log_id.value, commits_.data(), commits_.size())));
    return commits_.size();
  }

  Result<void> save_checkpoint(const Position& position) override {
    return convert_callback_error(
        callbacks_.save_checkpoint(callbacks_.context, {position.log_id.value, position.lsn.value}));
  }

 private:
  /// The host checks its deadlines only between groups.
  static constexpr size_t kMaxGroupSize = 64;

  rwal_engine callbacks_;
  std::vector<rwal_record> records_;
  std::vector<rwal_commit> commits_;
};

}  // namespace

struct rwal_engine_host {
  std::unique_ptr<CallbackEngine> engine;
  rwal::EngineHost host;
  /// Serializes the methods that `EngineHost` reserves for the engine's loop.
  std::mutex loop_mutex;
  /// Keeps a loop that calls again at once from starving `rwal_stop_engine_host`.
  std::atomic<bool> is_stopping = false;

  rwal_error* run_loop_method(const auto& method) {
    return run_reentrant([&]() -> Result<void> {
      if (is_stopping) return rwal::make_error(rwal::ErrorCode::kClosed, "the engine host is stopped");
      const std::scoped_lock lock(loop_mutex);
      return method();
    });
  }
};

rwal_error* rwal_start_engine_host(rwal_client* client, const rwal_engine* engine, const rwal_option* options,
                                   size_t option_count, rwal_engine_host** host) {
  return run_reentrant([&]() -> Result<void> {
    if (engine->load_checkpoint == nullptr || engine->apply_commits == nullptr ||
        engine->save_checkpoint == nullptr) {
      return rwal::make_error(rwal::ErrorCode::kInvalidArgument,
                              "load_checkpoint, apply_commits and save_checkpoint must not be NULL");
    }
    rwal::EngineOptions converted;
    RWAL_RETURN_IF_ERROR(apply_options({options, option_count}, converted));
    if (engine->report_warning != nullptr) {
      converted.on_warning = [callbacks = *engine](std::string_view message) {
        callbacks.report_warning(callbacks.context, std::string(message).c_str());
      };
    }
    auto adapter = std::make_unique<CallbackEngine>(*engine);
    RWAL_ASSIGN_OR_RETURN(auto started, rwal::EngineHost::start(client->client, *adapter, converted));
    *host = new rwal_engine_host{std::move(adapter), std::move(started)};
    return {};
  });
}

rwal_error* rwal_stop_engine_host(rwal_engine_host* host) {
  return run_reentrant([&] {
    host->is_stopping = true;
    const std::scoped_lock lock(host->loop_mutex);
    return host->host.stop();
  });
}

void rwal_close_engine_host(rwal_engine_host* host) { rwal::close_handle(host); }

rwal_error* rwal_follow_log(rwal_engine_host* host, int64_t timeout_ns, bool* is_active) {
  return host->run_loop_method([&]() -> Result<void> {
    RWAL_ASSIGN_OR_RETURN(*is_active, host->host.follow_log(Timeout(timeout_ns)));
    return {};
  });
}

rwal_error* rwal_take_over(rwal_engine_host* host) {
  return host->run_loop_method([&] { return host->host.take_over(); });
}

rwal_error* rwal_keep_active(rwal_engine_host* host, int64_t timeout_ns) {
  return host->run_loop_method([&] { return host->host.keep_active(Timeout(timeout_ns)); });
}

bool rwal_is_engine_active(const rwal_engine_host* host) { return host->host.is_active(); }

rwal_error* rwal_check_engine_active(const rwal_engine_host* host) {
  return run_reentrant([&] { return host->host.check_active(); });
}

rwal_position rwal_get_engine_position(const rwal_engine_host* host) {
  const Position position = host->host.get_position();
  return {position.log_id.value, position.lsn.value};
}

void rwal_request_engine_checkpoint(rwal_engine_host* host) { host->host.request_checkpoint(); }

rwal_error* rwal_commit_engine_records(rwal_engine_host* host, const char* data, const size_t* record_sizes,
                                       size_t record_count, uint64_t* lsn) {
  return run_reentrant([&] {
    const rwal::RecordList records = rwal::unpack_records(data, {record_sizes, record_count});
    return store_lsn(host->host.commit_records({records.data(), records.size()}), lsn);
  });
}

rwal_error* rwal_confirm_read(rwal_engine_host* host) {
  return run_reentrant([&] { return host->host.confirm_read(); });
}

void rwal_submit_engine_commit(rwal_engine_host* host, const char* data, const size_t* record_sizes,
                               size_t record_count, rwal_completion_queue* queue, uint64_t tag) {
  rwal::submit_operation(*queue, tag, [&](rwal::CompletionCallback complete) {
    const rwal::RecordList records = rwal::unpack_records(data, {record_sizes, record_count});
    host->host.submit_commit({records.data(), records.size()}, std::move(complete));
  });
}

void rwal_submit_read_confirmation(rwal_engine_host* host, rwal_completion_queue* queue, uint64_t tag) {
  rwal::submit_operation(*queue, tag, [&](const rwal::CompletionCallback& complete) {
    host->host.confirm_read([complete](const Result<void>& result) {
      complete(result ? Result<Lsn>(Lsn{}) : make_error(result.error()));
    });
  });
}
