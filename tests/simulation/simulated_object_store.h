#pragma once

#include <set>

#include "format/archive_jobs.h"
#include "simulation/context.h"
#include "unit/archive/memory_object_store.h"

namespace rwal::simulation {

/// During an outage most calls fail, and a failed `put_object` may still have stored its object.
class SimulatedObjectStore final : public MemoryObjectStore {
 public:
  explicit SimulatedObjectStore(Context& context) : context_(context) {}

  Result<void> put_object(const std::string& key, std::string_view bytes) override {
    RWAL_RETURN_IF_ERROR(check_availability());
    if (!count_mounted_call()) return {};
    transferred_bytes_ += bytes.size();
    const bool is_new = !get_objects().contains(key);
    const Result<void> result = MemoryObjectStore::put_object(key, bytes);
    require(result || damaged_keys_.contains(key), "archive: key={} got different bytes", key);
    RWAL_RETURN_IF_ERROR(result);
    if (is_new && key.find("/data/") != std::string::npos && std::exchange(damages_next_object_, false))
      damage_object(key);
    return check_availability();
  }

  Result<std::string> read_object(const std::string& key, uint64_t offset, uint64_t size) override {
    RWAL_RETURN_IF_ERROR(check_availability());
    if (!count_mounted_call()) return make_error(ErrorCode::kNotFound, "key={} is not mounted", key);
    RWAL_ASSIGN_OR_RETURN(std::string bytes, MemoryObjectStore::read_object(key, offset, size));
    transferred_bytes_ += bytes.size();
    return bytes;
  }

  Result<std::vector<std::string>> list_keys(const std::string& prefix, const std::string& start_after,
                                             size_t max_count) override {
    RWAL_RETURN_IF_ERROR(check_availability());
    if (!count_mounted_call()) return {};
    return MemoryObjectStore::list_keys(prefix, start_after, max_count);
  }

  /// During an outage a call can take long enough for a trim to overtake it.
  Duration draw_latency() {
    return context_.random.draw_duration(
        1ms, context_.get_time() < std::max(outage_end_, slowdown_end_) ? 2000ms : 50ms);
  }

  /// Limits the bytes per second of all nodes and both directions together. 0 is unlimited.
  void set_bandwidth(uint64_t bandwidth) { bandwidth_ = bandwidth; }
  [[nodiscard]] uint64_t get_transferred_bytes() const { return transferred_bytes_; }
  /// Returns the time until the link has carried `byte_count` more bytes.
  Duration reserve_link(uint64_t byte_count) {
    if (bandwidth_ == 0) return {};
    link_idle_time_ =
        std::max(link_idle_time_, context_.get_time()) + Duration(byte_count * std::nano::den / bandwidth_);
    return link_idle_time_ - context_.get_time();
  }

  /// The bytes per second that the jobs of a host share, by host index.
  std::map<size_t, uint64_t> host_bandwidths;
  /// What the preparation of each object reports.
  Duration core_wait_time{};
  /// Selects the jobs that never end, as on a mount that hangs.
  std::function<bool(size_t host_index, const ArchiveJob&)> drops_job = [](size_t, const ArchiveJob&) {
    return false;
  };

  /// A zero `duration` ends the outage, and mounts the store.
  void set_outage(Duration duration, double success_probability = 0.4) {
    success_probability_ = success_probability;
    outage_end_ = context_.get_time() + duration;
    if (duration == Duration{}) remount_call_index_ = 0;
  }

  /// Calls are as slow as in an outage, but succeed.
  void set_slowdown(Duration duration) { slowdown_end_ = context_.get_time() + duration; }

  /// Flips one bit of the object with `key`, if it exists.
  void damage_object(const std::string& key) {
    if (!get_objects().contains(key)) return;
    std::string& bytes = get_objects().at(key);
    bytes.at(context_.random.draw_integer(0, bytes.size() - 1)) ^= 1;
    damaged_keys_.insert(key);
  }

  /// Some of the next calls reach an empty mount point, which keeps no write. They can be a part of one job.
  void unmount_briefly() {
    unmount_call_index_ = call_index_ + context_.random.draw_magnitude(1, 20);
    remount_call_index_ = unmount_call_index_ + context_.random.draw_magnitude(1, 50);
  }
  [[nodiscard]] bool can_be_unmounted() const override { return call_index_ < remount_call_index_; }

  /// Flips one bit of the next new data object.
  void damage_next_object() { damages_next_object_ = true; }

 private:
  /// Returns false if this call reaches the empty mount point.
  bool count_mounted_call() {
    ++call_index_;
    return call_index_ <= unmount_call_index_ || call_index_ > remount_call_index_;
  }

  Result<void> check_availability() {
    if (context_.get_time() >= outage_end_ || context_.random.draw_bool(success_probability_)) return {};
    return make_error(ErrorCode::kUnavailable, "the archive has an outage");
  }

  Context& context_;
  uint64_t call_index_ = 0;
  uint64_t unmount_call_index_ = 0;
  uint64_t remount_call_index_ = 0;
  TimePoint outage_end_;
  TimePoint slowdown_end_;
  double success_probability_ = 0;  ///< Of a call during the outage.
  uint64_t bandwidth_ = 0;
  uint64_t transferred_bytes_ = 0;
  TimePoint link_idle_time_;
  bool damages_next_object_ = false;
  std::set<std::string> damaged_keys_;
};

}  // namespace rwal::simulation
