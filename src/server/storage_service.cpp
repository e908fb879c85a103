#include "server/storage_service.h"

#include "base/trace.h"
#include "storage/log/staging_sync.h"

namespace rwal {
namespace {

using Clock = std::chrono::steady_clock;

}  // namespace

Result<void> StorageService::recover_log(FileSystem& files, LogStoreOptions options) {
  options.staging_sync = std::bind_front(&sync_while_staging, [this] { return list_queued_batches(); });
  RWAL_ASSIGN_OR_RETURN(store_, LogStore::open(files, options, driver_.get_recovery_handler()));
  min_writable_bytes_ = options.reserve.min_free_bytes;
  // The volume opens next, and must know the size of these files.
  maintenance_state_ = get_state();
  return {};
}

StorageState StorageService::get_state() const {
  StorageState state = store_->get_state();
  space_.limit_initial_log(state, min_writable_bytes_);
  return state;
}

void StorageService::start_node() {
  driver_.post_event([this](Node& node) {
    node.handle_store_opened(kInitialReplicaId, OpenedStore{get_state(), store_->get_tail_damage()});
  });
}

Result<std::vector<Batch>> StorageService::read_store(const ReadRequest& request) {
  return store_->read_batches(request);
}

void StorageService::submit_command(StorageCommand command) {
  if (const auto* append = std::get_if<AppendBatch>(&command); append != nullptr && is_tracing())
    record_trace_event(TracePoint::kBatchAppended, Clock::now(), append->batch.get_end().lsn.value);
  submission_times_.push_back(Clock::now());
  predictor_.record_submission(std::holds_alternative<AppendBatch>(command), submission_times_.back());
  flush_thread_.submit_item(std::move(command));
}

void StorageService::read_batches(uint64_t read_id, const ReadRequest& request) {
  read_threads_.submit_task([=, this] {
    auto batches = read_store(request);
    driver_.post_event(kInitialReplicaId, [read_id, batches = std::move(batches)](Replica& node) mutable {
      node.handle_read_result(read_id, std::move(batches));
    });
  });
}

void StorageService::repair_range(const DamagedRange& range, std::vector<Batch> batches) {
  maintenance_thread_.submit_task([this, range, batches = std::move(batches)] {
    const Result<void> result = store_->repair_range(range, batches);
    report_progress(0);
    driver_.post_event(kInitialReplicaId, [=](Replica& node) { node.handle_repair_result(result); });
  });
}

void StorageService::prepare_segment(uint64_t max_bytes, bool may_allocate) {
  maintenance_thread_.submit_task([=, this] {
    // The volume may have taken the space since the replica's last state.
    const StorageState state = get_state();
    const Result<bool> has_prewritten = state.has_unprepared_segment || state.needs_compaction
                                            ? store_->prepare_step(max_bytes, may_allocate)
                                            : false;
    if (!has_prewritten)
      logger_.exit_process(EXIT_FAILURE, "cannot prewrite a segment: " + has_prewritten.error().message);
    report_maintenance_result(*has_prewritten);
  });
}

void StorageService::scrub_extent() {
  maintenance_thread_.submit_task([this] {
    if (const auto result = store_->scrub_step(); !result)
      logger_.log_rate_limited_warning("cannot scrub the log: " + result.error().message);
    report_maintenance_result(/*has_prewritten=*/false);
  });
}

void StorageService::report_maintenance_result(bool has_prewritten) {
  // A report makes a follower send an acknowledgment.
  if (StorageState state = get_state(); state != maintenance_state_) {
    maintenance_state_ = std::move(state);
    report_progress(0);
  }
  driver_.post_event(kInitialReplicaId,
                     [=](Replica& node) { node.handle_maintenance_result(has_prewritten); });
}

size_t StorageService::execute_commands(std::span<StorageCommand> commands) {
  const TimePoint start_time = Clock::now();
  store_->order_commands(commands);
  const Result<size_t> command_count = store_->execute_commands(commands);
  if (!command_count && is_resource_exhausted(command_count.error())) {
    const Error& error = command_count.error();
    logger_.log_rate_limited_warning(
        fmt::format("waiting for {}: {}",
                    error.code == ErrorCode::kNoSpace ? "disk space" : "a file descriptor", error.message));
    std::this_thread::sleep_for(kNoSpaceRetryInterval);
    return 0;
  }
  if (!command_count)
    logger_.exit_process(EXIT_FAILURE, "cannot write the log: " + command_count.error().message);
  const TimePoint end_time = Clock::now();
  if (is_tracing()) {
    const uint64_t durable_lsn = get_state().durable_end.lsn.value;
    record_trace_event(TracePoint::kFlushStarted, start_time, durable_lsn);
    record_trace_event(TracePoint::kFlushEnded, end_time, durable_lsn);
  }
  driver_.post_event(kInitialReplicaId, [=, this, count = *command_count](Replica& node) {
    record_flush(count, start_time, end_time);
    predictor_.record_completion(count, end_time - start_time, end_time);
    node.handle_storage_progress(count, get_state(), end_time - start_time);
  });
  return *command_count;
}

std::vector<Batch> StorageService::list_queued_batches() {
  std::vector<Batch> batches;
  flush_thread_.visit_queued_items([&](const StorageCommand& command) {
    if (const auto* append = std::get_if<AppendBatch>(&command)) batches.push_back(append->batch);
  });
  return batches;
}

void StorageService::record_flush(size_t command_count, TimePoint start_time, TimePoint end_time) {
  metrics_.record_stage(CommitStage::kFlushWait, start_time - submission_times_.front());
  metrics_.record_flush(end_time - start_time);
  metrics_.record_stage(CommitStage::kFlushToHandler, Clock::now() - end_time);
  for (; command_count > 0; --command_count) submission_times_.pop_front();
}

void StorageService::report_progress(uint64_t command_count) {
  // Taking the state on the node's loop keeps the states of different threads in order.
  driver_.post_event(kInitialReplicaId, [this, command_count](Replica& node) {
    node.handle_storage_progress(command_count, get_state());
  });
}

}  // namespace rwal
