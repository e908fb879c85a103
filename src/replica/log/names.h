#pragma once

#include <string>
#include <string_view>

#include "base/names.h"

namespace rwal {

/// The limit on consumers, on writer names and on node records.
inline constexpr size_t kMaxNameCount = 1024;

/// Checks that `name` is in `table` or can be added to it.
template <typename Table>
Result<void> validate_table_key(std::string_view parameter, const std::string& name, const Table& table) {
  if (table.contains(name)) return {};
  RWAL_RETURN_IF_ERROR(validate_name(parameter, name));
  if (table.size() < kMaxNameCount) return {};
  return make_error(
      ErrorCode::kTooLarge,
      "cannot add {0}={1}: the log has max_name_count={2} of them; see `rwal {0} list` and `rwal {0} {3}`",
      parameter, name, kMaxNameCount, parameter == "node" ? "purge" : "remove");
}

/// Fails with kNotFound unless `name` is in `table`.
template <typename Table>
Result<void> check_key_exists(std::string_view parameter, const std::string& name, const Table& table) {
  if (table.contains(name)) return {};
  RWAL_RETURN_IF_ERROR(validate_name(parameter, name));
  return make_error(ErrorCode::kNotFound, "{}={} does not exist", parameter, name);
}

}  // namespace rwal
