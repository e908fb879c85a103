#include "replica/failover/disk_monitor.h"

#include <algorithm>
#include <cmath>

#include "base/moving_average.h"

namespace rwal {
namespace {

constexpr Duration kAveragingTime = std::chrono::milliseconds(150);
constexpr Duration kMaxLatencySample = std::chrono::milliseconds(250);
/// Well below the 3 s without a flush after which the log is not writable.
constexpr Duration kMaxDiskProbeInterval = std::chrono::seconds(1);
/// 250 MB/s. The delays of a slower disk lengthen its stall timeout.
constexpr Duration kTransferTimePerByte = std::chrono::nanoseconds(4);

/// What delays the handlers of most nodes also delays their flush threads. The ticks see only a part of it.
constexpr int kCommonDelayMultiple = 3;
constexpr size_t kRecurringStallCount = 3;
constexpr Duration kRecurringStallWindow = std::chrono::milliseconds(3500);
constexpr Duration kRecurringStallLifetime = std::chrono::seconds(10);

}  // namespace

Duration DiskMonitor::Flush::get_transfer_time() const {
  return static_cast<int64_t>(start_bytes) * kTransferTimePerByte;
}

void DiskMonitor::record_submission(FlushGroup group, uint64_t byte_count, bool has_commits) {
  Flush& flush = get_flush(group);
  if (flush.pending_count++ == 0) flush.start_time = now_;
  flush.pending_bytes += byte_count;
  if (flush.start_time == now_) flush.start_bytes = flush.pending_bytes;
  if (!has_commits) return;
  flush.commit_time = now_;
  ++batch_count_;
}

void DiskMonitor::record_flush_duration(FlushGroup group, Duration duration) {
  // Each replica with commands in a flush reports it.
  if (now_ == get_flush(group).completion_time) return;
  // A pause of the whole process also lengthens its flush.
  const Duration pause = std::max(now_ - std::min(now_, timer_deadline_),
                                  last_pause_.end_time > now_ - duration ? last_pause_.duration : Duration{});
  Duration sample = duration;
  if (pause >= options_.failure_timeout / 10)
    sample = std::max(duration - pause, std::min(duration, flush_latency_));
  // A short flush of the other group can end just before a long one.
  const double weight =
      -std::expm1(-to_seconds(std::max(now_ - completion_time_, duration)) / to_seconds(kAveragingTime));
  update_moving_average(flush_latency_, std::min(sample, kMaxLatencySample), weight);
  if (const Duration delay = duration - pause - get_flush(group).get_transfer_time();
      delay >= std::max(options_.failure_timeout / 10, kCommonDelayMultiple * common_delay_))
    record_stall(delay);
}

void DiskMonitor::restart_timer(TimePoint deadline) {
  const Duration delay = now_ - std::min(now_, std::exchange(timer_deadline_, deadline));
  if (delay >= options_.failure_timeout / 50) last_pause_ = {now_, delay};
}

void DiskMonitor::record_pause(Duration duration) {
  for (Flush& flush : flushes_) flush.start_time = std::min(now_, flush.start_time + duration);
}

void DiskMonitor::record_stall(Duration duration) {
  // One stall of the disk ends a flush of each group.
  if (!recent_stalls_.empty() && now_ - recent_stalls_.back().end_time < duration / 2) return;
  std::erase_if(recent_stalls_,
                [&](const Stall& stall) { return now_ - stall.end_time > kRecurringStallWindow; });
  recent_stalls_.push_back({now_, duration});
  if (recent_stalls_.size() < kRecurringStallCount) return;
  std::vector<Stall> stalls = recent_stalls_;
  std::ranges::sort(stalls, std::greater(), &Stall::duration);
  recurring_stall_ = {now_, stalls[kRecurringStallCount - 1].duration};
}

void DiskMonitor::record_completions(FlushGroup group, uint64_t command_count, uint64_t byte_count) {
  Flush& flush = get_flush(group);
  const Duration elapsed = now_ - flush.start_time;
  stall_timeout_.record_delay(elapsed - flush.get_transfer_time());
  if (std::exchange(flush.is_stall_declared, false) && elapsed < options_.failure_timeout)
    stall_timeout_.record_false_alarm();
  discard_commands(group, command_count, byte_count);
  flush.start_time = flush.completion_time = completion_time_ = now_;
  flush.start_bytes = flush.pending_bytes;
}

void DiskMonitor::discard_commands(FlushGroup group, uint64_t command_count, uint64_t byte_count) {
  Flush& flush = get_flush(group);
  flush.pending_count -= command_count;
  flush.pending_bytes -= byte_count;
  flush.is_stall_declared &= flush.pending_count > 0;
}

void DiskMonitor::declare_stall() {
  const std::optional<TimePoint> due_time = find_flush_due_time();
  for (Flush& flush : flushes_)
    flush.is_stall_declared |=
        flush.pending_count > 0 && flush.start_time + flush.get_transfer_time() == due_time;
}

DiskHealth DiskMonitor::get_health() const {
  const bool is_pending = find_flush_due_time().has_value();
  const bool is_stall_recent = now_ - recurring_stall_.end_time < kRecurringStallLifetime;
  DiskHealth health{.is_stalled = is_stalled(),
                    .is_responsive = is_responsive(),
                    .flush_latency = flush_latency_,
                    .time_without_flush = is_pending ? now_ - completion_time_ : Duration{},
                    .recurring_stall = is_stall_recent ? recurring_stall_.duration : Duration{}};
  // The flushes of one group can continue while the other's is stalled.
  for (const Flush& flush : flushes_) {
    if (flush.pending_count > 0)
      health.time_without_flush = std::max(health.time_without_flush, now_ - flush.start_time);
  }
  return health;
}

bool DiskMonitor::is_stalled() const {
  return std::ranges::any_of(flushes_, [&](const Flush& flush) {
    return flush.is_stall_declared || (flush.pending_count > 0 && now_ - flush.start_time >= max_flush_time_);
  });
}

bool DiskMonitor::is_responsive() const {
  // The gap to `failure_timeout` keeps disks that stall or recover together from replacing each other.
  const Duration timeout = options_.failure_timeout;
  return now_ - completion_time_ < timeout * 3 / 5 && flush_latency_ < timeout / 4 &&
         now_ - find_flush_due_time().value_or(now_) < timeout / 4 && !is_stalled();
}

bool DiskMonitor::is_idle_for(Duration interval) const {
  return now_ - completion_time_ >= interval && !find_flush_due_time();
}

Duration DiskMonitor::get_probe_interval() const {
  return std::min(options_.failure_timeout / 4, kMaxDiskProbeInterval);
}

std::optional<TimePoint> DiskMonitor::find_flush_due_time() const {
  std::optional<TimePoint> time;
  for (const Flush& flush : flushes_) {
    if (flush.pending_count > 0)
      time = std::min(time.value_or(TimePoint::max()), flush.start_time + flush.get_transfer_time());
  }
  return time;
}

TimePoint DiskMonitor::get_stall_deadline() const {
  TimePoint deadline = TimePoint::max();
  for (const Flush& flush : flushes_) {
    if (const TimePoint time = flush.start_time + max_flush_time_; flush.pending_count > 0 && now_ < time)
      deadline = std::min(deadline, time);
  }
  return deadline;
}

}  // namespace rwal
