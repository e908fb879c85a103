#pragma once

#include "format/batch.h"

namespace rwal {

/// Returns the last control record of that type in `batch`.
template <typename Type>
std::optional<Type> find_last_record(const Batch& batch) {
  std::optional<Type> last;
  for (Entries entries = batch.get_entries(); !entries.empty();) {
    const Entry entry = consume_entry(entries);
    if (!entry.is_control_record()) continue;
    const ControlRecord record = decode_control_record(entry).value();
    if (const auto* match = std::get_if<Type>(&record)) last = *match;
  }
  return last;
}

}  // namespace rwal
