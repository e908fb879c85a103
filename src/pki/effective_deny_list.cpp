#include "pki/effective_deny_list.h"

namespace rwal {

bool EffectiveDenyList::update_entries(const DenyList& file_entries, bool allows_removal, Time now) {
  if (file_entries != file_entries_) {
    file_entries_ = file_entries;
    restart_removal_delay();
  }
  if (!allows_removal) {
    restart_removal_delay();
  } else if (!stable_time_) {
    stable_time_ = now;
  }
  if (file_entries == entries_) return false;
  DenyList entries = file_entries;
  if (!stable_time_ || now - *stable_time_ < kRemovalDelay) {
    entries.names.insert(entries_.names.begin(), entries_.names.end());
    entries.serial_numbers.insert(entries_.serial_numbers.begin(), entries_.serial_numbers.end());
    for (const auto& [serial_number, times] : entries_.expiry_times_by_serial_number)
      entries.expiry_times_by_serial_number[serial_number].insert(times.begin(), times.end());
  }
  if (entries == entries_) return false;
  entries_ = std::move(entries);
  return true;
}

}  // namespace rwal
