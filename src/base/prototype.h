#pragma once

#include <cstdlib>

namespace rwal {

inline long read_prototype_switch(const char* name) {
  const char* value = std::getenv(name);
  return value != nullptr ? std::atol(value) : 0;
}

// Alternative designs of the commit path, for comparison only. See journal/commit-path-trade-offs.md.
inline const long kIoUringMode = read_prototype_switch("RWAL_IO_URING");  // 1 blocks, 2 polls.
inline const long kFlushDepth = read_prototype_switch("RWAL_FLUSH_DEPTH");
inline const long kFlushSpacingUs = read_prototype_switch("RWAL_FLUSH_SPACING_US");
inline const long kAlignsFlushes = read_prototype_switch("RWAL_ALIGN");
inline const long kStreamCount = read_prototype_switch("RWAL_STREAMS");
inline const long kRoundIntervalUs = read_prototype_switch("RWAL_ROUND_US");

}  // namespace rwal
