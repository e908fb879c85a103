#pragma once

#include "format/storage_messages.h"

namespace rwal {

inline constexpr uint64_t kMaxPrewriteStepBytes = 4 * kMiB;

/// Returns the size of the next prewrite, or 0 if none is due. `commit_load` is the bytes per second of the
/// commits that wait for this disk, and `prewrite_rate` that of the previous step. See journal/prewriting.md.
uint64_t get_prewrite_step_bytes(const StorageState& state, double commit_load, double prewrite_rate);

}  // namespace rwal
