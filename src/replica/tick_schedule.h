#pragma once

#include <algorithm>

#include "base/preloader.h"
#include "replica/log/node_load.h"
#include "replica/log/replica_options.h"

namespace rwal {

/// What the control path of a replica last found.
enum class Activity : uint8_t {
  kChanging,  ///< Roles, connections or streams are changing, or a timeout is running.
  kSteady,    ///< Only commits and background work proceed.
  kIdle,      ///< Nothing changes until the next event.
};

/// Decides when a replica with `ReplicaOptions::sends_reports` needs a *control tick*, which runs its control
/// path. The cost of a log thus follows its traffic. See journal/idle-logs.md.
///
/// On a node with many replicas, a replica replaces most of them with a *progress tick*, which only renews
/// its synchronization and reports its positions. See journal/progress-ticks.md.
class TickSchedule {
 public:
  TickSchedule(const ReplicaOptions& options, const TimePoint& now) : options_(options), now_(now) {
    count_changing_replica(1);
  }
  TickSchedule(const TickSchedule&) = delete;
  TickSchedule& operator=(const TickSchedule&) = delete;
  ~TickSchedule() { change_activity(Activity::kIdle); }

  /// A replica becomes idle only after a whole period without an event, so that delayed output has left.
  void record_event() {
    event_time_ = now_;
    activity_ = std::min(activity_, Activity::kSteady);
  }
  /// Makes the next tick a control tick.
  void record_change() {
    change_activity(Activity::kChanging);
    require_full_tick();
  }
  /// The next due tick is not a progress tick.
  void require_full_tick() { progress_deadline_ = {}; }
  void record_control_tick(const LogPosition& end) {
    record_tick(end, /*is_control_tick=*/true);
    control_offset_ = end.offset;
    progress_deadline_ = {};
    const int64_t max_count = get_progress_tick_count();
    if (max_count == 0 || !options_.sends_reports) return;
    // The replicas of a node take turns, also if they have started together.
    const Duration period = options_.get_report_interval();
    const auto turn =
        static_cast<int64_t>(options_.random_seed >> 33U) + period_end_.time_since_epoch() / period;
    progress_deadline_ =
        period_end_ - period / 2 + (max_count + 1 - turn % (max_count + 1)) % (max_count + 1) * period;
  }
  void record_progress_tick(const LogPosition& end) { record_tick(end, /*is_control_tick=*/false); }
  void set_activity(Activity activity) {
    const bool has_recent_event = now_ < event_time_ + options_.get_report_interval();
    change_activity(has_recent_event ? std::min(activity, Activity::kSteady) : activity);
  }

  void preload_state() const { Preloader::load_prefix(*this, period_end_); }

  [[nodiscard]] Activity get_activity() const { return activity_; }
  /// Returns true if a tick at this time is a control tick.
  [[nodiscard]] bool is_control_tick_due(const LogPosition& end) const {
    return activity_ == Activity::kChanging || now_ >= get_control_time(end) || is_overdue();
  }
  /// Returns true if a progress tick may replace the due control tick. A steady log that has not grown needs
  /// a control tick to become idle.
  [[nodiscard]] bool allows_progress_tick(const LogPosition& end) const {
    return now_ < progress_deadline_ && activity_ != Activity::kIdle &&
           (end.offset > tick_offset_ || activity_ == Activity::kChanging) &&
           end.offset < control_offset_ + kMaxBytesPerControlTick;
  }
  /// Returns true if the timers of the components are too old to judge an event.
  [[nodiscard]] bool is_overdue() const { return now_ > control_time_ + options_.get_report_interval(); }

  /// Returns the time of the next control tick, or `TimePoint::max()`.
  [[nodiscard]] TimePoint get_control_time(const LogPosition& end) const {
    if (activity_ == Activity::kIdle) return TimePoint::max();
    if (end.offset >= control_offset_ + kMaxBytesPerControlTick)
      return control_time_ + options_.get_tick_interval();
    if (activity_ == Activity::kSteady) return period_end_;
    const Duration interval =
        options_.node_load != nullptr ? options_.node_load->get_min_tick_interval() : Duration{};
    return control_time_ +
           std::max(options_.get_tick_interval(), std::min(interval, options_.get_report_interval()));
  }

 private:
  /// Checkpoint requests and uploads must keep up with a log that fills quickly.
  static constexpr uint64_t kMaxBytesPerControlTick = kMiB;
  static constexpr int64_t kMaxProgressTickCount = 7;

  /// Returns for how many report intervals after a control tick the replica may run only progress ticks.
  [[nodiscard]] int64_t get_progress_tick_count() const {
    if (options_.node_load == nullptr) return 0;
    return std::min(options_.node_load->get_replica_count() / options_.replicas_per_progress_tick,
                    kMaxProgressTickCount);
  }
  void record_tick(const LogPosition& end, bool is_control_tick) {
    if (options_.node_load != nullptr) options_.node_load->record_tick(is_control_tick);
    control_time_ = now_;
    tick_offset_ = end.offset;
    if (!options_.sends_reports) return;
    // A random phase spreads the ticks of the replicas that one failure has woken together.
    const Duration period = options_.get_report_interval();
    Duration phase(options_.random_seed % static_cast<uint64_t>(period.count()));
    if (options_.node_load != nullptr) phase = options_.node_load->align_phase(phase, period);
    period_end_ = now_ + period - (now_.time_since_epoch() + phase) % period;
  }
  void change_activity(Activity activity) {
    if (std::exchange(activity_, activity) == Activity::kChanging) count_changing_replica(-1);
    if (activity == Activity::kChanging) count_changing_replica(1);
  }
  void count_changing_replica(int64_t difference) {
    if (options_.node_load != nullptr) options_.node_load->add_changing_count(difference);
  }

  const ReplicaOptions& options_;
  const TimePoint& now_;
  Activity activity_ = Activity::kChanging;
  TimePoint control_time_;  ///< Of the last control tick or progress tick.
  uint64_t control_offset_ = 0;
  TimePoint event_time_;
  TimePoint period_end_;      ///< The time of the next tick of a steady replica.
  uint64_t tick_offset_ = 0;  ///< At `control_time_`.
  TimePoint progress_deadline_;
};

}  // namespace rwal
