#pragma once

#include <algorithm>
#include <map>
#include <optional>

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

  /// Returns the other consumers of `info` that have stayed below `saved_lsn` for `eviction_timeout`.
  std::vector<Consumer> select_evictions(TimePoint now, const EngineInfo& info, Lsn saved_lsn,
                                         Duration eviction_timeout) {
    // An instance that was evicted itself must not remove the engine's last consumer.
    const auto own = std::ranges::find(info.consumers, consumer_, &Consumer::name);
    saved_lsn = own == info.consumers.end() ? Lsn{} : std::min(saved_lsn, own->lsn);
    std::vector<Consumer> evicted;
    for (const Consumer& consumer : info.consumers) {
      auto& [lsn, advance_time] = advances_.try_emplace(consumer.name, consumer.lsn, now).first->second;
      if (std::exchange(lsn, consumer.lsn) != consumer.lsn || lsn >= saved_lsn ||
          consumer.name == consumer_) {
        advance_time = now;
      } else if (now - advance_time > eviction_timeout) {
        advance_time = now;
        evicted.push_back(consumer);
      }
    }
    return evicted;
  }

 private:
  const std::string consumer_;
  const Duration interval_;
  TimePoint checkpoint_time_;
  std::map<std::string, std::pair<Lsn, TimePoint>> advances_;
};

}  // namespace rwal
