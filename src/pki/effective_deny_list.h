#pragma once

#include <chrono>
#include <optional>

#include "protocol/deny_list.h"

namespace rwal {

/// The entries that apply while a deny list file changes. A file that is rewritten in place is valid but
/// incomplete for a time, so a new entry applies at once, and a removal only after `kRemovalDelay`.
class EffectiveDenyList {
 public:
  using Time = std::chrono::steady_clock::time_point;
  static constexpr std::chrono::seconds kRemovalDelay{10};

  /// Call after each read of the file. Removes the other entries once `file_entries` has been unchanged and
  /// `allows_removal` true for `kRemovalDelay`. Returns true if the list has changed.
  bool update_entries(const DenyList& file_entries, bool allows_removal, Time now);
  /// Call if the file is unreadable or invalid.
  void restart_removal_delay() { stable_time_.reset(); }

  [[nodiscard]] const DenyList& get_entries() const { return entries_; }

 private:
  DenyList entries_;
  DenyList file_entries_;
  std::optional<Time> stable_time_;  ///< The first read of `file_entries_` that allowed a removal.
};

}  // namespace rwal
