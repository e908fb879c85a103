#pragma once

#include <charconv>

#include "error.h"

namespace rwal::wallet {

struct Address {
  std::string host;  ///< A name or an IP address.
  uint16_t port = 0;
};

/// Parses HOST:PORT. An IPv6 address is in brackets.
inline Result<Address> parse_address(std::string_view text) {
  const size_t colon_index = text.rfind(':');
  std::string_view host = text.substr(0, colon_index);
  if (host.starts_with('[') && host.ends_with(']')) host = host.substr(1, host.size() - 2);
  if (colon_index != std::string_view::npos && !host.empty()) {
    uint16_t port = 0;
    const char* const end = text.data() + text.size();
    const auto [port_end, error] = std::from_chars(text.data() + colon_index + 1, end, port);
    if (error == std::errc() && port_end == end) return Address{std::string(host), port};
  }
  return format_failure(ErrorCode::kInvalidArgument, "address={:?} is not HOST:PORT with a port below 65536",
                        text);
}

inline std::string format_address(const Address& address) {
  const bool is_ipv6 = address.host.find(':') != std::string::npos;
  return fmt::format("{}:{}", is_ipv6 ? "[" + address.host + "]" : address.host, address.port);
}

}  // namespace rwal::wallet
