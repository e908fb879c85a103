#pragma once

#include <set>

#include "simulation/world.h"
#include "support/memory_file_system.h"

namespace rwal::simulation {

/// The files of one host, their latency and their faults. It outlasts the node's processes.
class SimulatedDisk {
 public:
  explicit SimulatedDisk(World& world);

  [[nodiscard]] MemoryFileSystem& get_files() { return files_; }
  /// The volume has a directory of its own, so that the faults and the budget of the initial log omit it.
  [[nodiscard]] MemoryFileSystem& get_volume_files() { return volume_files_; }
  /// Returns the duration of an operation that starts now.
  Duration draw_latency();
  /// Replaces the `flush_latency` of the scenario for this disk.
  void set_flush_latency(Duration latency) { flush_latency_ = latency; }
  /// Limits the flushes of batches, in bytes per second.
  void set_bandwidth(uint64_t bandwidth) { bandwidth_ = bandwidth; }
  [[nodiscard]] Duration get_transfer_time(uint64_t byte_count) const {
    return Duration(byte_count * std::nano::den / bandwidth_);
  }

  /// Also ends a failure.
  void lose_power() {
    files_.lose_power();
    volume_files_.lose_power();
  }
  /// One of the next `operation_count` changes fails, torn if it is a write, and so do all later ones.
  void fail_within(uint64_t operation_count) { files_.fail_after(world_.random.draw_index(operation_count)); }
  /// Like `fail_within`, for the initial log or for the volume.
  void fail_any_file_within(uint64_t operation_count) {
    (draw_volume() ? volume_files_ : files_).fail_after(world_.random.draw_index(operation_count));
  }

  // Faults that `heal` ends.
  void stall_for(Duration duration) { stall_end_ = world_.get_time() + duration; }
  void slow_down_for(Duration duration) { slowdown_end_ = world_.get_time() + duration; }
  void fill_for(Duration duration);
  void heal();

  // Faults that lose durable data.
  void flip_bit();
  void delete_file(const std::string& name);
  void delete_segment();
  void delete_all_segments();
  void save_image() { image_ = {files_.save_image(), was_reserve_exhausted_}; }
  void save_volume_image() { volume_image_ = volume_files_.save_image(); }
  void restore_image() { replace_files(image_); }
  void erase_files() { replace_files({}); }
  /// These two require that the node does not run.
  void restore_volume_image() { replace_volume(volume_image_); }
  void erase_volume() { replace_volume({}); }

  /// Returns true from a fault that loses durable data until `clear_damage`.
  [[nodiscard]] bool is_damaged() const { return condition_ == Condition::kDamaged; }
  [[nodiscard]] bool was_ever_damaged() const { return condition_ != Condition::kNeverDamaged; }
  [[nodiscard]] bool was_volume_damaged() const { return was_volume_damaged_; }
  /// Only the scrubber finds such damage, at an unknown time.
  [[nodiscard]] bool may_have_latent_damage() const { return has_flipped_volume_bit_; }
  void clear_damage() {
    condition_ = Condition::kRestored;
    deleted_extra_names_.clear();
  }
  /// Until the store has replaced a deleted file, it may flush to it through its open descriptor.
  bool has_deleted_file();
  /// Requires the documented disk usage. Only an exhausted reserve may add segments beyond the budget.
  void check_budget(const std::string& node, bool is_reserve_exhausted);

 private:
  enum class Condition : uint8_t { kNeverDamaged, kDamaged, kRestored };

  struct Image {
    MemoryFileSystem::Image files;
    bool was_reserve_exhausted = false;
  };

  [[nodiscard]] bool is_extra_segment(const std::string& name) const;
  void replace_files(const Image& image);
  void replace_volume(const MemoryFileSystem::Image& image);
  /// Selects the target of a fault.
  bool draw_volume() {
    return world_.scenario.volume_options.node_budget > 0 && world_.random.draw_bool(0.6);
  }
  void flip_volume_bit();
  std::vector<std::string> list_files(std::string_view prefix);
  std::optional<std::string> draw_file_name(std::string_view prefix);

  World& world_;
  MemoryFileSystem files_;
  Image image_;
  MemoryFileSystem volume_files_;
  MemoryFileSystem::Image volume_image_;
  bool was_volume_damaged_ = false;
  bool has_flipped_volume_bit_ = false;
  std::set<std::string> deleted_names_;
  std::set<std::string> deleted_extra_names_;
  uint64_t bandwidth_ = UINT64_MAX;
  Duration flush_latency_ = world_.scenario.flush_latency;
  TimePoint stall_end_;
  TimePoint slowdown_end_;
  Condition condition_ = Condition::kNeverDamaged;
  bool was_reserve_exhausted_ = false;  ///< Since the files were last within the budget.
};

}  // namespace rwal::simulation
