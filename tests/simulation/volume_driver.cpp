#include "simulation/volume_driver.h"

#include "simulation/describe.h"

namespace rwal::simulation {

class VolumeDriver::StorePort final : public DiskPort {
 public:
  StorePort(VolumeDriver& driver, ReplicaId replica) : driver_(driver), replica_(replica) {}

  void submit_command(StorageCommand command) override {
    if (driver_.world_.trace_sink)
      driver_.world_.trace("{} {} submits {}", driver_.name_, log->entry.log_name, describe(command));
    log->checker.record_submitted_command(driver_.name_, command);
    ++log->disk_operation_count;
    driver_.commands_.push_back({replica_, std::move(command)});
  }
  void read_batches(uint64_t read_id, const ReadRequest& request) override {
    ++log->disk_operation_count;
    driver_.process_.post_event_after(
        driver_.disk_.draw_latency(), [=, &driver = driver_, replica = replica_] {
          driver.process_.post_event_after(driver.disk_.draw_latency(),
                                           [=, &driver, batches = driver.read_store(replica, request)] {
                                             if (Replica* recipient = driver.node_.wake_replica(replica))
                                               recipient->handle_read_result(read_id, batches);
                                           });
        });
  }
  void repair_range(const DamagedRange& range, std::vector<Batch> batches) override {
    driver_.world_.count_event("volume.repair");
    driver_.tasks_.emplace_back([&driver = driver_, replica = replica_, range, batches = std::move(batches)] {
      driver.volume_->repair_range(replica, range, batches);
    });
  }
  void prewrite_segment(uint64_t /*max_bytes*/) override { throw Violation("volume: a replica prewrites"); }
  void scrub_extent() override { throw Violation("volume: a replica scrubs"); }

  SimulatedLog* log = nullptr;  ///< Set by `open_store`.

 private:
  VolumeDriver& driver_;
  const ReplicaId replica_;
};

VolumeDriver::VolumeDriver(World& world, Process& process, Node& node, std::string name, SimulatedDisk& disk,
                           Action handle_failure)
    : world_(world),
      process_(process),
      node_(node),
      name_(std::move(name)),
      disk_(disk),
      handle_failure_(std::move(handle_failure)) {}

VolumeDriver::~VolumeDriver() = default;

bool VolumeDriver::recover_volume() {
  VolumeOptions options = world_.scenario.volume_options;
  options.random_seed = world_.random.draw_seed();
  auto volume = Volume::open(disk_.get_volume_files(), options);
  if (!volume) return check_result(make_error(volume.error()));
  volume_ = std::move(*volume);
  initial_contents_ = read_volume_contents(*volume_).value();
  schedule_maintenance();
  return true;
}

void VolumeDriver::interrupt_flush() {
  if (is_flushing_ && !disk_.get_volume_files().has_failed()) {
    disk_.get_volume_files().fail_after(world_.random.draw_index(6));
    if (!volume_->flush()) world_.count_event("volume.torn_flush");
  }
  disk_.get_volume_files().clear_failure();
  volume_.reset();
}

Result<std::vector<Batch>> VolumeDriver::read_store(ReplicaId replica, ReadRequest request) {
  world_.count_event("volume.read");
  // The node's read size would cover most of a small log, so no transfer would need a second read.
  request.max_bytes = std::min(request.max_bytes, world_.random.draw_magnitude(8 * kKiB, 256 * kKiB));
  return volume_->read_batches(replica, request);
}

DiskPort& VolumeDriver::add_store(ReplicaId replica) {
  return *(ports_[replica] = std::make_unique<StorePort>(*this, replica));
}

void VolumeDriver::open_store(ReplicaId replica, const CatalogLog& log, RecoveryHandler& handler) {
  SimulatedLog* simulated = ports_.at(replica)->log = world_.find_log(log.log_name);
  tasks_.emplace_back([=, this, &handler] {
    const Result<void> result =
        volume_->open_store(replica, create_store_description(log), log.settings.log_budget);
    if (!result) {
      world_.count_event("volume.open_failure");
      return process_.post_event(
          [=, this] { node_.handle_store_opened(replica, make_error(result.error())); });
    }
    world_.scheduler.schedule(disk_.draw_latency(), [=, this, &handler] {
      if (!process_.is_running()) return;
      tasks_.emplace_back([=, this, &handler] { start_store(replica, *simulated, handler); });
      dispatch_commands();
    });
  });
}

void VolumeDriver::start_store(ReplicaId replica, SimulatedLog& log, RecoveryHandler& handler) {
  const Result<void> result = volume_->replay_store(replica, handler);
  require(result.has_value(), "volume: node={} cannot replay log_name={}: {}", name_, log.entry.log_name,
          result ? "" : result.error().message);
  const OpenedStore store = volume_->start_store(replica);
  world_.trace("{} {} recovered epoch={} batch_index={}", name_, log.entry.log_name,
               store.state.durable_end.epoch, store.state.durable_end.batch_index);
  require(disk_.was_volume_damaged() || !store.tail_damage,
          "volume: node={} reports a damaged tail of log_name={} on an intact disk", name_,
          log.entry.log_name);
  log.checker.record_recovery(name_, store.state.durable_end, !disk_.was_volume_damaged());
  process_.post_event([this, replica, store] { node_.handle_store_opened(replica, store); });
}

void VolumeDriver::update_store(ReplicaId replica, const CatalogLog& log) {
  tasks_.emplace_back(
      [=, this] { volume_->update_store(replica, create_store_description(log), log.settings.log_budget); });
}

void VolumeDriver::close_store(ReplicaId replica) {
  ports_.erase(replica);
  tasks_.emplace_back([=, this] { volume_->close_store(replica); });
}

void VolumeDriver::delete_store(LogId log_id, NodeProperties properties, Completion handle_result) {
  SimulatedLog& log =
      *std::ranges::find(world_.logs, log_id, [](const SimulatedLog& other) { return other.entry.log_id; });
  const std::optional<ActiveEpoch>& active = world_.etcd.get_record(log.record_name).active;
  require(log.is_deleted || (active && active->find_member(name_) == nullptr),
          "removal: node={} deletes its replica of log_name={}, which the active epoch needs", name_,
          log.entry.log_name);
  log.checker.record_deletion(name_);
  world_.count_event("catalog_log.replica_deleted");
  tasks_.emplace_back([=, this] {
    volume_->delete_store(log_id, properties);
    completions_.push_back(handle_result);
  });
}

void VolumeDriver::save_properties(NodeProperties properties, Completion handle_result) {
  tasks_.emplace_back([=, this] {
    volume_->save_properties(properties);
    completions_.push_back(handle_result);
  });
}

void VolumeDriver::dispatch_commands() {
  if (!process_.is_running()) return;
  if (!is_flushing_ && (!commands_.empty() || !tasks_.empty() || volume_->has_pending_work())) start_flush();
  if (is_growing_ || !volume_->needs_growth()) return;
  is_growing_ = true;
  world_.scheduler.schedule(disk_.draw_latency(), [this] {
    if (!process_.is_running()) return;
    const Result<bool> has_grown = volume_->grow_file();
    if (!has_grown) return void(check_result(make_error(has_grown.error())));
    is_growing_ = false;
    dispatch_commands();
  });
}

void VolumeDriver::start_flush() {
  is_flushing_ = true;
  volume_->submit_commands(commands_);
  commands_.clear();
  for (const Action& task : std::exchange(tasks_, {})) task();
  world_.scheduler.schedule(disk_.draw_latency(),
                            [this, start_time = world_.get_time()] { finish_flush(start_time); });
}

void VolumeDriver::finish_flush(TimePoint start_time) {
  if (!process_.is_running()) return;
  const uint64_t max_bytes = world_.random.draw_magnitude(64 * kKiB, kMiB);
  Result<FlushResult> result = volume_->flush({max_bytes, max_bytes / 2});
  is_flushing_ = false;
  if (!result) return void(check_result(make_error(result.error())));
  if (result->byte_count > 0) world_.count_event("volume.flush");
  const auto record_durable_end = [this](ReplicaId replica, const LogPosition& end) {
    if (const auto port = ports_.find(replica); port != ports_.end())
      port->second->log->checker.record_durable_end(name_, end);
  };
  for (const StoreAdvance& store : result->advances)
    record_durable_end(store.handle, store.progress.durable_end);
  for (const StoreProgress& store : result->stores) {
    require(disk_.was_volume_damaged() || !store.state.damaged_range,
            "volume: node={} reports damage on an intact disk", name_);
    record_durable_end(store.handle, store.state.durable_end);
  }
  const Duration duration = duration_reporter_.select_duration(*result, world_.get_time() - start_time);
  process_.post_event([this, flush = std::move(*result), duration]() mutable {
    deliver_store_progress(node_, flush, duration);
    for (uint64_t index = 0; index < flush.change_count; ++index, completions_.pop_front())
      completions_.front()({});
  });
  dispatch_commands();
}

void VolumeDriver::schedule_maintenance() {
  process_.post_event_after(world_.random.draw_duration(20ms, 200ms), [this] {
    // Scrubbing an intact disk finds nothing and would take most of the run time.
    if (disk_.was_volume_damaged() || world_.random.draw_bool(0.05)) std::ignore = volume_->scrub_step();
    if (disk_.was_volume_damaged() && world_.random.draw_bool(0.05)) volume_->request_checkpoint();
    schedule_maintenance();
  });
}

bool VolumeDriver::check_result(const Result<void>& result) {
  if (result) return true;
  world_.trace("{} logs: {}", name_, result.error().message);
  require(disk_.get_volume_files().has_failed(), "volume: node={} fails without an I/O error: {}", name_,
          result.error().message);
  world_.count_event("volume.failure");
  handle_failure_();
  return false;
}

}  // namespace rwal::simulation
