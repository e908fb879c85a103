#pragma once

#include <atomic>

#include "format/storage_messages.h"

namespace rwal {

/// Divides `node_budget` between the initial log's files and the volume. Neither shrinks, and each may grow
/// into what the other leaves. Thread-safe. See journal/initial-log-migration.md.
class NodeSpace {
 public:
  /// With a `node_budget` of 0, it limits neither.
  explicit NodeSpace(uint64_t node_budget) : node_budget_(node_budget) {}

  /// Records the size of the initial log's files, and removes from `state` the space that the volume needs.
  /// The log can always grow to `min_writable_bytes`.
  void limit_initial_log(StorageState& state, uint64_t min_writable_bytes);
  void set_volume_bytes(uint64_t file_bytes) { volume_bytes_ = file_bytes; }
  /// Returns the size to which the volume may grow.
  [[nodiscard]] uint64_t get_max_volume_bytes() const;

 private:
  [[nodiscard]] uint64_t get_min_volume_bytes() const { return node_budget_ / 4; }

  const uint64_t node_budget_;
  std::atomic<uint64_t> initial_log_bytes_ = 0;
  std::atomic<uint64_t> volume_bytes_ = 0;  ///< Zero without a volume.
};

}  // namespace rwal
