#include "server/maintenance_thread.h"

namespace rwal {
namespace {

using Clock = std::chrono::steady_clock;

constexpr uint64_t kIdlePrewriteBytes = 4 * kMiB;
/// Under load a flush can wait behind one step. Smaller steps could not keep up with peak traffic.
constexpr uint64_t kLoadedPrewriteBytes = 512 * kKiB;

/// Commits use only prewritten space, so this exceeds the reserved space plus the batches in flight.
uint64_t get_prewrite_target_bytes(const StorageState& state) {
  return std::min(state.capacity_bytes / 8, 256 * kMiB) + 2 * state.segment_bytes;
}

}  // namespace

void MaintenanceThread::schedule_step() {
  if (!is_step_pending_.exchange(true)) thread_.submit_item([this] { run_step(); });
}

void MaintenanceThread::repair_range(const DamagedRange& range, std::vector<Batch> batches,
                                     std::function<void(const Result<void>&)> handle_result) {
  thread_.submit_item([this, range, batches = std::move(batches), handle_result = std::move(handle_result)] {
    const Result<void> result = store_.repair_range(range, batches);
    report_state_();
    handle_result(result);
  });
}

void MaintenanceThread::run_step() {
  if (prewrite_if_due()) {
    thread_.submit_item([this] { run_step(); });
  } else {
    scrub_if_due();
    is_step_pending_ = false;
  }
  report_state_();
}

void MaintenanceThread::scrub_if_due() {
  const TimePoint start_time = Clock::now();
  if (start_time < scrub_time_) return;
  if (const auto result = store_.scrub_step(); !result)
    logger_.log_rate_limited_warning("cannot scrub the log: " + result.error().message);
  scrub_time_ = start_time + pacer_.get_scrub_interval(Clock::now() - start_time);
}

bool MaintenanceThread::prewrite_if_due() {
  const bool is_under_load = pacer_.is_under_load();
  const StorageState state = store_.get_state();
  if (Clock::now() < prewrite_retry_time_ ||
      (is_under_load && state.get_writable_bytes() >= get_prewrite_target_bytes(state)))
    return false;
  const Result<bool> has_written =
      store_.prepare_step(is_under_load ? kLoadedPrewriteBytes : kIdlePrewriteBytes);
  if (!has_written)
    logger_.exit_process(EXIT_FAILURE, "cannot prewrite a segment: " + has_written.error().message);
  if (!*has_written && state.is_file_system_full) prewrite_retry_time_ = Clock::now() + kNoSpaceRetryInterval;
  return *has_written;
}

}  // namespace rwal
