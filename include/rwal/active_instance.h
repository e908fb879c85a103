#pragma once

#include <cstdint>
#include <string>

namespace rwal {

/// The instance of an engine that holds the lease and has applied all commits of its predecessors.
struct ActiveInstance {
  std::string instance;  ///< `EngineOptions::instance`. Empty for a host of release 0.2.
  std::string address;   ///< `EngineOptions::address`. May be empty.
  /// Nonzero. Differs for each takeover, also by a restarted process with the same name and address.
  uint64_t takeover_id = 0;

  friend bool operator==(const ActiveInstance&, const ActiveInstance&) = default;
};

}  // namespace rwal
