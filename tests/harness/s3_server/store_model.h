#pragma once

#include <mutex>
#include <nlohmann/json.hpp>
#include <random>

#include "base/types.h"

// tests/harness/s3_store.py describes the settings.

namespace rwal::s3_server {

struct FaultRule {
  std::string header_text;
  std::vector<std::string> faults;
  double probability = 0;
};
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE_WITH_DEFAULT(FaultRule, header_text, faults, probability)

struct Settings {
  double latency_seconds = 0;
  double connection_bandwidth = 0;
  double total_bandwidth = 0;
  std::vector<std::string> checksum_headers{"content-md5", "x-amz-checksum-crc32c"};
  std::vector<FaultRule> fault_rules;
};
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE_WITH_DEFAULT(Settings, latency_seconds, connection_bandwidth,
                                                total_bandwidth, checksum_headers, fault_rules)

inline Duration to_duration(double seconds) {
  return std::chrono::duration_cast<Duration>(std::chrono::duration<double>(seconds));
}

/// Returns the time for `byte_count` bytes. A `bandwidth` of 0 is unlimited.
inline Duration get_transfer_time(uint64_t byte_count, double bandwidth) {
  return bandwidth > 0 ? to_duration(static_cast<double>(byte_count) / bandwidth) : Duration{};
}

/// Decides the faults and the timing of requests. Thread-safe.
class StoreModel {
 public:
  /// Replaces the settings that `changes` names. Returns the number of requests by fault, and resets those
  /// numbers if the rules change.
  nlohmann::json update_settings(const nlohmann::json& changes) {
    const std::scoped_lock lock(mutex_);
    nlohmann::json merged = settings_;
    merged.update(changes);
    settings_ = merged.get<Settings>();
    return changes.contains("fault_rules") ? std::exchange(fault_counts_, {}) : fault_counts_;
  }

  Settings get_settings() {
    const std::scoped_lock lock(mutex_);
    return settings_;
  }

  /// Returns the fault of the request with `header`, or an empty string.
  std::string select_fault(const std::string& header) {
    const std::scoped_lock lock(mutex_);
    std::string fault;
    for (FaultRule& rule : settings_.fault_rules) {
      if (!fault.empty() || rule.faults.empty() || header.find(rule.header_text) == std::string::npos)
        continue;
      if (rule.probability == 0) {
        fault = rule.faults.front();
        rule.faults.erase(rule.faults.begin());
      } else if (std::bernoulli_distribution(rule.probability)(random_)) {
        fault = rule.faults[random_() % rule.faults.size()];
      }
    }
    ++fault_counts_[fault];
    return fault;
  }

  /// Returns when the link that all connections share has carried `byte_count` more bytes.
  TimePoint reserve_link(uint64_t byte_count) {
    const std::scoped_lock lock(mutex_);
    link_idle_time_ = std::max(link_idle_time_, TimePoint::clock::now()) +
                      get_transfer_time(byte_count, settings_.total_bandwidth);
    return link_idle_time_;
  }

 private:
  std::mutex mutex_;
  Settings settings_;
  std::mt19937 random_{1};  // NOLINT(cert-msc32-c,cert-msc51-cpp): each run has the same faults.
  std::map<std::string, uint64_t> fault_counts_;
  TimePoint link_idle_time_;
};

}  // namespace rwal::s3_server
