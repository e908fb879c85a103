#pragma once

#include <algorithm>
#include <utility>

#include "base/types.h"

namespace rwal {

/// What the replicas of a node know about each other's load. See journal/handler-cost.md.
class NodeLoad {
 public:
  struct TickCounts {
    uint64_t control_count = 0;
    uint64_t progress_count = 0;
  };

  /// `period_end` is the replica's own state, which lets it count once in each period.
  void record_event(TimePoint now, TimePoint& period_end) {
    if (now >= period_end_) {
      previous_count_ = now < period_end_ + kPeriod ? count_ : 0;
      count_ = 0;
      period_end_ = now + kPeriod;
    }
    if (std::exchange(period_end, period_end_) != period_end_) ++count_;
  }

  void set_replica_count(int64_t count) { replica_count_ = count; }

  /// Rounds the `phase` of a replica's periodic work down, so that a few replicas do it in the same round.
  /// They then share the misses of the instruction cache, and the writes to the sockets.
  [[nodiscard]] Duration align_phase(Duration phase, Duration period) const {
    if (replica_count_ < kMinReplicaCount) return phase;
    return phase - phase % std::max(period * kReplicasPerPhase / replica_count_, Duration(1));
  }

  [[nodiscard]] int64_t get_replica_count() const { return replica_count_; }

  /// `difference` is 1 when a replica starts to need frequent ticks, and -1 when it stops.
  void add_changing_count(int64_t difference) { changing_count_ += difference; }
  /// Returns the shortest interval of those ticks. An overload makes all replicas change, and their ticks
  /// must not sustain it.
  [[nodiscard]] Duration get_min_tick_interval() const { return changing_count_ * kMinIntervalPerTick; }

  /// The policy of one replica has found a symptom, which probably concerns other logs on the same nodes.
  /// Has no effect on a node whose primaries could not all afford frequent control ticks.
  void record_symptom(TimePoint now) {
    if (replica_count_ <= kMaxAlertedReplicaCount) symptom_end_time_ = now + kSymptomDuration;
  }
  [[nodiscard]] bool has_recent_symptom(TimePoint now) const { return now < symptom_end_time_; }

  void record_tick(bool is_control_tick) {
    ++(is_control_tick ? tick_counts_.control_count : tick_counts_.progress_count);
  }
  [[nodiscard]] const TickCounts& get_tick_counts() const { return tick_counts_; }

  [[nodiscard]] int64_t get_active_count() const { return previous_count_; }

  /// Returns for how long a log collects batches for its spare and that spare's readers. On a node with many
  /// active logs, commits otherwise wait behind a message and a flush result for each such batch.
  [[nodiscard]] Duration get_feed_interval() const {
    if (previous_count_ < kMinReplicaCount) return {};
    // Beyond these, most logs are quiet, and a feed has only a few batches.
    const int64_t quiet_count = std::max<int64_t>(previous_count_ - kMaxBusyReplicaCount, 0);
    return std::min((previous_count_ + 2 * quiet_count) * kIntervalPerReplica, kMaxInterval);
  }

 private:
  static constexpr Duration kPeriod = std::chrono::milliseconds(50);
  static constexpr int64_t kMinReplicaCount = 32;
  static constexpr int64_t kMaxBusyReplicaCount = 128;
  static constexpr int64_t kReplicasPerPhase = 8;
  static constexpr Duration kMinIntervalPerTick = std::chrono::microseconds(200);
  static constexpr int64_t kMaxAlertedReplicaCount = 1024;
  static constexpr Duration kSymptomDuration = std::chrono::seconds(2);
  static constexpr Duration kIntervalPerReplica = std::chrono::microseconds(130);
  static constexpr Duration kMaxInterval = std::chrono::milliseconds(150);

  TimePoint period_end_;
  int64_t count_ = 0;
  int64_t previous_count_ = 0;
  int64_t replica_count_ = 0;
  int64_t changing_count_ = 0;
  TimePoint symptom_end_time_;
  TickCounts tick_counts_;
};

}  // namespace rwal
