#pragma once

#include <algorithm>
#include <map>
#include <optional>
#include <utility>

#include "protocol/lease_messages.h"

namespace rwal {

/// Decides when an instance saves a checkpoint, and which consumers of its engine it evicts.
class CheckpointPolicy {
 public:
  CheckpointPolicy(std::string consumer, Duration interval, TimePoint now)
      : consumer_(std::move(consumer)), interval_(interval), checkpoint_time_(now) {}

  bool should_save(TimePoint now, bool is_requested) {
    if (!is_requested && now - checkpoint_time_ < interval_) return false;
    checkpoint_time_ = now;
    return true;
  }

  /// Returns the other consumers of `info` that have stayed in `lagging_consumers` and below `saved_lsn` for
  /// `eviction_timeout`, without advancing, in consecutive calls. The log asks no other consumer to advance.
  std::vector<Consumer> select_evictions(TimePoint now, const EngineInfo& info,
                                         const std::vector<std::string>& lagging_consumers, Lsn saved_lsn,
                                         Duration eviction_timeout) {
    // An instance that was evicted itself must not remove the engine's last consumer.
    const auto own = std::ranges::find(info.consumers, consumer_, &Consumer::name);
    saved_lsn = own == info.consumers.end() ? Lsn{} : std::min(saved_lsn, own->lsn);
    std::vector<Consumer> evicted;
    auto previous_stalls = std::exchange(stalls_, {});
    for (const Consumer& consumer : info.consumers) {
      if (consumer.lsn >= saved_lsn || consumer.name == consumer_) continue;
      if (std::ranges::count(lagging_consumers, consumer.name) == 0) continue;
      const std::pair key(consumer.name, consumer.lsn);
      const TimePoint start_time = previous_stalls.try_emplace(key, now).first->second;
      if (now - start_time > eviction_timeout) {
        evicted.push_back(consumer);
      } else {
        stalls_[key] = start_time;
      }
    }
    return evicted;
  }

  /// Reports that the log requests no checkpoint, so that this time does not count as a stall.
  void clear_stalls() { stalls_.clear(); }

 private:
  const std::string consumer_;
  const Duration interval_;
  TimePoint checkpoint_time_;
  std::map<std::pair<std::string, Lsn>, TimePoint> stalls_;  ///< Start times, by consumer and its lsn.
};

}  // namespace rwal
