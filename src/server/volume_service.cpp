#include "server/volume_service.h"

#include "base/moving_average.h"
#include "base/trace.h"

namespace rwal {
namespace {

constexpr Duration kVolumeScrubInterval = std::chrono::milliseconds(200);
/// Bounds how long damage to the journal, the table or a superblock can stay on the disk.
constexpr Duration kVolumeCheckpointInterval = std::chrono::minutes(1);

/// Beside commits of 20 MB/s, slow growth gains little, and each step would make 1% of them wait longer.
constexpr uint64_t kMaxQuietBytes = 4 * kMiB;
constexpr Duration kLoadedGrowthInterval = 16 * kVolumeScrubInterval;

/// `flush_period` is the time since the previous flush started. See journal/volume-flushes.md.
FlushLimits derive_flush_limits(Duration small_flush_duration, Duration flush_period) {
  // The fixed cost of such a flush is a fifth of its time, at 1000 MB/s.
  const uint64_t max_bytes = std::clamp<uint64_t>(4 * small_flush_duration.count(), 2 * kMiB, 16 * kMiB);
  // A log keeps 250 MB/s even if a lack of CPU time delays the flushes.
  return {max_bytes, std::max<uint64_t>(max_bytes / 8, flush_period.count() / 4)};
}

/// One read fits between two flushes, and must exceed what the fastest log appends in one, or its catch-up
/// never ends.
uint64_t select_catch_up_io_bytes(uint64_t mean_flush_bytes) {
  return std::clamp(round_up_to_block(3 * mean_flush_bytes), kMinIoBytes, 4 * kMinIoBytes);
}

}  // namespace

class VolumeService::StorePort final : public DiskPort {
 public:
  StorePort(VolumeService& service, ReplicaId replica) : service_(service), replica_(replica) {}

  void submit_command(StorageCommand command) override {
    if (const auto* append = std::get_if<AppendBatch>(&command); append != nullptr && is_tracing())
      record_trace_event(TracePoint::kBatchAppended, TimePoint::clock::now(),
                         append->batch.get_end().lsn.value);
    service_.round_work_.commands.push_back({replica_, std::move(command)});
  }
  void read_batches(uint64_t read_id, const ReadRequest& request) override {
    service_.read_batches(replica_, read_id, request);
  }
  void repair_range(const DamagedRange& range, std::vector<Batch> batches) override {
    service_.round_work_.tasks.emplace_back(
        [&service = service_, replica = replica_, range, batches = std::move(batches)] {
          service.volume_->repair_range(replica, range, batches);
        });
  }
  void prewrite_segment(uint64_t max_bytes) override {
    RWAL_ASSERT(false, "a volume prewrites by itself: max_bytes={}", max_bytes);
  }
  void scrub_extent() override { RWAL_ASSERT(false, "a volume scrubs by itself: replica={}", replica_); }

 private:
  VolumeService& service_;
  const ReplicaId replica_;
};

VolumeService::VolumeService(FileSystem& files, const VolumeOptions& options, NodeDriver& driver,
                             Logger& logger, NodeMetrics& metrics, NodeSpace& space)
    : files_(files), options_(options), driver_(driver), logger_(logger), metrics_(metrics), space_(space) {}

VolumeService::~VolumeService() {
  {
    const std::lock_guard lock(mutex_);
    is_stopped_ = true;
  }
  flush_condition_.notify_one();
  maintenance_condition_.notify_one();
  if (flush_thread_.joinable()) flush_thread_.join();
  if (maintenance_thread_.joinable()) maintenance_thread_.join();
}

Result<void> VolumeService::recover_volume() {
  RWAL_ASSIGN_OR_RETURN(const bool has_volume, Volume::exists(files_));
  if (!has_volume) return {};
  RWAL_RETURN_IF_ERROR(open_volume());
  RWAL_ASSIGN_OR_RETURN(initial_contents_, read_volume_contents(*volume_));
  return {};
}

Result<std::vector<Batch>> VolumeService::read_store(ReplicaId replica, const ReadRequest& request) {
  Result<std::vector<Batch>> batches = volume_->read_batches(replica, request);
  check_pending_work();  // The read may have found damage.
  return batches;
}

DiskPort& VolumeService::add_store(ReplicaId replica) {
  return *(ports_[replica] = std::make_unique<StorePort>(*this, replica));
}

void VolumeService::open_store(ReplicaId replica, const CatalogLog& log, RecoveryHandler& handler) {
  const auto report_result = [this, replica](Result<OpenedStore> store) {
    driver_.post_event(
        [replica, store = std::move(store)](Node& node) { node.handle_store_opened(replica, store); });
  };
  round_work_.tasks.emplace_back([=, this, &handler] {
    Result<void> result = open_volume();
    if (result) result = volume_->open_store(replica, create_store_description(log), log.settings.log_budget);
    if (!result) return report_result(make_error(result.error()));
    urgent_read_threads_.submit_task([=, this, &handler] {
      if (const Result<void> replayed = volume_->replay_store(replica, handler); !replayed)
        return report_result(make_error(replayed.error()));
      // The flush thread reports all states of a store, which keeps them in order.
      submit_task([=, this] { report_result(volume_->start_store(replica)); });
    });
  });
}

void VolumeService::update_store(ReplicaId replica, const CatalogLog& log) {
  round_work_.tasks.emplace_back([=, this] {
    if (volume_) volume_->update_store(replica, create_store_description(log), log.settings.log_budget);
  });
}

void VolumeService::close_store(ReplicaId replica) {
  ports_.erase(replica);
  round_work_.tasks.emplace_back([this, replica] {
    if (volume_) volume_->close_store(replica);
  });
}

void VolumeService::delete_store(LogId log_id, NodeProperties properties, Completion handle_result) {
  submit_change(
      [this, log_id, properties = std::move(properties)] { volume_->delete_store(log_id, properties); },
      std::move(handle_result));
}

void VolumeService::save_properties(NodeProperties properties, Completion handle_result) {
  submit_change([this, properties = std::move(properties)] { volume_->save_properties(properties); },
                std::move(handle_result));
}

void VolumeService::submit_change(std::function<void()> change, Completion handle_result) {
  round_work_.tasks.emplace_back(
      [this, change = std::move(change), handle_result = std::move(handle_result)] {
        if (const Result<void> result = open_volume(); !result)
          return driver_.post_event([=](Node& /*node*/) { handle_result(result); });
        change();
        completions_.push_back(handle_result);
      });
}

void VolumeService::dispatch_commands() {
  if (round_work_.empty()) return;
  if (!flush_thread_.joinable())
    flush_thread_ = start_thread(
        "rwal-vol-flush", [this] { run_flushes(); }, Urgency::kHighest);
  const TimePoint now = TimePoint::clock::now();
  {
    const std::lock_guard lock(mutex_);
    if (dispatched_work_.commands.empty()) dispatched_work_.dispatch_time = now;
    std::ranges::move(round_work_.commands, std::back_inserter(dispatched_work_.commands));
    std::ranges::move(round_work_.tasks, std::back_inserter(dispatched_work_.tasks));
  }
  flush_condition_.notify_one();
  round_work_.commands.clear();
  round_work_.tasks.clear();
}

void VolumeService::submit_task(Task task) {
  {
    const std::lock_guard lock(mutex_);
    dispatched_work_.tasks.push_back(std::move(task));
  }
  flush_condition_.notify_one();
}

void VolumeService::read_batches(ReplicaId replica, uint64_t read_id, ReadRequest request) {
  const bool is_urgent = request.priority == ReadPriority::kCommitPath;
  // The replica selects its size from its own load, but the flushes of all logs wait for each I/O.
  request.max_io_bytes = std::min(request.max_io_bytes, is_urgent ? 2 * kMinIoBytes : kMinIoBytes);
  if (request.priority == ReadPriority::kCatchUp)
    request.max_io_bytes = select_catch_up_io_bytes(mean_flush_bytes_);
  (is_urgent ? urgent_read_threads_ : background_read_threads_).submit_task([=, this] {
    driver_.post_event([replica, read_id, batches = read_store(replica, request)](Node& node) mutable {
      Replica* target = node.wake_replica(replica);
      if (target == nullptr) return node.get_stopped_stores().handle_read_result(replica, batches);
      target->handle_read_result(read_id, std::move(batches));
    });
  });
}

Result<void> VolumeService::open_volume() {
  if (volume_) return {};
  RWAL_ASSIGN_OR_RETURN(volume_, Volume::open(files_, options_));
  volume_->limit_file(space_.get_max_volume_bytes());
  space_.set_volume_bytes(volume_->get_file_bytes());
  maintenance_thread_ = start_thread(
      "rwal-vol-maint", [this] { run_maintenance(); }, Urgency::kBackground);
  return {};
}

void VolumeService::run_flushes() {
  while (true) {
    const bool has_work = volume_ && volume_->has_pending_work();
    {
      std::unique_lock lock(mutex_);
      flush_condition_.wait(
          lock, [&] { return has_work || is_stopped_ || is_flush_due_ || !dispatched_work_.empty(); });
      if (is_stopped_) return;
      is_flush_due_ = false;
      std::swap(taken_work_, dispatched_work_);
    }
    submit_taken_commands();
    for (const Task& task : std::exchange(taken_work_.tasks, {})) task();
    if (volume_) flush_volume();
  }
}

template <typename Value>
Value VolumeService::require_success(Result<Value> result) {
  if (!result) logger_.exit_process(EXIT_FAILURE, "cannot write the volume: " + result.error().message);
  return std::move(*result);
}

void VolumeService::flush_volume() {
  // A flush that follows an idle period will probably have no successor that waits for it.
  const bool is_busy = TimePoint::clock::now() - finish_time_ < small_flush_duration_ / 2;
  std::optional<FlushTimes> times = prepare_flush();
  for (bool is_first = true; times; is_first = false) {
    const bool overlaps = is_busy && overlap_timer_.should_overlap();
    times->start_time = TimePoint::clock::now();
    const StartedFlush flush = require_success(volume_->start_flush(overlaps));
    std::optional<FlushTimes> next_times;
    if (flush.byte_count > 0) {
      if (is_first) overlap_timer_.record_preparation(flush.sync_time - preparation_time_);
      const TimePoint end_time = overlaps ? overlap_sync(flush, next_times) : TimePoint::clock::now();
      overlap_timer_.record_sync(flush.byte_count, end_time - flush.sync_time, overlaps);
    }
    finish_flush(*std::exchange(times, next_times));
  }
}

void VolumeService::submit_taken_commands() {
  if (taken_work_.commands.empty()) return;
  volume_->submit_commands(taken_work_.commands);
  taken_work_.commands.clear();
  dispatch_time_ = taken_work_.dispatch_time;
}

std::optional<VolumeService::FlushTimes> VolumeService::prepare_flush() {
  const TimePoint now = TimePoint::clock::now();
  const Result<void> result = volume_->prepare_flush(
      derive_flush_limits(small_flush_duration_, now - std::exchange(preparation_time_, now)));
  if (result) {
    return FlushTimes{.wait_duration = now - std::exchange(dispatch_time_, std::nullopt).value_or(now),
                      .preparation_duration = TimePoint::clock::now() - now};
  }
  if (result.error().code != ErrorCode::kNoSpace)
    logger_.exit_process(EXIT_FAILURE, "cannot write the volume: " + result.error().message);
  logger_.log_rate_limited_warning("waiting for disk space: " + result.error().message);
  std::this_thread::sleep_for(kNoSpaceRetryInterval);
  return std::nullopt;
}

TimePoint VolumeService::overlap_sync(const StartedFlush& flush, std::optional<FlushTimes>& next_times) {
  const TimePoint due_time =
      std::max(flush.sync_time + overlap_timer_.select_delay(flush.byte_count), TimePoint::clock::now());
  if (!require_success(volume_->wait_for_flush(due_time)) && take_overlapping_work()) {
    submit_taken_commands();
    next_times = prepare_flush();
    const TimePoint now = TimePoint::clock::now();
    overlap_timer_.record_preparation(now - due_time);
    // The sync may have ended at any time during the preparation.
    if (require_success(volume_->wait_for_flush(now))) return now - (now - preparation_time_) / 2;
  }
  require_success(volume_->wait_for_flush(TimePoint::max()));
  return TimePoint::clock::now();
}

bool VolumeService::take_overlapping_work() {
  {
    const std::lock_guard lock(mutex_);
    if (is_stopped_ || !dispatched_work_.tasks.empty()) return false;
    is_flush_due_ = false;
    std::swap(taken_work_, dispatched_work_);
  }
  return !taken_work_.commands.empty() || volume_->has_pending_work();
}

void VolumeService::finish_flush(const FlushTimes& times) {
  FlushResult result = require_success(volume_->finish_flush());
  const TimePoint end_time = finish_time_ = TimePoint::clock::now();
  const Duration duration = times.preparation_duration + (end_time - times.start_time);
  const uint64_t written_bytes = result.byte_count + result.growth_bytes;
  const GrowthPace growth_pace = result.growth_pace;
  metrics_.record_volume_flush(written_bytes, result.growth_bytes, result.batch_bytes);
  recent_batch_bytes_ += result.batch_bytes;
  mean_flush_bytes_ = (15 * mean_flush_bytes_ + result.batch_bytes) / 16;
  if (written_bytes > 0 && written_bytes <= 64 * kKiB)
    update_moving_average(small_flush_duration_, duration, 1.0 / (duration < small_flush_duration_ ? 2 : 32));
  const Duration reported_duration = duration_reporter_.select_duration(result, duration);
  std::vector<Completion> completions;
  for (; completions.size() < result.change_count; completions_.pop_front())
    completions.push_back(std::move(completions_.front()));
  if (!result.stores.empty() || !result.advances.empty() || !completions.empty()) {
    driver_.post_event([=, this, flush = std::move(result)](Node& node) mutable {
      if (flush.byte_count > 0) {
        metrics_.record_stage(CommitStage::kFlushWait, times.wait_duration);
        metrics_.record_flush(duration);
        metrics_.record_stage(CommitStage::kFlushToHandler, TimePoint::clock::now() - end_time);
      }
      deliver_store_progress(node, flush, reported_duration);
      for (const Completion& handle_result : completions) handle_result({});
    });
  }
  if (growth_pace != GrowthPace::kFast) return;
  {
    const std::lock_guard lock(mutex_);
    is_growth_due_ = true;
  }
  maintenance_condition_.notify_one();
}

void VolumeService::run_maintenance() {
  TimePoint scrub_time = TimePoint::clock::now() + kVolumeScrubInterval;
  TimePoint checkpoint_time = scrub_time + kVolumeCheckpointInterval;
  for (TimePoint growth_time, loaded_growth_time;; check_pending_work()) {
    std::unique_lock lock(mutex_);
    // Each flush allows one step of growth, so the steps never make one flush large.
    maintenance_condition_.wait_until(lock, scrub_time, [&] { return is_stopped_ || is_growth_due_; });
    if (is_stopped_) return;
    const TimePoint now = TimePoint::clock::now();
    // Slow growth has at most one step for each step of the scrub.
    const bool is_slow_step_due =
        now >= scrub_time && (recent_batch_bytes_.exchange(0) < kMaxQuietBytes || now >= loaded_growth_time);
    if (is_slow_step_due) loaded_growth_time = now + kLoadedGrowthInterval;
    const bool grows = (std::exchange(is_growth_due_, false) || is_slow_step_due) && now >= growth_time;
    lock.unlock();
    if (grows && !grow_volume()) growth_time = now + kNoSpaceRetryInterval;
    if (now < scrub_time) continue;
    scrub_volume();
    scrub_time = TimePoint::clock::now() + kVolumeScrubInterval;
    if (now < checkpoint_time) continue;
    volume_->request_checkpoint();
    checkpoint_time = now + kVolumeCheckpointInterval;
  }
}

void VolumeService::scrub_volume() {
  if (const Result<void> result = volume_->scrub_step(); !result)
    logger_.log_rate_limited_warning("cannot scrub the volume: " + result.error().message);
}

bool VolumeService::grow_volume() {
  volume_->limit_file(space_.get_max_volume_bytes());
  const Result<bool> has_grown = volume_->grow_file();
  space_.set_volume_bytes(volume_->get_file_bytes());
  if (!has_grown)
    logger_.exit_process(EXIT_FAILURE, "cannot prewrite the volume: " + has_grown.error().message);
  if (!*has_grown) {
    logger_.log_rate_limited_warning(fmt::format(
        "the file system is full, so the volume stays below node_budget={}", options_.node_budget));
  }
  return *has_grown;
}

void VolumeService::check_pending_work() {
  if (!volume_->has_pending_work()) return;
  {
    const std::lock_guard lock(mutex_);
    is_flush_due_ = true;
  }
  flush_condition_.notify_one();
}

}  // namespace rwal
