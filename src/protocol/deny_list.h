#pragma once

#include <set>

#include "protocol/identity.h"

namespace rwal {

/// Revoked certificates.
struct DenyList {
  std::set<std::string> names;
  std::set<std::string> serial_numbers;

  [[nodiscard]] bool contains(const Identity& identity) const {
    return names.contains(identity.name) || serial_numbers.contains(identity.serial_number);
  }
  friend bool operator==(const DenyList&, const DenyList&) = default;
};

/// Returns the hexadecimal `digits` in the form of `Identity::serial_number`.
std::string normalize_serial_number(std::string digits);

/// Each line of `text` is `serial=HEXADECIMAL`, `name=NAME`, `name="NAME"` or empty. `#` starts a comment.
Result<DenyList> parse_deny_list(std::string_view text);

}  // namespace rwal
