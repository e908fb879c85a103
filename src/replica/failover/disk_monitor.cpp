#include "replica/failover/disk_monitor.h"

#include <cmath>

#include "base/moving_average.h"

namespace rwal {
namespace {

constexpr Duration kAveragingTime = std::chrono::milliseconds(150);
constexpr Duration kMaxLatencySample = std::chrono::milliseconds(250);
/// Well below the 3 s without a flush after which the log is not writable.
constexpr Duration kMaxDiskProbeInterval = std::chrono::seconds(1);

}  // namespace

void DiskMonitor::submit_command(StorageCommand command) {
  if (pending_count_++ == 0) flush_start_time_ = now_;
  storage_.submit_command(std::move(command));
}

void DiskMonitor::record_completions(uint64_t command_count) {
  if (command_count == 0) return;
  RWAL_ASSERT(command_count <= pending_count_, "command_count={} exceeds pending_count={}", command_count,
              pending_count_);
  pending_count_ -= command_count;
  flush_start_time_ = completion_time_ = now_;
}

void DiskMonitor::record_flush_duration(Duration duration) {
  const Duration sample = std::min(duration, kMaxLatencySample);
  const double weight = -std::expm1(-to_seconds(now_ - completion_time_) / to_seconds(kAveragingTime));
  update_moving_average(flush_latency_, sample, weight);
}

void DiskMonitor::probe_if_idle() {
  if (pending_count_ == 0 &&
      now_ - completion_time_ >= std::min(options_.failure_timeout / 4, kMaxDiskProbeInterval)) {
    submit_command(ProbeDisk{});
  }
}

DiskHealth DiskMonitor::get_health() const {
  const Duration timeout = options_.failure_timeout;
  // The gap between the two thresholds keeps disks that stall or recover together from replacing each other.
  return {.is_stalled = pending_count_ > 0 && now_ - flush_start_time_ >= timeout,
          .is_responsive = now_ - completion_time_ < timeout * 3 / 5 &&
                                   flush_latency_<timeout / 4, .flush_latency = flush_latency_,
                                                  .time_without_flush = pending_count_> 0
                               ? now_ - completion_time_
                               : Duration{}};
}

TimePoint DiskMonitor::get_stall_deadline() const {
  const TimePoint deadline = flush_start_time_ + options_.failure_timeout;
  return pending_count_ > 0 && now_ < deadline ? deadline : TimePoint::max();
}

}  // namespace rwal
