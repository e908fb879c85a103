#pragma once

#include <nlohmann/json.hpp>

#include "base/types.h"

namespace rwal {

/// Returns `value` as one line. Invalid UTF-8 becomes U+FFFD.
inline std::string format_line(const nlohmann::ordered_json& value) {
  return value.dump(-1, ' ', false, nlohmann::ordered_json::error_handler_t::replace) + '\n';
}

/// Returns null for an empty `text`.
inline nlohmann::ordered_json encode_optional_text(const std::string& text) {
  return text.empty() ? nlohmann::ordered_json() : nlohmann::ordered_json(text);
}

/// Returns null for a zero `duration`.
inline nlohmann::ordered_json encode_optional_milliseconds(Duration duration) {
  return duration == Duration{} ? nlohmann::ordered_json()
                                : nlohmann::ordered_json(1000 * to_seconds(duration));
}

}  // namespace rwal
