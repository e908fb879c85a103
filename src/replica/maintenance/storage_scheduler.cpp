#include "replica/maintenance/storage_scheduler.h"

#include <algorithm>

namespace rwal {
namespace {

constexpr Duration kLoadInterval = std::chrono::milliseconds(100);
/// More frequent steps would be a third of an idle node's CPU time.
constexpr Duration kIdleScrubInterval = 4 * kLoadInterval;
constexpr Duration kMaxScrubInterval = std::chrono::seconds(1);

}  // namespace

// A disk whose flushes take a quarter of `failure_timeout` is not responsive, and a flush can wait behind
// both a read and a prewrite.
StorageScheduler::StorageScheduler(const ReplicaOptions& options, const TimePoint& now,
                                   const Membership& membership, DiskPort& disk)
    : now_(now),
      membership_(membership),
      disk_(disk),
      sizes_(options.failure_timeout / 10, options.prewrites_on_demand) {}

void StorageScheduler::submit_command(StorageCommand command) {
  if (auto* append = std::get_if<AppendBatch>(&command)) {
    const BatchHeader& header = append->batch.get_header();
    if (header.commit_count > 0) interval_commit_bytes_ += header.size;
    // An epoch change waits for the batch that starts its epoch.
    append->is_background = header.epoch <= membership_.spare_epoch;
  }
  disk_.submit_command(std::move(command));
}

void StorageScheduler::read_batches(uint64_t read_id, const ReadRequest& request) {
  if (request.priority == ReadPriority::kCommitPath) return start_read(read_id, request);
  waiting_reads_.emplace_back(read_id, request);
  start_waiting_reads();
}

void StorageScheduler::handle_tick(const StorageState& state) {
  if (const Duration elapsed = now_ - interval_start_time_; elapsed >= kLoadInterval) {
    commit_rate_ = static_cast<double>(std::exchange(interval_commit_bytes_, 0)) / to_seconds(elapsed);
    interval_start_time_ = now_;
  }
  if (now_ - transfer_end_time_ >= kLoadInterval) sizes_.reset_transfer_rate();
  start_waiting_reads();
  start_maintenance(state);
}

void StorageScheduler::record_flush(Duration latency) {
  if (!has_background_work()) {
    if (background_end_time_ <= now_ - latency) sizes_.record_exclusive_flush(latency);
  } else if (started_reads_.size() == 1 && get_commit_load() > 0) {
    const ReadPriority priority = started_reads_.begin()->second.priority;
    if (priority != ReadPriority::kCommitPath) sizes_.record_shared_flush(latency, priority);
  }
}

void StorageScheduler::record_read_result(uint64_t read_id, const Result<std::vector<Batch>>& batches) {
  const auto read = started_reads_.extract(read_id);
  if (read.empty()) return;  // A read of the archive.
  if (batches && !batches->empty()) {
    record_transfer(batches->back().get_end().offset - batches->front().get_header().start_offset,
                    read.mapped().start_time);
  }
  background_end_time_ = transfer_end_time_ = now_;
  start_waiting_reads();
}

void StorageScheduler::record_transfer(uint64_t byte_count, TimePoint start_time) {
  sizes_.record_transfer(byte_count, now_ - start_time);
  transfer_end_time_ = now_;
}

void StorageScheduler::handle_maintenance_result(bool has_prewritten, const StorageState& state) {
  RWAL_ASSERT(step_.has_value(), "no maintenance step is in progress: has_prewritten={}", has_prewritten);
  const auto [start_time, prewrite_bytes, is_allocation] = *std::exchange(step_, std::nullopt);
  background_end_time_ = now_;
  if (prewrite_bytes == 0) {
    scrub_start_time_ = start_time;
    scrub_duration_ = now_ - start_time;
  } else if (has_prewritten) {
    if (!is_allocation) record_transfer(prewrite_bytes, start_time);
  } else {
    prewrite_retry_time_ = now_ + (state.is_file_system_full ? kNoSpaceRetryInterval : kLoadInterval);
  }
  start_maintenance(state);
}

uint64_t StorageScheduler::get_io_bytes(ReadPriority priority) const {
  return priority != ReadPriority::kCommitPath && get_commit_load() > 0 ? sizes_.get_loaded_bytes(priority)
                                                                        : sizes_.get_unloaded_bytes();
}

double StorageScheduler::get_commit_load() const {
  if (!membership_.is_member()) return 0;
  return std::max(commit_rate_, static_cast<double>(interval_commit_bytes_) / to_seconds(kLoadInterval));
}

bool StorageScheduler::is_catching_up(const StorageState& state) const {
  return missing_bytes_ > 2 * state.segment_bytes && (commit_rate_ > 0 || interval_commit_bytes_ > 0) &&
         state.has_unprepared_segment && !state.needs_compaction && !state.is_file_system_full;
}

void StorageScheduler::start_waiting_reads() {
  // A second read keeps the device busy while the first is verified. More would only delay flushes.
  const size_t max_started_count = get_commit_load() > 0 ? 1 : 2;
  while (!waiting_reads_.empty() && started_reads_.size() < max_started_count) {
    // Spares and readers alternate, so that no number of readers starves a spare.
    auto read = std::ranges::find_if(
        waiting_reads_, [this](const auto& entry) { return entry.second.priority != last_priority_; });
    if (read == waiting_reads_.end()) read = waiting_reads_.begin();
    last_priority_ = read->second.priority;
    start_read(read->first, read->second);
    waiting_reads_.erase(read);
  }
}

void StorageScheduler::start_read(uint64_t read_id, ReadRequest request) {
  request.max_io_bytes = get_io_bytes(request.priority);
  if (request.priority == ReadPriority::kBackground && get_commit_load() > 0) {
    // A reader's turn is one I/O, even if its only extent is somewhat larger.
    request.max_bytes = std::min(request.max_bytes, request.max_io_bytes);
    request.max_io_bytes += kMinIoBytes;
  }
  started_reads_[read_id] = {now_, request.priority};
  disk_.read_batches(read_id, request);
}

void StorageScheduler::start_maintenance(const StorageState& state) {
  if (step_ || state.is_shared) return;
  // In a catch-up, prewriting would take half of the disk's bandwidth. It needs only a few segments at a
  // time.
  const bool is_allocation = is_catching_up(state);
  const bool needs_segment =
      is_allocation ? get_missing_prewritten_bytes(state) > 0 && state.get_writable_bytes() < missing_bytes_
                    : state.has_unprepared_segment || state.needs_compaction;
  const uint64_t prewrite_bytes =
      needs_segment && now_ >= prewrite_retry_time_ ? sizes_.get_prewrite_bytes(state, get_commit_load()) : 0;
  if (prewrite_bytes > 0) {
    step_ = {now_, prewrite_bytes, is_allocation};
    if (is_allocation) return disk_.allocate_segment(prewrite_bytes);
    disk_.prewrite_segment(prewrite_bytes);
  } else if (now_ - scrub_start_time_ >= get_scrub_interval()) {
    step_ = {now_, 0};
    disk_.scrub_extent();
  }
}

Duration StorageScheduler::get_scrub_interval() const {
  // Scrubbing takes 2% of the disk's time. Beside commits it takes 0.5%, which does not reach their p99.
  const int interval_ratio = get_commit_load() > 0 ? 200 : 50;
  return std::clamp(interval_ratio * scrub_duration_, commit_rate_ > 0 ? kLoadInterval : kIdleScrubInterval,
                    kMaxScrubInterval);
}

}  // namespace rwal
