#pragma once

#include "net/resolver.h"

namespace rwal {

/// Returns the CURLOPT_RESOLVE entry that replaces libcurl's own lookup of `host`. The result is empty for a
/// numeric `host`, and without `addresses`.
inline std::string format_resolve_entry(const std::string& host, const std::string& port,
                                        const HostAddresses& addresses) {
  if (addresses.empty() || addresses.front() == host) return {};
  std::string entry = fmt::format("{}:{}:", host, port);
  for (const std::string& address : addresses)
    entry += address.find(':') == std::string::npos ? address + "," : fmt::format("[{}],", address);
  entry.pop_back();
  return entry;
}

}  // namespace rwal
