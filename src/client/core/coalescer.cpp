#include "client/core/coalescer.h"

#include "base/moving_average.h"

namespace rwal {
namespace {

/// A thread of the primary should receive about this many frames within one commit latency.
constexpr uint32_t kFramesPerLatency = 64;
// The interval stays between a sixteenth and a quarter of the latency.
constexpr uint32_t kMinConnectionCount = kFramesPerLatency / 16;
constexpr uint32_t kMaxConnectionCount = kFramesPerLatency / 4;

}  // namespace

void Coalescer::request_dispatch(Source& source) {
  std::unique_lock lock(mutex_);
  requested_sources_.push_back(&source);
  if (is_active_) return;
  is_active_ = true;
  lock.unlock();
  options_.wake_owner();
}

void Coalescer::cancel_dispatch(Source& source) {
  const std::scoped_lock lock(mutex_);
  std::erase(requested_sources_, &source);
}

void Coalescer::record_confirmation(Duration latency, uint32_t connections_per_thread) {
  const Duration interval = latency *
                            std::clamp(connections_per_thread, kMinConnectionCount, kMaxConnectionCount) /
                            kFramesPerLatency;
  update_moving_average(interval_, std::min(interval, options_.max_interval), 1.0 / 16);
}

void Coalescer::dispatch_if_due(TimePoint now) {
  if (!is_active_ || now < dispatch_time_) return;
  {
    const std::scoped_lock lock(mutex_);
    dispatched_sources_.swap(requested_sources_);
    is_active_ = !dispatched_sources_.empty();
  }
  if (dispatched_sources_.empty()) return;
  dispatch_time_ = now + std::max(options_.min_interval, interval_);
  for (Source* source : dispatched_sources_) source->dispatch_submissions();
  dispatched_sources_.clear();
}

}  // namespace rwal
