#pragma once

#include <set>

#include "simulation/context.h"
#include "unit/archive/memory_object_store.h"

namespace rwal::simulation {

/// During an outage most calls fail, and a failed `put_object` may still have stored its object.
class SimulatedObjectStore final : public MemoryObjectStore {
 public:
  explicit SimulatedObjectStore(Context& context) : context_(context) {}

  Result<void> put_object(const std::string& key, std::string_view bytes) override {
    RWAL_RETURN_IF_ERROR(check_availability());
    const Result<void> result = MemoryObjectStore::put_object(key, bytes);
    require(result || lost_history_keys_.contains(key), "archive: key={} got different bytes", key);
    RWAL_RETURN_IF_ERROR(result);
    return check_availability();
  }

  Result<std::string> read_object(const std::string& key, uint64_t offset, uint64_t size) override {
    RWAL_RETURN_IF_ERROR(check_availability());
    return MemoryObjectStore::read_object(key, offset, size);
  }

  Result<std::vector<std::string>> list_keys(const std::string& prefix, const std::string& start_after,
                                             size_t max_count) override {
    RWAL_RETURN_IF_ERROR(check_availability());
    return MemoryObjectStore::list_keys(prefix, start_after, max_count);
  }

  /// During an outage a call can take long enough for a trim to overtake it.
  Duration draw_latency() {
    return context_.random.draw_duration(1ms, context_.get_time() < outage_end_ ? 2000ms : 50ms);
  }

  /// A zero `duration` ends the outage.
  void set_outage(Duration duration) { outage_end_ = context_.get_time() + duration; }

  /// A log that has lost commits may conflict with the existing objects. Such an upload fails.
  void accept_lost_commits() {
    const std::vector<std::string> keys = MemoryObjectStore::list_keys("", "", SIZE_MAX).value();
    lost_history_keys_.insert(keys.begin(), keys.end());
  }

 private:
  Result<void> check_availability() {
    if (context_.get_time() >= outage_end_ || context_.random.draw_bool(0.4)) return {};
    return make_error(ErrorCode::kUnavailable, "the archive has an outage");
  }

  Context& context_;
  TimePoint outage_end_;
  std::set<std::string> lost_history_keys_;
};

}  // namespace rwal::simulation
