#pragma once

#include <functional>
#include <map>
#include <set>

#include "protocol/identity.h"

namespace rwal {

/// Revoked certificates.
struct DenyList {
  std::set<std::string> names;
  std::set<std::string> serial_numbers;
  /// The Unix times in seconds at which the revoked certificates with a serial number expire.
  std::map<std::string, std::set<int64_t>> expiry_times_by_serial_number{};

  [[nodiscard]] bool contains(const Identity& identity) const {
    const auto entry = expiry_times_by_serial_number.find(identity.serial_number);
    return names.contains(identity.name) || serial_numbers.contains(identity.serial_number) ||
           (entry != expiry_times_by_serial_number.end() && entry->second.contains(identity.expiry_time));
  }
  friend bool operator==(const DenyList&, const DenyList&) = default;
};

/// Returns the hexadecimal `digits` in the form of `Identity::serial_number`.
std::string normalize_serial_number(std::string digits);

/// Returns true if an entry with this serial number of up to 32 bits, and without `notAfter`, is invalid. A
/// valid one revokes that number of every authority. An empty function accepts all.
using AmbiguityCheck = std::function<bool(const std::string& serial_number)>;

/// Each line of `text` is `serial=NUMBER`, `serial=NUMBER notAfter=TIME`, `name=NAME`, `name="NAME"` or
/// empty.
/// `#` starts a comment.
Result<DenyList> parse_deny_list(std::string_view text, const AmbiguityCheck& is_ambiguous = {});

/// Adds every valid line of `text` to `list`, and returns the error of the first invalid line.
Result<void> add_deny_list_entries(std::string_view text, DenyList& list,
                                   const AmbiguityCheck& is_ambiguous = {});

}  // namespace rwal
