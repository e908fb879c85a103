#include "simulation/storage_driver.h"

#include "replica/log/retention.h"
#include "simulation/describe.h"

namespace rwal::simulation {

LogStoreOptions draw_store_options(World& world) {
  const ReplicaOptions& options = world.scenario.node_options;
  return {options.log_id, options.log_budget, world.scenario.segment_bytes, world.random.draw_seed(),
          derive_space_reserve(options)};
}

void StorageDriver::start_node() {
  World& world = owner_.world;
  auto store =
      LogStore::open(disk_.get_files(), draw_store_options(world), owner_.node.get_recovery_handler());
  if (!store) return fail_process(store.error());
  store_ = std::move(*store);
  const StorageState state = store_->get_state();
  world.trace("{} recovered epoch={} batch_index={}", node_, state.durable_end.epoch,
              state.durable_end.batch_index);
  disk_.check_budget(node_, /*is_reserve_exhausted=*/state.extra_free_bytes > 0);
  world.log_checker.record_recovery(node_, state.durable_end, !disk_.is_damaged());
  if (store_->get_tail_damage()) world.count_event("store.tail_damage");
  owner_.node.begin_events(world.get_time());
  owner_.node.handle_store_opened(kInitialReplicaId, OpenedStore{state, store_->get_tail_damage()});
  owner_.node.finish_events();
}

void StorageDriver::interrupt_commands() {
  if (started_count_ > 0) {
    disk_.fail_within(3);
    store_->order_commands(std::span(commands_).first(started_count_));
    if (!store_->execute_commands(std::span(commands_).first(started_count_))) {
      owner_.world.count_event("fault.torn_write");
    }
  }
  disk_.get_files().clear_failure();
  store_.reset();
}

Result<std::vector<Batch>> StorageDriver::read_store(const ReadRequest& request) {
  owner_.world.count_event("store.read");
  // The node's read size would cover most of a small log, so no transfer would need a second read.
  const uint64_t max_bytes =
      std::min(request.max_bytes, owner_.world.random.draw_magnitude(8 * kKiB, 256 * kKiB));
  Result<std::vector<Batch>> batches = store_->read_batches(
      {.start = request.start, .max_bytes = max_bytes, .max_io_bytes = request.max_io_bytes});
  if (!batches) report_state(0);
  return batches;
}

void StorageDriver::submit_command(StorageCommand command) {
  World& world = owner_.world;
  if (world.trace_sink) world.trace("{} submits {}", node_, describe(command));
  world.log_checker.record_submitted_command(node_, command);
  commands_.push_back(std::move(command));
  if (commands_.size() == 1) world.scheduler.schedule({}, [this] { schedule_commands(); });
}

void StorageDriver::read_batches(uint64_t read_id, const ReadRequest& request) {
  owner_.process.post_event_after(disk_.draw_latency(), [this, read_id, request] {
    owner_.process.post_event_after(disk_.draw_latency(), [this, read_id, batches = read_store(request)] {
      owner_.wake_replica().handle_read_result(read_id, batches);
    });
  });
}

void StorageDriver::repair_range(const DamagedRange& range, std::vector<Batch> batches) {
  owner_.process.post_event_after(disk_.draw_latency(), [this, range, batches = std::move(batches)] {
    const Result<void> result = store_->repair_range(range, batches);
    if (result && batches.back().get_end() == range.end) owner_.world.count_event("store.repair");
    report_state(0);
    owner_.process.post_event([this, result] { owner_.wake_replica().handle_repair_result(result); });
  });
}

void StorageDriver::schedule_commands() {
  started_count_ = commands_.size();
  if (started_count_ == 0) return;
  uint64_t byte_count = 0;
  for (const StorageCommand& command : commands_) {
    const auto* append = std::get_if<AppendBatch>(&command);
    if (append == nullptr) break;
    byte_count += append->batch.size();
  }
  owner_.world.scheduler.schedule(
      disk_.draw_latency() + disk_.get_transfer_time(round_up_to_block(byte_count)),
      [this, start_time = owner_.world.get_time()] { execute_commands(start_time); });
}

void StorageDriver::execute_commands(TimePoint start_time) {
  if (!owner_.process.is_running()) return;
  World& world = owner_.world;
  store_->order_commands(std::span(commands_).first(started_count_));
  if (std::holds_alternative<TruncateLog>(commands_.front())) {
    world.count_event("store.truncation");
    disk_.save_image();
  } else if (const auto* save = std::get_if<SaveSnapshot>(&commands_.front())) {
    const StorageState state = store_->get_state();
    const BatchIndex trimmed_index = save->snapshot.trimmed.batch_index;
    if (state.durable_end.batch_index < trimmed_index) world.count_event("store.reseed");
    for (const LogPosition& end : state.segment_ends) {
      if (end.batch_index <= trimmed_index) world.count_event("store.recycling");
    }
  }
  const Result<size_t> count =
      store_->execute_commands(std::span(commands_).first(std::exchange(started_count_, 0)));
  // A node appends only into prewritten space, so only the loss of a file can leave it without.
  if (!count && count.error().code == ErrorCode::kNoSpace && disk_.was_ever_damaged()) {
    world.count_event("store.no_space_retry");
    return schedule_commands();
  }
  if (!count) return fail_process(count.error());
  commands_.erase(commands_.begin(), commands_.begin() + static_cast<ptrdiff_t>(*count));
  report_state(*count, world.get_time() - start_time);
  schedule_commands();
}

void StorageDriver::prewrite_segment(uint64_t max_bytes) {
  schedule_maintenance([this, max_bytes] {
    // `max_bytes` exceeds a simulated segment, which would never be partly prewritten.
    return store_->prepare_step(
        std::min(max_bytes, owner_.world.random.draw_magnitude(16 * kKiB, 256 * kKiB)));
  });
}

void StorageDriver::scrub_extent() {
  schedule_maintenance([this]() -> Result<bool> {
    // Scrubbing an intact disk finds nothing and would take most of the run time.
    if (!disk_.is_damaged() && !owner_.world.random.draw_bool(0.05)) return false;
    // An extent ends with its segment, so it takes several to cover the bytes of a full one.
    for (uint64_t byte_count = 0; byte_count < kExtentBytes;
         byte_count += owner_.world.scenario.segment_bytes)
      RWAL_RETURN_IF_ERROR(store_->scrub_step());
    return false;
  });
}

void StorageDriver::schedule_maintenance(std::function<Result<bool>()> run_step) {
  owner_.world.scheduler.schedule(disk_.draw_latency(), [this, run_step = std::move(run_step)] {
    if (!owner_.process.is_running()) return;
    const Result<bool> has_prewritten = run_step();
    if (!has_prewritten) return fail_process(has_prewritten.error());
    report_state(0);
    owner_.process.post_event(
        [this, has_prewritten] { owner_.wake_replica().handle_maintenance_result(*has_prewritten); });
  });
}

void StorageDriver::report_state(uint64_t command_count, Duration flush_duration) {
  StorageState state = store_->get_state();
  disk_.check_budget(node_, /*is_reserve_exhausted=*/state.extra_free_bytes > 0);
  require(disk_.was_ever_damaged() || !(state.damaged_range || store_->get_tail_damage()),
          "storage: node={} reports damage on an intact disk", node_);
  owner_.world.log_checker.record_durable_end(node_, state.durable_end);
  owner_.process.post_event([this, command_count, flush_duration, state = std::move(state)]() mutable {
    owner_.wake_replica().handle_storage_progress(command_count, std::move(state), flush_duration);
  });
}

void StorageDriver::fail_process(const Error& error) {
  owner_.world.trace("{} logs: {}", node_, error.message);
  // Only the creation of the metadata files may fail for lack of space.
  const bool lacks_files = disk_.is_damaged() || read_newest_snapshot(disk_.get_files())->save_count == 0;
  require(disk_.get_files().has_failed() || (error.code == ErrorCode::kNoSpace && !store_ && lacks_files),
          "storage: node={} fails without an I/O error: {}", node_, error.message);
  owner_.world.count_event(error.code == ErrorCode::kNoSpace ? "store.no_space_at_start" : "store.failure");
  handle_failure_();
}

}  // namespace rwal::simulation
